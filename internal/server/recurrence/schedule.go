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

// ParseSchedule is the inverse of Schedule.String.
func ParseSchedule(text string) (Schedule, error) {
	if duration, isInterval := strings.CutPrefix(text, intervalPrefix); isInterval {
		interval, err := time.ParseDuration(duration)
		if err != nil {
			return nil, err
		}
		return NewIntervalSchedule(interval)
	}
	zoneOffset := strings.LastIndexByte(text, ' ') + 1
	return NewCronSchedule(text[:zoneOffset], text[zoneOffset:])
}

// NewIntervalSchedule returns the multiples of interval since the Unix epoch.
func NewIntervalSchedule(interval time.Duration) (Schedule, error) {
	if interval < minInterval || interval > maxInterval {
		return nil, fmt.Errorf("the interval must be between %v and %d days, got %v", minInterval, maxInterval/(24*time.Hour), interval)
	}
	return intervalSchedule(interval), nil
}

const intervalPrefix = "every "

type intervalSchedule time.Duration

func (s intervalSchedule) GetNextTime(after time.Time) time.Time {
	microseconds := time.Duration(s).Microseconds()
	return time.UnixMicro((after.UnixMicro()/microseconds + 1) * microseconds)
}

func (s intervalSchedule) String() string { return intervalPrefix + time.Duration(s).String() }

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
	if schedule.matcher, err = cronParser.Parse("CRON_TZ=UTC " + expression); err != nil {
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
	// matcher gets local clock readings as times in UTC. It loses runs if it has to step through a change of offset itself.
	matcher cron.Schedule
}

// GetNextTime searches each period of constant offset in turn. It returns the zero time if no date matches.
func (s *cronSchedule) GetNextTime(after time.Time) time.Time {
	for local := after.In(s.location); ; {
		next := s.findInPeriod(local, after)
		_, end := local.ZoneBounds()
		if next.IsZero() || end.IsZero() || next.Before(end) {
			return next
		}
		if !end.After(local) {
			end = local.Add(time.Hour) // in a leap year, ZoneBounds ends a period that it derives from a rule a day early
			if next.Before(end) {
				return next
			}
		}
		local, after = end, end.Add(-time.Nanosecond)
	}
}

// findInPeriod returns the first due time later than after, supposing that the offset of local lasts.
func (s *cronSchedule) findInPeriod(local, after time.Time) time.Time {
	start, _ := local.ZoneBounds()
	offset, previousOffset := getOffset(local), getOffset(start.Add(-time.Second))
	transitionEnd := start.Add((offset - previousOffset).Abs())
	next := s.findAtOffset(after, offset)
	switch {
	case start.IsZero() || !after.Before(transitionEnd):
	case offset > previousOffset:
		// A skipped clock reading is due when it would have been without the change.
		if skipped := s.findAtOffset(after, previousOffset); skipped.Before(transitionEnd) && skipped.Before(next) {
			return skipped
		}
	case s.fields[1] != "*":
		// A job that names its hours runs only at the first of two equal clock readings.
		return s.findAtOffset(transitionEnd.Add(-time.Nanosecond), offset)
	}
	return next
}

func (s *cronSchedule) findAtOffset(after time.Time, offset time.Duration) time.Time {
	reading := s.matcher.Next(after.UTC().Add(offset))
	if reading.IsZero() {
		return reading
	}
	return reading.Add(-offset)
}

func getOffset(local time.Time) time.Duration {
	_, seconds := local.Zone()
	return time.Duration(seconds) * time.Second
}

func (s *cronSchedule) String() string {
	return strings.Join(s.fields, " ") + " " + s.location.String()
}
