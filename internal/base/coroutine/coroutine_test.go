package coroutine

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// synctest fails the test if a goroutine remains.
func TestCallerSurvivesGoexit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reused := &Runner{}
		defer reused.Close()
		for _, runner := range []*Runner{reused, reused, nil} {
			callCount := 0
			require.True(t, runner.Call(func() { callCount++ }))
			require.False(t, runner.Call(func() {
				defer func() { callCount++ }()
				runtime.Goexit()
			}))
			require.True(t, runner.Call(runtime.LockOSThread))
			require.False(t, runner.Call(func() {
				runtime.LockOSThread()
				runtime.Goexit()
			}))
			require.True(t, runner.Call(func() { callCount++ }))
			require.Equal(t, 3, callCount)
		}
	})
}

func TestPanicReachesTheCaller(t *testing.T) {
	require.PanicsWithValue(t, "bug", func() { (*Runner)(nil).Call(func() { panic("bug") }) })
}

func BenchmarkCall(b *testing.B) {
	reused := &Runner{}
	defer reused.Close()
	for name, runner := range map[string]*Runner{"reused": reused, "nil": nil} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				runner.Call(func() {})
			}
		})
	}
}
