package mvcc

import (
	"bytes"
	"slices"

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
	// gapIndexes are the positions in EngineKeys that follow a version which stays. The engine had no other key among those between two of them.
	gapIndexes []int
	// examined is the range of engine keys before ResumeKey.
	examined kv.Span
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
				garbage.addGap(len(garbage.EngineKeys))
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
	if garbage.examined = GetEngineSpan(span); garbage.ResumeKey != nil {
		garbage.examined.End = AppendBound(nil, garbage.ResumeKey)
	}
	return garbage, nil
}

// addKey adds the garbage of the cursor's current key, and reports whether all of it fit.
func (g *Garbage) addKey(c *cursor, bound kv.Timestamp, maxCount int) bool {
	hasNewerVersion := c.timestamp > bound
	if hasNewerVersion {
		g.addGap(len(g.EngineKeys))
	}
	if !c.skipNewerVersions(bound) {
		return true
	}
	firstIndex := len(g.EngineKeys)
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
	c.stepForward()
	for c.isOnKey && addVersion(bytes.Clone(c.iterator.Key()), c.getVersionBytes()) {
		c.stepForward()
	}
	isComplete := !c.isOnKey && (tombstoneKey == nil || addVersion(tombstoneKey, tombstoneBytes))
	switch {
	case !isComplete && len(g.EngineKeys) == firstIndex && !hasNewerVersion: // the next call starts with this key
	case !isComplete:
		g.addGap(firstIndex)
		g.addGap(len(g.EngineKeys))
	case tombstoneKey == nil:
		g.addGap(firstIndex)
	}
	return isComplete
}

func (g *Garbage) addGap(index int) {
	if len(g.gapIndexes) == 0 || g.gapIndexes[len(g.gapIndexes)-1] < index {
		g.gapIndexes = append(g.gapIndexes, index)
	}
}

// Deleter is the part of engine.Batch that deletes.
type Deleter interface {
	Delete(key []byte)
	DeleteRange(lower, upper []byte)
}

// Delete adds the deletion of the garbage to batch. A run of at least minRangeCount adjacent versions takes one range deletion, unless one of
// laterKeys lies in it. Those are the results of GetEngineKey for all versions that were written since the search for the garbage began.
func (g *Garbage) Delete(batch Deleter, minRangeCount int, laterKeys [][]byte) {
	start := 0
	for index, end := range append(g.gapIndexes, len(g.EngineKeys)) {
		run := g.EngineKeys[start:end]
		if start = end; len(run) >= max(minRangeCount, 1) {
			// The ranges of successive calls touch where they can, so that the engine drops the files that they cover together.
			span := g.examined
			if index > 0 {
				span.Start = slices.MinFunc(run, bytes.Compare)
			}
			if index < len(g.gapIndexes) {
				span.End = kv.GetSuccessor(slices.MaxFunc(run, bytes.Compare))
			}
			if !slices.ContainsFunc(laterKeys, span.Contains) {
				batch.DeleteRange(span.Start, span.End)
				continue
			}
		}
		for _, key := range run {
			batch.Delete(key)
		}
	}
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
