package bulk

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// writeTimeout ends the export, and the protection of its snapshot, of a client that stops reading.
const writeTimeout = 10 * time.Minute

// maxPendingPageCount is the number of pages that an export encodes at once. Encoding a page takes about three times as long as reading it.
const maxPendingPageCount = 4

// recoveryTime outlasts the time that the outcome of a transaction takes from one available region to the others.
const recoveryTime = 2 * time.Second

// resolveDelay is how long a region gets to finish a transaction before its page is read again.
const resolveDelay = 20 * time.Millisecond

// ExportEvent has one field set. The last event of a complete export has Timestamp.
type ExportEvent struct {
	Table *schema.TableDefinition `json:"table,omitempty"` // its rows follow
	// RowInDoubt names a row that lacks the write of a transaction whose outcome depends on an unavailable region.
	RowInDoubt string       `json:"rowInDoubt,omitempty"`
	Error      string       `json:"error,omitempty"`
	Timestamp  kv.Timestamp `json:"timestamp,omitempty"`
}

// snapshotProtector is a kv.Store that collects garbage, and can be asked to wait.
type snapshotProtector interface {
	ProtectSnapshot(timestamp kv.Timestamp, timeout time.Duration) (release func(), err error)
}

// commitFinder is a kv.Store in which a region can stay in doubt about a transaction that another has committed.
type commitFinder interface {
	FindCommits(ids []kv.TransactionID, timeout time.Duration) (map[kv.TransactionID]kv.Timestamp, error)
	SendCommit(key []byte, id kv.TransactionID, timestamp kv.Timestamp)
}

func (s *Service) serveExport(writer http.ResponseWriter, parameters url.Values) error {
	state, err := s.findState(parameters.Get("at"))
	if err != nil {
		return err
	}
	current, names := state.schema, parameters["table"]
	for _, name := range names {
		if _, err := findTable(current, name); err != nil {
			return err
		}
	}
	protectedTimestamp := min(state.timestamp, cmp.Or(current.GetFirstExtensionTime(), state.timestamp))
	if protector, ok := s.Store.(snapshotProtector); ok {
		release, err := protector.ProtectSnapshot(protectedTimestamp, storageTimeout)
		if err != nil {
			return err
		}
		defer release()
	}
	writer.Header().Set("Content-Type", "application/jsonl")
	reader := snapshotReader{store: s.Store, at: state.stamp, timestamp: state.timestamp, isSalvage: parameters.Get("salvage") == "true", commitTimestamps: map[kv.TransactionID]kv.Timestamp{}}
	for position, exported := range current.Tables {
		if len(names) > 0 && !slices.Contains(names, exported.Name) {
			continue
		}
		err = json.NewEncoder(writer).Encode([]ExportEvent{{Table: &current.Definition.Tables[position]}})
		if err == nil {
			err = writeRows(writer, &reader, exported)
		}
		if err != nil {
			break
		}
	}
	if err == nil {
		err = reader.checkDoubts()
	}
	events := []ExportEvent{{Timestamp: state.timestamp}}
	if err != nil {
		events[0] = ExportEvent{Error: function.GetMessage(explainTooOld(err, state.timestamp))}
	} else {
		events = append(reader.doubtEvents, events...)
	}
	for _, event := range events {
		_ = json.NewEncoder(writer).Encode([]ExportEvent{event}) // a client that misses the last reports the failure
	}
	return nil
}

// snapshotReader reads past the cache, which an export would only flush.
//
// A lock that outlasts storageTimeout waits for a region without a majority, which may never return. The reader then finishes
// each transaction with such a lock that some available region has committed. Any other transaction in doubt fails the export:
// a region that is now lost may have committed it, and later transactions may have read its writes there.
type snapshotReader struct {
	store     kv.Store
	at        kv.Stamp
	timestamp kv.Timestamp // at which rows count as expired; see exportedState
	// extensionTime is schema.Table.ExtensionTime of the table that is being read.
	extensionTime kv.Timestamp
	// isSalvage omits the transactions in doubt instead, so that the rows may be the state at no timestamp.
	isSalvage    bool
	ignoresLocks bool
	lockedKeys   []kv.ReadRange
	doubtEvents  []ExportEvent
	// commitTimestamps has the owners of the locks so far, with 0 if no region had committed one.
	commitTimestamps map[kv.TransactionID]kv.Timestamp
}

func (r *snapshotReader) readPage(span kv.Span, describeKey func([]byte) string) (kv.ReadResult, error) {
	page, err := r.readAfterCommits(span)
	if errors.Is(err, kv.ErrUnavailable) && !r.ignoresLocks {
		r.ignoresLocks = true
		return r.readPage(span, describeKey)
	} else if err != nil {
		return kv.ReadResult{}, err
	}
	if len(page.LockedKeys) > 0 && !r.isSalvage {
		return kv.ReadResult{}, fmt.Errorf("the row %s is written by a transaction whose outcome only an unavailable region knows; restore that region's majority, "+
			"or pass --salvage to omit such transactions, although the rows may then be inconsistent", describeKey(page.LockedKeys[0]))
	}
	for _, key := range page.LockedKeys {
		r.lockedKeys = append(r.lockedKeys, kv.ReadRange{Span: kv.Span{Start: key}, IgnoresLocks: true})
		r.doubtEvents = append(r.doubtEvents, ExportEvent{RowInDoubt: describeKey(key)})
	}
	return page, nil
}

// SalvageSpans reads spans at the stamp as an export with --salvage does, and calls visit until that returns false. It returns the
// keys that lack the write of a transaction in doubt.
func SalvageSpans(store kv.Store, at kv.Stamp, spans []kv.Span, visit func(kv.Pair) bool) (keysInDoubt [][]byte, _ error) {
	reader := snapshotReader{store: store, at: at, timestamp: at.Timestamp, isSalvage: true, commitTimestamps: map[kv.TransactionID]kv.Timestamp{}}
	for _, span := range spans {
		for span.Start != nil {
			page, err := reader.readPage(span, hex.EncodeToString)
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(page.Pairs, func(pair kv.Pair) bool { return !visit(pair) }) {
				return nil, nil
			}
			keysInDoubt, span.Start = append(keysInDoubt, page.LockedKeys...), page.ResumeKey
		}
	}
	return keysInDoubt, reader.checkDoubts()
}

// readAfterCommits returns a page that lacks no write of a transaction that is known to have committed.
func (r *snapshotReader) readAfterCommits(span kv.Span) (kv.ReadResult, error) {
	isRestored, oldestExpiry := r.timestamp < r.at.Timestamp, min(r.timestamp, cmp.Or(r.extensionTime, r.timestamp))
	for deadline := time.Now().Add(storageTimeout); time.Now().Before(deadline); time.Sleep(resolveDelay) {
		results, err := r.store.Read(r.at, []kv.ReadRange{{Span: span, IgnoresLocks: r.ignoresLocks, IncludesExpired: isRestored, ExpiredAfter: r.extensionTime, IsBackground: true}}, storageTimeout)
		if err == nil && (isRestored || r.extensionTime != 0 && !r.isSalvage) { // fails if the region may have removed a row that was live at r.timestamp
			_, err = r.store.Read(kv.Stamp{Timestamp: oldestExpiry}, []kv.ReadRange{{Span: kv.Span{Start: span.Start}}}, storageTimeout)
		}
		if err != nil {
			return kv.ReadResult{}, err
		}
		if hasCommits, err := r.sendCommits(results[0]); !hasCommits {
			return results[0], err
		}
	}
	return kv.ReadResult{}, errors.New("a committed transaction keeps its locks; run the export again")
}

// sendCommits reports whether any lock of page belongs to a committed transaction, and asks its region to finish that.
func (r *snapshotReader) sendCommits(page kv.ReadResult) (hasCommits bool, _ error) {
	finder, ok := r.store.(commitFinder)
	if !ok {
		return false, nil
	}
	var newIDs []kv.TransactionID
	for _, id := range page.LockOwners {
		if _, isKnown := r.commitTimestamps[id]; !isKnown {
			r.commitTimestamps[id], newIDs = 0, append(newIDs, id)
		}
	}
	if newIDs != nil {
		found, err := finder.FindCommits(newIDs, storageTimeout)
		if err != nil {
			return false, err
		}
		maps.Copy(r.commitTimestamps, found)
	}
	isSent := map[kv.TransactionID]bool{}
	for index, id := range page.LockOwners {
		if timestamp := r.commitTimestamps[id]; timestamp != 0 && !isSent[id] {
			isSent[id] = true
			finder.SendCommit(page.LockedKeys[index], id, timestamp)
		}
	}
	return len(isSent) > 0, nil
}

// checkDoubts fails if an ignored lock has ended, since a later page may then have another write of its transaction.
func (r *snapshotReader) checkDoubts() error {
	if r.lockedKeys == nil {
		return nil
	}
	time.Sleep(recoveryTime)
	results, err := r.store.Read(r.at, r.lockedKeys, storageTimeout)
	var found map[kv.TransactionID]kv.Timestamp
	if finder, ok := r.store.(commitFinder); ok && err == nil && len(r.commitTimestamps) > 0 { // a region that knows an outcome may have lacked a leader
		maps.DeleteFunc(r.commitTimestamps, func(_ kv.TransactionID, timestamp kv.Timestamp) bool { return timestamp != 0 })
		found, err = finder.FindCommits(slices.Collect(maps.Keys(r.commitTimestamps)), storageTimeout)
	}
	if len(found) > 0 || slices.ContainsFunc(results, func(result kv.ReadResult) bool { return len(result.LockedKeys) == 0 }) {
		return errors.New("a transaction in doubt was decided during the export; run it again")
	}
	return err
}

// describeRow returns text such as loads["L1"].
func describeRow(exported *schema.Table, key []byte) string {
	return string(appendKeyJSON([]byte(exported.Name), exported, key))
}

// appendKeyJSON appends the primary key in the key of a row as an array.
func appendKeyJSON(text []byte, exported *schema.Table, key []byte) []byte {
	text = append(text, '[')
	for rest, isValid := key[len(exported.Primary.Prefix):], true; isValid && len(rest) > 0; {
		var component value.Value
		component, rest, isValid = value.CutKey(rest)
		text = append(component.AppendJSON(text), ',')
	}
	return value.CloseList(text, ']')
}

// writeRows reads one page at a time, and meanwhile encodes and writes up to maxPendingPageCount earlier pages.
func writeRows(writer http.ResponseWriter, reader *snapshotReader, exported *schema.Table) error {
	pages, ctx := errgroup.WithContext(context.Background())
	pages.SetLimit(maxPendingPageCount)
	isPreviousWritten := make(chan bool, 1)
	isPreviousWritten <- true
	reader.extensionTime = exported.ExtensionTime
	for span := exported.Primary.GetSpan(); span.Start != nil && ctx.Err() == nil; {
		page, err := reader.readPage(span, func(key []byte) string { return describeRow(exported, key) })
		if err != nil {
			return cmp.Or(pages.Wait(), err)
		}
		turn, isWritten := isPreviousWritten, make(chan bool, 1)
		span.Start, isPreviousWritten = page.ResumeKey, isWritten
		pages.Go(func() error {
			defer close(isWritten)
			lines, err := encodeRows(exported, page.Pairs, reader.timestamp)
			if !<-turn {
				return nil // the earlier page has the error
			}
			if err = cmp.Or(err, http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))); err == nil {
				_, err = writer.Write(lines)
			}
			isWritten <- err == nil
			return err
		})
	}
	return pages.Wait()
}

// encodeRows returns the rows that are live at timestamp, as JSON Lines.
func encodeRows(exported *schema.Table, rows []kv.Pair, timestamp kv.Timestamp) (lines []byte, err error) {
	byteCount := 0
	for _, row := range rows {
		byteCount += len(row.Value)
	}
	lines = make([]byte, 0, 2*byteCount)
	for _, row := range rows {
		expiry, err := exported.ComputeExtendedExpiry(row)
		if err != nil {
			return nil, err
		}
		if expiry != 0 && expiry <= timestamp {
			continue
		}
		content, _ := kv.SplitExpiry(row.Key, row.Value)
		if lines, err = exported.AppendRowJSON(lines, content); err != nil {
			return nil, err
		}
		lines = append(lines, '\n')
	}
	return lines, nil
}
