package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage"
)

func TestImmutableKeyIsReadFromTheLastReplicaOfItsRegion(t *testing.T) {
	const key, missedKey = "\x02v1", "\x02v2"
	runCluster(t, 6, storage.Tuning{}, func(c *testCluster) {
		read := func(client *kvclient.Client, key string, isImmutable bool) ([]kv.ReadResult, error) {
			return client.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte(key)}, IsImmutable: isImmutable}}, 3*time.Second)
		}
		c.splitAt("\x02", "\x03")
		c.sleep(10 * time.Second)
		c.moveRegion(wire.SystemRegionID, 0, 1, 2)
		c.moveRegion(c.findRegion(key).Region.Id, 3, 4, 5)
		c.writeWithoutRecord("record", key)
		results, err := read(c.client, missedKey, true)
		require.NoError(t, err)
		require.Empty(t, results[0].Pairs, "a leader reports an absent key")
		c.sleep(15 * time.Second) // until a checkpoint, since a power loss may take the commit index of the log

		c.nodes[3].Kill()
		c.writeWithoutRecord("missed", missedKey)
		c.nodes[4].Kill()
		c.nodes[5].Kill()
		c.restartNode(3, true)
		newClient, _ := c.newClient("started")
		for _, client := range []*kvclient.Client{c.client, newClient} {
			results, err = read(client, key, true)
			require.NoError(t, err)
			require.Equal(t, []kv.Pair{{Key: []byte(key), Value: []byte("record")}}, results[0].Pairs)
			_, err = read(client, key, false)
			require.ErrorIs(t, err, kv.ErrUnavailable)
			_, err = read(client, missedKey, true)
			require.ErrorIs(t, err, kv.ErrUnavailable, "a replica that lags must not report the key as absent")
		}

		c.host.AfterFunc(time.Second, func() { c.restartNode(4, true) })
		results, err = newClient.Read(c.getStamp(), []kv.ReadRange{{Span: kv.Span{Start: []byte(missedKey)}, IsImmutable: true}}, timeout)
		require.NoError(t, err)
		require.Equal(t, "missed", string(results[0].Pairs[0].Value))
	})
}
