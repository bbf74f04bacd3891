package wal

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/peer"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// testWriter runs a Writer on a simulated disk, and is its Positions.
type testWriter struct {
	*Writer
	driver                    *machine.Driver
	process                   *machine.Process
	engine                    *engine.Memory
	begunCount, finishedCount uint64 // of the syncs with Raft state
	durations                 []time.Duration
	hasEnded                  bool
	err                       error
}

func (w *testWriter) BeginSync(hasRaftState bool) *format.StorePositions {
	if hasRaftState {
		w.begunCount++
	}
	return &format.StorePositions{Boot: &format.Boot{SyncCount: w.begunCount}}
}

func (w *testWriter) FinishSync() { w.finishedCount = w.begunCount }

func (w *testWriter) sleep(duration time.Duration) { host.Sleep(w.process, duration) }

// runWriter calls task once the Writer is idle. Failed assertions in it must not use FailNow.
func runWriter(t *testing.T, seed uint64, task func(*testWriter)) {
	driver := machine.NewDriver(seed)
	w := &testWriter{driver: driver, process: driver.NewProcess("store")}
	w.engine = engine.NewMemory(w.process, nil)
	w.engine.SetSyncDelay(time.Millisecond)
	w.Writer = NewWriter(Config{Host: w.process, Log: w.engine.GetLog(), Positions: w, OnSync: func(duration time.Duration) {
		w.durations = append(w.durations, duration)
	}})
	w.process.Go(func() {
		w.err = w.Run()
		w.hasEnded = true
	})
	w.process.AfterFunc(time.Millisecond, func() {
		task(w)
		driver.Stop(nil)
	})
	require.NoError(t, driver.Run(time.Hour))
}

func listFrames(t *testing.T, image *engine.Image) (frames []*format.LogFrame) {
	assert.NoError(t, Replay(engine.NewMemory(nil, image).GetLog(), func(frame *format.LogFrame) { frames = append(frames, frame) }))
	return frames
}

func TestCrashKeepsAPrefixWithEveryAcknowledgedRecord(t *testing.T) {
	for seed := range uint64(200) {
		runWriter(t, seed, func(w *testWriter) {
			var recordCount, acknowledgedCount uint64
			for range 3 {
				w.process.Go(func() {
					for !w.hasEnded {
						var record *format.LogRecord
						if w.driver.DrawBool(0.7) {
							recordCount++
							record = &format.LogRecord{Sequence: recordCount}
						}
						coveredCount := recordCount
						w.Append(record, WaiterFunc(func() {
							assert.GreaterOrEqual(t, coveredCount, acknowledgedCount, "waiters are told in order")
							assert.Equal(t, w.begunCount, w.finishedCount, "the position must be durable before an acknowledgement leaves")
							acknowledgedCount = coveredCount
						}))
						w.Flush()
						w.sleep(w.driver.DrawDuration(0, 3*time.Millisecond))
					}
				})
			}
			w.sleep(w.driver.DrawDuration(10*time.Millisecond, 30*time.Millisecond))
			image := w.engine.Crash()
			w.sleep(10 * time.Millisecond)
			var replayedCount uint64
			for index, frame := range listFrames(t, image) {
				assert.EqualValues(t, index+1, frame.Positions.Boot.SyncCount)
				for _, record := range frame.Records {
					replayedCount++
					assert.Equal(t, replayedCount, record.Sequence)
				}
			}
			assert.Positive(t, acknowledgedCount)
			assert.GreaterOrEqual(t, replayedCount, acknowledgedCount, "seed %d", seed)
		})
	}
}

func TestRecordsThatArriveDuringASyncShareTheNext(t *testing.T) {
	runWriter(t, 1, func(w *testWriter) {
		acknowledgedCount := 0
		appendRecord := func() { w.Append(&format.LogRecord{RegionId: 2}, WaiterFunc(func() { acknowledgedCount++ })) }
		appendRecord()
		w.sleep(time.Second)
		assert.Zero(t, acknowledgedCount, "nothing is written before Flush")
		w.Flush()
		w.sleep(200 * time.Microsecond)
		for range 100 {
			appendRecord() // with no further Flush
		}
		w.sleep(time.Second)
		frames := listFrames(t, w.engine.GetImage())
		assert.Equal(t, 101, acknowledgedCount)
		if assert.Len(t, frames, 2) {
			assert.Equal(t, frames[0].SizeVT()+frames[1].SizeVT(), w.GetByteCount())
		}
	})
}

func TestOnlyRecordsAndRequestsCostASync(t *testing.T) {
	runWriter(t, 1, func(w *testWriter) {
		isTold := false
		w.Flush()
		w.Append(nil, WaiterFunc(func() { isTold = true }))
		w.Flush()
		w.sleep(time.Second)
		assert.True(t, isTold)
		assert.Equal(t, []time.Duration{0}, w.durations)
		assert.Empty(t, listFrames(t, w.engine.GetImage()))

		w.RequestSync()
		w.Flush()
		w.sleep(time.Second)
		assert.Len(t, listFrames(t, w.engine.GetImage()), 1)
		assert.Positive(t, slices.Max(w.durations))
		assert.Zero(t, w.finishedCount, "a sync without Raft state is not counted")

		w.Stop()
		w.sleep(time.Millisecond)
		assert.True(t, w.hasEnded)
		assert.NoError(t, w.err)
	})
}

func TestFailedSyncEndsTheWriterAndTellsNoWaiter(t *testing.T) {
	runWriter(t, 1, func(w *testWriter) {
		waiter := WaiterFunc(func() { assert.Fail(t, "a record was acknowledged without a sync") })
		w.Append(&format.LogRecord{RegionId: 2}, waiter)
		w.Flush()
		w.sleep(200 * time.Microsecond)
		w.engine.FailWrites(syscall.ENOSPC)
		w.Append(nil, waiter)
		w.Flush()
		w.sleep(time.Second)
		assert.ErrorIs(t, w.err, syscall.ENOSPC)
		assert.Zero(t, w.finishedCount)
	})
}

func TestReplayRejectsAFrameThatDoesNotDecode(t *testing.T) {
	log := engine.NewMemory(host.NewSystem(), nil).GetLog()
	require.NoError(t, log.Append([]byte{0x0a, 0x7f}))
	require.ErrorContains(t, Replay(log, func(*format.LogFrame) {}), "corrupt frame")
}

func TestDiskIsSlowAfterOneLongSyncOrARunOfLaggingOnes(t *testing.T) {
	const lagging, fast, none = laggingSyncTicks, 1, 0
	laggingRun := slices.Repeat([]int{lagging}, laggingRunTicks/lagging-1)
	for name, test := range map[string]struct {
		syncTickCounts []int
		isSlow         bool
	}{
		"just in time":    {[]int{slowSyncTicks - 1}, false},
		"long sync":       {[]int{slowSyncTicks}, true},
		"many short ones": {slices.Repeat([]int{lagging - 1}, 100), false},
		"lagging run":     {slices.Concat(laggingRun, []int{none}, laggingRun), true},
		"interrupted run": {slices.Concat(laggingRun, []int{fast}, laggingRun), false},
	} {
		runWriter(t, 1, func(w *testWriter) {
			for _, tickCount := range test.syncTickCounts {
				w.engine.SetStalled(true)
				if w.Append(nil, WaiterFunc(func() {})); tickCount != none {
					w.RequestSync()
				}
				w.Flush()
				w.sleep(time.Second) // only ticks count, since the whole process may have been paused
				for range tickCount {
					w.Tick(false)
				}
				w.engine.SetStalled(false)
				w.sleep(time.Second)
			}
			slowTickCount := 0
			for w.Tick(false) {
				slowTickCount++
			}
			if assert.Equal(t, test.isSlow, slowTickCount > 0, name) && test.isSlow {
				assert.Equal(t, 10*time.Second, time.Duration(slowTickCount+1)*peer.TickInterval, name)
			}
		})
	}
}
