package gateway

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/function"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// retrySpacing lets 20,000 refused requests return each second.
	retrySpacing = 50 * time.Microsecond
)

// retryPacer gives each refused request its own time to return. A refusal costs CPU too: with a
// fixed delay, enough refused clients would keep the server overloaded by their retries alone.
type retryPacer struct {
	mutex    sync.Mutex
	lastTime time.Duration // the latest that was given out
}

func (p *retryPacer) reserveDelay(now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastTime+retrySpacing > now+maxRetryDelay {
		return maxRetryDelay - rand.N(maxRetryDelay/2) // every time is taken
	}
	p.lastTime = max(p.lastTime+retrySpacing, now+minRetryDelay)
	return p.lastTime - now
}

// recordOutcome counts a request, and sets the retry delay of failure, which may be nil.
// Subscriptions are paced apart, so that a mass reconnect does not delay the retry of a mutation.
func (g *Gateway) recordOutcome(requestType string, failure *protocol.Error) {
	g.metrics.countRequest(requestType, failure)
	if failure == nil || failure.Code != function.CodeOverloaded {
		return
	}
	pacer := &g.requestRetries
	if requestType == protocol.TypeSubscribe {
		pacer = &g.subscriptionRetries
	}
	failure.RetryAfterMillis = pacer.reserveDelay(g.getTime()).Milliseconds()
}
