package kvclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

func TestRouteChangeWakesOnlyTheOperationsThatItAffects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startScriptedClient(t, &scriptedNode{answer: func(*wire.Message) *wire.Message { return nil }})
		go func() { _, _ = client.Reserve(newTransaction("a"), time.Second, testTimeout) }()
		go func() {
			_, _ = client.Read(kv.Stamp{}, []kv.ReadRange{{Span: kv.Span{Start: []byte("a")}}}, testTimeout)
		}()
		go func() { _, _ = client.GetFreshStamp(testTimeout) }()
		countSleepersAfter := func(changeRoutes func()) (count int) {
			time.Sleep(50 * time.Millisecond)
			client.mutex.Lock()
			changeRoutes()
			client.dispatcher.wakeForRouteChange()
			client.mutex.Unlock()
			synctest.Wait()
			client.mutex.Lock()
			defer client.mutex.Unlock()
			for _, waiting := range client.dispatcher.operations {
				if waiting.now < client.host.Now() {
					count++
				}
			}
			return count
		}
		require.Equal(t, 3, countSleepersAfter(func() {}))
		require.Equal(t, 1, countSleepersAfter(func() { client.nodes[0].lossCount++ }), "only the request for a stamp has no route")
	})
}
