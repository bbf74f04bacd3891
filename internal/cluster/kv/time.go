package kv

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// MaxSnapshotAge is the greatest age of a transaction's snapshot at its commit.
const MaxSnapshotAge = 20 * time.Second

// minParsedTimestamp is in 2001. A smaller number is more likely in seconds or milliseconds.
const minParsedTimestamp = 1e15

// ErrTimeUnconfirmed is the error of a run whose outcome depends on an instant up to Store.GetUnconfirmedTime.
var ErrTimeUnconfirmed = errors.New("the outcome depends on the time, and the database's time is behind the storage nodes' clocks; " +
	"if that lasts, correct the clocks, or if they are right, run `readset cluster confirm-clock`")

// CheckValidity returns ErrTimeUnconfirmed if validUntil, which is 0 for never, may have passed although no timestamp has reached it.
func CheckValidity(store Store, validUntil Timestamp) error {
	if validUntil != 0 && validUntil <= store.GetUnconfirmedTime() {
		return ErrTimeUnconfirmed
	}
	return nil
}

// GetClockLag returns how far the timestamps of store are known to be behind the time of day.
func GetClockLag(store Store) time.Duration {
	unconfirmed := store.GetUnconfirmedTime()
	return time.Duration(unconfirmed-min(unconfirmed, store.GetNewestStamp().Timestamp)) * time.Microsecond
}

// IsTimestamp reports whether ParseTime takes text as a timestamp, rather than as a time of day or a duration.
func IsTimestamp(text string) bool {
	timestamp, err := strconv.ParseUint(text, 10, 53)
	return err == nil && timestamp >= minParsedTimestamp
}

// ParseTime converts an operator's text: a timestamp, a time in RFC 3339, or a negative duration from now.
func ParseTime(text string, now Timestamp) (Timestamp, error) {
	if IsTimestamp(text) {
		return strconv.ParseUint(text, 10, 64)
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
