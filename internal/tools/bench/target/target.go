// Package target is the load generator's view of the system under test. Another system runs the
// same workload by implementing System.
package target

import (
	"context"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// Opener returns the System that is served at urls. It counts its traffic in counters.
type Opener func(urls []string, counters *Counters) (System, error)

// System is a cluster that serves the dispatch app. It is safe for concurrent use.
type System interface {
	// Insert stores initial rows.
	Insert(ctx context.Context, batch workload.Batch) error
	// Connect opens a socket in the background, and keeps one open from then on. Without affinityKey, the server is a random one.
	Connect(identity workload.Identity, affinityKey string, listener Listener) (Connection, error)
	// NewHTTPMutator returns a sender that uses a pool of HTTP connections, which all identities share.
	NewHTTPMutator(identity workload.Identity, listener Listener) (Mutator, error)
	// Close releases what Insert used.
	Close()
}

// Listener observes and steers a Connection.
type Listener interface {
	// HandleSocketLoss reports the end of an established socket. isFailback means that the client left a
	// working server for its preferred one.
	HandleSocketLoss(isFailback bool)
	// HandleProtocolViolation reports that a server sent what the client could not accept.
	HandleProtocolViolation(err error)
	// ShouldGiveUp decides whether a mutation that was refused for overload ends as history.Refused.
	ShouldGiveUp() bool
}

// Mutator sends the mutations of one identity. It retries each until it has a definite answer or ctx ends.
type Mutator interface {
	// Mutate does not block, and calls onAnswer once.
	Mutate(ctx context.Context, function string, arguments any, onAnswer func(Answer))
	// Resolve repeats a mutation whose outcome is unknown. It takes effect now unless it already has.
	Resolve(ctx context.Context, function string, arguments any, requestID string) Answer
}

// Connection is one user's client. Subscribe does not block, and the callbacks of one subscription never
// run concurrently.
type Connection interface {
	Mutator
	Subscribe(function string, arguments any, onUpdate func(Update)) (Subscription, error)
	Close()
}

// Subscription is an open subscription of a Connection.
type Subscription interface {
	// GetFreshLabel returns the last label that onUpdate has got, or 0 if the client shows that result as stale.
	GetFreshLabel() uint64
	Close()
}

// UpdateKind says what an Update reports.
type UpdateKind uint8

// The kinds of Update.
const (
	Labeled UpdateKind = iota // Value is the result at Label, or nil if the query threw
	Stale                     // the subscription cannot advance for now
	Ended                     // the subscription was refused for good, with Err
)

// Update is an event of a subscription. Value may be retained.
type Update struct {
	Kind  UpdateKind
	Label uint64
	Value []byte
	Err   error
}

// Answer is the end of a mutation. Its fields are those of history.Mutation.
type Answer struct {
	Outcome   history.Outcome
	Timestamp uint64
	Reply     string
	RequestID string // if Outcome is history.Unknown
}
