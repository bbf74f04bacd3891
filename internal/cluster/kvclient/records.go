package kvclient

import (
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// callEachRegion sends the message that newMessage returns to the leader of each region of span in turn. It repeats that until
// receive, which gets every answer but a failure, reports the region as done. timeout bounds the wait for each answer.
// newMessage also gets the rest of span, which starts inside the region if that has merged.
func (a *admin) callEachRegion(span kv.Span, timeout time.Duration, newMessage func(*wire.Region, kv.Span) *wire.Message, receive func(*wire.Message) (isDone bool)) error {
	for key := span.Start; span.Contains(key); {
		region, answer, err := a.callRegion(key, timeout, func(region *wire.Region) *wire.Message { return newMessage(region, kv.Span{Start: key, End: span.End}) })
		if err != nil {
			return err
		}
		if receive(answer) {
			key = region.End
		}
	}
	return nil
}

// callRegion asks the leader of the region of key until any copy of the request has an answer other than a failure.
func (a *admin) callRegion(key []byte, timeout time.Duration, newMessage func(*wire.Region) *wire.Message) (*wire.Region, *wire.Message, error) {
	operation := a.beginOperation(timeout)
	defer operation.end()
	a.router.requireRoutes()
	var asked *route
	for repeatTime := operation.now; ; {
		for _, sent := range operation.requests {
			if sent.answer != nil && sent.answer.GetFailure() == nil {
				return sent.route.Region, sent.answer, nil
			}
		}
		if leader := a.router.table.findLeader(key); leader != asked || operation.now >= repeatTime {
			asked, repeatTime = leader, operation.now+adminRepeatInterval
			if leader != nil {
				operation.newRequest(newMessage(leader.Region)).sendToLeader(leader)
			}
		}
		if !operation.waitUntil(repeatTime) {
			return nil, nil, operation.newTimeoutError(fmt.Sprintf("the region of key %q did not answer", key))
		}
	}
}

// RequestFloors say which requests may have committed without a record that remains.
type RequestFloors struct {
	// ExpiredMillis is the time below which a request fails with kv.ErrRequestExpired.
	ExpiredMillis uint64
	// UnrecordedMillis is the time up to which that also holds for a request that is dated well ahead of the oracle. A restored
	// backup of format version 1 may contain its writes, but has no records.
	UnrecordedMillis uint64
}

// RequestRecords is the result of ReadRequests.
type RequestRecords struct {
	RequestFloors
	Records []kv.CommittedRequest
}

// ExpireRequests raises the floors of every region. timeout bounds the wait for each one.
func (a *admin) ExpireRequests(floors RequestFloors, timeout time.Duration) error {
	return a.callEachRegion(kv.KeySpace, timeout, func(region *wire.Region, _ kv.Span) *wire.Message {
		request := &wire.ExpireRequests{RegionId: region.Id, End: region.End, TimeMillis: floors.ExpiredMillis, UnrecordedMillis: floors.UnrecordedMillis}
		return &wire.Message{Body: &wire.Message_ExpireRequests{ExpireRequests: request}}
	}, func(*wire.Message) bool { return true })
}

// ReadRequests returns the records of span that have a time of at least minTimeMillis, and committed at or below
// timestamp. timeout bounds the wait for each page.
func (a *admin) ReadRequests(span kv.Span, timestamp kv.Timestamp, minTimeMillis uint64, timeout time.Duration) (RequestRecords, error) {
	return a.ReadRequestsBetween(span, 0, timestamp, minTimeMillis, timeout)
}

// ReadRequestsBetween is ReadRequests for the commits from minTimestamp to timestamp, both included.
func (a *admin) ReadRequestsBetween(span kv.Span, minTimestamp, timestamp kv.Timestamp, minTimeMillis uint64, timeout time.Duration) (result RequestRecords, err error) {
	var cursor []byte // an engine key, so it holds across splits and merges
	err = a.callEachRegion(span, timeout, func(region *wire.Region, rest kv.Span) *wire.Message {
		request := &wire.ReadRequests{
			RegionId: region.Id, End: region.End, MinTimestamp: minTimestamp, Timestamp: timestamp, MinTimeMillis: minTimeMillis, Cursor: cursor, MinKey: rest.Start, LimitKey: rest.End,
		}
		return &wire.Message{Body: &wire.Message_ReadRequests{ReadRequests: request}}
	}, func(answer *wire.Message) bool {
		page := answer.GetRequests()
		result.ExpiredMillis, result.UnrecordedMillis = max(result.ExpiredMillis, page.GetFloorMillis()), max(result.UnrecordedMillis, page.GetUnrecordedMillis())
		if result.Records = appendCommittedRequests(result.Records, page.GetRequests()); len(page.GetCursor()) > 0 {
			cursor = page.Cursor
		}
		return len(page.GetCursor()) == 0
	})
	result.Records = slices.DeleteFunc(result.Records, func(record kv.CommittedRequest) bool { return record.Timestamp < minTimestamp })
	return result, err
}
