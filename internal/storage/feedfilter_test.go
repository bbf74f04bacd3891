package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func listIndexKeys(index byte, first, count int) (keys []string) {
	for number := first; number < first+count; number++ {
		keys = append(keys, fmt.Sprintf("%c%c%04d", kv.TablePrefix, index, number))
	}
	return keys
}

func TestBulkWritesReachOnlyTheServersThatReadThem(t *testing.T) {
	test := func(c *testCluster) {
		client, process := c.newClient("server")
		server := cache.New(cache.Config{Host: process, Store: client})
		c.waitUntil("the feed has started", 5*time.Second, server.IsReady)
		var intentBytes, fetchCount int
		c.observeMessages(func(packet network.Packet, message *wire.Message) {
			if packet.To == "server" {
				intentBytes, fetchCount = intentBytes+len(message.GetIntentFrame().GetIntents()), fetchCount+len(message.GetChangesReply().GetCommits())
			}
		})
		write := func(value string, keys []string) {
			c.writeWithoutRecord(value, keys...)
			c.sleep(time.Second)
		}
		requireValue := func(expected, key string) {
			stamp := c.getStamp()
			c.sleep(200 * time.Millisecond) // a read ahead of the feed is not cached
			require.NoError(c.t, server.View(stamp, time.Second, func(snapshot function.Snapshot) error {
				value, err := snapshot.Get([]byte(key))
				require.Equal(c.t, expected, string(value))
				return err
			}))
		}
		readKey := listIndexKeys(1, 0, 1)[0]
		requireValue("", readKey)
		c.sleep(time.Second)
		requireValue("", readKey)

		write("small", listIndexKeys(2, 0, 50))
		write("large", listIndexKeys(2, 0, 500))
		require.Zero(c.t, intentBytes, "the server has never read that index")
		write("beyond", listIndexKeys(1, 1, 500))
		require.Positive(c.t, intentBytes)
		require.Zero(c.t, fetchCount, "the server has read only a lower key")

		write("overlapping", append(listIndexKeys(1, 0, 100), listIndexKeys(3, 0, 100)...))
		require.Equal(c.t, 1, fetchCount)
		requireValue("overlapping", readKey)
		otherKey := listIndexKeys(2, 7, 1)
		requireValue("large", otherKey[0])
		write("changed", otherKey)
		requireValue("changed", otherKey[0])
	}
	t.Run("oracle", func(t *testing.T) {
		runCluster(t, 3, storage.Tuning{}, func(c *testCluster) { c.waitUntilHealthy(); test(c) })
	})
	t.Run("relays", func(t *testing.T) { runWithRelays(t, func(c *testCluster, _ []string) { test(c) }) })
}
