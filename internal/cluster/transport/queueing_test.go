package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueingDelayExcludesTheDistanceOfEachConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter queueingMeter
		observeNear, observeFar := meter.newObserver(), meter.newObserver()
		observeNear(time.Millisecond)
		observeFar(80 * time.Millisecond)
		require.Zero(t, meter.takeMean())

		observeNear(11 * time.Millisecond)
		observeFar(110 * time.Millisecond)
		require.Equal(t, 20*time.Millisecond, meter.takeMean())
		require.Equal(t, 20*time.Millisecond, meter.takeMean(), "there is no new round trip")

		observeNear(time.Minute)
		require.Equal(t, maxQueueingSample, meter.takeMean())

		time.Sleep(time.Minute)
		observeFar(110 * time.Millisecond)
		require.Zero(t, meter.takeMean(), "the route has become longer")
	})
}
