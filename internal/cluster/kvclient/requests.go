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
func (c *committer) newLookup(requests []kv.Request) *kv.Transaction {
	return &kv.Transaction{Snapshot: kv.Stamp{Timestamp: c.stamps.GetNewestStamp().Timestamp, CatalogVersion: unusedCatalogVersion}, Requests: requests}
}

// FindRequest implements kv.Store.
func (c *committer) FindRequest(request kv.Request, timeout time.Duration) (*kv.CommittedRequest, error) {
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
func (c *committer) mayBeLegacy(requests []kv.Request) bool {
	maxMillis := c.router.table.maxLegacyRequestMillis
	if c.router.info != nil {
		maxMillis = min(maxMillis, c.router.info.MaxLegacyRequestMillis)
	}
	return maxMillis != 0 && slices.ContainsFunc(requests, func(request kv.Request) bool { return request.TimeMillis <= maxMillis && request.Home == nil })
}

// findLegacyRequests returns no error and no duplicate if the regions have none of the requests. Version 1 no longer runs,
// so that stays true.
func (a *attempt) findLegacyRequests(requests []kv.Request) (kv.CommitResult, error) {
	c := a.committer
	for c.mayBeLegacy(requests) && c.router.table.maxLegacyRequestMillis == math.MaxUint64 {
		if !a.waitUntil(host.Forever) {
			return kv.CommitResult{}, a.newTimeoutError("a region that may have recorded the request has not announced a leader")
		}
	}
	if !c.mayBeLegacy(requests) {
		return kv.CommitResult{}, nil
	}
	lookup := commit{attempt: attempt{operation: a.operation, committer: c}, transaction: c.newLookup(requests), listRoutingKeys: func(request *kv.Request) (routingKeys [][]byte) {
		for _, s := range c.router.table.segments {
			if request.TimeMillis <= s.route.MaxLegacyRequestMillis && slices.Equal(s.start, s.route.Region.Start) {
				routingKeys = append(routingKeys, s.start)
			}
		}
		return routingKeys
	}}
	defer a.forgetRequests()
	result, err := lookup.runAttempts()
	switch {
	case errors.Is(err, kv.ErrCatalogChanged):
		err = nil
	case errors.Is(err, kv.ErrOutcomeUnknown):
		err = fmt.Errorf("%w: the search for an earlier record failed", kv.ErrUnavailable)
	}
	return result, err
}

func appendCommittedRequests(converted []kv.CommittedRequest, requests []*wire.CommittedRequest) []kv.CommittedRequest {
	for _, request := range requests {
		committed := kv.CommittedRequest{Home: request.Home, TimeMillis: request.TimeMillis, Timestamp: request.Timestamp, Reply: request.Reply}
		copy(committed.Hash[:], request.Hash)
		converted = append(converted, committed)
	}
	return converted
}
