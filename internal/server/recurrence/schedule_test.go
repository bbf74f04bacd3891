package recurrence

import (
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
		"0 6 * * 1-5":  {"2027-01-08 05:59 CST", "2027-01-08 06:00 CST", "2027-01-11 06:00 CST"},
		"30 2 * * *":   {"2027-03-13 02:30 CST", "2027-03-14 03:30 CDT", "2027-03-15 02:30 CDT"},
		"30 1 * * *":   {"2027-11-06 01:30 CDT", "2027-11-07 01:30 CDT", "2027-11-08 01:30 CST"},
		"*/30 * * * *": {"2027-11-07 01:00 CDT", "2027-11-07 01:30 CDT", "2027-11-07 01:00 CST", "2027-11-07 01:30 CST", "2027-11-07 02:00 CST"},
		"0 0 13 * FRI": {"2027-04-03 00:00 CDT", "2027-04-09 00:00 CDT", "2027-04-13 00:00 CDT"},
		"0 0 * * 7":    {"2027-01-08 00:00 CST", "2027-01-10 00:00 CST"},
		"0 0 29 2 *":   {"2096-02-29 00:00 CST", "2104-02-29 00:00 CST"},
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

func TestIntervalSchedule(t *testing.T) {
	schedule, err := NewIntervalSchedule(7 * time.Minute)
	require.NoError(t, err)
	for after, expected := range map[int64]int64{0: 420, 419: 420, 420: 840} {
		assert.Equal(t, expected, schedule.GetNextTime(time.Unix(after, 0)).Unix())
	}
}
