package mutation

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

func TestReservationCoversReadsThatChangeWithEachAttempt(t *testing.T) {
	prefix := schema.GetIndexPrefix(300)
	index := kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}
	encodeNumber := func(number int64) []byte {
		return binary.BigEndian.AppendUint64(prefix, math.Float64bits(float64(number)))
	}
	for name, getSpan := range map[string]func(*function.Call) kv.Span{
		"until now": func(c *function.Call) kv.Span {
			return kv.Span{Start: index.Start, End: encodeNumber(c.WallClock.UnixMilli())}
		},
		"until now, as text": func(c *function.Call) kv.Span {
			return kv.Span{Start: index.Start, End: c.WallClock.AppendFormat(prefix, "2006-01-02T15:04:05.000Z")}
		},
		"until now, descending": func(c *function.Call) kv.Span {
			return kv.Span{Start: encodeNumber(1e13 - c.WallClock.UnixMilli()), End: index.End}
		},
		"last 100 ms": func(c *function.Call) kv.Span {
			return kv.Span{Start: encodeNumber(c.WallClock.UnixMilli() - 100), End: encodeNumber(c.WallClock.UnixMilli())}
		},
		"random row": func(c *function.Call) kv.Span { return kv.Span{Start: append(prefix, c.Seed[:]...)} },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				var runTime time.Duration
				var read kv.Span
				var reserved kv.SpanSet
				f.catalog.SetProgram(0, newSlowProgram(func(call *function.Call) {
					if read = getSpan(call); read.IsPoint() {
						_, _ = call.Snapshot.Get(read.Start) // an error voids the snapshot
					} else {
						_ = call.Snapshot.Scan(read, false, 0, func(_, _ []byte) bool { return true })
					}
					time.Sleep(runTime)
				}))
				f.store.interceptReserve = func(transaction *kv.Transaction, duration time.Duration) error {
					if reserved = nil; duration > 0 {
						reserved = transaction.Reads
					}
					return nil
				}
				f.store.findFailure = func(*kv.Transaction) error { // others write every key that is not reserved
					for _, span := range reserved {
						if span.Covers(read) {
							return nil
						}
					}
					return kv.ErrConflict
				}
				runTime = 300 * time.Millisecond
				f.requireValue(t, newRequest("slow", "a"), "1")

				runTime = testTimeout * 2 / 5
				request := newRequest("slow", "b")
				_, _ = f.Execute(request, testTimeout) // it has time for only two runs
				time.Sleep(runTime / 2)                // until the third has ended
				f.requireValue(t, request, "1")
			})
		})
	}
}

func TestPredictReads(t *testing.T) {
	newRange := func(start, end string) kv.Span { return kv.Span{Start: []byte(start), End: []byte(end)} }
	short, long, other := newRange("\x03\x01a", "\x03\x01b\x01"), newRange("\x03\x01a", "\x03\x01b\x02"), newRange("\x03\x02a", "\x03\x02b")
	for name, test := range map[string]struct{ previous, last, expected kv.SpanSet }{
		"unchanged":        {kv.SpanSet{short}, kv.SpanSet{short}, kv.SpanSet{short}},
		"shrinking":        {kv.SpanSet{long}, kv.SpanSet{short}, kv.SpanSet{short}},
		"another index":    {kv.SpanSet{short}, kv.SpanSet{other}, kv.SpanSet{other}},
		"additional range": {kv.SpanSet{short}, kv.SpanSet{long, other}, kv.SpanSet{newRange("\x03\x01a", "\x03\x01b\x12"), other}},
		"end of the index": {kv.SpanSet{short}, kv.SpanSet{newRange("\x03\x01a", "\x03\x01z")}, kv.SpanSet{newRange("\x03\x01a", "\x03\x02")}},
	} {
		require.Equal(t, test.expected, predictReads(test.previous, test.last), name)
	}
}
