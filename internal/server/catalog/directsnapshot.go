package catalog

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// attemptPastCache makes one attempt to commit the writes of body, which must be idempotent and write each key once. Its reads
// bypass the cache, in which a scan of a table would displace the rows of clients.
func attemptPastCache(store kv.Store, catalogVersion uint64, body func(*directSnapshot) ([]kv.Pair, error)) error {
	at, err := store.GetFreshStamp(storageTimeout)
	if err != nil {
		return err
	}
	if at.CatalogVersion != catalogVersion {
		return kv.ErrCatalogChanged
	}
	snapshot := &directSnapshot{store: store, at: at, clock: function.Clock{Timestamp: at.Timestamp}, values: map[string][]byte{}}
	writes, err := body(snapshot)
	if err != nil || len(writes) == 0 {
		return err
	}
	slices.SortFunc(writes, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	_, err = store.Commit(&kv.Transaction{
		Snapshot: at, Priority: kv.Priority{Timestamp: at.Timestamp, Nonce: rand.Uint64()},
		Reads: kv.NewSpanSet(snapshot.reads), Writes: writes, ValidUntil: snapshot.clock.ValidUntil,
	}, storageTimeout)
	return err
}

// directSnapshot is a function.Snapshot that reads storage.
type directSnapshot struct {
	store  kv.Store
	at     kv.Stamp
	clock  function.Clock
	values map[string][]byte // the stored values of the keys that were fetched; nil if absent
	reads  []kv.Span
}

func (s *directSnapshot) Get(key []byte) ([]byte, error) {
	err := s.Prefetch([][]byte{key})
	s.reads = append(s.reads, kv.Span{Start: key})
	return s.clock.ReadValue(key, s.values[string(key)]), err
}

func (s *directSnapshot) GetBeforeWrite(key []byte) ([]byte, error) { return s.Get(key) }

func (s *directSnapshot) Prefetch(keys [][]byte) error {
	var ranges []kv.ReadRange
	for _, key := range keys {
		if _, isFetched := s.values[string(key)]; !isFetched {
			ranges = append(ranges, kv.ReadRange{Span: kv.Span{Start: key}})
		}
	}
	if ranges == nil {
		return nil
	}
	results, err := s.store.Read(s.at, ranges, storageTimeout)
	for rangeIndex, result := range results {
		var stored []byte
		if len(result.Pairs) > 0 {
			stored = result.Pairs[0].Value
		}
		s.values[string(ranges[rangeIndex].Span.Start)] = stored
	}
	return err
}

func (s *directSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	if reverse {
		panic("directSnapshot: reverse scan")
	}
	for remaining := span; remaining.Start != nil; {
		page, err := readFirstPairs(s.store, s.at, kv.ReadRange{Span: remaining, Limit: expectedCount, IsBackground: true})
		if err != nil {
			return err
		}
		for _, pair := range page.Pairs {
			if content := s.clock.ReadValue(pair.Key, pair.Value); content != nil && !visit(pair.Key, content) {
				s.reads = append(s.reads, kv.Span{Start: span.Start, End: kv.GetSuccessor(pair.Key)})
				return nil
			}
		}
		remaining.Start = page.ResumeKey
	}
	s.reads = append(s.reads, span)
	return nil
}

func (s *directSnapshot) GetClock() *function.Clock { return &s.clock }

func (*directSnapshot) PrefetchRanges([]kv.Span, bool, int) error { return nil }
func (*directSnapshot) ReserveMemory(int) error                   { return nil }
