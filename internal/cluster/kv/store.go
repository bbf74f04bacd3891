package kv

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
)

// Store is the storage tier as a subscription server sees it. Methods that take a timeout block
// through package host, and retry across leader changes and splits until it expires. All methods
// are safe for concurrent use. Returned bytes are immutable and may be retained.
type Store interface {
	// GetFreshStamp returns a stamp issued after the call began.
	GetFreshStamp(timeout time.Duration) (Stamp, error)
	// GetNewestStamp returns the newest stamp that this process has seen, without blocking.
	GetNewestStamp() Stamp
	// EstimateTime returns recent timestamps plus the monotonic time since they arrived, or 0 if the store has no estimate. It does not
	// block. While timestamps stand still, it is ahead of them.
	EstimateTime() Timestamp
	// GetUnconfirmedTime returns the storage nodes' time of day if the last fresh stamp was far behind it. Either may be the right time,
	// so whether an instant between them has passed is unknown. Otherwise it returns 0, or the time at which the last such lag ended,
	// which concerns only the runs from before then. It does not block.
	GetUnconfirmedTime() Timestamp
	// GetClusterVersion returns the newest cluster version that this process has learned, without blocking. It never falls.
	GetClusterVersion() clusterversion.Version
	// Read returns one result per range, exact at the stamp. It waits only for locks on the keys
	// that it returns or proves absent.
	Read(at Stamp, ranges []ReadRange, timeout time.Duration) ([]ReadResult, error)
	// TryRead is Read without blocking or retries, and sends nothing before Flush. It retains ranges, and reports each once, in
	// groups that do not wait for one another.
	TryRead(at Stamp, ranges []ReadRange, timeout time.Duration, done ReadCallback)
	// Commit makes one attempt to commit the transaction. A slow node can cause ErrOutcomeUnknown before the timeout.
	Commit(transaction *Transaction, timeout time.Duration) (CommitResult, error)
	// StartCommit is Commit without blocking, and sends nothing before Flush. It calls done once, perhaps
	// before it returns or on a task that receives from the network, so done must not block.
	StartCommit(transaction *Transaction, timeout time.Duration, done func(CommitResult, error))
	// Flush sends what the calls that do not block have queued.
	Flush()
	// FindRequest returns the request's commit, or nil. It waits for an attempt that has its commit
	// timestamp, and writes nothing.
	FindRequest(request Request, timeout time.Duration) (*CommittedRequest, error)
	// Reserve queues at the leaders of the transaction's keys behind older transactions, and then keeps
	// younger ones out for duration, or until a transaction of this priority arrives. It returns a timestamp
	// at or above the commits that it waited for. A duration of 0 ends the reservation, without blocking.
	// It fails with *LockedError instead of queueing behind a transaction in doubt, and with ErrConflict if older ones
	// keep it queued for too long.
	// Reservations prevent starvation; safety never needs them.
	Reserve(transaction *Transaction, duration, timeout time.Duration) (Timestamp, error)
	// ActivateCatalog makes version the catalog version of all later stamps, or returns
	// ErrCatalogChanged if the current one is neither expectedVersion nor version. Until the next activation, storage keeps
	// all that a read at retainedTimestamp needs, unless that is 0.
	ActivateCatalog(expectedVersion, version uint64, retainedTimestamp Timestamp, timeout time.Duration) error
	// ActivateCatalogExactly is ActivateCatalog for a version that is a timestamp in the near future. No stamp above it has
	// expectedVersion, and timestamps skip to it, so all stamps with version are above it. It returns ErrTooLate if
	// timestamps may have passed it. It requires clusterversion.LifetimeExtensions.
	ActivateCatalogExactly(expectedVersion, version uint64, retainedTimestamp Timestamp, timeout time.Duration) error
	// Follow reports every commit above from to observer, one update at a time. All observers share one feed, and are called
	// one after another, so none may block for long. The feed starts at the first from other than 0. If from is 0, or the feed
	// has passed it, the first update may reset the whole key space.
	Follow(from Timestamp, observer func(*FeedUpdate))
	// SetFeedFilter applies to all observers.
	SetFeedFilter(filter FeedFilter)
}

// FeedFilter lets the feed skip commits under TablePrefix. No observer gets a commit that was skipped, and no frontier waits for it.
// Its methods must not block or call the Store.
type FeedFilter interface {
	// SkipSpan reports whether to skip a range that a large transaction may change at stamp.
	SkipSpan(span Span, stamp Stamp) bool
	// GetUnreadIndexes returns the indexes whose intents the oracle need not send.
	GetUnreadIndexes() IndexSet
	// SkipIndexes reports whether to skip the intents of indexes that the oracle has omitted, up to stamp. If not, the feed asks again.
	SkipIndexes(indexes IndexSet, stamp Stamp) bool
}

// ReadCallback gets the results of a prefix of the ranges with the given indexes. The others have failed. It may be called before
// TryRead returns, or on a task that receives from the network, and so must not block.
type ReadCallback func(indexes []int, results []ReadResult)

// Errors of Store. After every error of Commit but ErrOutcomeUnknown and ErrRequestExpired, the
// attempt has not committed and never will.
var (
	ErrConflict       = errors.New("transaction conflicts with another")
	ErrKeyExists      = errors.New("a key that the transaction expected to be absent exists")
	ErrCatalogChanged = errors.New("catalog version changed")
	ErrTooLate        = errors.New("the commit timestamp is not below the transaction's ValidUntil")
	ErrSnapshotTooOld = errors.New("snapshot is below the garbage collection bound")
	ErrUnavailable    = errors.New("storage is unavailable")
	ErrOverloaded     = errors.New("storage is overloaded")
	ErrInvalid        = errors.New("invalid storage request")
	ErrOutcomeUnknown = errors.New("commit outcome is unknown")
	ErrRequestExpired = errors.New("request id is older than the retained request records")
)

// LockedError means that a transaction in doubt has locked Key, perhaps only against writers. The doubt lasts as long as one of
// that transaction's regions has no majority.
type LockedError struct {
	Key []byte
}

func (e *LockedError) Error() string {
	return fmt.Sprintf("a transaction in doubt has locked key %q", e.Key)
}

// ReadRange asks for the live pairs of Span. A value that will expire has its stored form; see SplitExpiry.
type ReadRange struct {
	Span    Span
	Reverse bool
	Limit   int // maximum pair count; 0 means as many as fit in one reply
	// IgnoresLocks reads as if the transactions that still lock keys at the stamp had aborted. The result is exact only if
	// it has no LockedKeys.
	IgnoresLocks bool
	// IncludesExpired also returns the values that have expired at the stamp, as far as storage has not yet removed them.
	IncludesExpired bool
	// ExpiredAfter, unless 0, is IncludesExpired for the values whose expiry is above it. It requires clusterversion.LifetimeExtensions.
	ExpiredAfter Timestamp
	// ChangesAfter, unless 0, asks instead for every version above it and up to the stamp, deletes and expired values included. They
	// are in key order, and then newest first. It requires a forward range without Limit, and clusterversion.ChangeLog.
	ChangesAfter Timestamp
	// ResumeTimestamp, unless 0, omits the versions of the key Span.Start above it.
	ResumeTimestamp Timestamp
	// PartBytes, unless 0, asks instead for a NewPartPair of each part of a forward range, which must be the only one; see DivideSpan.
	PartBytes int64
	// IsBackground lets other reads pass this one in a busy store.
	IsBackground bool
	// CanSkip lets Store.Read leave this range unread once its other results have MinBytesBeforeSkip. A caller that
	// does not know the sizes of many values can so bound its memory.
	CanSkip bool
	// IsImmutable declares that the range, which must be the only one, is a key under CatalogPrefix that only ever has one value. While its
	// region has no leader, any replica that has the value answers, even if it has missed a delete.
	IsImmutable bool
}

// MinBytesBeforeSkip is the size of a full reply of a region, after which the other ranges need another round trip anyway.
const MinBytesBeforeSkip = 1 << 20

// ReadResult holds pairs in scan order.
type ReadResult struct {
	Pairs []Pair
	// IsSkipped means that the range was not read; see ReadRange.CanSkip.
	IsSkipped bool
	// ResumeKey is nil if the whole span was read. Otherwise the scan stopped early, at Limit, a
	// size bound or a region boundary, and Pairs is complete for [Span.Start, ResumeKey), or for
	// [ResumeKey, Span.End) in reverse. That part is never an empty range.
	ResumeKey []byte
	// The next three fields answer ReadRange.ChangesAfter. Timestamps has the commit timestamp of each of Pairs.
	Timestamps []Timestamp
	// ResumeTimestamp, unless 0, means that Pairs also has the versions of ResumeKey above it.
	ResumeTimestamp Timestamp
	// MaxRequestMillis is at least the time of each request that has its record in the region, and committed up to the stamp.
	MaxRequestMillis uint64
	// LockedKeys are the keys of that part whose locks were ignored.
	LockedKeys [][]byte
	// LockOwners has the transaction of each of LockedKeys. It is nil if the store does not report them.
	LockOwners []TransactionID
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

// TransactionID names one attempt to commit.
type TransactionID struct {
	SnapshotTimestamp Timestamp
	Nonce             uint64
}

// Transaction commits Writes if nothing in Reads has changed since Snapshot, and AbsentKeys have no
// value. Snapshot may be stale: the commit is serialized at its own, fresh timestamp.
type Transaction struct {
	Snapshot   Stamp
	Priority   Priority
	Reads      SpanSet
	Writes     []Pair   // sorted, with distinct keys
	AbsentKeys [][]byte // sorted; each is among Writes
	// ValidUntil, unless 0, is above the commit timestamp. It requires clusterversion.Expiry.
	ValidUntil Timestamp
	// Requests get consecutive timestamps, in this order, and no stamp lies between two of them. The feed reports Writes at the last.
	Requests []Request
	// GroupVersions has, in order, each key of Writes that a request other than the last writes, with a value from PackGroupVersions.
	// It requires clusterversion.GroupVersions.
	GroupVersions []Pair
}

// GetByteCount returns the size that MaxTransactionBytes limits.
func (t *Transaction) GetByteCount() (byteCount int) {
	for _, write := range t.Writes {
		byteCount += len(write.Key) + len(write.Value)
	}
	for _, versions := range t.GroupVersions {
		byteCount += len(versions.Value)
	}
	for _, span := range t.Reads {
		byteCount += len(span.Start) + len(span.End)
	}
	for _, request := range t.Requests {
		byteCount += len(request.Reply)
	}
	return byteCount
}

// EstimateCommitMemory returns the memory that a server needs to commit a transaction with itemCount writes and read spans, whose
// GetByteCount is byteCount. Each item exists in the Transaction, in the messages to storage, and in a buffer of the connection.
func EstimateCommitMemory(byteCount, itemCount int) int {
	const copyCount, itemOverheadBytes = 3, 192
	return copyCount*byteCount + itemOverheadBytes*itemCount
}

// Request identifies a client request that a transaction executes. Its record is stored
// atomically with the commit, so at most one transaction per request ever commits.
type Request struct {
	Hash       [16]byte // of the caller's identity and the request id
	TimeMillis uint64   // the request id's own time, by which the record expires
	Reply      []byte   // returned to later attempts
	// Home is a part of the request id, which Hash covers, or nil. It satisfies IsRequestHome.
	Home []byte
	// RestoredTimestamp, if not 0, is recorded as the request's commit timestamp.
	RestoredTimestamp Timestamp
}

// RequestRecordSpan contains the keys at which requests without a home are recorded.
var RequestRecordSpan = Span{Start: []byte{RequestPrefix}, End: []byte{RequestPrefix + 1}}

// GetRoutingKey returns the key at which the request is recorded, which depends on nothing but its id and its caller.
func (r *Request) GetRoutingKey() []byte {
	if len(r.Home) > 0 {
		return r.Home
	}
	return []byte{RequestPrefix, r.Hash[0]}
}

// IsRequestHome reports whether key can be the home of a request. Its record is stored with the region of key, but apart from the
// rows, so no row or table need exist there.
func IsRequestHome(key []byte) bool { return len(key) > 0 && key[0] == TablePrefix }

// CommittedRequest is the record of a request.
type CommittedRequest struct {
	Hash       [16]byte
	Home       []byte // set only in the records that a backup reads
	TimeMillis uint64
	Timestamp  Timestamp
	Reply      []byte
}

// CommitResult is the outcome of a transaction that has not failed.
type CommitResult struct {
	Timestamp Timestamp
	// Duplicates are requests of the transaction that committed before, though perhaps not all of them. If
	// there are any, the transaction has not committed, and Timestamp is 0.
	Duplicates []CommittedRequest
}

// FeedUpdate is one step of the change feed. An observer processes the other fields before it relies on
// Frontier. It must not modify the slices, which other observers share.
type FeedUpdate struct {
	// Resets are spans on which commits may have been missed. Each missed commit is below any
	// stamp requested after this update; commits above such a stamp are reported.
	Resets []Span
	// Intents are keys that may change at their stamps, in timestamp order.
	Intents []Intent
	// Commits stand in for intents that are missing or too large. They are not in timestamp order, and one may
	// be delivered more than once.
	Commits []Commit
	// FetchValue asks what became of an intent, and is called only during the update. A later update of the same observer has the answer in Values.
	FetchValue func(Intent)
	Values     []FetchedValue
	Frontier   Frontier
	// Stamp is how far the intents have arrived. It is zero before the first.
	Stamp Stamp
}

// Intent says that a transaction which writes Key has got Stamp.
type Intent struct {
	Stamp Stamp
	Key   []byte
}

// Commit is some of the writes of one transaction.
type Commit struct {
	Stamp  Stamp
	Writes []Pair
}

// FetchedValue is the outcome of an intent.
type FetchedValue struct {
	Intent
	Outcome IntentOutcome
	Value   []byte // if the intent has committed; empty for a delete
}

// IntentOutcome says whether an intent's key changed at its stamp.
type IntentOutcome uint8

// The outcomes of an intent. After IntentUnknown, only a read can tell.
const (
	IntentCommitted IntentOutcome = iota
	IntentAborted
	IntentUnknown
)

// Frontier is a map from keys to resolved timestamps: every commit on a key at or
// below its resolved timestamp has been reported as an intent or a commit, or is covered by a reset, or was skipped by the FeedFilter.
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

// ReadValue returns the value of key, or nil if it has none.
func ReadValue(store Store, at Stamp, key []byte, timeout time.Duration) ([]byte, error) {
	results, err := store.Read(at, []ReadRange{{Span: Span{Start: key}}}, timeout)
	if err != nil || len(results[0].Pairs) == 0 {
		return nil, err
	}
	return results[0].Pairs[0].Value, nil
}
