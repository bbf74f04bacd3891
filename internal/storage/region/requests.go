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
	s.countWrite(record.RoutingKey, len(key)+s.disk.Deferred.Put(key, &format.StoredRequest{CommitTimestamp: timestamp, Reply: record.Reply}))
	bucket := s.Buckets[s.findBucketIndex(record.RoutingKey)]
	bucket.MaxRequestMillis = max(bucket.MaxRequestMillis, record.TimeMillis)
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

// seekByteCount is what a routing key without matching records counts toward the size of a page, which bounds the page's time.
const seekByteCount = 64

// ReadRequests adds about maxBytes of the answer to request to page, from the records of span. Up to maxLegacyMillis, a record
// beside rows may be of format version 1 and have no home, so it is listed both with and without a home. The hash of a request covers
// its home, so no request finds the wrong copy.
func ReadRequests(reader engine.Reader, span kv.Span, request *wire.ReadRequests, maxLegacyMillis uint64, maxBytes int, page *wire.Requests) error {
	if filter, canFilter := reader.(engine.RequestTimeFilter); canFilter {
		reader = filter.RestrictRequestTimes(request.MinTimeMillis)
	}
	return visitRequests(reader, span, func(iterator engine.Iterator) {
		for next := request.Cursor; page.Cursor == nil && iterator.SeekGE(next); {
			key := bytes.Clone(iterator.Key())
			timeMillis, hash := keys.DecodeRequest(key)
			if timeMillis < request.MinTimeMillis {
				next, maxBytes = keys.AppendRequestTime(keys.GetRequestPrefix(key), request.MinTimeMillis), maxBytes-seekByteCount
			} else {
				stored := &format.StoredRequest{}
				disk.Decode(key, iterator.Value(), stored)
				next, maxBytes = kv.GetSuccessor(key), maxBytes-len(key)-len(stored.Reply)
				for _, home := range listPossibleHomes(keys.DecodeRoutingKey(key), timeMillis <= maxLegacyMillis) {
					if request.MinTimestamp <= stored.CommitTimestamp && stored.CommitTimestamp <= request.Timestamp {
						page.Requests = append(page.Requests, &wire.CommittedRequest{Hash: hash, Home: home, TimeMillis: timeMillis, Timestamp: stored.CommitTimestamp, Reply: stored.Reply})
					}
				}
			}
			if maxBytes <= 0 {
				page.Cursor = next
			}
		}
	})
}

func listPossibleHomes(routingKey []byte, mayBeLegacy bool) [][]byte {
	switch {
	case !kv.IsRequestHome(routingKey):
		return [][]byte{nil}
	case mayBeLegacy:
		return [][]byte{nil, routingKey}
	}
	return [][]byte{routingKey}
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

// maxPointDeleteCount is the number of expired records of one routing key above which a range deletion is cheaper. A region may
// have millions of homes, and a range deletion for each would slow every read of the engine.
const maxPointDeleteCount = 256

// ExpiredRequests holds the engine keys of records to delete.
type ExpiredRequests struct {
	Keys  [][]byte
	Spans []kv.Span
	// ResumeKey is the routing key at which the search stopped, or nil if it is complete.
	ResumeKey []byte
}

// FindExpiredRequests returns the records of span below floorMillis, with one seek per routing key. It stops at the first routing
// key after it has visited maxCount expired records.
func FindExpiredRequests(reader engine.Reader, span kv.Span, floorMillis uint64, maxCount int) (expired ExpiredRequests, err error) {
	err = visitRequests(reader, span, func(iterator engine.Iterator) {
		for isValid := iterator.First(); isValid; {
			if maxCount <= 0 {
				expired.ResumeKey = keys.DecodeRoutingKey(iterator.Key())
				return
			}
			prefix := slices.Clip(bytes.Clone(keys.GetRequestPrefix(iterator.Key())))
			floor := keys.AppendRequestTime(prefix, floorMillis)
			var found [][]byte
			for ; isValid && len(found) <= maxPointDeleteCount && bytes.Compare(iterator.Key(), floor) < 0; isValid = iterator.Next() {
				found = append(found, bytes.Clone(iterator.Key()))
			}
			if len(found) > maxPointDeleteCount {
				expired.Spans = append(expired.Spans, kv.Span{Start: found[0], End: floor})
			} else {
				expired.Keys = append(expired.Keys, found...)
			}
			maxCount -= len(found)
			isValid = iterator.SeekGE(keys.AppendRequestTime(prefix, keys.RequestMillisLimit))
		}
	})
	return expired, err
}
