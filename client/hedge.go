package client

import (
	"cmp"
	"context"
	"time"
)

// How long a server may take to answer before the next one is dialed too. Later ones get half as long, since several
// servers fail together, as in the loss of a zone. Two round trips add to each.
const (
	probeHedgeDelay = 250 * time.Millisecond
	dialHedgeDelay  = time.Second
)

// dialFirstAvailable returns the first of candidates to answer, or the first error. It starts the next dial after
// hedgeDelay or a failure, if shouldContinue agrees, which gets the number of dials in progress.
func (c *Client) dialFirstAvailable(candidates []server, hedgeDelay time.Duration, shouldContinue func(pendingCount int) bool) (*dialedSocket, error) {
	type outcome struct {
		dialed *dialedSocket
		err    error
	}
	outcomes, pendingCount := make(chan outcome, len(candidates)), 0
	ctx, cancelOtherDials := context.WithCancel(c.lifetime)
	defer cancelOtherDials()
	var hedgeTimeout <-chan time.Time
	dialNext := func(delay time.Duration) {
		target := candidates[0]
		candidates, hedgeTimeout = candidates[1:], time.After(delay+2*c.path.getRoundTrip())
		pendingCount++
		go func() {
			dialed, err := c.dialServer(ctx, target)
			outcomes <- outcome{dialed, err}
		}()
	}
	var firstError error
	for dialNext(hedgeDelay); pendingCount > 0; {
		select {
		case <-hedgeTimeout:
		case result := <-outcomes:
			if pendingCount--; result.err == nil {
				go func() {
					for range pendingCount {
						(<-outcomes).dialed.discard()
					}
				}()
				return result.dialed, nil
			}
			firstError = cmp.Or(firstError, result.err)
		}
		if len(candidates) > 0 && c.lifetime.Err() == nil && shouldContinue(pendingCount) {
			dialNext(hedgeDelay / 2)
		}
	}
	return nil, firstError
}
