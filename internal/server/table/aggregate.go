package table

import (
	"math"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/schema"
)

// markerValue is stored under the key of a marker of an aggregate index.
var markerValue = []byte{1}

// appendDeltaWrites appends the writes of the session's deltas for the groups that change leaves and enters. With isBackfilling,
// a row is counted exactly if it has a marker.
func (s *Session) appendDeltaWrites(pairs []kv.Pair, kind *aggregate.Kind, change *rowChange, isBackfilling bool) ([]kv.Pair, error) {
	isCounted := change.oldFields != nil
	if isBackfilling {
		marker := kv.Pair{Key: kind.GetMarkerKey(change.primaryKey)}
		if isCounted {
			stored, err := s.read(marker.Key)
			if err != nil {
				return nil, err
			}
			isCounted = stored != nil
		}
		if change.fields != nil {
			marker.Value = markerValue
		}
		pairs = append(pairs, marker)
	}
	if s.deltaID == (aggregate.DeltaID{}) {
		s.deltaID = aggregate.NewDeltaID()
	}
	slot, err := s.readSlot(kind, aggregate.FindWritableSlot(s.call.Snapshot.GetClock().Timestamp))
	if err != nil {
		return nil, err
	}
	changes := aggregate.Changes{}
	if isCounted {
		if err := kind.AddRow(changes, slot.Generation, s.deltaID, change.oldFields, -1); err != nil {
			return nil, err
		}
	}
	if change.fields != nil {
		if err := kind.AddRow(changes, slot.Generation, s.deltaID, change.fields, 1); err != nil {
			return nil, err
		}
	}
	for key, delta := range changes {
		var earlier kv.Pair
		if s.writes != nil {
			earlier, _ = s.writes.Get(kv.Pair{Key: []byte(key)})
		}
		if err := delta.AddEncoded(earlier.Value); err != nil {
			return nil, s.AbortCorrupt(err)
		}
		if encoded := delta.Encode(); encoded != nil || earlier.Value != nil {
			pairs = append(pairs, kv.Pair{Key: []byte(key), Value: encoded})
		}
	}
	return pairs, nil
}

// addMarkerKeys adds to batch the markers that appendDeltaWrites would read for a write of each of rowKeys.
func (s *Session) addMarkerKeys(batch *KeyBatch, table *schema.Table, rowKeys [][]byte) {
	if table.Change == nil || !s.kind.Has(function.Writes) {
		return
	}
	for _, pending := range table.Change.NewIndexes {
		if kind, isAggregate := pending.Kind.(*aggregate.Kind); isAggregate {
			for _, rowKey := range rowKeys {
				batch.add(append(batch.buffer, kind.GetMarkerKey(rowKey[len(table.Primary.Prefix):])...))
			}
		}
	}
}

// readSlot does not count toward the limits of the run.
func (s *Session) readSlot(kind *aggregate.Kind, slotIndex int) (aggregate.Slot, error) {
	slot, err := kind.ReadSlot(s.call.Snapshot.Get, slotIndex)
	if err != nil {
		return slot, s.Abort(err)
	}
	return slot, nil
}

// Count returns the number of rows in a range of an aggregate index.
func (s *Session) Count(query *Query) (int64, error) {
	var total aggregate.Total
	err := s.readTotal(query, &total)
	return total.Count, err
}

// Sum returns the number nearest to the exact sum of a field over the rows in a range of an aggregate index.
func (s *Session) Sum(query *Query, fieldName string) (float64, error) {
	kind, isAggregate := query.Index.Kind.(*aggregate.Kind)
	if !isAggregate {
		return 0, query.Index.NewTypeError()
	}
	sumIndex, err := kind.FindSum(fieldName)
	if err != nil {
		return 0, err
	}
	var total aggregate.Total
	if err := s.readTotal(query, &total); err != nil {
		return 0, err
	}
	sum := total.GetSum(sumIndex)
	if math.IsInf(sum, 0) {
		return 0, function.NewUsageError("%v: the sum of %q is beyond ±%g, the range of a number", kind, fieldName, math.MaxFloat64)
	}
	return sum, nil
}

// readTotal leaves its reads untraced, so that a change of a total runs the function again.
func (s *Session) readTotal(query *Query, total *aggregate.Total) error {
	kind, isAggregate := query.Index.Kind.(*aggregate.Kind)
	if !isAggregate {
		return query.Index.NewTypeError()
	}
	generations := make([]uint32, 0, 2*aggregate.SlotCount)
	for slotIndex := range aggregate.SlotCount {
		slot, err := s.readSlot(kind, slotIndex)
		if err != nil {
			return err
		}
		generations = slot.AppendGenerations(generations)
	}
	totals, deltas, err := kind.ListSpans(query.Range, generations)
	if err != nil {
		return err
	}
	spans := deltas
	for _, span := range totals {
		if span.IsPoint() {
			span.End = kv.GetSuccessor(span.Start)
		}
		spans = append(spans, span)
	}
	reader := indexReader{s, query.Index}
	if err := reader.PrefetchRanges(spans, maxBatchSize); err != nil {
		return err
	}
	for _, span := range spans {
		var decodeErr error
		err := reader.Scan(span, false, maxBatchSize, func(entry kv.Pair) bool {
			decodeErr = total.AddEncoded(entry.Value)
			return decodeErr == nil
		})
		if decodeErr != nil {
			return s.AbortCorrupt(decodeErr)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
