package kvclient

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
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

// callEachRegion sends the message that newMessage returns to the leader of each region in turn. It repeats that until
// receive, which gets every answer but a failure, reports the region as done.
func (c *Client) callEachRegion(timeout time.Duration, newMessage func(*wire.Region) *wire.Message, receive func(*wire.Message) (isDone bool)) error {
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.requireRoutes()
	for key := kv.KeySpace.Start; kv.KeySpace.Contains(key); operation.forgetRequests() {
		var sent *request
		leader := c.table.findLeader(key)
		if leader != nil {
			sent = operation.newRequest(newMessage(leader.Region))
			sent.sendToLeader(leader)
		}
		isAnswered := func() bool { return sent != nil && sent.answer != nil && sent.answer.GetFailure() == nil }
		for repeatTime := operation.now + adminRepeatInterval; !isAnswered() && operation.now < repeatTime && c.table.findLeader(key) == leader; {
			if !operation.waitUntil(repeatTime) {
				return operation.newTimeoutError(fmt.Sprintf("the region of key %q did not answer", key))
			}
		}
		if isAnswered() && receive(sent.answer) {
			key = leader.Region.End
		}
	}
	return nil
}

// ExpireRequests makes every region refuse requests with a time below timeMillis, with kv.ErrRequestExpired.
func (c *Client) ExpireRequests(timeMillis uint64, timeout time.Duration) error {
	return c.callEachRegion(timeout, func(region *wire.Region) *wire.Message {
		return &wire.Message{Body: &wire.Message_ExpireRequests{ExpireRequests: &wire.ExpireRequests{RegionId: region.Id, End: region.End, TimeMillis: timeMillis}}}
	}, func(*wire.Message) bool { return true })
}

// ReadRequests returns the records with a time of at least minTimeMillis that committed at or below timestamp. Those
// below floorMillis, which is at least minTimeMillis, may have expired.
func (c *Client) ReadRequests(timestamp kv.Timestamp, minTimeMillis uint64, timeout time.Duration) (requests []kv.CommittedRequest, floorMillis uint64, err error) {
	var cursor []byte // an engine key, so it holds across splits
	err = c.callEachRegion(timeout, func(region *wire.Region) *wire.Message {
		request := &wire.ReadRequests{RegionId: region.Id, End: region.End, Timestamp: timestamp, MinTimeMillis: minTimeMillis, Cursor: cursor}
		return &wire.Message{Body: &wire.Message_ReadRequests{ReadRequests: request}}
	}, func(answer *wire.Message) bool {
		page := answer.GetRequests()
		floorMillis = max(floorMillis, minTimeMillis, page.GetFloorMillis())
		if requests = appendCommittedRequests(requests, page.GetRequests()); len(page.GetCursor()) > 0 {
			cursor = page.Cursor
		}
		return len(page.GetCursor()) == 0
	})
	return requests, floorMillis, err
}

func appendCommittedRequests(converted []kv.CommittedRequest, requests []*wire.CommittedRequest) []kv.CommittedRequest {
	for _, request := range requests {
		committed := kv.CommittedRequest{TimeMillis: request.TimeMillis, Timestamp: request.Timestamp, Reply: request.Reply}
		copy(committed.Hash[:], request.Hash)
		converted = append(converted, committed)
	}
	return converted
}
