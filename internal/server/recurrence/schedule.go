package recurrence

import (
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // a container may have no time zone database

	cron "github.com/netresearch/go-cron"
)

// Limits of an interval.
const (
	minInterval = time.Second
	maxInterval = 366 * 24 * time.Hour
)

// Schedule is an endless series of due times. Its String identifies it.
type Schedule interface {
	// GetNextTime returns the first due time that is later than after.
	GetNextTime(after time.Time) time.Time
	fmt.Stringer
}

// NewIntervalSchedule returns the multiples of interval since the Unix epoch.
func NewIntervalSchedule(interval time.Duration) (Schedule, error) {
	if interval < minInterval || interval > maxInterval {
		return nil, fmt.Errorf("the interval must be between %v and %d days, got %v", minInterval, maxInterval/(24*time.Hour), interval)
	}
	return intervalSchedule(interval), nil
}

type intervalSchedule time.Duration

func (s intervalSchedule) GetNextTime(after time.Time) time.Time {
	microseconds := time.Duration(s).Microseconds()
	return time.UnixMicro((after.UnixMicro()/microseconds + 1) * microseconds)
}

func (s intervalSchedule) String() string { return "every " + time.Duration(s).String() }

// maxSearchYears covers the eight years between two leap days around 2100.
const maxSearchYears = 9

// cronParser joins the two day fields with "or", as POSIX does.
var cronParser = cron.MustNewParser(cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.DowOrDom).WithMaxSearchYears(maxSearchYears)

// NewCronSchedule returns the times that match a cron expression of five fields, in an IANA time zone
// or, if timeZone is empty, in UTC.
func NewCronSchedule(expression, timeZone string) (Schedule, error) {
	location, err := time.LoadLocation(timeZone)
	if err != nil || location == time.Local {
		return nil, fmt.Errorf("unknown time zone %.100q; expected a name such as America/Chicago", timeZone)
	}
	fields := strings.Fields(expression)
	if len(fields) != 5 {
		return nil, fmt.Errorf("cron expression %.100q: expected 5 fields (minute, hour, day of month, month, day of week), got %d", expression, len(fields))
	}
	schedule := &cronSchedule{fields: fields, location: location}
	if schedule.matcher, err = cronParser.Parse(fmt.Sprintf("CRON_TZ=%s %s", location, expression)); err != nil {
		return nil, fmt.Errorf("cron expression %.100q: %w", expression, err)
	}
	if schedule.GetNextTime(time.Now()).IsZero() {
		return nil, fmt.Errorf("cron expression %.100q matches no date", expression)
	}
	return schedule, nil
}

type cronSchedule struct {
	fields   []string
	location *time.Location
	matcher  cron.Schedule
}

func (s *cronSchedule) GetNextTime(after time.Time) time.Time {
	next := s.matcher.Next(after)
	// A job that names its hours runs once on the day that repeats an hour. The matcher gives both.
	for s.fields[1] != "*" && isRepeatedLocalTime(next.In(s.location)) {
		next = s.matcher.Next(next)
	}
	return next
}

// isRepeatedLocalTime reports whether clocks were set back, and have shown this time before.
func isRepeatedLocalTime(local time.Time) bool {
	zoneStart, _ := local.ZoneBounds()
	_, offsetSeconds := local.Zone()
	_, previousOffsetSeconds := zoneStart.Add(-time.Second).Zone()
	return !zoneStart.IsZero() && local.Sub(zoneStart) < time.Duration(previousOffsetSeconds-offsetSeconds)*time.Second
}

func (s *cronSchedule) String() string {
	return strings.Join(s.fields, " ") + " " + s.location.String()
}
