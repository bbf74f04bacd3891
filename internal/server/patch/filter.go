package patch

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/cluster/kv"
)

// KeyFilter is a superset of some keys. Each key sets one bit for itself, and one for its first two bytes, which hold the
// id of its index. The union of two filters is their bitwise or.
type KeyFilter uint64

// AllKeys contains every key.
const AllKeys = ^KeyFilter(0)

const prefixBitCount, keyBitCount = 16, 48

// NewKeyFilter returns a filter that contains key.
func NewKeyFilter(key []byte) KeyFilter {
	if len(key) < 2 {
		return AllKeys
	}
	return getKeyBit(key) | getPrefixBit(key)
}

func getKeyBit(key []byte) KeyFilter    { return 1 << (prefixBitCount + xxh3.Hash(key)%keyBitCount) }
func getPrefixBit(key []byte) KeyFilter { return 1 << (key[1] % prefixBitCount) }

func (f KeyFilter) mayOverlap(span kv.Span) bool {
	switch {
	case span.IsPoint():
		return (len(span.Start) < 2 || f&getPrefixBit(span.Start) != 0) && f&getKeyBit(span.Start) != 0
	case len(span.Start) < 2 || !bytes.HasPrefix(span.End, span.Start[:2]):
		return f != 0
	}
	return f&getPrefixBit(span.Start) != 0
}
