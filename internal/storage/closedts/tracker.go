// Package closedts decides at which timestamps a region's leader may serve reads.
//
// A leader is closed at T if every commit of its region at or below T is applied on it, or holds a lock on it. Those
// of earlier terms are in its log, and its own took their locks before their timestamps. So it is closed unless a
// successor had a timestamp by T. That is excluded once a quorum has confirmed the leader after the oracle issued
// either T, or a fence F with no first timestamp of any leader in (F, T]. Readers name the lower of the two.
package closedts

import "github.com/readset/readset/internal/cluster/kv"

// Tracker holds how far one leader is confirmed during one term.
type Tracker struct {
	// requestConfirmation asks a quorum, and leads to a call of Confirm with its argument.
	requestConfirmation func(kv.Timestamp)
	confirmed           kv.Timestamp
	requested           kv.Timestamp // above confirmed while a request is in flight
	required            kv.Timestamp // the highest that anybody waits for
	waiters             []waiter
}

type waiter struct {
	timestamp kv.Timestamp
	resume    func()
}

// NewTracker returns the Tracker of a new leader.
func NewTracker(requestConfirmation func(kv.Timestamp)) *Tracker {
	return &Tracker{requestConfirmation: requestConfirmation}
}

// IsConfirmed reports whether a quorum has confirmed the leader after timestamp was issued. If not, it asks one.
func (t *Tracker) IsConfirmed(timestamp kv.Timestamp) bool {
	t.required = max(t.required, timestamp)
	if t.required > t.confirmed && t.requested <= t.confirmed {
		t.requested = t.required
		t.requestConfirmation(t.requested)
	}
	return timestamp <= t.confirmed
}

// Await calls resume once the leader is confirmed for timestamp. IsConfirmed must have returned false for that.
func (t *Tracker) Await(timestamp kv.Timestamp, resume func()) {
	t.waiters = append(t.waiters, waiter{timestamp, resume})
}

// Confirm says that a quorum was still in the leader's term after timestamp had been issued. The commit of an entry
// shows that for every timestamp that was known when it was proposed.
func (t *Tracker) Confirm(timestamp kv.Timestamp) {
	if timestamp <= t.confirmed {
		return
	}
	waiters := t.waiters
	t.confirmed, t.waiters = timestamp, nil
	for _, w := range waiters {
		if w.timestamp <= timestamp {
			w.resume()
		} else {
			t.waiters = append(t.waiters, w)
		}
	}
	t.IsConfirmed(t.required)
}

// GetConfirmed returns the highest argument of Confirm.
func (t *Tracker) GetConfirmed() kv.Timestamp { return t.confirmed }
