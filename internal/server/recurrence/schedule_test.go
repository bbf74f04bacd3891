package recurrence

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCronSchedule(t *testing.T) {
	const layout = "2006-01-02 15:04 MST"
	chicago, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	// Each series starts with the time from which the search begins. In 2027 the clocks change on March 14 and November 7.
	for expression, expected := range map[string][]string{
		"0 6 * * 1-5":   {"2027-01-08 05:59 CST", "2027-01-08 06:00 CST", "2027-01-11 06:00 CST"},
		"30 2 * * *":    {"2027-03-13 02:30 CST", "2027-03-14 03:30 CDT", "2027-03-15 02:30 CDT"},
		"30 1 * * *":    {"2027-11-06 01:30 CDT", "2027-11-07 01:30 CDT", "2027-11-08 01:30 CST"},
		"*/30 * * * *":  {"2027-11-07 01:00 CDT", "2027-11-07 01:30 CDT", "2027-11-07 01:00 CST", "2027-11-07 01:30 CST", "2027-11-07 02:00 CST"},
		"0 0 13 * FRI":  {"2027-04-03 00:00 CDT", "2027-04-09 00:00 CDT", "2027-04-13 00:00 CDT"},
		"0 0 * * 7":     {"2027-01-08 00:00 CST", "2027-01-10 00:00 CST"},
		"0 6 * * 6-3/2": {"2027-01-09 06:00 CST", "2027-01-11 06:00 CST", "2027-01-13 06:00 CST", "2027-01-16 06:00 CST"},
		"0 0 29 2 *":    {"2096-02-29 00:00 CST", "2104-02-29 00:00 CST"},
	} {
		schedule, err := NewCronSchedule(expression, "America/Chicago")
		require.NoError(t, err)
		next, err := time.ParseInLocation(layout, expected[0], chicago)
		require.NoError(t, err)
		for _, expectedTime := range expected[1:] {
			next = schedule.GetNextTime(next.UTC())
			assert.Equal(t, expectedTime, next.In(chicago).Format(layout), expression)
		}
	}
}

func TestInvalidCronScheduleNamesTheCause(t *testing.T) {
	for expected, arguments := range map[string][2]string{
		"expected 5 fields":           {"0 0 6 * * *", "UTC"},
		"got 1":                       {"@daily", "UTC"},
		"61":                          {"61 * * * *", "UTC"},
		"matches no date":             {"0 0 30 2 *", "UTC"},
		`unknown time zone "Chicago"`: {"* * * * *", "Chicago"},
		`unknown time zone "Local"`:   {"* * * * *", "Local"},
		`cron expression "TZ=`:        {"TZ=UTC * * * *", "UTC"},
	} {
		_, err := NewCronSchedule(arguments[0], arguments[1])
		assert.ErrorContains(t, err, expected)
	}
}

func TestParseScheduleInvertsString(t *testing.T) {
	for _, text := range []string{"every 1.5s", "every 8784h0m0s", "*/5 6 * * MON-FRI America/Chicago", "* * * * * UTC"} {
		schedule, err := ParseSchedule(text)
		require.NoError(t, err)
		assert.Equal(t, text, schedule.String())
	}
	for _, text := range []string{"", "every day", "* * * * *"} {
		_, err := ParseSchedule(text)
		assert.Error(t, err, text)
	}
}

func TestIntervalSchedule(t *testing.T) {
	schedule, err := NewIntervalSchedule(7 * time.Minute)
	require.NoError(t, err)
	for after, expected := range map[int64]int64{0: 420, 419: 420, 420: 840} {
		assert.Equal(t, expected, schedule.GetNextTime(time.Unix(after, 0)).Unix())
	}
}

// listDueTimes applies the documented rules to each quarter of an hour.
func listDueTimes(start, end time.Time, isHourly bool, matches func(reading time.Time) bool) (dueTimes []time.Time) {
	const step = 15 * time.Minute
	isDue, latestReading := map[int64]bool{}, start.UTC().Add(getOffset(start))
	for now := start.Add(step); now.Before(end); now = now.Add(step) {
		reading := now.UTC().Add(getOffset(now))
		for delayed := now; latestReading.Before(reading); delayed = delayed.Add(step) {
			if latestReading = latestReading.Add(step); latestReading.Equal(reading) {
				delayed = now
			}
			if matches(latestReading) {
				isDue[delayed.Unix()] = true
			}
		}
		if isDue[now.Unix()] || isHourly && matches(reading) {
			dueTimes = append(dueTimes, now)
		}
	}
	return dueTimes
}

func TestCronScheduleAcrossChangesOfOffset(t *testing.T) {
	// Each pattern matches a clock reading in this layout. The years 2040 and 2041 follow from a zone's rule, not from its table.
	const layout = "Mon 01-02 15:04"
	patterns := map[string]string{
		"0 0 * * *": "00:00", "30 1,2 * * *": "0[12]:30", "*/15 2 * * 0": "Sun.* 02:", "0 6 * * */2": "(Sun|Tue|Thu|Sat).*06:00",
		"15 * * * 0": "Sun.*:15", "0 6 28,30 3,4 *": "0[34]-(28|30) 06:00", "45 23 * * *": "23:45",
	}
	for _, test := range []string{
		"America/Chicago 2040-03-11", "America/Chicago 2040-11-04", "America/Chicago 2040-12-31", "America/Santiago 2027-04-04",
		"America/Santiago 2027-09-05", "Africa/Cairo 2027-04-30", "Asia/Beirut 2027-03-28", "America/Nuuk 2027-03-28",
		"Australia/Lord_Howe 2027-04-04", "Australia/Lord_Howe 2027-10-03",
	} {
		zone, date, _ := strings.Cut(test, " ")
		location, err := time.LoadLocation(zone)
		require.NoError(t, err)
		day, err := time.Parse(time.DateOnly, date)
		require.NoError(t, err)
		start := day.AddDate(0, 0, -8).In(location)
		for expression, pattern := range patterns {
			schedule, err := NewCronSchedule(expression, zone)
			require.NoError(t, err)
			compiled, previous := regexp.MustCompile(pattern), start
			matches := func(reading time.Time) bool { return compiled.MatchString(reading.Format(layout)) }
			for _, expected := range listDueTimes(start, start.AddDate(0, 0, 16), strings.Fields(expression)[1] == "*", matches) {
				require.Equal(t, expected, schedule.GetNextTime(previous).In(location), "%s in %s", expression, zone)
				previous = expected
			}
		}
	}
}
