package gateway

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

const (
	minRetryDelay = 250 * time.Millisecond
	// An overload is taken to be over after recoveryTime in which the refusals were fewer than the
	// returns that a policy allows, divided by recoveryDivisor.
	recoveryTime    = time.Second
	recoveryDivisor = 10
	// answersPerRetry sets the spacing on busy processors. A client whose retry succeeds sends its backlog without further invitation.
	answersPerRetry = 2
)

// retryPolicy lets one refused request return every spacing, up to maxDelay ahead. While the processors are busy, that interval
// follows the rate of answers, up to maxSpacing.
type retryPolicy struct {
	spacing, maxSpacing, maxDelay time.Duration
}

var (
	// Subscriptions are refused several per message, and there are only as many as there are clients.
	subscriptionRetryPolicy = retryPolicy{spacing: 50 * time.Microsecond, maxSpacing: 50 * time.Microsecond, maxDelay: 5 * time.Second}
	// Refused mutations accumulate for as long as an overload lasts, and each retry costs a socket
	// read and write.
	requestRetryPolicy = retryPolicy{spacing: 250 * time.Microsecond, maxSpacing: 4 * time.Millisecond, maxDelay: 30 * time.Second}
)

// retryPacer gives each refused request its own time to return. A refusal costs CPU too: with a
// fixed delay, enough refused clients would keep the server overloaded by their retries alone.
type retryPacer struct {
	answerCount atomic.Int64 // since windowStart

	mutex        sync.Mutex
	lastTime     time.Duration // the latest that was given out
	spacing      time.Duration
	windowStart  time.Duration
	refusalCount int // since windowStart
}

// reserveDelay takes batch.Pool.WasBusy as wasBusy.
func (p *retryPacer) reserveDelay(now time.Duration, policy retryPolicy, wasBusy func(time.Duration) bool) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.spacing == 0 || now-p.windowStart >= recoveryTime {
		p.beginWindow(now, policy, wasBusy(recoveryTime))
	}
	p.refusalCount++
	if p.lastTime+p.spacing > now+policy.maxDelay {
		return policy.maxDelay - rand.N(policy.maxDelay/2) // every time is taken
	}
	p.lastTime = max(p.lastTime+p.spacing, now+minRetryDelay)
	return p.lastTime - now
}

// beginWindow at most doubles or halves the spacing, so a short burst has short delays. So has a stall of storage, in which
// refusals take the processors from nothing.
func (p *retryPacer) beginWindow(now time.Duration, policy retryPolicy, wasBusy bool) {
	elapsed, answerCount := now-p.windowStart, time.Duration(p.answerCount.Swap(0))
	switch {
	case p.spacing == 0 || elapsed >= 2*recoveryTime || p.refusalCount*recoveryDivisor < int(elapsed/p.spacing):
		// Many of the reserved times belong to clients that gave up. The few requests that are still
		// refused must not queue behind them.
		p.lastTime, p.spacing = now, policy.spacing
	case wasBusy:
		p.spacing = min(2*p.spacing, answersPerRetry*elapsed/max(1, answerCount), policy.maxSpacing)
	default:
		p.spacing /= 2
	}
	p.windowStart, p.refusalCount, p.spacing = now, 0, max(p.spacing, policy.spacing)
}

// recordOutcome counts a request, and sets the retry delay of failure, which may be nil.
// Subscriptions are paced apart, so that a mass reconnect does not delay the retry of a mutation.
func (g *Gateway) recordOutcome(requestType string, failure *protocol.Error) {
	g.metrics.countRequest(requestType, failure)
	pacer, policy := &g.requestRetries, requestRetryPolicy
	if requestType == protocol.TypeSubscribe {
		pacer, policy = &g.subscriptionRetries, subscriptionRetryPolicy
	}
	if failure == nil || failure.Code != errorcode.Overloaded {
		pacer.answerCount.Add(1)
		return
	}
	failure.RetryAfterMillis = pacer.reserveDelay(g.getTime(), policy, g.config.Pool.WasBusy).Milliseconds()
}
