package region

import (
	"bytes"

	"github.com/klauspost/compress/s2"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
)

// minTableBytes is the size below which ingested pairs are ordinary writes, since a file of their own would cost more.
const minTableBytes = 256 << 10

// CheckIngest returns the reason, if any, for which the region cannot take compressedPairs.
func (s *State) CheckIngest(compressedPairs []byte) *wire.Failure {
	_, failure := s.decodeIngest(compressedPairs)
	return failure
}

func (s *State) decodeIngest(compressedPairs []byte) (kv.PackedPairs, *wire.Failure) {
	if byteCount, err := s2.DecodedLen(compressedPairs); err != nil || byteCount > kv.MaxTransactionBytes {
		return nil, wire.NewFailure(wire.Failure_INVALID, "ingested pairs must be an S2 block of at most %d bytes", kv.MaxTransactionBytes)
	}
	pairs, err := s2.Decode(nil, compressedPairs)
	var firstKey, lastKey []byte
	if err != nil || len(pairs) == 0 || !kv.PackedPairs(pairs).IsValid(func(pair kv.Pair) bool {
		isAscending := bytes.Compare(lastKey, pair.Key) < 0
		if lastKey = pair.Key; firstKey == nil {
			firstKey = pair.Key
		}
		return isAscending && pair.Key[0] == kv.TablePrefix && len(pair.Key) <= kv.MaxKeyBytes && len(pair.Value) > 0 && len(pair.Value) <= kv.MaxValueBytes
	}) {
		return nil, wire.NewFailure(wire.Failure_INVALID, "ingested pairs must ascend, with keys of tables of at most %d bytes and values of 1 to %d", kv.MaxKeyBytes, kv.MaxValueBytes)
	}
	if span := s.Region.GetSpan(); !span.Contains(firstKey) || !span.Contains(lastKey) {
		return nil, wire.NewFailure(wire.Failure_WRONG_REGION, "region %d does not contain all ingested keys", s.Region.Id)
	}
	return pairs, nil
}

// applyIngest can be repeated after a crash, like a commit.
func (s *State) applyIngest(ingest *format.Ingest) *wire.Failure {
	pairs, failure := s.decodeIngest(ingest.CompressedPairs)
	if failure != nil { // a split has come first
		return failure
	}
	isTable := len(pairs) >= minTableBytes
	if isTable {
		disk.Check(mvcc.AddTable(s.disk.Flush(), pairs, ingest.Timestamp))
	}
	for pair := range pairs.All() {
		if !isTable {
			mvcc.Put(s.disk, pair, ingest.Timestamp)
		}
		// A restore leaves next to no garbage, so its bytes make no sweep due.
		s.Buckets[s.findBucketIndex(pair.Key)].UnmeasuredByteCount += uint64(len(pair.Key) + len(pair.Value))
		s.observeWrite(pair.Key, ingest.Timestamp)
		s.recordExpiry(pair, ingest.Timestamp)
	}
	s.Applied.WrittenByteCount += uint64(len(pairs))
	s.Applied.MaxCommitTimestamp, s.hasUnsavedRegionState = max(s.Applied.MaxCommitTimestamp, ingest.Timestamp), true
	s.History.OmitCommit(ingest.Timestamp)
	return nil
}
