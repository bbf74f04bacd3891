package kvclient

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// Reserve implements kv.Store. A reservation that a leader refuses or loses is not repeated.
func (c *Client) Reserve(transaction *kv.Transaction, duration, timeout time.Duration) (kv.Timestamp, error) {
	operation := c.beginOperation(timeout)
	defer operation.end()
	c.requireRoutes()
	keys := &kv.Transaction{Reads: transaction.Reads, Writes: make([]kv.Pair, len(transaction.Writes))}
	for index, write := range transaction.Writes {
		keys.Writes[index].Key = write.Key
	}
	reservation := c.planTransaction(keys, nil)
	for ; reservation.problem != "" && duration > 0; reservation = c.planTransaction(keys, nil) {
		if !operation.waitUntil(host.Forever) {
			return 0, operation.newTimeoutError(reservation.problem)
		}
	}
	for _, member := range reservation.participants {
		reserve := &wire.Reserve{RegionId: member.leader.Region.Id, Priority: wire.NewPriority(transaction.Priority), DurationMillis: uint32(duration.Milliseconds())}
		if duration > 0 {
			reserve.Reads, reserve.WrittenKeys = summarizeParts(member.parts)
		}
		operation.newRequest(&wire.Message{Body: &wire.Message_Reserve{Reserve: reserve}}).sendToLeader(member.leader)
	}
	if duration == 0 {
		return 0, nil
	}
	return operation.awaitReservations()
}

// awaitReservations returns the greatest timestamp in the answers to the operation's requests.
func (o *operation) awaitReservations() (timestamp kv.Timestamp, _ error) {
	isAwaited := func(sent *request) bool { return sent.answer == nil && !sent.isProbablyLost() }
	for endTime := o.now + prepareTimeout + doubtMargin; ; {
		for _, sent := range o.requests {
			if key := sent.answer.GetFailure().GetLockedKey(); len(key) > 0 {
				return 0, &kv.LockedError{Key: key}
			}
			timestamp = max(timestamp, sent.answer.GetDone().GetValue())
		}
		if o.now >= endTime || !slices.ContainsFunc(o.requests, isAwaited) {
			return timestamp, nil
		}
		if !o.waitUntil(endTime) {
			return 0, o.newTimeoutError("a region did not answer a reservation")
		}
	}
}

// summarizeParts returns the keys of a single part. It reserves only the span of each of several, which keeps writers out.
func summarizeParts(parts []*wire.Prepare) (reads, writtenKeys kv.PackedSpans) {
	var spans []kv.Span
	for _, part := range parts {
		partSpans := slices.Collect(kv.PackedSpans(part.Reads).All())
		for write := range kv.PackedPairs(part.Writes).All() {
			writtenKeys, partSpans = writtenKeys.Append(kv.Span{Start: write.Key}), append(partSpans, kv.Span{Start: write.Key})
		}
		if len(parts) == 1 {
			return part.Reads, writtenKeys
		}
		set := kv.NewSpanSet(partSpans)
		spans, writtenKeys = append(spans, kv.Span{Start: set[0].Start, End: set[len(set)-1].GetEnd()}), writtenKeys[:0]
	}
	for _, span := range kv.NewSpanSet(spans) {
		reads = reads.Append(span)
	}
	return reads, nil
}
