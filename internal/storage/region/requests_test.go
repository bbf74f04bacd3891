package region

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
)

func newRecord(routingKey string, timeMillis uint64) *format.RequestRecord {
	hash := fmt.Appendf(nil, "%8s%8d", routingKey, timeMillis)
	return &format.RequestRecord{RoutingKey: []byte(routingKey), TimeMillis: timeMillis, Hash: hash, Reply: hash}
}

func TestRecordsAreFoundInAStoreWithoutMaxRequestMillis(t *testing.T) {
	state := newState()
	state.disk.Put(keys.GetState(testRegionID, keys.AppliedState), &format.AppliedState{Index: InitialIndex})
	putRecord := func(routingKey string, timeMillis uint64) *format.RequestRecord {
		record := newRecord(routingKey, timeMillis)
		state.disk.Put(keys.GetRequest(record.RoutingKey, timeMillis, record.Hash), &format.StoredRequest{CommitTimestamp: 1})
		return record
	}
	putRecord("a", 99) // of the neighboring regions
	putRecord("z", 99)
	records := []*format.RequestRecord{putRecord("b", 20), putRecord("c", 10), putRecord("c", 40), putRecord("cc", 5), putRecord("d", 30)}

	state = Load(state.disk, testRegionID)
	for _, record := range records {
		require.NotNil(t, FindRequest(state.disk.Flush(), record), "%v", record)
	}
	require.EqualValues(t, 40, state.Applied.MaxRequestMillis)
	require.EqualValues(t, 40, state.Applied.MaxLegacyRequestMillis)
}

func TestRecordTakesTheTimestampOfItsOwnRequest(t *testing.T) {
	state, batched, restored := newState(), newRecord("c", 1), newRecord("c", 2)
	batched.TimestampOffset, restored.RestoredTimestamp = 3, 7
	require.Nil(t, state.ApplyPrepare(&format.Prepare{Timestamp: 100, Records: []*format.RequestRecord{batched, restored}}))
	require.Equal(t, []kv.Timestamp{97, 7}, []kv.Timestamp{FindRequest(state.disk.Flush(), batched).Timestamp, FindRequest(state.disk.Flush(), restored).Timestamp})
}

// Some routing keys are prefixes of others, and two belong to the neighboring regions.
func TestRecordsAreListedAndExpiredUnderEveryRoutingKey(t *testing.T) {
	const baseMillis = 1_800_000 // a time has zeros in its first two bytes
	routingKeys, times := rapid.SampledFrom([]string{"a", "b", "c", "c\x00", "c\x00\x00", "cc", "c\xff", "z"}), rapid.Uint64Range(baseMillis, baseMillis+9)
	rapid.Check(t, func(t *rapid.T) {
		state, records := newState(), map[string]*format.RequestRecord{}
		for range rapid.IntRange(0, 30).Draw(t, "recordCount") {
			record := newRecord(routingKeys.Draw(t, "routingKey"), times.Draw(t, "time"))
			record.RestoredTimestamp, records[string(record.Hash)] = rapid.Uint64Range(1, 5).Draw(t, "timestamp"), record
			state.writeRequest(record, 0)
		}
		request := &wire.ReadRequests{Timestamp: rapid.Uint64Range(1, 5).Draw(t, "readTimestamp"), MinTimeMillis: times.Draw(t, "minTime")}
		var expected, actual []string
		for hash, record := range records {
			if state.Region.GetSpan().Contains(record.RoutingKey) && record.TimeMillis >= request.MinTimeMillis && record.RestoredTimestamp <= request.Timestamp {
				expected = append(expected, fmt.Sprint(hash, record.TimeMillis, record.RestoredTimestamp, string(record.Reply)))
			}
		}
		for isFirst := true; isFirst || request.Cursor != nil; isFirst = false {
			page := &wire.Requests{}
			require.NoError(t, ReadRequests(state.disk.Flush(), state.Region.GetSpan(), request, 0, rapid.IntRange(0, 200).Draw(t, "maxBytes"), page))
			for _, committed := range page.Requests {
				actual = append(actual, fmt.Sprint(string(committed.Hash), committed.TimeMillis, committed.Timestamp, string(committed.Reply)))
			}
			request.Cursor = page.Cursor
		}
		require.ElementsMatch(t, expected, actual)

		floor := times.Draw(t, "floor")
		for span := state.Region.GetSpan(); span.Start != nil; {
			span.Start = deleteExpiredRequests(t, state, span, floor, rapid.IntRange(1, 10).Draw(t, "maxCount")).ResumeKey
		}
		for hash, record := range records {
			isExpired := state.Region.GetSpan().Contains(record.RoutingKey) && record.TimeMillis < floor
			require.Equal(t, isExpired, FindRequest(state.disk.Flush(), record) == nil, "%q", hash)
		}
	})
}

func deleteExpiredRequests(t require.TestingT, state *State, span kv.Span, floorMillis uint64, maxCount int) ExpiredRequests {
	expired, err := FindExpiredRequests(state.disk.Flush(), span, floorMillis, maxCount)
	require.NoError(t, err)
	for _, key := range expired.Keys {
		state.disk.Delete(key)
	}
	for _, span := range expired.Spans {
		state.disk.DeleteRange(span.Start, span.End)
	}
	return expired
}

func TestOnlyARoutingKeyWithManyExpiredRecordsGetsARangeDeletion(t *testing.T) {
	state := newState()
	for routingKey, count := range map[string]uint64{"c": maxPointDeleteCount + 2, "d": 3} {
		for index := range count {
			state.writeRequest(newRecord(routingKey, 1000-index), 1)
		}
	}
	expired := deleteExpiredRequests(t, state, state.Region.GetSpan(), 1000, 10_000)
	require.Len(t, expired.Spans, 1)
	require.Len(t, expired.Keys, 2)
	page := &wire.Requests{}
	require.NoError(t, ReadRequests(state.disk.Flush(), kv.KeySpace, &wire.ReadRequests{Timestamp: 1}, 0, 1<<20, page))
	require.Len(t, page.Requests, 2)
}

func TestRecordThatMayBeOfFormatVersion1IsAlsoListedWithoutAHome(t *testing.T) {
	const home, maxLegacyMillis = "\x03a\x00\xff\x00", 1
	state, page := newState(), &wire.Requests{}
	state.writeRequest(newRecord(home, 1), 1)
	state.writeRequest(newRecord(home, 2), 1)
	state.writeRequest(newRecord("\x01a", 3), 1)
	require.NoError(t, ReadRequests(state.disk.Flush(), kv.KeySpace, &wire.ReadRequests{Timestamp: 1}, maxLegacyMillis, 1<<20, page))
	homes := map[uint64][]string{}
	for _, listed := range page.Requests {
		homes[listed.TimeMillis] = append(homes[listed.TimeMillis], string(listed.Home))
	}
	require.Equal(t, map[uint64][]string{1: {"", home}, 2: {home}, 3: {""}}, homes)
}
