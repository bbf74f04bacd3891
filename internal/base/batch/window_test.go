package batch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

// windowModel is servers that send an open-loop load through their windows to one storage queue, in steps of a millisecond.
// Their clocks differ by up to 77 ms.
type windowModel struct {
	serverCount int
	// offeredRate is mutations a second of each server, and capacity is those of the storage queue.
	offeredRate, capacity int
	// getPathDelay returns the part of a commit's latency that does not depend on the load.
	getPathDelay func(now time.Duration, random *rand.Rand) time.Duration
}

type windowModelResult struct {
	refusalCount    int
	lastRefusalTime time.Duration
	// These leave out the first modelWarmupTime.
	goodputFraction                         float64 // of the capacity
	meanQueueDelay, maxQueueDelay, meanWait time.Duration
}

const modelDuration, modelWarmupTime = 44 * time.Second, 14 * time.Second

func (m windowModel) run() (result windowModelResult) {
	type server struct {
		window       window
		arrivalTimes []time.Duration
	}
	random, servers := rand.New(rand.NewPCG(1, 0)), make([]server, m.serverCount)
	permitsByEndTime := map[time.Duration][]Permit{}
	var idleTime time.Duration
	var commitCount int
	var pool Pool
	var slowdown float64 // of storage, which varies by 30%
	for now := time.Duration(0); now < modelDuration; now += time.Millisecond {
		if now%(200*time.Millisecond) == 0 {
			slowdown = 0.7 + 0.6*random.Float64()
		}
		for _, index := range random.Perm(len(servers)) {
			s, clock := &servers[index], now+time.Duration(index)*7*time.Millisecond
			for _, permit := range permitsByEndTime[now] {
				if permit.window == &s.window {
					permit.end(true, clock)
				}
			}
			s.arrivalTimes = append(s.arrivalTimes, slices.Repeat([]time.Duration{now}, random.IntN(2*m.offeredRate/1000+1))...)
			for ; len(s.arrivalTimes) > 0 && now-s.arrivalTimes[0] >= MaxWaitTime; s.arrivalTimes = s.arrivalTimes[1:] {
				result.refusalCount++
				result.lastRefusalTime = now
			}
			for ; len(s.arrivalTimes) > 0 && s.window.hasCapacity(clock, 0); s.arrivalTimes = s.arrivalTimes[1:] {
				idleTime = max(idleTime, now) + time.Duration(slowdown*float64(time.Second)/float64(m.capacity))
				endTime := (idleTime + m.getPathDelay(now, random)).Truncate(time.Millisecond) + time.Millisecond
				permitsByEndTime[endTime] = append(permitsByEndTime[endTime], pool.openPermit(&s.window))
				if now >= modelWarmupTime {
					commitCount++
					result.meanWait += now - s.arrivalTimes[0]
					result.meanQueueDelay, result.maxQueueDelay = result.meanQueueDelay+idleTime-now, max(result.maxQueueDelay, idleTime-now)
				}
			}
			s.window.advance(clock)
			s.window.hasBacklog = s.window.hasBacklog || len(s.arrivalTimes) > 0
		}
		delete(permitsByEndTime, now)
	}
	result.meanQueueDelay /= time.Duration(cmp.Or(commitCount, 1))
	result.meanWait /= time.Duration(cmp.Or(commitCount, 1))
	result.goodputFraction = float64(commitCount) / (modelDuration - modelWarmupTime).Seconds() / float64(m.capacity)
	return result
}

// delayAfterOneSecond returns a path that takes 5 ms at first.
func delayAfterOneSecond(delay time.Duration) func(time.Duration, *rand.Rand) time.Duration {
	return func(now time.Duration, _ *rand.Rand) time.Duration {
		if now < time.Second {
			return 5 * time.Millisecond
		}
		return delay
	}
}

// checkLoadBelowCapacity offers half of the capacity, and returns an error if mutations are refused or wait long.
func checkLoadBelowCapacity(getPathDelay func(time.Duration, *rand.Rand) time.Duration) error {
	const maxMeanWait = 150 * time.Millisecond
	result := windowModel{serverCount: 2, offeredRate: 4000, capacity: 16000, getPathDelay: getPathDelay}.run()
	if result.refusalCount > 0 || result.meanWait >= maxMeanWait {
		return fmt.Errorf("refusalCount is %d and meanWait is %v, expected 0 and under %v", result.refusalCount, result.meanWait, maxMeanWait)
	}
	return nil
}

func TestSlowPathCausesNoRefusalBelowTheCapacity(t *testing.T) {
	paths := map[string]func(time.Duration, *rand.Rand) time.Duration{
		"exponential": func(_ time.Duration, random *rand.Rand) time.Duration {
			return time.Duration(random.ExpFloat64() * float64(160*time.Millisecond))
		},
		"pauses": func(now time.Duration, _ *rand.Rand) time.Duration {
			return 60*time.Millisecond + max(0, 230*time.Millisecond-now%(310*time.Millisecond))
		},
		"alternating": func(now time.Duration, _ *rand.Rand) time.Duration {
			return []time.Duration{130, 20, 280, 90, 170}[now/(900*time.Millisecond)%5] * time.Millisecond
		},
	}
	for _, milliseconds := range []time.Duration{90, 100, 105, 110, 114, 117, 120, 125, 150, 200, 230, 250} {
		paths[(milliseconds * time.Millisecond).String()] = delayAfterOneSecond(milliseconds * time.Millisecond)
	}
	for name, path := range paths {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkLoadBelowCapacity(path))
		})
	}
}

func TestLongPathCarriesItsLoadOnceADrainHasMeasuredIt(t *testing.T) {
	for _, delay := range []time.Duration{260 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond} {
		result := windowModel{serverCount: 2, offeredRate: 4000, capacity: 16000, getPathDelay: delayAfterOneSecond(delay)}.run()
		require.Less(t, result.lastRefusalTime, 2*drainInterval, "delay %v", delay)
		require.Less(t, result.meanWait, 150*time.Millisecond, "delay %v", delay)
	}
}

// The refusals precede the first drain. See journal/bugs/admission-limits-long-paths.md.
func TestKnownIssueLongPathCausesRefusalsBelowTheCapacity(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			knownissue.ExpectFailure(t, checkLoadBelowCapacity(delayAfterOneSecond(delay)))
		})
	}
}

// runOverloadModels passes checkGoodput the goodput fraction of each overload on a path of delay, and requires a short queue.
func runOverloadModels(t *testing.T, delay time.Duration, serverCounts []int, checkGoodput func(t *testing.T, fraction float64)) {
	for _, serverCount := range serverCounts {
		for _, factor := range []int{2, 5} {
			t.Run(fmt.Sprintf("%v/%d servers/%dx", delay, serverCount, factor), func(t *testing.T) {
				result := windowModel{serverCount: serverCount, offeredRate: factor * 2000, capacity: serverCount * 2000, getPathDelay: delayAfterOneSecond(delay)}.run()
				require.Less(t, result.meanQueueDelay, 250*time.Millisecond+delay)
				require.Less(t, result.maxQueueDelay, 400*time.Millisecond+3*delay)
				checkGoodput(t, result.goodputFraction)
			})
		}
	}
}

func TestOverloadKeepsItsGoodputAndAShortQueue(t *testing.T) {
	for _, delay := range []time.Duration{5 * time.Millisecond, 60 * time.Millisecond, 130 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond} {
		serverCounts := []int{1, 3, 12}
		if delay == 200*time.Millisecond { // one server is in TestOverloadOnALongPathKeepsItsGoodput
			serverCounts = serverCounts[1:]
		}
		runOverloadModels(t, delay, serverCounts, func(t *testing.T, fraction float64) {
			require.Greater(t, fraction, 0.95-0.4*delay.Seconds(), "a drain leaves a long path underused")
		})
	}
}

const minLongPathGoodputFraction = 0.85

func TestOverloadOnALongPathKeepsItsGoodput(t *testing.T) {
	requireGoodput := func(t *testing.T, fraction float64) { require.GreaterOrEqual(t, fraction, minLongPathGoodputFraction) }
	runOverloadModels(t, 200*time.Millisecond, []int{1}, requireGoodput)
	runOverloadModels(t, 300*time.Millisecond, []int{3, 12}, requireGoodput)
}

// See journal/bugs/admission-limits-long-paths.md.
func TestKnownIssueOverloadOnALongPathLosesGoodput(t *testing.T) {
	for _, path := range []struct {
		delay        time.Duration
		serverCounts []int
		minFraction  float64 // a lower goodput is a further regression
	}{{300 * time.Millisecond, []int{1}, 0.75}, {400 * time.Millisecond, []int{1, 3, 12}, 0.65}} {
		runOverloadModels(t, path.delay, path.serverCounts, func(t *testing.T, fraction float64) {
			require.Greater(t, fraction, path.minFraction)
			var violation error
			if fraction < minLongPathGoodputFraction {
				violation = fmt.Errorf("the goodput is %.3f of the capacity, expected at least %v", fraction, minLongPathGoodputFraction)
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}

func TestBusyProcessorsKeepTheLowestTarget(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		var chosen target
		for period := range int64(time.Second / windowPeriod) {
			chosen.addSuccess(period, int64(200*time.Millisecond/windowPeriod))
			chosen.beginPeriod(period, minWindowSize, true, isBusy)
		}
		require.Equal(t, isBusy, chosen.getPeriodCount() == minTargetPeriodCount)
	}
}
