package cache

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
)

// The methods of this file implement patch.History. They require that the frontier of what they read had reached the
// timestamp before the call.

// PeekValue returns the value of key at a timestamp, if that is cached.
func (c *Cache) PeekValue(key []byte, at kv.Timestamp) (stored []byte, isCached bool) {
	pair := c.findPair(key, c.hashKey(key), at, usedByQuery)
	return pair.Value, pair.Key != nil
}

// PeekRange calls visit for each pair of the range span at a timestamp, until visit returns false. It reports false if
// it has reached a part of span that is not cached.
func (c *Cache) PeekRange(span kv.Span, reverse bool, at kv.Timestamp, visit func(key, stored []byte) bool) (isCached bool) {
	for bytes.Compare(span.Start, span.End) < 0 {
		part, e := c.findLeadingPart(span, reverse, at, usedByQuery)
		switch {
		case e == nil:
			return false
		case !e.visitPairs(part, reverse, at, visit):
			return true
		case reverse:
			span.End = part.Start
		default:
			span.Start = part.End
		}
	}
	return true
}
