package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// dialTimeout bounds a dialRace.
	dialTimeout = 10 * time.Second
	// hedgeDelay and two round trips pass before another server is dialed too.
	hedgeDelay = 190 * time.Millisecond
	// quickStepCount is the number of steps of a dialRace after which that time doubles at each. It passes a silent zone.
	quickStepCount = 4
)

// dialRace finds a server by dialing further ones while none has answered. See "Dialing" in docs/protocol.md.
type dialRace struct {
	// listCandidates returns at least one server, the best first. A hello may change it.
	listCandidates func() []server
	isAcceptable   func(*dialedSocket) bool
	// isUrgent means that the client's own server is silent. Otherwise all clients of a server may be dialing at once, and early
	// hedges would multiply that load.
	isUrgent bool
	// leavesLateServer means that a load balancer may keep sending dials to the client's own server, where they hang.
	leavesLateServer bool
	// isUnhedged means that the race is worth only one dial.
	isUnhedged bool
	// acceptsAny makes the first answer win if no acceptable one follows within a step.
	acceptsAny bool
	// mayBeBalanced means that the only candidate may be a load balancer, whose next server may answer better.
	mayBeBalanced bool
	// backoff is nil while the client has a working connection. Otherwise the race continues the steps of recent ones, and its
	// hedges have a timeout.
	backoff *dialBackoff
	// onLastStep, unless it is nil, is called once no step will dial again.
	onLastStep func()
}

// dialBackoff counts the steps of a client's races, until dialTimeout passes without one. Unanswered dials may mean that the
// client's own link is congested, and would keep it so if each race began with quick steps.
type dialBackoff struct {
	mutex        sync.Mutex
	stepCount    int
	lastStepTime time.Time
}

func (b *dialBackoff) getStepCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.lastStepTime) >= dialTimeout {
		return 0
	}
	return b.stepCount
}

func (b *dialBackoff) setStepCount(stepCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stepCount, b.lastStepTime = stepCount, time.Now()
}

// hasUntriedServer reports whether a candidate is worth another dial at once, after dialCount.
func (r *dialRace) hasUntriedServer(dialCount int) bool {
	return dialCount == 0 || r.mayBeBalanced && dialCount < quickStepCount
}

// getStep returns how many dials the step with index may start, and the time until the next.
func (r *dialRace) getStep(index int, roundTrip time.Duration) (dialCount int, delay time.Duration) {
	dialCount, delay = 1, 2*hedgeDelay
	if r.isUrgent {
		delay = hedgeDelay
	}
	if (r.isUrgent || r.leavesLateServer) && r.mayBeBalanced && index < quickStepCount { // a share of them reach the client's own server
		dialCount = index + 1
	}
	delay += 2 * roundTrip
	for ; index >= quickStepCount && delay < dialTimeout; index-- {
		delay *= 2
	}
	// TCP repeats the SYNs of two dials in each race often enough to notice the end of an outage within 2 s.
	return dialCount, min(delay, dialTimeout/2)
}

// isExhausted reports whether more than dialCount dials would only queue up at paused servers.
func (r *dialRace) isExhausted(dialCount int) bool {
	candidateCount := len(r.listCandidates())
	return r.isUnhedged && dialCount > 0 || candidateCount > 1 && dialCount >= max(candidateCount, quickStepCount)
}

// startTimer is time.After for a delay that may have passed. Package synctest runs a due timer on its caller, and two of those at once
// crash the race detector of Go 1.26.
func startTimer(delay time.Duration) <-chan time.Time {
	return time.After(max(delay, time.Nanosecond))
}

type dialOutcome struct {
	dialed *dialedSocket
	err    error
}

// runRace returns the winner, or the first error.
func (c *Client) runRace(ctx context.Context, race dialRace) (winner *dialedSocket, err error) {
	deadline := time.Now().Add(dialTimeout)
	ctx, cancelDials := context.WithDeadline(ctx, deadline)
	defer cancelDials()
	outcomes, pendingCount, dialCounts := make(chan dialOutcome), 0, map[string]int{}
	chooseNext := func() server {
		return slices.MinFunc(race.listCandidates(), func(a, b server) int { return dialCounts[a.name] - dialCounts[b.name] })
	}
	var hasConnected atomic.Bool // to any server, which shows that the client's path works
	liveCount := 0               // of the dials, without those that got errConnectTimeout
	dialNext := func(connectTimeout time.Duration) {
		target := chooseNext()
		dialCounts[target.name]++
		pendingCount, liveCount = pendingCount+1, liveCount+1
		go func() {
			dialed, err := c.dialServer(ctx, target, connectTimeout, &hasConnected)
			outcomes <- dialOutcome{dialed, err}
		}()
	}
	var fallback *dialedSocket
	var nextStep <-chan time.Time
	backoff := cmp.Or(race.backoff, &dialBackoff{})
	stepIndex, isExtended := backoff.getStepCount(), false
	startStep := func() {
		dialCount, delay := race.getStep(stepIndex, c.getRoundTrip())
		// A hedge ends before TCP repeats its SYN often. The first dial stays, in case the path is only slow.
		connectTimeout := delay + 3*hedgeDelay
		if pendingCount == 0 || race.backoff == nil {
			connectTimeout = dialTimeout
		}
		if !hasConnected.Load() {
			dialCount = 1
		}
		if race.isExhausted(liveCount) {
			dialCount = 0
		}
		for range dialCount {
			dialNext(connectTimeout)
		}
		if dialCount == 0 && race.onLastStep != nil {
			race.onLastStep()
		}
		stepIndex, nextStep = stepIndex+1, time.After(delay)
		backoff.setStepCount(stepIndex)
	}
	for startStep(); winner == nil && pendingCount > 0; {
		select {
		case <-nextStep:
			isExtended = !isExtended
			if isExtended {
				nextStep = startTimer(min(measureOwnDelay(), c.options.MaxStaleness/2))
				continue
			}
			winner, fallback = fallback, nil
			if winner == nil && ctx.Err() == nil && time.Now().Before(deadline) {
				startStep()
			}
		case outcome := <-outcomes:
			if pendingCount--; errors.Is(outcome.err, errConnectTimeout) {
				liveCount--
				err = cmp.Or(err, outcome.err)
				continue
			}
			err = cmp.Or(err, outcome.err)
			switch {
			case outcome.err == nil && race.isAcceptable(outcome.dialed):
				winner = outcome.dialed
			case race.acceptsAny && fallback == nil:
				fallback = outcome.dialed
			default:
				outcome.dialed.discard()
			}
			if winner == nil && ctx.Err() == nil && race.hasUntriedServer(dialCounts[chooseNext().name]) {
				dialNext(dialTimeout)
			}
		}
	}
	if ctx.Err() == nil && stepIndex <= quickStepCount { // servers have answered in time
		backoff.setStepCount(0)
	}
	go func() {
		for range pendingCount {
			(<-outcomes).dialed.discard()
		}
	}()
	if winner == nil && fallback == nil {
		return nil, cmp.Or(err, errNoBetterServer)
	}
	if winner == nil {
		return fallback, nil
	}
	fallback.discard()
	return winner, nil
}
