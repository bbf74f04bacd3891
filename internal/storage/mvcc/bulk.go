package mvcc

import (
	"bytes"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/engine"
)

// AddTable stores the versions of pairs, which ascend, at timestamp, in one new file.
func AddTable(store engine.Engine, pairs kv.PackedPairs, timestamp kv.Timestamp) error {
	return store.AddTable(func(yield func(key, value []byte) bool) {
		var key []byte
		for pair := range pairs.All() {
			if key = appendSuffix(AppendBound(key[:0], pair.Key), timestamp); !yield(key, pair.Value) {
				return
			}
		}
	})
}

// divideSpan answers kv.ReadRange.PartBytes.
func divideSpan(reader engine.Reader, span kv.Span, partBytes int64) (result kv.ReadResult, _ error) {
	lister, hasTables := reader.(engine.TableLister)
	if !hasTables {
		return kv.ReadResult{Pairs: []kv.Pair{kv.NewPartPair(span.Start, 0)}}, nil
	}
	engineSpan := GetEngineSpan(span)
	tables, err := lister.ListTables(engineSpan.Start, engineSpan.End)
	if err != nil {
		return result, err
	}
	starts, byteCount := [][]byte{span.Start}, int64(0)
	for _, table := range tables {
		// A table may also start with the bound of a range deletion.
		if bound, _, err := splitEngineKey(table.FirstKey); err == nil && byteCount >= partBytes {
			if key := DecodeBound(bound); bytes.Compare(key, starts[len(starts)-1]) > 0 {
				starts, byteCount = append(starts, key), 0
			}
		}
		byteCount += table.ByteCount
	}
	for index, end := range append(starts[1:], span.End) {
		if byteCount, err = lister.EstimateBytes(AppendBound(nil, starts[index]), AppendBound(nil, end)); err != nil {
			return result, err
		}
		result.Pairs = append(result.Pairs, kv.NewPartPair(starts[index], byteCount))
	}
	return result, nil
}
