package region

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

// FindRequest returns what an earlier attempt of the request stored, or nil.
func FindRequest(reader engine.Reader, record *format.RequestRecord) *wire.CommittedRequest {
	key, stored := keys.GetRequest(record.RoutingKey, record.TimeMillis, record.Hash), &format.StoredRequest{}
	value, err := reader.Get(key)
	disk.Check(err)
	if value == nil {
		return nil
	}
	disk.Decode(key, value, stored)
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
	s.outdateLookups(record.Hash)
	s.countWrite(record.RoutingKey, len(key)+s.disk.Put(key, &format.StoredRequest{CommitTimestamp: timestamp, Reply: record.Reply}))
	s.Applied.MaxRequestMillis = max(s.Applied.MaxRequestMillis, record.TimeMillis)
}

// visitRequests calls visit with an iterator over the records whose routing keys lie in span.
func visitRequests(reader engine.Reader, span kv.Span, visit func(engine.Iterator)) (err error) {
	span = keys.GetRequestSpan(span)
	iterator, err := reader.NewIterator(span.Start, span.End)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	defer disk.Recover(&err)
	visit(iterator)
	return nil
}

// ReadRequests adds about maxBytes of the answer to request to page, from the records of span.
func ReadRequests(reader engine.Reader, span kv.Span, request *wire.ReadRequests, maxBytes int, page *wire.Requests) error {
	return visitRequests(reader, span, func(iterator engine.Iterator) {
		for isValid := iterator.SeekGE(request.Cursor); isValid && page.Cursor == nil; {
			key := bytes.Clone(iterator.Key())
			timeMillis, hash := keys.DecodeRequest(key)
			if timeMillis < request.MinTimeMillis {
				isValid = iterator.SeekGE(keys.AppendRequestTime(keys.GetRequestPrefix(key), request.MinTimeMillis))
				continue
			}
			stored := &format.StoredRequest{}
			disk.Decode(key, iterator.Value(), stored)
			if stored.CommitTimestamp <= request.Timestamp {
				page.Requests = append(page.Requests, &wire.CommittedRequest{Hash: hash, TimeMillis: timeMillis, Timestamp: stored.CommitTimestamp, Reply: stored.Reply})
			}
			maxBytes -= len(key) + len(stored.Reply)
			if maxBytes <= 0 {
				page.Cursor = kv.GetSuccessor(key)
			}
			isValid = iterator.Next()
		}
	})
}

// FindMaxRequestMillis returns the latest time below limitMillis of the records of span, or 0, with up to two seeks per routing key.
func FindMaxRequestMillis(reader engine.Reader, span kv.Span, limitMillis uint64) (maxMillis uint64, err error) {
	err = visitRequests(reader, span, func(iterator engine.Iterator) {
		for bound := keys.GetRequestSpan(span).End; iterator.SeekLT(bound); {
			bound = bytes.Clone(keys.GetRequestPrefix(iterator.Key()))
			if timeMillis, _ := keys.DecodeRequest(iterator.Key()); timeMillis < limitMillis {
				maxMillis = max(maxMillis, timeMillis)
			} else {
				bound = keys.AppendRequestTime(bound, limitMillis)
			}
		}
	})
	return maxMillis, err
}

// FindExpiredRequests returns the engine keys of the records of span below floorMillis, with one seek per routing key.
func FindExpiredRequests(reader engine.Reader, span kv.Span, floorMillis uint64) (expired []kv.Span, err error) {
	err = visitRequests(reader, span, func(iterator engine.Iterator) {
		for isValid := iterator.First(); isValid; {
			prefix := slices.Clip(bytes.Clone(keys.GetRequestPrefix(iterator.Key())))
			if floor := keys.AppendRequestTime(prefix, floorMillis); bytes.Compare(iterator.Key(), floor) < 0 {
				expired = append(expired, kv.Span{Start: bytes.Clone(iterator.Key()), End: floor})
			}
			isValid = iterator.SeekGE(keys.AppendRequestTime(prefix, keys.RequestMillisLimit))
		}
	})
	return expired, err
}
