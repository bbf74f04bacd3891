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
			require.NoError(t, ReadRequests(state.disk.Flush(), state.Region.GetSpan(), request, rapid.IntRange(0, 200).Draw(t, "maxBytes"), page))
			for _, committed := range page.Requests {
				actual = append(actual, fmt.Sprint(string(committed.Hash), committed.TimeMillis, committed.Timestamp, string(committed.Reply)))
			}
			request.Cursor = page.Cursor
		}
		require.ElementsMatch(t, expected, actual)

		floor := times.Draw(t, "floor")
		expired, err := FindExpiredRequests(state.disk.Flush(), state.Region.GetSpan(), floor)
		require.NoError(t, err)
		for _, span := range expired {
			state.disk.DeleteRange(span.Start, span.End)
		}
		for hash, record := range records {
			isExpired := state.Region.GetSpan().Contains(record.RoutingKey) && record.TimeMillis < floor
			require.Equal(t, isExpired, FindRequest(state.disk.Flush(), record) == nil, "%q", hash)
		}
	})
}
