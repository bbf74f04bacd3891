package actor

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
)

func TestPreparesForABlockedRegionAreBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regionID, memoryBytes, largeBytes = 2, 1 << 20, 128 << 10
		h, refusalCounts := host.NewSystem(), map[string]int{}
		pool := batch.NewPool(h, 1, func() {})
		defer pool.Close()
		table := NewTable(&Environment{
			Host: h, Pool: pool, Engine: engine.NewMemory(h, nil), Tuning: Tuning{MaxTransactionMemoryBytes: memoryBytes},
			Send: func(address string, _ *wire.Message) { refusalCounts[address]++ }, // since the actor has no replica
			Fail: func(err error) { assert.NoError(t, err) },
		})
		unblocked := make(chan struct{})
		table.getActor(regionID).Post(func() { <-unblocked }, true)
		synctest.Wait()
		sendPrepare := func(address string, byteCount int) {
			prepare := &wire.Prepare{RegionId: regionID, Writes: make([]byte, byteCount)}
			table.ReceiveRequest(regionID, wire.Requester{Address: address, RequestID: 1}, &wire.Message{Body: &wire.Message_Prepare{Prepare: prepare}})
		}
		for range 100 {
			sendPrepare("large", largeBytes)
		}
		sendPrepare("small", 100)
		close(unblocked)
		synctest.Wait()
		require.Equal(t, map[string]int{"large": backlogFactor * memoryBytes / largeBytes, "small": 1}, refusalCounts)
		require.Zero(t, table.backlogByteCount.Load())
	})
}
