package kv

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// minParsedTimestamp is in 2001. A smaller number is more likely in seconds or milliseconds.
const minParsedTimestamp = 1e15

// ParseTime converts an operator's text: a timestamp, a time in RFC 3339, or a negative duration from now.
func ParseTime(text string, now Timestamp) (Timestamp, error) {
	if timestamp, err := strconv.ParseUint(text, 10, 53); err == nil && timestamp >= minParsedTimestamp {
		return timestamp, nil
	}
	if instant, err := time.Parse(time.RFC3339, strings.ToUpper(text)); err == nil && instant.Unix() > 0 {
		return Timestamp(instant.UnixMicro()), nil
	}
	if duration, err := time.ParseDuration(text); err == nil && strings.HasPrefix(text, "-") {
		return max(1, SubtractDuration(now, -duration)), nil
	}
	return 0, fmt.Errorf("the time %q must be a timestamp in microseconds, a time such as 2030-01-31T08:00:00Z, or a duration such as -20m", text)
}

// FormatTime returns a timestamp and its time of day, for an operator.
func FormatTime(timestamp Timestamp) string {
	return fmt.Sprintf("%d (%s)", timestamp, time.UnixMicro(int64(timestamp)).UTC().Format("2006-01-02T15:04:05.000Z"))
}
