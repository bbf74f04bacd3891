package action

import (
	"context"
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
)

// A forwarded call has a lease until its reply is stored or its sender closes it. The sender and the server that takes the
// call both renew it, and each gives up after a number of its own renewals without one of the other. No time is compared, so an
// outage of storage, which stops both, ends no call.

const (
	renewalInterval            = time.Second
	maxConsecutiveRenewalCount = 10
)

// leaseHolder is holderSender, or a random number of a server that tries to take the call.
type leaseHolder uint64

const holderSender leaseHolder = 0

type callLease struct {
	LastHolder              leaseHolder `json:"lastHolder"`
	ConsecutiveRenewalCount int         `json:"consecutiveRenewalCount"`
}

func (l callLease) encodeWrites(id messageID) []kv.Pair {
	writes, _ := forwardedLeases.encodeMessage(id, l) // it is small
	return writes
}

func newLeaseDeletion(id messageID) kv.Pair { return kv.Pair{Key: forwardedLeases.newPartKey(id, 0)} }

var errLeaseEnded = errors.New("the lease of the forwarded call is deleted, or the other server does not renew it")

// holdLease renews a lease until it is deleted or the other holder has stopped renewing it, and then returns nil.
func (h *runHost) holdLease(id messageID, holder leaseHolder) *function.Error {
	for hasEnded := false; !hasEnded && !h.waitForLeaseDeletion(id, renewalInterval); {
		renewal := mutation.NewCall(h.Transactor, func(snapshot function.Snapshot, _ kv.Stamp) (struct{}, []kv.Pair, error) {
			writes, err := listRenewalWrites(snapshot, id, holder)
			return struct{}{}, writes, err
		})
		failure, _ := h.retryCall("", func() error {
			_, err := renewal.Commit(storageTimeout)
			if hasEnded = errors.Is(err, errLeaseEnded); hasEnded {
				return nil
			}
			return convertCommitError(err, "the lease may have been renewed")
		})
		if failure != nil {
			return failure
		}
	}
	return nil
}

func listRenewalWrites(snapshot function.Snapshot, id messageID, holder leaseHolder) ([]kv.Pair, error) {
	var lease callLease
	deletions, err := forwardedLeases.readMessage(snapshot, id, &lease)
	if err != nil {
		return nil, err
	}
	if lease.LastHolder != holder {
		lease = callLease{LastHolder: holder}
	}
	if lease.ConsecutiveRenewalCount++; deletions == nil || lease.ConsecutiveRenewalCount >= maxConsecutiveRenewalCount {
		return nil, errLeaseEnded
	}
	return lease.encodeWrites(id), nil
}

// waitForLeaseDeletion returns false after timeout, or at the end of h.ctx.
func (h *runHost) waitForLeaseDeletion(id messageID, timeout time.Duration) (isDeleted bool) {
	isAbsent := func(at kv.Stamp) bool {
		var deletions []kv.Pair
		err := h.Cache.View(at, storageTimeout, func(snapshot function.Snapshot) (err error) {
			deletions, err = forwardedLeases.readMessage(snapshot, id, new(callLease))
			return err
		})
		return err == nil && deletions == nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	for interval := busyPollInterval; sleepUnlessDone(ctx, interval); interval = min(interval+time.Millisecond, idlePollInterval) {
		if !isAbsent(h.Cache.GetRecentStamp()) {
			continue
		}
		if at, err := h.Store.GetFreshStamp(storageTimeout); err == nil && isAbsent(at) { // a recent stamp may precede the lease
			return true
		}
	}
	return false
}
