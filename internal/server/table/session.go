// Package table is the one table API that Go and TypeScript functions call. It maps rows and
// indexes to the keys of a function.Snapshot, and buffers the writes of a mutation.
//
// A row is stored at (table prefix, primary key). Package index defines the entries of the secondary indexes.
package table

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/value"
)

// Limits of a row and of one run of a function.
const (
	MaxRowBytes   = 2 << 20
	MaxKeyBytes   = index.MaxKeyBytes
	MaxReadCount  = 1_000_000 // rows read, absent and filtered ones included
	MaxReadBytes  = 256 << 20
	MaxWriteCount = 200_000 // rows written
	// MaxWriteBytes leaves room in a transaction for its read set and its reply.
	MaxWriteBytes  = kv.MaxTransactionBytes / 4 * 3
	MaxResultBytes = value.MaxJSONBytes
)

// minReservationBytes spares most writes a call of Snapshot.ReserveMemory.
const minReservationBytes = 64 << 10

// Session is the database as one run of a function sees it. It is not safe for concurrent use.
//
// A method returns either a *function.Error, which is deterministic, changes nothing and may be
// caught by the function, or the error that Err returns, which voids the run.
type Session struct {
	call *function.Call
	kind function.Kind
	err  error

	writes     *btree.BTreeG[kv.Pair] // nil until the first write
	claimsRead []string
	ids        IDSequence
	usage      usage
	// reservedBytes is the sum of the calls of Snapshot.ReserveMemory.
	reservedBytes int
	lastRow       patch.RowID
	deltaID       aggregate.DeltaID // zero until the first write to an aggregate index

	hasRanking    bool           // the session has scanned an index.Ranker
	rankedChanges []rankedChange // since hasRanking was set

	hasMergedScan bool     // a scan of several spans has met the session's writes
	writtenKeys   [][]byte // since hasMergedScan was set

	hasSubqueries bool
	nestingError  *function.Error // see function.Subquery; the run throws it, even if the function has caught it

	scratch
}

type usage struct {
	readCount, readBytes, writeCount, writeBytes int
}

func (u usage) isLarge() bool { return u.readCount > MaxReadCount/16 || u.readBytes > MaxReadBytes/16 }

// scratch is memory that later sessions reuse.
type scratch struct {
	key           []byte
	entries       []index.Entry
	queued        KeyBatch // by AddPrefetch
	referenced    KeyBatch // by a batch of index entries
	idleIterators []*Iterator
}

var sessionPool = sync.Pool{New: func() any { return new(Session) }}

// Open starts the session of a run. Finish ends it.
func Open(call *function.Call, kind function.Kind) *Session {
	session, _ := sessionPool.Get().(*Session)
	session.call, session.kind = call, kind
	if call.Subquery != nil {
		session.writes = call.Subquery.Writes
	}
	return session
}

// Err returns the error that voided the run: a failure of the snapshot, or corrupt data.
func (s *Session) Err() error { return s.err }

// Abort voids the run with err, unless it is void already, and returns Err.
func (s *Session) Abort(err error) error {
	if s.err == nil {
		s.err = err
	}
	return s.err
}

// AbortCorrupt voids the run because stored data could not be decoded, and returns Err.
func (s *Session) AbortCorrupt(cause error) error {
	return s.Abort(&function.Error{
		Code:    errorcode.Internal,
		Message: "stored data could not be decoded",
		Detail:  cause.Error(),
	})
}

// Finish returns what function.Function.Run returns for a function that returned the JSON result
// or threw. The session and its iterators must not be used afterwards.
func (s *Session) Finish(result []byte, thrown *function.Error) (function.Outcome, error) {
	defer func() {
		s.queued.Reset()
		*s = Session{scratch: s.scratch}
		sessionPool.Put(s)
	}()
	if s.err != nil {
		return function.Outcome{ReadCount: s.usage.readCount, ClaimsRead: s.claimsRead}, s.err
	}
	thrown = cmp.Or(s.nestingError, thrown)
	if s.call.Subquery != nil {
		s.call.Subquery.NestingError = s.nestingError
	}
	if thrown == nil && len(result) > MaxResultBytes {
		thrown = function.NewLimitError("the result of %d bytes exceeds the limit of %d", len(result), MaxResultBytes)
	}
	if thrown != nil && thrown.Code == errorcode.LimitExceeded && s.kind == function.Query && s.usage.isLarge() {
		// As a result, the error would register the whole read set, and each write to that would repeat the run.
		return function.Outcome{ReadCount: s.usage.readCount, ClaimsRead: s.claimsRead}, thrown
	}
	if thrown != nil || s.usage.readBytes > patch.MaxBytes || s.exceedsReadLimit() {
		s.call.Recorder.Discard()
	}
	if thrown != nil {
		return function.Outcome{Thrown: thrown, ReadCount: s.usage.readCount, ClaimsRead: s.claimsRead, HasSubqueries: s.hasSubqueries}, nil
	}
	outcome := function.Outcome{Value: result, ReadCount: s.usage.readCount, ClaimsRead: s.claimsRead, HasSubqueries: s.hasSubqueries}
	if s.writes != nil && s.call.Subquery == nil {
		outcome.Writes = s.writes.Items()
	}
	return outcome, nil
}

// GetClaim returns a claim of the caller as JSON, and records that the result depends on it.
func (s *Session) GetClaim(name string) (claim string, exists bool) {
	if position, isRecorded := slices.BinarySearch(s.claimsRead, name); !isRecorded {
		s.claimsRead = slices.Insert(s.claimsRead, position, name)
		if s.call.ClaimObserver != nil {
			s.call.ClaimObserver.ObserveClaim(name)
		}
	}
	claim, exists = s.call.Identity[name]
	return claim, exists
}

// GetLastRow identifies in the trace of the run the row that the session or one of its iterators has returned last.
func (s *Session) GetLastRow() patch.RowID { return s.lastRow }

// read returns the value of key as of the session's own writes, or nil.
func (s *Session) read(key []byte) ([]byte, error) { return s.readValue(key, false) }

// readValue may return a wrong nil if isBeforeWrite: see function.Snapshot.GetBeforeWrite.
func (s *Session) readValue(key []byte, isBeforeWrite bool) (stored []byte, err error) {
	if s.err != nil {
		return nil, s.err
	}
	if s.writes != nil {
		if write, isWritten := s.writes.Get(kv.Pair{Key: key}); isWritten {
			return s.call.Snapshot.GetClock().ReadValue(key, write.Value), s.chargeRead(len(write.Value))
		}
	}
	if isBeforeWrite {
		stored, err = s.call.Snapshot.GetBeforeWrite(key)
	} else {
		stored, err = s.call.Snapshot.Get(key)
	}
	if err != nil {
		return nil, s.Abort(err)
	}
	s.lastRow = 0
	if stored != nil {
		s.lastRow = s.call.Recorder.AddRead(1, 0)
	}
	return stored, s.chargeRead(len(stored))
}

func (s *Session) chargeRead(byteCount int) error {
	s.usage.readCount++
	s.usage.readBytes += byteCount
	if s.exceedsReadLimit() {
		return s.newReadLimitError()
	}
	return nil
}

func (s *Session) exceedsReadLimit() bool {
	return s.usage.readCount > MaxReadCount || s.usage.readBytes > MaxReadBytes
}

func (s *Session) newReadLimitError() error {
	return function.NewLimitError("the function read %d rows and %d bytes; the limits are %d rows and %d bytes",
		s.usage.readCount, s.usage.readBytes, MaxReadCount, MaxReadBytes)
}

func (s *Session) checkWritable() error {
	if s.err == nil && !s.kind.Has(function.Writes) {
		return function.NewUsageError("%s cannot write; use a mutation", s.kind.Describe())
	}
	return s.err
}

// ReserveMemory raises the memory of the run for writes to at least totalBytes. An error voids the run.
func (s *Session) ReserveMemory(totalBytes int) error {
	addedBytes := totalBytes - s.reservedBytes
	if addedBytes < minReservationBytes {
		return nil
	}
	s.reservedBytes = totalBytes
	if err := s.call.Snapshot.ReserveMemory(addedBytes); err != nil {
		return s.Abort(err)
	}
	return nil
}

// write buffers all the pairs of one row, or none. It retains them.
func (s *Session) write(pairs ...kv.Pair) error {
	if s.writes == nil {
		s.writes = btree.NewBTreeGOptions(
			func(a, b kv.Pair) bool { return bytes.Compare(a.Key, b.Key) < 0 }, btree.Options{NoLocks: true})
	}
	writeCount, writeBytes := s.usage.writeCount+1, s.usage.writeBytes
	for _, pair := range pairs {
		replaced, _ := s.writes.Get(pair)
		writeBytes += len(pair.Key) + len(pair.Value) - len(replaced.Key) - len(replaced.Value)
	}
	if writeCount > MaxWriteCount || writeBytes > MaxWriteBytes {
		return function.NewLimitError("the mutation wrote %d rows and %d bytes; the limits are %d rows and %d bytes",
			writeCount, writeBytes, MaxWriteCount, MaxWriteBytes)
	}
	if err := s.ReserveMemory(kv.EstimateCommitMemory(writeBytes, s.writes.Len()+len(pairs))); err != nil {
		return err
	}
	s.usage.writeCount, s.usage.writeBytes = writeCount, writeBytes
	for _, pair := range pairs {
		s.writes.Set(pair)
		if s.hasMergedScan {
			s.writtenKeys = append(s.writtenKeys, pair.Key)
		}
	}
	return nil
}

func newCorruptEntryError(indexName string, key []byte) error {
	return fmt.Errorf("entry %q of index %q refers to no row", key, indexName)
}
