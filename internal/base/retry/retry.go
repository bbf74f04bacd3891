// Package retry repeats the requests of commands through failures that may pass.
package retry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	minDelay = 50 * time.Millisecond
	maxDelay = 2 * time.Second
)

// Policy decides which failures are retried, and for how long.
type Policy struct {
	// Timeout counts from the first failure, since an attempt that makes progress may take any time.
	Timeout     time.Duration
	IsTransient func(error) bool
	// OnRetry, unless nil, receives each failure that is retried.
	OnRetry func(error)
}

// Run calls attempt, with a growing delay, until it succeeds or fails for good. After the timeout
// or the end of ctx, the error wraps the last failure.
func (p Policy) Run(ctx context.Context, attempt func() error) error {
	err := attempt()
	failureTime := time.Now()
	for delay := minDelay; err != nil && ctx.Err() == nil && p.IsTransient(err); delay = min(2*delay, maxDelay) {
		remaining := p.Timeout - time.Since(failureTime)
		if remaining <= 0 {
			return fmt.Errorf("still failing after %v: %w", p.Timeout, err)
		}
		if p.OnRetry != nil {
			p.OnRetry(err)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w (last attempt: %w)", context.Cause(ctx), err)
		case <-time.After(min(delay/2+rand.N(delay/2), remaining)):
			err = attempt()
		}
	}
	return err
}
