package protocol

import (
	"fmt"
	"net/url"
	"strconv"
	"time"
)

// MaxStalenessParameter is the URL parameter with which a client asks for a lease. See "Freshness" in docs/protocol.md.
const MaxStalenessParameter = "maxStalenessMs"

// The default and the bounds of a client's maximum staleness.
const (
	DefaultMaxStaleness = 2 * time.Second
	MinMaxStaleness     = time.Second
	MaxMaxStaleness     = time.Hour
)

// ParseMaxStaleness returns 0 if parameters ask for no lease.
func ParseMaxStaleness(parameters url.Values) (time.Duration, error) {
	if !parameters.Has(MaxStalenessParameter) {
		return 0, nil
	}
	text := parameters.Get(MaxStalenessParameter)
	millis, err := strconv.ParseInt(text, 10, 64)
	if err != nil || millis < MinMaxStaleness.Milliseconds() || millis > MaxMaxStaleness.Milliseconds() {
		return 0, fmt.Errorf("%s must be an integer from %d to %d, got %.40q",
			MaxStalenessParameter, MinMaxStaleness.Milliseconds(), MaxMaxStaleness.Milliseconds(), text)
	}
	return time.Duration(millis) * time.Millisecond, nil
}

// GetHeartbeatInterval returns the longest silence of a server. It is below the half of maxStaleness after which a client dials
// another server.
func GetHeartbeatInterval(maxStaleness time.Duration) time.Duration { return maxStaleness * 2 / 5 }

// NewPong returns the answer to a ping. now is the time since the connection began, and is rounded up.
func NewPong(id uint64, now time.Duration) Response {
	return Response{Type: TypeHeartbeat, ID: min(id, MaxInteger), TimeMillis: uint64(now.Milliseconds() + 1)}
}

// NewRenewal returns the heartbeat which says that subscriptions are complete through completeTime, rounded down.
func NewRenewal(now, completeTime time.Duration) Response {
	renewal := NewPong(0, now)
	renewal.LagMillis = uint64(max(0, now-completeTime).Milliseconds() + 2)
	return renewal
}
