package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// hotRowLoad is queries that each read a few rows, and a commit in every period. A re-run takes 1 ms.
type hotRowLoad struct {
	queryCount, queriesPerCaller int
	period, frontierDelay        time.Duration
	listReadKeys                 func(queryIndex int) []string
	listWrittenKeys              func(commitIndex int) []string
}

// measureDelays returns the longest time for which each query lacked a commit to its rows.
func (l hotRowLoad) measureDelays(t *testing.T) []time.Duration {
	const duration, samplePeriod = 5 * time.Second, 100 * time.Millisecond
	delays := make([]time.Duration, l.queryCount)
	runSeededFixture(t, func(f *fixture) {
		readKeys, loadStartTime := make([][]string, l.queryCount), f.host.Now()+time.Second
		f.program["rows"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			for key := range strings.FieldsSeq(string(parseKey(call))) {
				_, _ = call.Snapshot.Get([]byte(key)) // the snapshot keeps the error
			}
			if f.host.Now() >= loadStartTime {
				host.Sleep(f.host, time.Millisecond)
			}
			return function.Outcome{}, nil
		}}
		var recorders []*recorder
		callers := make([]batch.Flow, l.queryCount/l.queriesPerCaller)
		for index := range readKeys {
			readKeys[index] = l.listReadKeys(index)
			request := newRequest("rows", strings.Join(readKeys[index], " ")+" "+strconv.Itoa(index))
			request.Flow = &callers[index%len(callers)]
			recorders = append(recorders, f.startSubscription(request))
		}
		host.Sleep(f.host, time.Second)
		f.store.frontierDelay.Store(int64(l.frontierDelay))
		timestamps, commitTimes := map[string][]kv.Timestamp{}, map[kv.Timestamp]time.Duration{}
		for commitIndex := range int(duration / l.period) {
			var keysAndValues []string
			keys := slices.Sorted(slices.Values(l.listWrittenKeys(commitIndex)))
			for _, key := range keys {
				keysAndValues = append(keysAndValues, key, strconv.Itoa(commitIndex))
			}
			timestamp := f.commit(keysAndValues...)
			commitTimes[timestamp] = f.host.Now()
			for _, key := range keys {
				timestamps[key] = append(timestamps[key], timestamp)
			}
			if host.Sleep(f.host, l.period); commitIndex%int(samplePeriod/l.period) != 0 {
				continue
			}
			for index, r := range recorders {
				for _, key := range readKeys[index] {
					if count, _ := slices.BinarySearch(timestamps[key], r.getLabel()+1); count < len(timestamps[key]) {
						delays[index] = max(delays[index], f.host.Now()-commitTimes[timestamps[key][count]])
					}
				}
			}
		}
	})
	t.Logf("longest delay: %v", slices.Max(delays))
	return delays
}

// newSingleRowLoad returns a herd that needs passTime on two processors, and whose row is written every 10 ms.
func newSingleRowLoad() hotRowLoad {
	listKeys := func(int) []string { return []string{"hot"} }
	return hotRowLoad{queryCount: 2 * int(passTime/time.Millisecond), queriesPerCaller: 1, period: 10 * time.Millisecond, listReadKeys: listKeys, listWrittenKeys: listKeys}
}

// newMixedLoad returns four rows that have readerCount queries each and are written in turn, and after them a herd of 1,200
// queries whose row is written in every 21st period.
func newMixedLoad(readerCount int, period time.Duration) hotRowLoad {
	return hotRowLoad{
		queryCount: 4*readerCount + 1200, queriesPerCaller: 1, period: period,
		listReadKeys: func(index int) []string { return []string{"row" + strconv.Itoa(min(index/readerCount, 4))} },
		listWrittenKeys: func(index int) []string {
			if index%21 == 0 {
				return []string{"row4"}
			}
			return []string{"row" + strconv.Itoa(index%4)}
		},
	}
}

// The second and third key of a commit mark only the queries that did not read its first.
func TestCommitsToSeveralHotRowsFormOneHerd(t *testing.T) {
	t.Parallel()
	generator := rand.New(rand.NewPCG(1, 2))
	chooseRows := func(count int) (keys []string) {
		for _, row := range generator.Perm(8)[:count] {
			keys = append(keys, "row"+strconv.Itoa(row))
		}
		return keys
	}
	load := hotRowLoad{
		queryCount: 1500, queriesPerCaller: 1, period: 10 * time.Millisecond,
		listReadKeys:    func(int) []string { return chooseRows(6) },
		listWrittenKeys: func(int) []string { return chooseRows(1 + generator.IntN(3)) },
	}
	require.Less(t, slices.Max(load.measureDelays(t)), staleDelay)
}

// The frontiers never have either of the last two writes.
func TestHerdReadsARecentSnapshotBehindALaggingFrontier(t *testing.T) {
	t.Parallel()
	load := newSingleRowLoad()
	load.frontierDelay = 3 * load.period
	require.Less(t, slices.Max(load.measureDelays(t)), staleDelay)
}

func TestCallersWithSeveralQueriesOfAHerdNeedOnePass(t *testing.T) {
	t.Parallel()
	load := newSingleRowLoad()
	singleQueryDelay := slices.Max(load.measureDelays(t))
	require.LessOrEqual(t, singleQueryDelay, passTime+time.Duration(load.queryCount)*intervalPerQuery+2*load.period, "one pass and its interval")
	load.queriesPerCaller = 10
	delays := slices.Sorted(slices.Values(load.measureDelays(t)))
	require.LessOrEqual(t, delays[len(delays)-1], singleQueryDelay+load.period)
	require.LessOrEqual(t, delays[len(delays)/2], passTime+writeGap, "the median query waits for no interval")
}

func TestSmallCommitsDoNotStarveAHerd(t *testing.T) {
	t.Parallel()
	const readerCount = 10
	delays := newMixedLoad(readerCount, 2*time.Millisecond).measureDelays(t)
	require.Less(t, slices.Max(delays), pushDeadline)
	require.Less(t, slices.Max(delays[:4*readerCount]), 250*time.Millisecond)
}

func TestSmallHerdsDoNotStarveALargeOne(t *testing.T) {
	t.Parallel()
	require.Less(t, slices.Max(newMixedLoad(300, 10*time.Millisecond).measureDelays(t)), pushDeadline)
}

// Both processors could re-run all queries in 1.2 s.
func TestHerdOfCostlyCallersIsInTimeBesideOtherHotRows(t *testing.T) {
	t.Parallel()
	load := newMixedLoad(300, 10*time.Millisecond)
	load.queriesPerCaller = 200
	require.Less(t, slices.Max(load.measureDelays(t)), pushDeadline)
}

// The re-runs take no time, so only the interval keeps the herd from running for each write.
func TestRepeatedWritesRefreshAHerdOnceInItsInterval(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		const queryCount, writeCount, gap = 1000, 100, 10 * time.Millisecond
		const interval = queryCount * intervalPerQuery
		f.program["rows"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
			own, _ := call.Snapshot.Get(parseKey(call)) // the snapshot keeps the error
			hot, err := call.Snapshot.Get([]byte("hot"))
			return function.Outcome{Value: slices.Concat(own, hot)}, err
		}}
		var herd []*recorder
		for index := range queryCount {
			herd = append(herd, f.subscribe(newRequest("rows", strconv.Itoa(index))))
		}
		f.write("hot", "a")
		herd[1].requireEvents("", "a")
		f.write("hot", "b")
		f.write("0", "own ")
		herd[0].requireEvents("", "a", "own b") // a commit outside the herd does not wait
		sleepFor(interval - 1)
		herd[1].requireEvents("", "a")
		sleepFor(1)
		herd[1].requireEvents("", "a", "b")

		var last kv.Timestamp
		for index := range writeCount {
			last = f.write("hot", strconv.Itoa(index))
			sleepFor(gap)
		}
		sleepFor(interval)
		for _, r := range herd[1:] {
			require.GreaterOrEqual(t, r.getLabel(), last)
			require.InDelta(t, 3+int(writeCount*gap/interval), len(r.getEvents()), 1)
		}
	})
}

func TestHerdDoesNotWaitForTheIntervalOfAnother(t *testing.T) {
	t.Parallel()
	runFixture(t, func(_ *testing.T, f *fixture) {
		var herd []*recorder
		for index := range 2 * batch.MinHerdSize {
			f.commit(strconv.Itoa(index), "->row"+strconv.Itoa(index%2))
			herd = append(herd, f.subscribe(newRequest("get", strconv.Itoa(index))))
		}
		f.write("row0", "1")
		f.write("row1", "1")
		for _, r := range herd {
			r.requireEvents("", "1")
		}
	})
}

func TestRepeatedWritesReachVeryManyMembersOnceInTheirInterval(t *testing.T) {
	t.Parallel()
	runFixture(t, func(_ *testing.T, f *fixture) {
		const interval = minThrottledMemberCount * intervalPerMember
		var many, few []*recorder
		for index := range minThrottledMemberCount {
			many = append(many, f.subscribe(newRequest("get", "a")))
			if index > 0 {
				few = append(few, f.subscribe(newRequest("list", "a")))
			}
		}
		for _, value := range []string{"1", "2", "3"} {
			f.write("a", value)
		}
		sleepFor(interval - 1)
		few[0].requireEvents("", "1", "2", "3")
		many[0].requireEvents("", "1")
		sleepFor(1)
		many[0].requireEvents("", "1", "3")
	})
}

// costlySink makes each delivery take 100 µs, once isCostly is set.
type costlySink struct {
	recorder
	isCostly    *atomic.Bool
	activeCount *atomic.Int32
}

func (s *costlySink) DeliverResult(result *Result, label kv.Timestamp, timeLeft time.Duration) {
	if s.isCostly.Load() {
		s.activeCount.Add(1)
		defer s.activeCount.Add(-1)
		time.Sleep(100 * time.Microsecond)
	}
	s.recorder.DeliverResult(result, label, timeLeft)
}

func TestPatchesOfAHerdTakeOnlyTheProcessorsThatTheirPassNeeds(t *testing.T) {
	t.Parallel()
	for queryCount, maxProcessorCount := range map[int]int32{1000: 1, 7000: 6} {
		runFixtureOn(t, 32, func(t *testing.T, f *fixture) {
			f.program["traced"] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
				value, err := call.Snapshot.Get([]byte("hot"))
				call.Recorder.AddRead(1, 0)
				call.Recorder.Complete()
				return function.Outcome{Value: value}, err
			}}
			f.patchCheckInterval = math.MaxUint64
			f.write("hot", "same")
			var isCostly atomic.Bool
			var activeCount atomic.Int32
			sinks := make([]costlySink, queryCount)
			for index := range sinks {
				sinks[index] = costlySink{recorder{t: t}, &isCostly, &activeCount}
				_, err := f.Subscribe(newRequest("traced", strconv.Itoa(index)), &sinks[index])
				require.NoError(t, err)
			}
			sleepFor(time.Second)
			isCostly.Store(true)
			timestamp := f.write("hot", "same")
			sleepFor(time.Millisecond) // a run checks the first patch
			for range patchPassTime/time.Millisecond + 10 {
				require.LessOrEqual(t, activeCount.Load(), maxProcessorCount)
				sleepFor(time.Millisecond)
			}
			for index := range sinks {
				require.GreaterOrEqual(t, sinks[index].getLabel(), timestamp)
			}
		})
	}
}
