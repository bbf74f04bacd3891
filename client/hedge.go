package client

import (
	"cmp"
	"context"
	"runtime"
	"slices"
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
	// acceptsAny makes the first answer win if no acceptable one follows within a step.
	acceptsAny bool
	// mayBeBalanced means that the only candidate may be a load balancer, whose next server may answer better.
	mayBeBalanced bool
	// timeoutCount is the number of races in a row before this one that reached dialTimeout. The client's path may be congested by
	// the dials themselves, so each makes the steps four times longer.
	timeoutCount int
	// onLastStep, unless it is nil, is called once no step will dial again.
	onLastStep func()
}

// hasUntriedServer reports whether a candidate is worth another dial at once, after dialCount.
func (r *dialRace) hasUntriedServer(dialCount int) bool {
	return dialCount == 0 || r.mayBeBalanced && dialCount < quickStepCount
}

// getStep returns how many dials the step with index starts, and the time until the next.
func (r *dialRace) getStep(index, candidateCount int, roundTrip time.Duration) (dialCount int, delay time.Duration) {
	dialCount, delay = 1, 2*hedgeDelay
	if r.isUrgent {
		delay = hedgeDelay
	}
	if r.isUrgent && r.mayBeBalanced && index < quickStepCount { // a load balancer sends a share of them to the silent server
		dialCount = index + 1
	}
	if candidateCount > 1 && index >= max(candidateCount, quickStepCount) { // more would only queue up at paused servers
		dialCount = 0
	}
	return dialCount, (delay + 2*roundTrip) << (max(0, index+1-quickStepCount) + 2*min(r.timeoutCount, quickStepCount))
}

// measureOwnDelay returns how long a dial now waits for the processors of this process: at its start, after its connect, and after
// each of its two reads. A further dial would only add to that wait.
func measureOwnDelay() time.Duration {
	startTime := time.Now()
	runtime.Gosched()
	return 4 * time.Since(startTime)
}

type dialOutcome struct {
	dialed *dialedSocket
	err    error
}

// runRace returns the winner, or the first error.
func (c *Client) runRace(ctx context.Context, race dialRace) (winner *dialedSocket, err error) {
	ctx, cancelDials := context.WithTimeout(ctx, dialTimeout)
	defer cancelDials()
	outcomes, pendingCount, dialCounts := make(chan dialOutcome), 0, map[string]int{}
	chooseNext := func() server {
		return slices.MinFunc(race.listCandidates(), func(a, b server) int { return dialCounts[a.name] - dialCounts[b.name] })
	}
	dialNext := func() {
		target := chooseNext()
		dialCounts[target.name]++
		pendingCount++
		go func() {
			dialed, err := c.dialServer(ctx, target)
			outcomes <- dialOutcome{dialed, err}
		}()
	}
	var fallback *dialedSocket
	var nextStep <-chan time.Time
	stepIndex, isExtended := 0, false
	startStep := func() {
		dialCount, delay := race.getStep(stepIndex, len(race.listCandidates()), c.getRoundTrip())
		for range dialCount {
			dialNext()
		}
		if dialCount == 0 && race.onLastStep != nil {
			race.onLastStep()
		}
		stepIndex, nextStep = stepIndex+1, time.After(delay)
	}
	for startStep(); winner == nil && pendingCount > 0; {
		select {
		case <-nextStep:
			isExtended = !isExtended
			if isExtended {
				nextStep = time.After(measureOwnDelay())
				continue
			}
			winner, fallback = fallback, nil
			if winner == nil {
				startStep()
			}
		case outcome := <-outcomes:
			pendingCount--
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
				dialNext()
			}
		}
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
