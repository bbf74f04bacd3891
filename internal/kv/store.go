package kv

import (
	"cmp"
	"errors"
	"time"
)

// Store is the storage tier as a subscription server sees it. Methods that take a timeout block
// through package host, and retry across leader changes and splits until it expires. All methods
// are safe for concurrent use. Returned bytes are immutable and may be retained.
type Store interface {
	// GetFreshStamp returns a stamp issued after the call began.
	GetFreshStamp(timeout time.Duration) (Stamp, error)
	// GetNewestStamp returns the newest stamp that this process has seen, without blocking.
	GetNewestStamp() Stamp
	// Read returns one result per range, exact at the stamp. It waits only for locks on the keys
	// that it returns or proves absent.
	Read(at Stamp, ranges []ReadRange, timeout time.Duration) ([]ReadResult, error)
	// Commit makes one attempt to commit the transaction.
	Commit(transaction *Transaction, timeout time.Duration) (CommitResult, error)
	// StartCommit is Commit without blocking. It calls done once, perhaps before it returns or on a task
	// that receives from the network, so done must not block.
	StartCommit(transaction *Transaction, timeout time.Duration, done func(CommitResult, error))
	// FindRequest returns the result of the request's commit, with IsDuplicate set, or else the zero
	// value. It waits for an attempt that has its commit timestamp, and writes nothing.
	FindRequest(request Request, timeout time.Duration) (CommitResult, error)
	// Reserve asks the leaders of spans to refuse writes of younger transactions for duration, or
	// until a transaction of this priority arrives. It prevents starvation; safety never needs it.
	Reserve(priority Priority, spans []Span, duration, timeout time.Duration) error
	// ActivateCatalog makes version the catalog version of all later stamps, or returns
	// ErrCatalogChanged if the current one is neither expectedVersion nor version.
	ActivateCatalog(expectedVersion, version uint64, timeout time.Duration) error
	// Follow delivers every commit above from to observer, one update at a time. Call it once.
	Follow(from Timestamp, observer func(*FeedUpdate))
	// RequestProgress asks the leaders of span to advance its frontier to the stamp soon. Without
	// a request, an idle span advances a few times per second. It does not block, and repeated
	// calls are coalesced.
	RequestProgress(span Span, to Stamp)
	// GetBatchDelay returns how long from now commits and requests for stamps next leave for storage, or 0
	// while they leave at once. Starting one earlier does not make it finish sooner.
	GetBatchDelay() time.Duration
}

// Errors of Store. After every error of Commit but ErrOutcomeUnknown and ErrRequestExpired, the
// attempt has not committed and never will.
var (
	ErrConflict       = errors.New("transaction conflicts with another")
	ErrCatalogChanged = errors.New("catalog version changed")
	ErrSnapshotTooOld = errors.New("snapshot is below the garbage collection bound")
	ErrUnavailable    = errors.New("storage is unavailable")
	ErrOverloaded     = errors.New("storage is overloaded")
	ErrInvalid        = errors.New("invalid storage request")
	ErrOutcomeUnknown = errors.New("commit outcome is unknown")
	ErrRequestExpired = errors.New("request id is older than the retained request records")
)

// ReadRange asks for the live pairs of Span.
type ReadRange struct {
	Span    Span
	Reverse bool
	Limit   int // maximum pair count; 0 means as many as fit in one reply
}

// ReadResult holds pairs in scan order.
type ReadResult struct {
	Pairs []Pair
	// ResumeKey is nil if the whole span was read. Otherwise the scan stopped early, at Limit, a
	// size bound or a region boundary, and Pairs is complete for [Span.Start, ResumeKey), or for
	// [ResumeKey, Span.End) in reverse. That part is never an empty range.
	ResumeKey []byte
}

// Priority orders transactions for wait-die. It stays the same across retries; lower is older.
type Priority struct {
	Timestamp Timestamp
	Nonce     uint64
}

// Compare orders priorities from the oldest to the youngest.
func (p Priority) Compare(other Priority) int {
	return cmp.Or(cmp.Compare(p.Timestamp, other.Timestamp), cmp.Compare(p.Nonce, other.Nonce))
}

// IsOlder reports whether p takes precedence over other.
func (p Priority) IsOlder(other Priority) bool { return p.Compare(other) < 0 }

// Transaction commits Writes if nothing in Reads has changed since Snapshot. Snapshot may be
// stale: the commit is serialized at its own, fresh timestamp.
type Transaction struct {
	Snapshot Stamp
	Priority Priority
	Reads    []Span
	Writes   []Pair // distinct keys, in any order
	Request  Request
}

// Request identifies the client request that a transaction executes. Its record is stored
// atomically with the commit, so at most one transaction per request ever commits.
type Request struct {
	Hash       [16]byte // of the caller's identity and the request id
	TimeMillis uint64   // the request id's own time, by which the record expires
	// Home is the id of the region that stores the record, or 0 for a region chosen by Hash.
	// Every attempt of one request must name the same Home.
	Home  uint64
	Reply []byte // returned to later attempts
}

// CommitResult describes the transaction that committed for a request.
type CommitResult struct {
	Timestamp Timestamp
	// IsDuplicate means that an earlier attempt committed, and Reply is the one it stored.
	IsDuplicate bool
	Reply       []byte
	// SuggestedHome is a region that the transaction wrote. Similar requests that name it as
	// Request.Home commit with one participant fewer.
	SuggestedHome uint64
}

// FeedUpdate is one step of the change feed. An observer processes Resets and Commits before it
// relies on Frontier.
type FeedUpdate struct {
	// Resets are spans on which commits may have been missed. Each missed commit is below any
	// stamp requested after this update; commits above such a stamp are delivered.
	Resets []Span
	// Commits are not in timestamp order, and one may be delivered more than once. A transaction
	// that wrote several regions arrives as several commits with one stamp.
	Commits  []Commit
	Frontier Frontier
}

// Commit is the writes of one transaction in one region.
type Commit struct {
	Stamp  Stamp
	Writes []Pair
}

// Frontier is an immutable map from keys to resolved timestamps: every commit on a key at or
// below its resolved timestamp has been delivered, or is covered by a delivered reset.
type Frontier interface {
	// Get returns the lowest resolved timestamp in span.
	Get(span Span) Timestamp
	// IsResolved reports whether Get(span) is at least timestamp. It is faster for most points.
	IsResolved(span Span, timestamp Timestamp) bool
	// GetMinimum returns the lowest resolved timestamp of the key space, in constant time.
	GetMinimum() Timestamp
	// DescribeHolder names the region or transaction that determines Get(span).
	DescribeHolder(span Span) string
}
