package bulk

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// uncachedSnapshot keeps the keys of an import out of the cache, where they would evict those of the queries. It asks storage which
// prefetched keys are absent, and leaves only the others to its Snapshot.
type uncachedSnapshot struct {
	function.Snapshot
	store      kv.Store
	at         kv.Stamp
	isDryRun   bool
	absentKeys map[string]struct{}
}

// Prefetch implements function.Snapshot.
func (s *uncachedSnapshot) Prefetch(keys [][]byte) error {
	ranges := make([]kv.ReadRange, len(keys))
	for index, key := range keys {
		ranges[index] = kv.ReadRange{Span: kv.Span{Start: key}, CanSkip: true, IsBackground: true, IncludesExpired: true} // Snapshot knows of a longer lifetime
	}
	results, err := s.store.Read(s.at, ranges, storageTimeout)
	if err != nil { // Snapshot knows which failures to retry
		return s.Snapshot.Prefetch(keys)
	}
	if s.absentKeys == nil {
		s.absentKeys = make(map[string]struct{}, len(keys))
	}
	var otherKeys [][]byte
	for index, result := range results {
		if result.IsSkipped || len(result.Pairs) > 0 {
			otherKeys = append(otherKeys, keys[index])
		} else {
			s.absentKeys[string(keys[index])] = struct{}{}
		}
	}
	return s.Snapshot.Prefetch(otherKeys)
}

// Get implements function.Snapshot. An import writes each absent key that it reads, and its commit checks that the key is still absent.
func (s *uncachedSnapshot) Get(key []byte) ([]byte, error) {
	if _, isAbsent := s.absentKeys[string(key)]; isAbsent {
		return s.GetBeforeWrite(key)
	}
	return s.Snapshot.Get(key)
}

// GetBeforeWrite implements function.Snapshot.
func (s *uncachedSnapshot) GetBeforeWrite(key []byte) ([]byte, error) {
	if _, isAbsent := s.absentKeys[string(key)]; isAbsent && s.isDryRun {
		return nil, nil
	}
	return s.Snapshot.GetBeforeWrite(key)
}
