package region

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// FindRequest returns what an earlier attempt of the request stored, or nil. A new request is often later than
// every record, which spares the disk read.
func (s *State) FindRequest(record *format.RequestRecord) *wire.CommittedRequest {
	stored := &format.StoredRequest{}
	if record.TimeMillis > s.Applied.MaxRequestMillis || !s.disk.Load(keys.GetRequest(record.RoutingKey, record.TimeMillis, record.Hash), stored) {
		return nil
	}
	return &wire.CommittedRequest{Hash: record.Hash, TimeMillis: record.TimeMillis, Timestamp: stored.CommitTimestamp, Reply: stored.Reply}
}

// maxNewRequestLeadMillis is how far a request from a correct clock can be ahead of the snapshot of its transaction.
const maxNewRequestLeadMillis = 20_000

// mayBeUnrecorded reports whether a request is from a clock that is ahead, and may have committed before a restored backup that has no records.
func (s *State) mayBeUnrecorded(record *format.RequestRecord, snapshotTimestamp kv.Timestamp) bool {
	return record.TimeMillis <= s.Floors.GetUnrecordedRequestMillis() && record.TimeMillis > snapshotTimestamp/1000+maxNewRequestLeadMillis &&
		record.RestoredTimestamp == 0
}

func (s *State) writeRequest(record *format.RequestRecord, timestamp kv.Timestamp) {
	key := keys.GetRequest(record.RoutingKey, record.TimeMillis, record.Hash)
	timestamp = cmp.Or(record.RestoredTimestamp, timestamp-kv.Timestamp(record.TimestampOffset))
	s.Applied.WrittenByteCount += uint64(len(key) + s.disk.Put(key, &format.StoredRequest{CommitTimestamp: timestamp, Reply: record.Reply}))
	s.Applied.MaxRequestMillis = max(s.Applied.MaxRequestMillis, record.TimeMillis)
}

// ReadRequests returns a page of the answer to request, of about maxBytes.
func (s *State) ReadRequests(request *wire.ReadRequests, maxBytes int) *wire.Requests {
	page := &wire.Requests{FloorMillis: s.Floors.GetRequestMillis(), UnrecordedMillis: s.Floors.GetUnrecordedRequestMillis()}
	span := keys.GetRequestSpan(s.Region.GetSpan())
	iterator, err := s.disk.Flush().NewIterator(span.Start, span.End)
	disk.Check(err)
	for isValid := iterator.SeekGE(request.Cursor); isValid && page.Cursor == nil; {
		key := bytes.Clone(iterator.Key())
		timeMillis, hash := keys.DecodeRequest(key)
		if timeMillis < request.MinTimeMillis {
			isValid = iterator.SeekGE(keys.AppendRequestTime(keys.GetRequestPrefix(key), request.MinTimeMillis))
			continue
		}
		stored := &format.StoredRequest{}
		if disk.Decode(key, iterator.Value(), stored); stored.CommitTimestamp <= request.Timestamp {
			page.Requests = append(page.Requests, &wire.CommittedRequest{Hash: hash, TimeMillis: timeMillis, Timestamp: stored.CommitTimestamp, Reply: stored.Reply})
		}
		if maxBytes -= len(key) + len(stored.Reply); maxBytes <= 0 {
			page.Cursor = kv.GetSuccessor(key)
		}
		isValid = iterator.Next()
	}
	disk.Check(iterator.Close())
	return page
}

// FindMaxRequestMillis returns the latest time below limitMillis of the region's records, or 0, with up to two seeks per routing key.
func (s *State) FindMaxRequestMillis(limitMillis uint64) (maxMillis uint64) {
	span := keys.GetRequestSpan(s.Region.GetSpan())
	iterator, err := s.disk.Flush().NewIterator(span.Start, span.End)
	disk.Check(err)
	for bound := span.End; iterator.SeekLT(bound); {
		bound = bytes.Clone(keys.GetRequestPrefix(iterator.Key()))
		if timeMillis, _ := keys.DecodeRequest(iterator.Key()); timeMillis < limitMillis {
			maxMillis = max(maxMillis, timeMillis)
		} else {
			bound = keys.AppendRequestTime(bound, limitMillis)
		}
	}
	disk.Check(iterator.Close())
	return maxMillis
}

// DeleteExpiredRequests deletes the records below the floor, with one seek per routing key.
func (s *State) DeleteExpiredRequests() {
	span := keys.GetRequestSpan(s.Region.GetSpan())
	iterator, err := s.disk.Flush().NewIterator(span.Start, span.End)
	disk.Check(err)
	for isValid := iterator.First(); isValid; {
		prefix := slices.Clip(bytes.Clone(keys.GetRequestPrefix(iterator.Key())))
		if floor := keys.AppendRequestTime(prefix, s.Floors.GetRequestMillis()); bytes.Compare(iterator.Key(), floor) < 0 {
			s.disk.DeleteRange(iterator.Key(), floor)
		}
		isValid = iterator.SeekGE(keys.AppendRequestTime(prefix, keys.RequestMillisLimit))
	}
	disk.Check(iterator.Close())
}
