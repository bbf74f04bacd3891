package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// getPrefixLength returns the length of the part of key that Bloom filters hold. For a version of package mvcc, that part is shared by
// all versions of its user key. Stored filters depend on this function, so a change needs a new prefixFilterPolicy.Name.
func getPrefixLength(key []byte) int {
	const terminator = "\x00\x01"
	if len(key) == 0 || key[0] != 'd' {
		return len(key)
	}
	if index := bytes.Index(key, []byte(terminator)); index >= 0 {
		return index + len(terminator)
	}
	return len(key)
}

// usePrefixFilters keeps the order of keys and their encoding in data blocks. Tables with filters of whole keys thus stay
// readable, and their filters, which have another name, are ignored.
func usePrefixFilters(options *pebble.Options) {
	comparer, schema := *pebble.DefaultComparer, colblk.DefaultKeySchema(pebble.DefaultComparer, 16)
	newKeyWriter := schema.NewKeyWriter
	comparer.Split, schema.NewKeyWriter = getPrefixLength, func() colblk.KeyWriter { return wholeKeyWriter{newKeyWriter()} }
	options.Comparer, options.KeySchema, options.KeySchemas = &comparer, schema.Name, sstable.MakeKeySchemas(&schema)
	options.Levels[0].FilterPolicy = prefixFilterPolicy{bloom.FilterPolicy(10)} // inherited by the other levels
}

type prefixFilterPolicy struct {
	pebble.FilterPolicy
}

func (prefixFilterPolicy) Name() string { return "readset.PrefixBloomFilter" }

// wholeKeyWriter reports the prefixes of getPrefixLength to Pebble, but stores each key undivided, as its embedded writer does.
type wholeKeyWriter struct {
	colblk.KeyWriter
}

func (w wholeKeyWriter) ComparePrev(key []byte) colblk.KeyComparison {
	comparison := w.KeyWriter.ComparePrev(key)
	comparison.PrefixLen = int32(getPrefixLength(key))
	comparison.CommonPrefixLen = min(comparison.CommonPrefixLen, comparison.PrefixLen)
	return comparison
}

func (w wholeKeyWriter) WriteKey(row int, key []byte, _, _ int32) {
	whole := w.KeyWriter.ComparePrev(key)
	w.KeyWriter.WriteKey(row, key, whole.PrefixLen, whole.CommonPrefixLen)
}
