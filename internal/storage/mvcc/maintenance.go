package mvcc

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// maxGarbageScanKeyCount bounds the user keys that one call of FindGarbage examines.
const maxGarbageScanKeyCount = 10_000

// Garbage lists versions that no read at or above a bound can see.
type Garbage struct {
	// EngineKeys is ordered so that deleting any prefix is safe: a tombstone follows the versions
	// that it hides.
	EngineKeys [][]byte
	// ByteCount is the size of those versions, as Measure counts it.
	ByteCount int64
	// ResumeKey is the user key at which to continue once EngineKeys are deleted, or nil if the
	// whole span was examined.
	ResumeKey []byte
}

// FindGarbage returns up to maxCount garbage versions from the start of span. It examines a bounded
// number of keys, so it may return a ResumeKey and no versions. It skips retainedKeys. A value that has expired
// at bound counts as a tombstone.
func FindGarbage(reader engine.Reader, span kv.Span, bound kv.Timestamp, maxCount int, retainedKeys map[string]bool) (Garbage, error) {
	var garbage Garbage
	err := runWithCursor(reader, func(c *cursor) {
		c.seekFirst(span)
		for keyCount := 0; c.enterKey(); keyCount++ {
			if keyCount < maxGarbageScanKeyCount && len(retainedKeys) > 0 && retainedKeys[string(c.copyKey())] {
				c.skipKey()
				continue
			}
			if keyCount == maxGarbageScanKeyCount || !garbage.addKey(c, bound, maxCount) {
				garbage.ResumeKey = c.copyKey()
				return
			}
		}
	})
	if err != nil {
		return Garbage{}, err
	}
	return garbage, nil
}

// addKey adds the garbage of the cursor's current key, and reports whether all of it fit.
func (g *Garbage) addKey(c *cursor, bound kv.Timestamp, maxCount int) bool {
	if !c.skipNewerVersions(bound) {
		return true
	}
	addVersion := func(engineKey []byte, byteCount int64) bool {
		if len(g.EngineKeys) >= maxCount {
			return false
		}
		g.EngineKeys = append(g.EngineKeys, engineKey)
		g.ByteCount += byteCount
		return true
	}
	var tombstoneKey []byte
	var tombstoneBytes int64
	if value := c.iterator.Value(); len(value) == 0 || c.isExpired(value, bound) {
		tombstoneKey, tombstoneBytes = bytes.Clone(c.iterator.Key()), c.getVersionBytes()
	}
	for c.stepForward(); c.isOnKey; c.stepForward() {
		if !addVersion(bytes.Clone(c.iterator.Key()), c.getVersionBytes()) {
			return false
		}
	}
	return tombstoneKey == nil || addVersion(tombstoneKey, tombstoneBytes)
}

// Size describes the versions in a span.
type Size struct {
	// ByteCount is the sum of the user key and value lengths over all versions.
	ByteCount int64
	// MiddleKey is a stored key, but not the first, with about half of ByteCount below it. It is
	// nil if the span holds fewer than two keys.
	MiddleKey []byte
}

// Measure scans every version in span.
func Measure(reader engine.Reader, span kv.Span) (Size, error) {
	// The total is unknown until the scan ends, so it keeps a split candidate whenever the sum has
	// grown by 1/candidateDensity since the last: a logarithmic number in all.
	const candidateDensity = 32
	var size Size
	var candidates []Size // ByteCount is the size below MiddleKey
	err := runWithCursor(reader, func(c *cursor) {
		nextCandidateBytes := int64(1)
		for c.seekFirst(span); c.enterKey(); {
			if size.ByteCount >= nextCandidateBytes {
				candidates = append(candidates, Size{ByteCount: size.ByteCount, MiddleKey: c.copyKey()})
				nextCandidateBytes = size.ByteCount + size.ByteCount/candidateDensity
			}
			for ; c.isOnKey; c.stepForward() {
				size.ByteCount += c.getVersionBytes()
			}
		}
	})
	if err != nil {
		return Size{}, err
	}
	size.MiddleKey = SelectMiddleKey(candidates, size.ByteCount)
	return size, nil
}

// SelectMiddleKey returns the key of the candidate that divides totalBytes most evenly, or nil if none divides them. The
// ByteCount of a candidate is the size below its key.
func SelectMiddleKey(candidates []Size, totalBytes int64) (middleKey []byte) {
	var smallestHalfBytes int64
	for _, candidate := range candidates {
		if byteCount := min(candidate.ByteCount, totalBytes-candidate.ByteCount); byteCount > smallestHalfBytes {
			smallestHalfBytes, middleKey = byteCount, candidate.MiddleKey
		}
	}
	return middleKey
}
