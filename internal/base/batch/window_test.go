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
	// Until loadStartTime, each server is offered lightRate instead.
	loadStartTime time.Duration
	// wallClockOffset shifts the drains.
	wallClockOffset time.Duration
	// getPathDelay returns the part of a commit's latency that does not depend on the load.
	getPathDelay func(now time.Duration, random *rand.Rand) time.Duration
}

type windowModelResult struct {
	refusalCount      int
	initialQueueDelay time.Duration // the mean during the first drainInterval of the load
	// These leave out the first modelWarmupTime.
	goodputFraction                         float64 // of the capacity
	meanQueueDelay, maxQueueDelay, meanWait time.Duration
	timelyCommitCount                       int // of mutations that end within modelCallTimeout of their arrival
}

const modelDuration, modelWarmupTime = 44 * time.Second, 14 * time.Second

const lightRate = 250

const modelCallTimeout = 10 * time.Second

func (m windowModel) run() (result windowModelResult) {
	type server struct {
		window       window
		arrivalTimes []time.Duration
	}
	random, servers := rand.New(rand.NewPCG(1, 0)), make([]server, m.serverCount)
	permitsByEndTime := map[time.Duration][]Permit{}
	var idleTime time.Duration
	var commitCount, initialCount int
	var pool Pool
	for index := range servers {
		servers[index].window.target.wallClockOffset = m.wallClockOffset
	}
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
			rate := m.offeredRate
			if now < m.loadStartTime {
				rate = lightRate
			}
			if rate >= 1000 {
				s.arrivalTimes = append(s.arrivalTimes, slices.Repeat([]time.Duration{now}, random.IntN(2*rate/1000+1))...)
			} else if random.IntN(1000) < rate {
				s.arrivalTimes = append(s.arrivalTimes, now)
			}
			for ; len(s.arrivalTimes) > 0 && now-s.arrivalTimes[0] >= MaxWaitTime; s.arrivalTimes = s.arrivalTimes[1:] {
				result.refusalCount++
			}
			for ; len(s.arrivalTimes) > 0 && s.window.hasCapacity(clock, 0); s.arrivalTimes = s.arrivalTimes[1:] {
				idleTime = max(idleTime, now) + time.Duration(slowdown*float64(time.Second)/float64(m.capacity))
				endTime := (idleTime + m.getPathDelay(now, random)).Truncate(time.Millisecond) + time.Millisecond
				permitsByEndTime[endTime] = append(permitsByEndTime[endTime], pool.openPermit(&s.window))
				if m.loadStartTime <= now && now < m.loadStartTime+drainInterval {
					initialCount, result.initialQueueDelay = initialCount+1, result.initialQueueDelay+idleTime-now
				}
				if now >= modelWarmupTime {
					commitCount++
					if endTime-s.arrivalTimes[0] <= modelCallTimeout {
						result.timelyCommitCount++
					}
					result.meanWait += now - s.arrivalTimes[0]
					result.meanQueueDelay, result.maxQueueDelay = result.meanQueueDelay+idleTime-now, max(result.maxQueueDelay, idleTime-now)
				}
			}
			s.window.advance(clock)
			s.window.hasBacklog = s.window.hasBacklog || len(s.arrivalTimes) > 0
		}
		delete(permitsByEndTime, now)
	}
	result.initialQueueDelay /= time.Duration(cmp.Or(initialCount, 1))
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
	for _, milliseconds := range []time.Duration{90, 100, 105, 110, 114, 117, 120, 123, 125, 127, 150, 200, 230, 250, 260, 300, 400} {
		paths[(milliseconds * time.Millisecond).String()] = delayAfterOneSecond(milliseconds * time.Millisecond)
	}
	for name, path := range paths {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkLoadBelowCapacity(path))
		})
	}
}

// listWallClockOffsets returns offsets that put the drains into each second of a model's drainInterval.
func listWallClockOffsets() (offsets []time.Duration) {
	for offset := time.Duration(0); offset < drainInterval; offset += 1100 * time.Millisecond {
		offsets = append(offsets, offset)
	}
	return offsets
}

func TestLongPathCausesNoRefusalInAnyPhaseOfTheDrains(t *testing.T) {
	for name, model := range map[string]windowModel{
		"the path becomes longer":           {offeredRate: 4000, getPathDelay: delayAfterOneSecond(400 * time.Millisecond)},
		"the same with the smallest window": {offeredRate: 1000, getPathDelay: delayAfterOneSecond(400 * time.Millisecond)},
		"the load rises":                    {offeredRate: 2000, loadStartTime: 8 * time.Second, getPathDelay: delayAfterOneSecond(300 * time.Millisecond)},
	} {
		model.serverCount, model.capacity = 2, 16000
		for _, model.wallClockOffset = range listWallClockOffsets() {
			require.Zero(t, model.run().refusalCount, "%s, wallClockOffset %v", name, model.wallClockOffset)
		}
	}
}

// The highest target leaves a path of 600 ms no headroom. A path that grows during a lasting backlog is measured only in the next
// drain. See journal/bugs/admission-limits-long-paths.md.
func TestKnownIssueVeryLongOrGrowingPathCausesRefusals(t *testing.T) {
	for name, path := range map[string]func(time.Duration, *rand.Rand) time.Duration{
		"600ms": delayAfterOneSecond(600 * time.Millisecond),
		"growing": func(now time.Duration, _ *rand.Rand) time.Duration {
			return min(5*time.Millisecond+now/50, 300*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			model := windowModel{serverCount: 2, offeredRate: 4000, capacity: 16000, getPathDelay: path}
			var violation error
			for _, model.wallClockOffset = range listWallClockOffsets() {
				if count := model.run().refusalCount; count > 0 {
					violation = fmt.Errorf("refusalCount is %d with wallClockOffset %v, expected 0", count, model.wallClockOffset)
					break
				}
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
}

// The queue replaces the path, so the duration does not fall, and only the drains correct the base.
func TestOverloadReturnsToAShortQueueAfterThePathHasShortened(t *testing.T) {
	getPathDelay := func(now time.Duration, _ *rand.Rand) time.Duration {
		if now < drainInterval/2 {
			return 400 * time.Millisecond
		}
		return 5 * time.Millisecond
	}
	for _, serverCount := range []int{3, 12} {
		model := windowModel{serverCount: serverCount, offeredRate: 10_000, capacity: serverCount * 2000, getPathDelay: getPathDelay}
		require.Less(t, model.run().meanQueueDelay, 250*time.Millisecond, "%d servers", serverCount)
	}
}

func TestOverloadStartsWithTheQueueThatItKeeps(t *testing.T) {
	for _, serverCount := range []int{1, 3} {
		model := windowModel{
			serverCount: serverCount, offeredRate: 4000, capacity: serverCount * 2000, loadStartTime: 2 * time.Second,
			getPathDelay: delayAfterOneSecond(5 * time.Millisecond),
		}
		for _, model.wallClockOffset = range listWallClockOffsets() {
			result := model.run()
			require.Less(t, result.initialQueueDelay, result.meanQueueDelay+windowPeriod, "%d servers, wallClockOffset %v", serverCount, model.wallClockOffset)
			require.Less(t, result.initialQueueDelay, 175*time.Millisecond, "%d servers, wallClockOffset %v", serverCount, model.wallClockOffset)
		}
	}
}

// runOverloadModels passes checkGoodput the goodput fraction of each overload on a path of delay, and requires a short queue.
func runOverloadModels(t *testing.T, delay time.Duration, checkGoodput func(t *testing.T, fraction float64)) {
	for _, serverCount := range []int{1, 3, 12} {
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
		runOverloadModels(t, delay, func(t *testing.T, fraction float64) {
			require.Greater(t, fraction, 0.95-0.4*delay.Seconds(), "a drain leaves a long path underused")
		})
	}
}

func TestOverloadOnALongPathKeepsItsGoodput(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond} {
		runOverloadModels(t, delay, func(t *testing.T, fraction float64) { require.GreaterOrEqual(t, fraction, 0.85) })
	}
}

// checkTimelyGoodput offers twice the capacity, and returns an error unless 85% of the capacity commits before the call's timeout.
func checkTimelyGoodput(serverCount, capacity int) error {
	result := windowModel{serverCount: serverCount, offeredRate: 2 * capacity / serverCount, capacity: capacity, getPathDelay: delayAfterOneSecond(5 * time.Millisecond)}.run()
	if fraction := float64(result.timelyCommitCount) / (modelDuration - modelWarmupTime).Seconds() / float64(capacity); fraction < 0.85 {
		return fmt.Errorf("timely goodput is %.2f of a capacity of %d with maxQueueDelay %v, expected at least 0.85", fraction, capacity, result.maxQueueDelay)
	}
	return nil
}

// The smallest window and the expiry of its permits admit more than a low capacity. See journal/bugs/overload-on-limited-link.md.
func TestKnownIssueOverloadOfALimitedLinkCollapses(t *testing.T) {
	require.NoError(t, checkTimelyGoodput(1, 500))
	knownissue.ExpectFailure(t, checkTimelyGoodput(1, 30))
}

func TestBusyProcessorsKeepTheLowestTarget(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		var chosen target
		for period := range int64(time.Second / windowPeriod) {
			chosen.addSuccess(int64(200 * time.Millisecond / windowPeriod))
			chosen.beginPeriod(period, minWindowSize, true, isBusy)
		}
		require.Equal(t, isBusy, chosen.getPeriodCount() == minTargetPeriodCount)
	}
}
