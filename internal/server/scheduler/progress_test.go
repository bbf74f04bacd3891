package scheduler

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestSlowRunHoldsOnlyItsOwnSubscriptions(t *testing.T) {
	runFixtureOn(t, 8, func(t *testing.T, f *fixture) {
		f.addSlowQuery(3 * time.Second)
		slow, other := f.subscribe(newRequest("slow", "a")), f.subscribe(newRequest("get", "a"))
		group, _ := f.subscribeGroup(newRequest("get", "b"), newRequest("slow", "a"))
		sleepFor(10 * time.Second)
		f.write("a", "1")
		commitTime := f.host.Now()
		sleepFor(time.Second)
		progress := f.GetProgress()
		for _, completeTime := range []time.Duration{slow.GetCompleteTime(progress), group.GetCompleteTime(progress)} {
			require.LessOrEqual(t, completeTime, commitTime)
			require.GreaterOrEqual(t, completeTime, commitTime-2*oracleProbePeriod)
		}
		other.requireEvents("", "1")
		require.GreaterOrEqual(t, other.GetCompleteTime(progress), f.host.Now()-2*oracleProbePeriod)
	})
}

func TestHoldSummaryReportsOnlyItsOwnHolds(t *testing.T) {
	runFixtureOn(t, 8, func(t *testing.T, f *fixture) {
		f.addSlowQuery(3 * time.Second)
		slow, other := newRequest("slow", "a"), newRequest("get", "a")
		slow.Holds, other.Holds = &HoldSummary{}, &HoldSummary{}
		f.subscribe(slow)
		f.subscribe(other)
		sleepFor(10 * time.Second)
		require.Equal(t, f.GetProgress().Time, slow.Holds.GetCompleteTime(f.GetProgress()))
		commitTime := f.host.Now()
		f.write("a", "1")
		for range 10 {
			sleepFor(2 * oracleProbePeriod)
			require.LessOrEqual(t, slow.Holds.GetCompleteTime(f.GetProgress()), commitTime)
			require.GreaterOrEqual(t, slow.Holds.GetCompleteTime(f.GetProgress()), commitTime-2*oracleProbePeriod)
		}
		require.Equal(t, f.GetProgress().Time, other.Holds.GetCompleteTime(f.GetProgress()))
		sleepFor(2 * time.Second)
		require.Equal(t, f.GetProgress().Time, slow.Holds.GetCompleteTime(f.GetProgress()))
	})
}

func TestStalledSpanHoldsOnlyItsReaders(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		stalled, other := f.subscribe(newRequest("get", "a")), f.subscribe(newRequest("get", "c"))
		stallTime := f.host.Now()
		defer f.store.StallSpan(kv.Span{Start: []byte("a"), End: []byte("b")})()
		for range 50 {
			sleepFor(oracleProbePeriod)
			require.LessOrEqual(t, stalled.GetCompleteTime(f.GetProgress()), stallTime)
			require.GreaterOrEqual(t, other.GetCompleteTime(f.GetProgress()), f.host.Now()-(maxFrontierLag+1)*oracleProbePeriod)
		}
	})
}

func TestCompleteTimeNeverPassesAnUndeliveredCommit(t *testing.T) {
	for seed := range uint64(10) {
		runFixture(t, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 1))
			f.addSlowQuery(230 * time.Millisecond)
			slow, fast := f.subscribe(newRequest("slow", "a")), f.subscribe(newRequest("get", "a"))
			group, grouped := f.subscribeGroup(newRequest("get", "a"), newRequest("slow", "b"))
			var commits []timestampSample
			resumeValues := func() {}
			for step := range 300 {
				switch random.IntN(12) {
				case 0, 1:
					commits = append(commits, timestampSample{f.write("a", strconv.Itoa(step)), f.host.Now()})
				case 2:
					f.write("b", strconv.Itoa(step))
				case 3:
					f.store.frontierDelay.Store(int64(random.IntN(3)) * int64(350*time.Millisecond))
				case 4:
					resumeValues()
					resumeValues = f.store.PauseValues()
				case 5, 6:
					resumeValues()
					resumeValues = func() {}
				}
				sleepFor(time.Duration(1+random.IntN(80)) * time.Millisecond)
				progress := f.GetProgress()
				for r, completeTime := range map[*recorder]time.Duration{
					slow: slow.GetCompleteTime(progress), fast: fast.GetCompleteTime(progress), grouped: group.GetCompleteTime(progress),
				} {
					index := slices.IndexFunc(commits, func(commit timestampSample) bool { return commit.timestamp > r.getLabel() })
					if index >= 0 && r.getLabel() != 0 {
						require.LessOrEqual(t, completeTime, commits[index].time, "seed %d, step %d", seed, step)
					}
				}
			}
			resumeValues()
		})
	}
}
