package kvclient

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// Reserve implements kv.Store. A reservation that a leader refuses or loses is not repeated.
func (c *committer) Reserve(transaction *kv.Transaction, duration, timeout time.Duration) (kv.Timestamp, error) {
	keys := extractKeys(transaction)
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.startQueuedCommits() // the end of a reservation must not overtake the commit that it was for
	c.router.requireRoutes()
	reservation := c.planTransaction(keys, nil)
	for ; reservation.problem != "" && duration > 0; reservation = c.planTransaction(keys, nil) {
		if !operation.waitUntil(host.Forever) {
			return 0, operation.newTimeoutError(reservation.problem)
		}
	}
	header := &wire.Reserve{Priority: wire.NewPriority(transaction.Priority), DurationMillis: uint32(duration.Milliseconds())}
	if duration == 0 {
		for _, member := range reservation.participants {
			operation.sendReserve(member, header.CloneVT())
		}
		return 0, nil
	}
	if duration > leaseDuration {
		header.LeaseMillis = uint32(leaseDuration.Milliseconds())
		endTime := host.Forever
		c.renewLeases(reservation.participants, &wire.RenewLease{ReservationPriority: header.Priority}, func(*participant) bool { return c.host.Now() < endTime })
		defer func() { endTime = operation.now + duration }()
	}
	return operation.reserveParts(reservation.participants, header)
}

// extractKeys returns transaction without its values, and without the reads of keys that it also writes.
func extractKeys(transaction *kv.Transaction) *kv.Transaction {
	keys := &kv.Transaction{Writes: make([]kv.Pair, len(transaction.Writes))}
	for index, write := range transaction.Writes {
		keys.Writes[index].Key = write.Key
	}
	keys.Reads = slices.DeleteFunc(slices.Clone(transaction.Reads), func(span kv.Span) bool {
		_, isWritten := slices.BinarySearchFunc(keys.Writes, span.Start, func(write kv.Pair, key []byte) int { return bytes.Compare(write.Key, key) })
		return isWritten && span.IsPoint()
	})
	return keys
}

// reserveParts sends each region one part at a time. All get their last part together, since the duration starts there.
func (o *operation) reserveParts(participants []*participant, header *wire.Reserve) (timestamp kv.Timestamp, _ error) {
	largest := slices.MaxFunc(participants, func(a, b *participant) int { return len(a.parts) - len(b.parts) })
	for remainingCount := len(largest.parts); remainingCount > 0; remainingCount-- {
		for _, member := range participants {
			if index := len(member.parts) - remainingCount; index == 0 || index > 0 && member.answer.GetDone() != nil {
				part, reserve := member.parts[index], header.CloneVT()
				reserve.Reads, reserve.IsExtension = part.Reads, index > 0
				for _, write := range part.writes {
					reserve.WrittenKeys = kv.PackedSpans(reserve.WrittenKeys).Append(kv.Span{Start: write.Key})
				}
				o.sendReserve(member, reserve)
			}
		}
		committed, err := o.awaitReservations()
		if err != nil {
			return 0, err
		}
		timestamp = max(timestamp, committed)
		o.forgetRequests()
	}
	return timestamp, nil
}

func (o *operation) sendReserve(member *participant, reserve *wire.Reserve) {
	reserve.RegionId = member.leader.Region.Id
	member.request = o.newRequest(&wire.Message{Body: &wire.Message_Reserve{Reserve: reserve}})
	member.sendToLeader(member.leader)
}

// awaitReservations returns the greatest timestamp in the answers to the operation's requests.
func (o *operation) awaitReservations() (timestamp kv.Timestamp, _ error) {
	isAwaited := func(sent *request) bool { return sent.answer == nil && !sent.isProbablyLost() }
	for endTime := o.now + prepareTimeout + doubtMargin; ; {
		for _, sent := range o.requests {
			if key := sent.answer.GetFailure().GetLockedKey(); len(key) > 0 {
				return 0, &kv.LockedError{Key: key}
			}
			if failure := sent.answer.GetFailure(); failure.GetCode() == wire.Failure_CONFLICT && !sent.message.GetReserve().IsExtension {
				return 0, convertFailure(failure)
			}
			timestamp = max(timestamp, sent.answer.GetDone().GetValue())
		}
		if o.now >= endTime || !slices.ContainsFunc(o.requests, isAwaited) {
			return timestamp, nil
		}
		if !o.waitForAnswers(endTime) {
			return 0, o.newTimeoutError("a region did not answer a reservation")
		}
	}
}
