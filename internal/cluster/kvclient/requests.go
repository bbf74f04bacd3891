package kvclient

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// unusedCatalogVersion is never in force: versions are timestamps, perhaps with kv.RestoringFlag.
const unusedCatalogVersion = 1 << 63

// newLookup returns a transaction that cannot commit. A leader checks its catalog version last, after it has locked the
// requests and found no record; the zero priority waits for any lock.
func (c *Client) newLookup(requests []kv.Request) *kv.Transaction {
	return &kv.Transaction{Snapshot: kv.Stamp{Timestamp: c.GetNewestStamp().Timestamp, CatalogVersion: unusedCatalogVersion}, Requests: requests}
}

// FindRequest implements kv.Store.
func (c *Client) FindRequest(request kv.Request, timeout time.Duration) (*kv.CommittedRequest, error) {
	result, err := c.Commit(c.newLookup([]kv.Request{request}), timeout)
	if err == nil {
		return &result.Duplicates[0], nil
	}
	if errors.Is(err, kv.ErrCatalogChanged) {
		err = nil
	}
	return nil, err
}

// mayBeLegacy reports whether format version 1 may have recorded one of the requests, at the start of any region.
func (c *Client) mayBeLegacy(requests []kv.Request) bool {
	maxMillis := c.table.maxLegacyRequestMillis
	if c.info != nil {
		maxMillis = min(maxMillis, c.info.MaxLegacyRequestMillis)
	}
	return maxMillis != 0 && slices.ContainsFunc(requests, func(request kv.Request) bool { return request.TimeMillis <= maxMillis })
}

// findLegacyRequests returns no error and no duplicate if the regions have none of the requests. Version 1 no longer runs,
// so that stays true.
func (o *operation) findLegacyRequests(requests []kv.Request) (kv.CommitResult, error) {
	c := o.client
	for c.mayBeLegacy(requests) && c.table.maxLegacyRequestMillis == math.MaxUint64 {
		if !o.waitUntil(host.Forever) {
			return kv.CommitResult{}, o.newTimeoutError("a region that may have recorded the request has not announced a leader")
		}
	}
	if !c.mayBeLegacy(requests) {
		return kv.CommitResult{}, nil
	}
	lookup := commit{attempt: attempt{operation: o}, transaction: c.newLookup(requests), listRoutingKeys: func(request *kv.Request) (routingKeys [][]byte) {
		for _, s := range c.table.segments {
			if request.TimeMillis <= s.route.MaxLegacyRequestMillis && slices.Equal(s.start, s.route.Region.Start) {
				routingKeys = append(routingKeys, s.start)
			}
		}
		return routingKeys
	}}
	defer o.forgetRequests()
	result, err := lookup.runAttempts()
	switch {
	case errors.Is(err, kv.ErrCatalogChanged):
		err = nil
	case errors.Is(err, kv.ErrOutcomeUnknown):
		err = fmt.Errorf("%w: the search for an earlier record failed", kv.ErrUnavailable)
	}
	return result, err
}

// callEachRegion sends the message that newMessage returns to the leader of each region of span in turn. It repeats that until
// receive, which gets every answer but a failure, reports the region as done. timeout bounds the wait for each answer.
func (c *Client) callEachRegion(span kv.Span, timeout time.Duration, newMessage func(*wire.Region) *wire.Message, receive func(*wire.Message) (isDone bool)) error {
	for key := span.Start; span.Contains(key); {
		region, answer, err := c.callRegion(key, timeout, newMessage)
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
func (c *Client) callRegion(key []byte, timeout time.Duration, newMessage func(*wire.Region) *wire.Message) (*wire.Region, *wire.Message, error) {
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.requireRoutes()
	var asked *route
	for repeatTime := operation.now; ; {
		for _, sent := range operation.requests {
			if sent.answer != nil && sent.answer.GetFailure() == nil {
				return sent.route.Region, sent.answer, nil
			}
		}
		if leader := c.table.findLeader(key); leader != asked || operation.now >= repeatTime {
			if asked, repeatTime = leader, operation.now+adminRepeatInterval; leader != nil {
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
func (c *Client) ExpireRequests(floors RequestFloors, timeout time.Duration) error {
	return c.callEachRegion(kv.KeySpace, timeout, func(region *wire.Region) *wire.Message {
		request := &wire.ExpireRequests{RegionId: region.Id, End: region.End, TimeMillis: floors.ExpiredMillis, UnrecordedMillis: floors.UnrecordedMillis}
		return &wire.Message{Body: &wire.Message_ExpireRequests{ExpireRequests: request}}
	}, func(*wire.Message) bool { return true })
}

// ReadRequests returns the records in the regions of span that have a time of at least minTimeMillis, and committed at or below
// timestamp. timeout bounds the wait for each page.
func (c *Client) ReadRequests(span kv.Span, timestamp kv.Timestamp, minTimeMillis uint64, timeout time.Duration) (result RequestRecords, err error) {
	var cursor []byte // an engine key, so it holds across splits
	err = c.callEachRegion(span, timeout, func(region *wire.Region) *wire.Message {
		request := &wire.ReadRequests{RegionId: region.Id, End: region.End, Timestamp: timestamp, MinTimeMillis: minTimeMillis, Cursor: cursor}
		return &wire.Message{Body: &wire.Message_ReadRequests{ReadRequests: request}}
	}, func(answer *wire.Message) bool {
		page := answer.GetRequests()
		result.ExpiredMillis, result.UnrecordedMillis = max(result.ExpiredMillis, page.GetFloorMillis()), max(result.UnrecordedMillis, page.GetUnrecordedMillis())
		if result.Records = appendCommittedRequests(result.Records, page.GetRequests()); len(page.GetCursor()) > 0 {
			cursor = page.Cursor
		}
		return len(page.GetCursor()) == 0
	})
	return result, err
}

func appendCommittedRequests(converted []kv.CommittedRequest, requests []*wire.CommittedRequest) []kv.CommittedRequest {
	for _, request := range requests {
		committed := kv.CommittedRequest{TimeMillis: request.TimeMillis, Timestamp: request.Timestamp, Reply: request.Reply}
		copy(committed.Hash[:], request.Hash)
		converted = append(converted, committed)
	}
	return converted
}
