package mvcc

import (
	"bytes"
	"errors"
	"math"
	"sync"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// maxStepsBeforeSeek is how many versions a cursor steps over before it seeks past the rest.
const maxStepsBeforeSeek = 4

// cursor moves over the versions of a span. It has a current user key, which changes only in
// enterKey, so the iterator may be on a version of that key, on another key, or exhausted.
type cursor struct {
	iterator engine.Iterator
	err      error

	isValid   bool         // whether the iterator is on a version
	isOnKey   bool         // whether that version belongs to the current user key
	timestamp kv.Timestamp // of that version
	bound     []byte       // of the current user key

	engineSpan kv.Span
	seekKey    []byte
	value      []byte // of the visible version, in a reverse scan
}

var cursorPool = sync.Pool{New: func() any { return new(cursor) }}

// runWithCursor calls visit with an unpositioned cursor. Whatever visit computed is void if the
// result is an error.
func runWithCursor(reader engine.Reader, visit func(*cursor)) error {
	iterator, err := reader.NewIterator(nil, nil)
	if err != nil {
		return err
	}
	c := cursorPool.Get().(*cursor)
	c.iterator, c.err = iterator, nil
	visit(c)
	err = errors.Join(c.err, iterator.Close())
	c.iterator = nil
	cursorPool.Put(c)
	return err
}

// setSpan restricts the cursor to span, and reports whether span has any keys.
func (c *cursor) setSpan(span kv.Span) bool {
	c.isValid, c.isOnKey = false, false
	if !span.IsPoint() && bytes.Compare(span.Start, span.End) >= 0 {
		return false
	}
	c.engineSpan = appendEngineSpan(kv.Span{Start: c.engineSpan.Start[:0], End: c.engineSpan.End[:0]}, span)
	c.iterator.SetBounds(c.engineSpan.Start, c.engineSpan.End)
	return true
}

// seekFirst moves to the newest version of the first key in span.
func (c *cursor) seekFirst(span kv.Span) {
	switch {
	case !c.setSpan(span):
	case span.IsPoint():
		c.seekPoint(math.MaxUint64)
	default:
		c.recordPosition(c.iterator.First())
	}
}

// seekPoint makes the key of a span that is a point current, and moves to its newest version at or below timestamp.
func (c *cursor) seekPoint(timestamp kv.Timestamp) {
	c.bound = append(c.bound[:0], c.engineSpan.Start...)
	c.seekKey = appendSuffix(append(c.seekKey[:0], c.bound...), timestamp)
	c.recordPosition(c.iterator.SeekPrefixGE(c.seekKey))
}

// recordPosition decodes the position after a positioning call that returned isValid.
func (c *cursor) recordPosition(isValid bool) {
	c.isValid, c.isOnKey = false, false
	if !isValid || c.err != nil {
		return
	}
	var bound []byte
	if bound, c.timestamp, c.err = splitEngineKey(c.iterator.Key()); c.err == nil {
		c.isValid, c.isOnKey = true, bytes.Equal(bound, c.bound)
	}
}

// enterKey makes the key under the iterator current, and reports whether there is one.
func (c *cursor) enterKey() bool {
	if c.isValid {
		engineKey := c.iterator.Key()
		c.bound, c.isOnKey = append(c.bound[:0], engineKey[:len(engineKey)-suffixBytes]...), true
	}
	return c.isValid
}

func (c *cursor) stepForward() { c.recordPosition(c.iterator.Next()) }

func (c *cursor) seekVersion(timestamp kv.Timestamp) {
	c.seekKey = appendSuffix(append(c.seekKey[:0], c.bound...), timestamp)
	c.recordPosition(c.iterator.SeekGE(c.seekKey))
}

// skipNewerVersions moves forward to the current key's newest version at or below timestamp, and
// reports whether it has one.
func (c *cursor) skipNewerVersions(timestamp kv.Timestamp) bool {
	for stepCount := 0; c.isOnKey && c.timestamp > timestamp; stepCount++ {
		if stepCount < maxStepsBeforeSeek {
			c.stepForward()
		} else {
			c.seekVersion(timestamp)
		}
	}
	return c.isOnKey
}

// skipKey moves forward past the remaining versions of the current key.
func (c *cursor) skipKey() {
	for stepCount := 0; c.isOnKey; stepCount++ {
		if stepCount < maxStepsBeforeSeek {
			c.stepForward()
		} else {
			c.seekKey = appendLimit(append(c.seekKey[:0], c.bound...))
			c.recordPosition(c.iterator.SeekGE(c.seekKey))
		}
	}
}

// readKeyBackward moves from the current key's oldest version to the previous key's, and returns
// the current key's value at timestamp.
func (c *cursor) readKeyBackward(timestamp kv.Timestamp) []byte {
	c.value = c.value[:0]
	for stepCount := 0; c.isOnKey && stepCount < maxStepsBeforeSeek; stepCount++ {
		if c.timestamp <= timestamp {
			c.value = append(c.value[:0], c.iterator.Value()...)
		}
		c.recordPosition(c.iterator.Prev())
	}
	if c.isOnKey {
		if c.seekVersion(timestamp); c.isOnKey {
			c.value = append(c.value[:0], c.iterator.Value()...)
		}
		c.recordPosition(c.iterator.SeekLT(c.bound))
	}
	return c.value
}

// appendKey appends the current user key.
func (c *cursor) appendKey(output []byte) []byte {
	output, err := appendUserKey(output, c.bound)
	if err != nil {
		c.err = err
	}
	return output
}

// copyKey returns the current user key, which is not nil even if it is empty.
func (c *cursor) copyKey() []byte {
	return c.appendKey(make([]byte, 0, len(c.bound)))
}

// getVersionBytes returns the size of the version under the iterator, as Measure counts it.
func (c *cursor) getVersionBytes() int64 {
	return int64(getUserKeyLength(c.bound) + len(c.iterator.Value()))
}

// isExpired reports whether value, a version of the current key, has expired at timestamp.
func (c *cursor) isExpired(value []byte, timestamp kv.Timestamp) bool {
	return kv.IsExpired(c.bound[1:], value, timestamp)
}
