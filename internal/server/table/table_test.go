package table

import (
	"encoding/base64"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

func TestLimitedScanRecordsOnlyWhatItTook(t *testing.T) {
	f := newFixture(t)
	f.insertLoads(10)
	takeRows(f, &Query{Index: f.loads.Indexes[0], Range: selectDepots("a"), Descending: true}, 3)
	require.Len(t, f.reads, 4, "one range and a point per row")
	require.Equal(t, []int{3}, f.prefetchSizes)
	require.True(t, f.isRateEntryRead("a", 99, 7))
	require.False(t, f.isRateEntryRead("a", 6, 7))
	require.False(t, f.isRateEntryRead("b", 0, 0))
}

func TestMergedScanReadsEachSpanUpToItsNextEntry(t *testing.T) {
	f := newFixture(t)
	session := f.open(function.Mutation)
	for rate := range 20 {
		require.NoError(t, session.Insert(f.loads, newLoad([]string{"even", "odd"}[rate%2], rate, rate)))
	}
	f.commit(session)
	rows := takeRows(f, &Query{Index: f.loads.Indexes[0], Range: selectDepots("odd", "even", "empty")}, 3)
	require.Equal(t, [][]value.Value{newLoad("even", 0, 0), newLoad("odd", 1, 1), newLoad("even", 2, 2)}, rows)
	require.Equal(t, []int{3}, f.prefetchSizes)
	require.True(t, f.isRateEntryRead("empty", 0, 1))
	require.False(t, f.isRateEntryRead("even", 3, 2))
	require.False(t, f.isRateEntryRead("odd", 4, 3))
	require.False(t, f.isRateEntryRead("none", 0, 0))
}

// Each seek of the write buffer allocates a boundary key, so the allocations count the seeks.
func TestMergedScanSeeksOnlyTheSpanOfEachWrite(t *testing.T) {
	const depotCount = 200
	f, depots := newFixture(t), make([]string, depotCount)
	session := f.open(function.Mutation)
	for index := range depots {
		depots[index] = strconv.Itoa(index)
		require.NoError(t, session.Insert(f.loads, newLoad(depots[index], index, index)))
	}
	f.commit(session)
	countAllocations := func(writesEachRow bool) float64 {
		return testing.AllocsPerRun(1, func() {
			session := f.open(function.Mutation)
			iterator, err := session.Scan(&Query{Index: f.loads.Primary, Range: selectDepots(depots...)}, 0)
			require.NoError(t, err)
			for index := range depotCount {
				row, err := iterator.Next()
				require.NoError(t, err)
				require.Equal(t, depots[index], f.decode(row)[depotID].Text)
				if writesEachRow {
					require.NoError(t, session.Put(f.loads, newLoad(depots[index], index, -1)))
				}
			}
		})
	}
	require.Less(t, (countAllocations(true)-countAllocations(false))/depotCount, depotCount/2.0, "allocations for each row")
}

func TestPrefetchIncludesTheMarkersOfAPendingAggregateIndex(t *testing.T) {
	const rowCount = 10
	f := newOfferFixture(t)
	session := f.open(function.Mutation)
	for id := range rowCount {
		require.NoError(t, session.Put(f.unindexed, offer{id: float64(id)}.listFields()))
	}
	f.commit(session)
	for kind, expectedCount := range map[function.Kind]int{function.Mutation: 2 * rowCount, function.Query: rowCount} {
		session = f.open(kind)
		for id := range rowCount {
			require.NoError(t, session.AddPrefetch(f.changing, offer{id: float64(id)}.listFields()[:1]))
		}
		require.NoError(t, session.Prefetch())
		require.Equal(t, []int{expectedCount}, f.prefetchSizes)
	}
}

func TestPatchWritesOnlyChangedIndexes(t *testing.T) {
	f := newFixture(t)
	f.insertLoads(1)
	for columnID, expectedCount := range map[int]int{noteID: 1, truckID: 5} {
		session := f.open(function.Mutation)
		require.NoError(t, session.Patch(f.loads, newLoad("a", 0, 0)[:2], []Assignment{{columnID, value.NewString("x")}}))
		require.Len(t, f.commit(session), expectedCount)
	}
}

func TestGeneratedKeysAreOrderedAndReadNothing(t *testing.T) {
	f := newFixture(t)
	session := f.open(function.Mutation)
	var ids []string
	for range 300 {
		fields := []value.Value{{}, value.NewString("text")}
		require.NoError(t, session.Insert(f.events, fields))
		ids = append(ids, fields[0].Text)
	}
	require.Len(t, f.commit(session), 300)
	require.True(t, slices.IsSorted(ids))
	require.Empty(t, f.reads)
}

func TestRefusedWriteChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.insertLoads(1)
	session := f.open(function.Mutation)
	for expected, assignment := range map[string]Assignment{
		`field "rate": expected a number, got a string`:  {rateID, value.NewString("1")},
		`field "rate": expected a number, got no value`:  {rateID, value.Value{}},
		`field "rate": expected a finite number`:         {rateID, value.NewNumber(math.NaN())},
		`field "truck": the string is not valid Unicode`: {truckID, value.NewString("\xff")},
		`field "id" is part of the primary key`:          {idID, value.NewNumber(5)},
		`limit of 2097152; its largest field is "note"`:  {noteID, value.NewString(strings.Repeat("x", MaxRowBytes))},
		`index "by_truck" of table "loads": the key of`:  {truckID, value.NewString(strings.Repeat("x", MaxKeyBytes))},
	} {
		err := session.Patch(f.loads, newLoad("a", 0, 0)[:2], []Assignment{{rateID, value.NewNumber(9)}, assignment})
		require.ErrorContains(t, err, expected)
	}
	_, err := session.Get(f.loads, []value.Value{value.NewString("a"), value.NewString("0")})
	require.ErrorContains(t, err, `field "id": expected a number, got a string`)
	_, err = session.Get(f.loads, []value.Value{value.NewString("a")})
	require.ErrorContains(t, err, "has 2 fields, got 1")
	require.Empty(t, f.commit(session))
	require.ErrorContains(t, f.open(function.Query).Insert(f.loads, newLoad("b", 0, 0)), "a query cannot write")
}

func TestLimitsOfOneRun(t *testing.T) {
	f := newFixture(t)
	session := f.open(function.Mutation)
	load := newLoad("a", 0, 0)
	load[noteID] = value.NewString(strings.Repeat("x", 1<<20))
	var err error
	for ; err == nil; load[idID].Number++ {
		err = session.Insert(f.loads, load)
	}
	require.ErrorContains(t, err, "25165824 bytes")
	for err = nil; err == nil; {
		_, err = session.Get(f.loads, newLoad("a", 0, 0)[:2])
	}
	require.ErrorContains(t, err, "268435456 bytes")
	require.NoError(t, session.Err(), "a limit is a result, not a void run")
}

func TestLimitErrorAfterLargeReadsVoidsAQuery(t *testing.T) {
	f, thrown := newFixture(t), function.NewLimitError("too large")
	finishAfterReads := func(readCount int) (function.Outcome, error) {
		session := f.open(function.Query)
		for range readCount {
			_, err := session.Get(f.loads, newLoad("a", 0, 0)[:2])
			require.NoError(t, err)
		}
		return session.Finish(nil, thrown)
	}
	outcome, err := finishAfterReads(10)
	require.NoError(t, err)
	require.Equal(t, thrown, outcome.Thrown)
	_, err = finishAfterReads(MaxReadCount / 10)
	require.Equal(t, thrown, err)
}

func TestSnapshotErrorVoidsRun(t *testing.T) {
	f := newFixture(t)
	session := f.open(function.Mutation)
	f.failure = kv.ErrUnavailable
	_, err := session.Get(f.loads, newLoad("a", 0, 0)[:2])
	require.ErrorIs(t, err, kv.ErrUnavailable)
	f.failure = nil
	_, err = session.Finish([]byte("1"), nil)
	require.ErrorIs(t, err, kv.ErrUnavailable)
}

func TestThrownOutcomeKeepsClaimsAndDropsWrites(t *testing.T) {
	f := newFixture(t)
	session := f.open(function.Mutation)
	for _, name := range []string{"sub", "role", "sub"} {
		session.GetClaim(name)
	}
	require.NoError(t, session.Insert(f.loads, newLoad("a", 0, 0)))
	thrown := function.NewUsageError("thrown")
	outcome, err := session.Finish(nil, thrown)
	require.NoError(t, err)
	require.Equal(t, function.Outcome{Thrown: thrown, ReadCount: 1, ClaimsRead: []string{"role", "sub"}}, outcome)
}

// Clients choose cursors, and must not reach rows outside the range that the function chose.
func FuzzCursor(f *testing.F) {
	loads := newFixture(f).loads
	for _, depot := range []string{"a", "b", "c"} {
		cursor := base64.RawURLEncoding.EncodeToString(loads.Primary.AppendKey(nil, newLoad(depot, -1, 0)))
		f.Add(cursor, "", false)
		f.Add("", cursor, true)
		f.Add(rangeEndCursor, cursor, false)
	}
	f.Fuzz(func(t *testing.T, cursor, endCursor string, descending bool) {
		tables := newFixture(t)
		session := tables.open(function.Mutation)
		for _, depot := range []string{"a", "b", "c"} {
			require.NoError(t, session.Insert(tables.loads, newLoad(depot, 0, 0)))
		}
		tables.commit(session)
		query := &Query{Index: tables.loads.Primary, Range: selectDepots("b", "d"), Descending: descending}
		_, err := tables.open(function.Query).Paginate(query, PageRequest{5, cursor, endCursor}, func(row value.Row) (bool, error) {
			require.Equal(t, "b", tables.decode(row)[depotID].Text)
			return true, nil
		})
		if err != nil {
			require.ErrorContains(t, err, "does not belong to this query")
		}
	})
}
