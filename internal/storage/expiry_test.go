package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage"
)

func TestEveryReplicaRemovesExpiredValuesWithoutAWrite(t *testing.T) {
	const rowCount, retention, prefix = 100, 5 * time.Second, string(rune(kv.TablePrefix))
	for name, change := range map[string]func(*testCluster){
		"restart": func(c *testCluster) { c.restartNode(0, false) },
		"split":   func(c *testCluster) { c.splitAt(prefix + "z00050") },
		"merge": func(c *testCluster) {
			require.NoError(c.t, c.client.MergeRegion(c.findRegion(prefix+"z").Region.Id, timeout))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{VersionRetention: retention}, func(c *testCluster) {
				c.splitAt(prefix + "z")
				start := c.getStamp().Timestamp
				writeExpiring := func(lifetime time.Duration, keys ...string) {
					c.writeWithoutRecord(string(kv.AddExpiry([]byte("row"), start+kv.Timestamp(lifetime.Microseconds()))), keys...)
				}
				c.writeWithoutRecord("permanent", prefix+"a", prefix+"z00000") // the second must not come back
				writeExpiring(2*time.Minute, listKeys(prefix+"z", rowCount)...)
				writeExpiring(4*time.Minute, prefix+"zz")
				c.sleep(30 * time.Second)
				change(c)
				requireKeyCount := func(expected int) {
					for nodeIndex := range c.nodes {
						require.Equal(t, expected, c.countKeys(nodeIndex, 'd'))
					}
				}
				c.sleep(time.Minute)
				require.NotEmpty(t, c.read(prefix+"z00000"))
				c.sleep(31 * time.Second)
				require.Empty(t, c.read(prefix+"z00000"))
				c.sleep(time.Minute)
				requireKeyCount(2)
				c.sleep(2 * time.Minute)
				requireKeyCount(1)
			})
		})
	}
}

func TestReadReturnsTheValuesThatHaveExpiredAfterATimestamp(t *testing.T) {
	const prefix = string(rune(kv.TablePrefix))
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		start := c.getStamp().Timestamp
		for key, expiry := range map[string]kv.Timestamp{"a": start - 1, "b": start, "c": start + 1, "d": 2 * start} {
			c.writeWithoutRecord(string(kv.AddExpiry([]byte("row"), expiry)), prefix+key)
		}
		span := kv.Span{Start: []byte(prefix), End: []byte(prefix + "z")}
		results, err := c.client.Read(c.getStamp(), []kv.ReadRange{{Span: span, ExpiredAfter: start}, {Span: span}}, timeout)
		require.NoError(t, err)
		require.Len(t, results[0].Pairs, 2)
		require.Equal(t, prefix+"c", string(results[0].Pairs[0].Key))
		require.Len(t, results[1].Pairs, 1)
	})
}
