package cache

import "github.com/readset/readset/internal/cluster/kv"

const (
	// minSerialMissCount is the number of single-key storage reads after which a run reads ahead.
	minSerialMissCount = 8
	// minUsefulReadCount is the number of reads before the next miss that justifies a read-ahead.
	minUsefulReadCount = 4
)

// readAhead predicts whether a run that misses key after key is moving forward through the key
// space, as a loop that inserts or follows ascending ids does. One range read then replaces many
// round trips. Each wrong prediction doubles the number of misses before the next attempt.
type readAhead struct {
	missCount     int
	nextMissCount int // at which the next attempt is made, beyond minSerialMissCount
	// keyCount is Snapshot.keyCount at the last miss if that read ahead, and otherwise 0.
	keyCount int
	// span and content are the last range read, which the cache may refuse or evict.
	span    kv.Span
	content entry
}

// choosePairCount returns the size of the range read for a miss, or 0 for a read of the key alone.
func (r *readAhead) choosePairCount(keyCount int) int {
	r.missCount++
	readCount, wasAttempted := keyCount-r.keyCount, r.keyCount != 0
	r.keyCount = keyCount
	switch {
	case wasAttempted && readCount >= minUsefulReadCount:
		return min(max(2*readCount, readAheadPairCount), maxFillPairCount)
	case wasAttempted:
		r.nextMissCount = 2 * r.missCount
	case r.missCount > max(r.nextMissCount, minSerialMissCount):
		return readAheadPairCount
	}
	r.keyCount = 0
	return 0
}

// findReadAheadEnd keeps a read within one index or outside all, since includeDoubts looks only at the start of a range.
func findReadAheadEnd(key []byte) []byte {
	if prefix := findIndexPrefix(key); prefix != nil {
		return kv.GetPrefixEnd(prefix)
	}
	switch {
	case key[0] < kv.TablePrefix:
		return []byte{kv.TablePrefix}
	case key[0] == kv.TablePrefix:
		return kv.GetSuccessor(key)
	}
	return kv.MaxKey
}

// findAhead returns the value of key from a range that starts at or before it, which it reads if
// that is likely to pay off. It reports false if key is to be read alone.
func (s *Snapshot) findAhead(key []byte) ([]byte, bool) {
	ahead := &s.readAhead
	if ahead.content == nil || !ahead.span.Contains(key) {
		pairCount := ahead.choosePairCount(s.keyCount)
		// Storage ends the range before a lock or another region, so the read waits for no other key.
		if pairCount == 0 || !s.isResolved(s.cache.GetFrontier(), kv.Span{Start: key}) || !kv.KeySpace.Contains(key) {
			ahead.keyCount = 0
			return nil, false
		}
		request := kv.ReadRange{Span: cloneSpan(kv.Span{Start: key, End: findReadAheadEnd(key)}), Limit: pairCount}
		if ahead.span, ahead.content = s.fetchRange(request, nil, true, false); ahead.content == nil {
			return nil, true // the snapshot has failed
		}
	}
	return ahead.content.findPair(key, s.options.At.Timestamp).Value, true
}
