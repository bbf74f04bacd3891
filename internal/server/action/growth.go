package action

import (
	"context"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/function"
)

// A run that has started may have had effects, so it waits for the memory and the nested actions that it needs, and is not refused.
// The runs that hold the capacity may all be waiting for more. Three rules let one of them finish:
//
//   - One root of each caller and of each function, with its descendants, may grow beyond the share of that holder.
//   - A run without a nested action in progress may start one beyond the shares.
//   - One root, with its descendants, may exceed the limit. No root may hold more than the limit itself, so the total stays below twice that.

// waiter is a request for capacity.
type waiter struct {
	tryGrant func() (isDecided bool, _ error) // requires the mutex
	decision chan error
}

// waitForGrant calls tryGrant now, and after each release, until that decides or ctx ends.
func (a *admission) waitForGrant(ctx context.Context, tryGrant func() (isDecided bool, _ error)) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isDecided, err := tryGrant(); isDecided {
		return err
	}
	waiting := &waiter{tryGrant, make(chan error, 1)}
	element := a.waiters.PushBack(waiting)
	a.mutex.Unlock()
	select {
	case err := <-waiting.decision:
		a.mutex.Lock()
		return err
	case <-ctx.Done():
		a.mutex.Lock()
	}
	if len(waiting.decision) > 0 {
		return <-waiting.decision
	}
	a.waiters.Remove(element)
	return context.Cause(ctx)
}

// serveWaiters follows each release. It requires the mutex.
func (a *admission) serveWaiters() {
	if a.total.byteCount <= a.limitBytes {
		a.overdraftRoot = nil
	}
	for _, root := range a.exemptRoots {
		if !slices.ContainsFunc(root.exemptions, func(key shareKey) bool { return a.isShareExceeded(key, 0) }) {
			a.endExemptions(root)
		}
	}
	for element := a.waiters.Front(); element != nil; {
		waiting, next := element.Value.(*waiter), element.Next()
		if isDecided, err := waiting.tryGrant(); isDecided {
			a.waiters.Remove(element)
			waiting.decision <- err
		}
		element = next
	}
}

// tryAllowGrowth decides whether s may take byteCount more, unless s has to wait. After a decision without an error, the caller
// must add them. It requires the mutex.
func (a *admission) tryAllowGrowth(s *Reservation, byteCount int) (isDecided bool, _ error) {
	switch {
	case s.root.treeBytes+byteCount > a.limitBytes:
		return true, function.NewLimitError("%s needs more than the %s that all actions of this server may use; raise the server's --memory",
			s.root.functionName, humanize.IBytes(uint64(a.limitBytes)))
	case !a.tryAllowShares(s, byteCount):
		return false, nil
	case a.total.byteCount+byteCount <= a.limitBytes:
		return true, nil
	case a.overdraftRoot == nil:
		a.overdraftRoot = s.root
	}
	return a.overdraftRoot == s.root, nil
}

// shareKey names a function or a caller. The other field is zero.
type shareKey struct {
	functionName string
	caller       budget.CallerKey
}

// isShareExceeded reports whether byteCount more would take the holder key beyond its share. It requires the mutex.
func (a *admission) isShareExceeded(key shareKey, byteCount int) bool {
	freeBytes := a.limitBytes - a.total.byteCount - byteCount
	if key.caller == (budget.CallerKey{}) {
		return a.byFunction[key.functionName].byteCount+byteCount > functionGrowthShare*freeBytes
	}
	return a.byCaller[key.caller].byteCount+byteCount > callerShare*freeBytes
}

// listExceededShares returns the holders of s that byteCount more would take beyond their shares. It requires the mutex.
func (a *admission) listExceededShares(s *Reservation, byteCount int) (exceeded []shareKey) {
	if a.isShareExceeded(shareKey{functionName: s.functionName}, byteCount) {
		exceeded = append(exceeded, shareKey{functionName: s.functionName})
	}
	if s.caller != (budget.CallerKey{}) && a.isShareExceeded(shareKey{caller: s.caller}, byteCount) {
		exceeded = append(exceeded, shareKey{caller: s.caller})
	}
	return exceeded
}

// tryAllowShares reports whether the shares let s take byteCount more. A root that is exempt from one share is exempt from all,
// so that two such roots never wait for each other. It requires the mutex.
func (a *admission) tryAllowShares(s *Reservation, byteCount int) bool {
	if len(s.root.exemptions) > 0 || a.overdraftRoot == s.root {
		return true
	}
	exceeded := a.listExceededShares(s, byteCount)
	if slices.ContainsFunc(exceeded, func(key shareKey) bool { return a.exemptRoots[key] != nil }) {
		return false
	}
	for _, key := range exceeded {
		a.exemptRoots[key] = s.root
	}
	s.root.exemptions = exceeded
	return true
}

// endExemptions requires the mutex.
func (a *admission) endExemptions(root *Reservation) {
	for _, key := range root.exemptions {
		delete(a.exemptRoots, key)
	}
	root.exemptions = nil
}

// reserveNested returns the Reservation of an action that the run of s calls, also during a shutdown.
func (s *Reservation) reserveNested(ctx context.Context, functionName string, callee function.Function) (*Reservation, error) {
	a := &s.runner.admission
	nested, startBytes := &Reservation{runner: s.runner, functionName: functionName, caller: s.caller, parent: s, root: s.root}, a.getStartBytes(callee)
	err := a.waitForGrant(ctx, func() (isDecided bool, err error) {
		switch {
		case s.held.runCount == 0:
			return true, errEnded
		case s.childCount == 0:
			isDecided, err = a.tryAllowGrowth(s, startBytes)
		default:
			isDecided = a.isWithinFunctionShare(nested, startBytes) && a.isWithinCallerShare(nested, startBytes)
		}
		if isDecided && err == nil {
			a.admit(nested, startBytes)
		}
		return isDecided, err
	})
	if err != nil {
		return nil, err
	}
	return nested, nil
}

// tryAddMemory requires the mutex.
func (s *Reservation) tryAddMemory(byteCount int) (isDecided bool, _ error) {
	a := &s.runner.admission
	if s.held.runCount == 0 {
		return true, errEnded
	}
	if s.held.startingCount > 0 {
		byteCount += baseBytes - s.held.byteCount
	}
	if byteCount > 0 {
		if isDecided, err := a.tryAllowGrowth(s, byteCount); !isDecided || err != nil {
			return isDecided, err
		}
	}
	a.addUsage(s, usage{byteCount: byteCount, startingCount: -s.held.startingCount})
	return true, nil
}

// TryAddMemory implements function.ActionHost.
func (s *Reservation) TryAddMemory(byteCount int) bool {
	a := &s.runner.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previousBytes := s.held.byteCount
	isDecided, err := s.tryAddMemory(byteCount)
	if s.held.byteCount < previousBytes {
		a.serveWaiters()
	}
	return isDecided && err == nil
}

// AddMemory implements function.ActionHost.
func (s *Reservation) AddMemory(ctx context.Context, byteCount int) error {
	if s.TryAddMemory(byteCount) { // as every release does
		return nil
	}
	return s.runner.admission.waitForGrant(ctx, func() (bool, error) { return s.tryAddMemory(byteCount) })
}
