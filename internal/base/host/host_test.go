package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGroupOutlivesItsTasksAndStartsNoneOnceClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := NewSystem()
		group := NewGroup(system)
		for _, duration := range []time.Duration{0, time.Second, time.Minute} {
			require.True(t, group.Go(func() {
				if Sleep(system, duration); duration > 0 && group.Go(func() { Sleep(system, time.Hour) }) {
					t.Error("a closing group started a task")
				}
			}))
		}
		synctest.Wait()
		group.Close()
		require.Equal(t, time.Minute, system.Now())
	})
}

func TestSignalStoresOneNotificationAndNoStaleTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := NewSystem()
		signal := system.NewSignal()
		signal.Notify()
		signal.Notify()
		require.True(t, signal.Wait(0))
		require.False(t, signal.Wait(time.Second))
		system.AfterFunc(time.Second, signal.Notify)
		require.True(t, signal.Wait(2*time.Second))
		Sleep(system, 2*time.Second)
		require.False(t, signal.Wait(time.Second))
		require.Equal(t, 5*time.Second, system.Now())
	})
}
