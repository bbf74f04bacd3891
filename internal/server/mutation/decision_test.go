package mutation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
)

var (
	errStalled = &cache.StalledError{Span: kv.Span{Start: []byte("a")}}
	errLocked  = &kv.LockedError{Key: []byte("a")}
)

func TestDecideRetry(t *testing.T) {
	const now, divisionTime = time.Hour, time.Hour + keyWaitTimeout
	group, failedGroup := retryState{mode: modeGroup}, retryState{mode: modeGroup, divisionTime: divisionTime}
	failedSolo := retryState{divisionTime: divisionTime}
	conflictPlan := attemptPlan{backoff: conflictBackoff, snapshot: laterSnapshot}
	admissionPlan := attemptPlan{backoff: outageBackoff, snapshot: freshSnapshot, needsAdmission: true}
	for name, test := range map[string]struct {
		state    retryState
		failure  attemptFailure
		expected retryDecision
	}{
		"a conflict makes a small mutation a contended group": {
			failure:  attemptFailure{err: kv.ErrConflict, canQueue: true},
			expected: retryDecision{state: retryState{mode: modeGroup, isContended: true, divisionTime: divisionTime}, reason: retryConflict, plan: conflictPlan},
		},
		"a conflict leaves a large mutation alone": {
			failure:  attemptFailure{err: kv.ErrConflict},
			expected: retryDecision{state: retryState{isContended: true, divisionTime: divisionTime}, reason: retryConflict, plan: conflictPlan},
		},
		"a second conflict keeps the reservation": {
			state:    retryState{isContended: true, divisionTime: now},
			failure:  attemptFailure{err: kv.ErrConflict},
			expected: retryDecision{state: retryState{isContended: true, divisionTime: now}, reason: retryConflict, keepsReservation: true, plan: conflictPlan},
		},
		"a part of a group does not grow again": {
			state:    retryState{mode: modeSoloPart, divisionTime: now},
			failure:  attemptFailure{err: kv.ErrConflict, canQueue: true},
			expected: retryDecision{state: retryState{mode: modeSoloPart, isContended: true, divisionTime: now}, reason: retryConflict, plan: conflictPlan},
		},
		"a group that conflicts until its division time is divided": {
			state:    retryState{mode: modeGroup, divisionTime: now},
			failure:  attemptFailure{err: kv.ErrConflict},
			expected: retryDecision{state: retryState{mode: modeGroup, isContended: true, divisionTime: now}, reason: retryConflict, members: divideMembers, plan: conflictPlan},
		},
		"an existing key ends assumptions": {
			failure:  attemptFailure{err: kv.ErrKeyExists},
			expected: retryDecision{state: retryState{hasWrongAssumption: true, divisionTime: divisionTime}, reason: retryKeyExists, plan: attemptPlan{snapshot: freshSnapshot}},
		},
		"a duplicate closes the group": {
			state:    group,
			failure:  attemptFailure{err: errDuplicate},
			expected: retryDecision{state: failedGroup, reason: retryDuplicate, plan: attemptPlan{isFull: true}},
		},
		"a deploy keeps the group": {
			state:    group,
			failure:  attemptFailure{err: kv.ErrCatalogChanged},
			expected: retryDecision{state: failedGroup, reason: retryStale, plan: restartPlan},
		},
		"an outage releases the waiters": {
			failure:  attemptFailure{err: kv.ErrUnavailable},
			expected: retryDecision{state: failedSolo, reason: retryUnavailable, transfersKeys: true, plan: restartPlan},
		},
		"an unknown outcome divides a group at once": {
			state:    group,
			failure:  attemptFailure{err: kv.ErrOutcomeUnknown},
			expected: retryDecision{state: failedGroup, reason: retryUnknown, isOutcomeUnknown: true, members: divideMembers, transfersKeys: true, plan: restartPlan},
		},
		"a stalled run waits, and is admitted again": {
			failure:  attemptFailure{err: errStalled},
			expected: retryDecision{state: retryState{hasStalled: true}, reason: retryUnavailable, stalled: errStalled, plan: admissionPlan},
		},
		"a mutation starts anew after a lock in doubt": {
			state:    retryState{mode: modeSoloPart, isContended: true, hasWrongAssumption: true, divisionTime: now},
			failure:  attemptFailure{err: errLocked},
			expected: retryDecision{state: retryState{hasWrongAssumption: true}, reason: retryUnavailable, locked: errLocked, plan: admissionPlan},
		},
		"a group does not wait for a lock in doubt": {
			state:    group,
			failure:  attemptFailure{err: errLocked},
			expected: retryDecision{state: failedGroup, reason: retryUnavailable, members: divideMembers, transfersKeys: true, plan: restartPlan},
		},
		"a refusal that conflicts runs at a fresh snapshot, without a reservation": {
			state:    retryState{isContended: true},
			failure:  attemptFailure{err: kv.ErrConflict, canQueue: true, isConfirmation: true},
			expected: retryDecision{reason: retryConflict, plan: restartPlan},
		},
		"overload fails a whole group": {
			state:    group,
			failure:  attemptFailure{err: kv.ErrOverloaded},
			expected: retryDecision{state: group, members: failMembers},
		},
		"an expired request leaves its group": {
			state:    group,
			failure:  attemptFailure{err: kv.ErrRequestExpired},
			expected: retryDecision{state: group, isOutcomeUnknown: true, members: separateOldMembers, plan: attemptPlan{isFull: true}},
		},
		"another error separates a group": {
			state:    group,
			failure:  attemptFailure{err: kv.ErrInvalid},
			expected: retryDecision{state: group, members: separateMembers},
		},
		"another error fails a single mutation": {
			failure:  attemptFailure{err: kv.ErrInvalid},
			expected: retryDecision{members: failMembers},
		},
	} {
		test.failure.now, test.failure.err = now, fmt.Errorf("region 7: %w", test.failure.err)
		require.Equal(t, test.expected, decideRetry(test.state, test.failure), name)
	}
}

func TestEveryDecisionKeepsTheInvariantsOfItsCallers(t *testing.T) {
	for _, err := range []error{
		kv.ErrConflict, kv.ErrKeyExists, kv.ErrCatalogChanged, kv.ErrSnapshotTooOld, kv.ErrUnavailable, kv.ErrOverloaded, kv.ErrInvalid,
		kv.ErrOutcomeUnknown, kv.ErrRequestExpired, errDuplicate, errUnconfirmed, errStalled, errLocked, BlockedError{},
	} {
		for current := range modeSoloPart + 1 {
			for flags := range 8 {
				state := retryState{mode: current, divisionTime: time.Duration(flags & 1)}
				decision := decideRetry(state, attemptFailure{err: err, now: 1, canQueue: flags&2 != 0, isConfirmation: flags&4 != 0 && !state.isGroup()})
				input := fmt.Sprint(err, state, flags)
				if errors.Is(err, kv.ErrOutcomeUnknown) {
					require.True(t, decision.isOutcomeUnknown, input)
				}
				if decision.members == retryMembers || decision.members == divideMembers {
					require.True(t, toFailure(err).Code.IsRetryable(), "a member at its deadline gets this error: %s", input)
				}
				if state.isGroup() {
					require.True(t, decision.state.isGroup() && decision.stalled == nil && decision.locked == nil, input)
				} else { // Transact relies on this
					require.Contains(t, []memberAction{retryMembers, failMembers}, decision.members, input)
				}
			}
		}
	}
}
