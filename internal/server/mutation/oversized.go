package mutation

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/readset/readset/internal/server/function"
)

// A run is oversized if its refusal has a function.Error.BackgroundFailure. The memory may be free a moment later, so the caller may
// retry. But a client retries without end, and its later mutations wait, so a request that stays oversized gets that failure.

const (
	// maxOversizedTime is for how long the oversized runs of one request get a retryable error.
	maxOversizedTime = 10 * time.Second
	// oversizedRetention exceeds the delay of a client's retry.
	oversizedRetention = time.Minute
)

// oversizedRequests holds the requests that have had an oversized run within oversizedRetention.
type oversizedRequests struct {
	mutex   sync.Mutex
	periods map[uuid.UUID]oversizedPeriod
}

type oversizedPeriod struct{ firstTime, lastTime time.Duration }

// convertError returns the error of the request id, whose run has ended with err at now.
func (o *oversizedRequests) convertError(id uuid.UUID, err error, now time.Duration) error {
	failure, isFailure := errors.AsType[*function.Error](err)
	if !isFailure || failure.BackgroundFailure == nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.periods == nil {
		o.periods = map[uuid.UUID]oversizedPeriod{}
	}
	maps.DeleteFunc(o.periods, func(_ uuid.UUID, period oversizedPeriod) bool { return now-period.lastTime > oversizedRetention })
	firstTime := now
	if period, isKnown := o.periods[id]; isKnown {
		firstTime = period.firstTime
	}
	o.periods[id] = oversizedPeriod{firstTime, now}
	if now-firstTime >= maxOversizedTime {
		return failure.BackgroundFailure
	}
	return err
}
