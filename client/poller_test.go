package client

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeOfThePollerEndsForAllCallersAndEmptiesItsPipe(t *testing.T) {
	var probe pollerProbe
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			for range 100 {
				probe.waitForEvent()
			}
		})
	}
	callers.Wait()
	require.Nil(t, probe.running)
	require.NoError(t, probe.passByte())
	require.NoError(t, probe.writer.Close())
	count, _ := probe.reader.Read(make([]byte, 1))
	require.Zero(t, count)
	require.NoError(t, probe.reader.Close())
}
