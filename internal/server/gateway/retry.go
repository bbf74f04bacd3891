package gateway

import (
	"math/rand/v2"
	"sync"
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
)

// retryPolicy lets one refused request return every spacing, up to maxDelay ahead.
type retryPolicy struct {
	spacing, maxDelay time.Duration
}

var (
	// Subscriptions are refused several per message, and there are only as many as there are clients.
	subscriptionRetryPolicy = retryPolicy{spacing: 50 * time.Microsecond, maxDelay: 5 * time.Second}
	// Refused mutations accumulate for as long as an overload lasts, and each retry costs a socket
	// read and write. They return at about the rate at which one server commits.
	requestRetryPolicy = retryPolicy{spacing: 250 * time.Microsecond, maxDelay: 30 * time.Second}
)

// retryPacer gives each refused request its own time to return. A refusal costs CPU too: with a
// fixed delay, enough refused clients would keep the server overloaded by their retries alone.
type retryPacer struct {
	mutex        sync.Mutex
	lastTime     time.Duration // the latest that was given out
	windowStart  time.Duration
	refusalCount int // since windowStart
}

func (p *retryPacer) reserveDelay(now time.Duration, policy retryPolicy) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now - p.windowStart; elapsed >= recoveryTime {
		// Many of the reserved times belong to clients that gave up. The few requests that are still
		// refused must not queue behind them.
		if elapsed >= 2*recoveryTime || p.refusalCount*recoveryDivisor < int(elapsed/policy.spacing) {
			p.lastTime = now
		}
		p.windowStart, p.refusalCount = now, 0
	}
	p.refusalCount++
	if p.lastTime+policy.spacing > now+policy.maxDelay {
		return policy.maxDelay - rand.N(policy.maxDelay/2) // every time is taken
	}
	p.lastTime = max(p.lastTime+policy.spacing, now+minRetryDelay)
	return p.lastTime - now
}

// recordOutcome counts a request, and sets the retry delay of failure, which may be nil.
// Subscriptions are paced apart, so that a mass reconnect does not delay the retry of a mutation.
func (g *Gateway) recordOutcome(requestType string, failure *protocol.Error) {
	g.metrics.countRequest(requestType, failure)
	if failure == nil || failure.Code != errorcode.Overloaded {
		return
	}
	pacer, policy := &g.requestRetries, requestRetryPolicy
	if requestType == protocol.TypeSubscribe {
		pacer, policy = &g.subscriptionRetries, subscriptionRetryPolicy
	}
	failure.RetryAfterMillis = pacer.reserveDelay(g.getTime(), policy).Milliseconds()
}
