package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
)

// runTask runs task in a new simulation. Failed assertions in it must not use FailNow.
func runTask(seed uint64, task func(*Driver, *Process)) (*Driver, error) {
	driver := NewDriver(seed)
	process := driver.NewProcess("test")
	process.Go(func() {
		task(driver, process)
		driver.Stop(nil)
	})
	return driver, driver.Run(time.Hour)
}

func TestSeedSelectsInterleaving(t *testing.T) {
	getOrder := func(seed uint64) (order []int, traceHash uint64) {
		driver, err := runTask(seed, func(_ *Driver, process *Process) {
			for index := range 10 {
				process.Go(func() { order = append(order, index) })
			}
			host.Sleep(process, time.Second)
		})
		require.NoError(t, err)
		return order, driver.GetTraceHash()
	}
	firstOrder, firstHash := getOrder(1)
	sameOrder, sameHash := getOrder(1)
	otherOrder, otherHash := getOrder(2)
	require.Equal(t, firstOrder, sameOrder)
	require.Equal(t, firstHash, sameHash)
	require.ElementsMatch(t, firstOrder, otherOrder)
	require.NotEqual(t, firstOrder, otherOrder)
	require.NotEqual(t, firstHash, otherHash)
}

func TestSignalsAndTimers(t *testing.T) {
	var results []bool
	driver, err := runTask(1, func(_ *Driver, process *Process) {
		signal := process.NewSignal()
		signal.Notify()
		signal.Notify()
		results = append(results, signal.Wait(0), signal.Wait(time.Minute))
		stopped, expired := process.AfterFunc(time.Second, signal.Notify), process.AfterFunc(time.Minute, signal.Notify)
		results = append(results, stopped.Stop(), signal.Wait(host.Forever), expired.Stop())
	})
	require.NoError(t, err)
	require.Equal(t, []bool{true, false, true, true, false}, results)
	require.Equal(t, 2*time.Minute, driver.Now().Truncate(time.Millisecond))
}

func TestPauseAndKill(t *testing.T) {
	var tickTimes []time.Duration
	_, err := runTask(1, func(driver *Driver, process *Process) {
		other := driver.NewProcess("other")
		other.Go(func() {
			for {
				tickTimes = append(tickTimes, other.Now().Truncate(time.Second))
				host.Sleep(other, 2*time.Second)
			}
		})
		for _, step := range []func(){other.Pause, other.Resume, other.Kill} {
			host.Sleep(process, 3*time.Second)
			step()
		}
		host.Sleep(process, time.Minute)
	})
	require.NoError(t, err)
	require.Equal(t, []time.Duration{0, 2 * time.Second, 6 * time.Second, 8 * time.Second}, tickTimes)
}

func TestRunReportsFailures(t *testing.T) {
	for expectedMessage, task := range map[string]func(*Driver, *Process){
		"test panicked":  func(*Driver, *Process) { panic("invariant") },
		"deadlock":       func(_ *Driver, process *Process) { host.Sleep(process, host.Forever) },
		"did not finish": func(_ *Driver, process *Process) { host.Sleep(process, 2*time.Hour) },
		"must not block": func(_ *Driver, process *Process) {
			process.Schedule(0, func() { host.Sleep(process, 1) })
			host.Sleep(process, time.Second)
		},
	} {
		_, err := runTask(1, task)
		require.ErrorContains(t, err, expectedMessage)
	}
}
