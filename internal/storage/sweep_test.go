package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/storage/mvcc"
)

func listKeys(prefix string, count int) []string {
	rowKeys := make([]string, count)
	for index := range rowKeys {
		rowKeys[index] = fmt.Sprintf("%s%05d", prefix, index)
	}
	return rowKeys
}

func TestInterruptedSweepEndsWithoutFurtherWrites(t *testing.T) {
	const rowCount, versionCount = 3000, 6
	for name, interrupt := range map[string]func(*testCluster){
		"restart": func(c *testCluster) { c.restartNode(2, false) },
		"split":   func(c *testCluster) { c.splitAt("a00001") },
		"snapshot": func(c *testCluster) {
			c.nodes[2].Kill()
			c.startNode(2, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, storage.Tuning{VersionRetention: 10 * time.Second}, func(c *testCluster) {
				for version := range versionCount {
					c.writeWithoutRecord(fmt.Sprint(version), listKeys("a", rowCount)...)
				}
				c.sleep(3 * time.Second) // until the followers have applied the writes
				for _, node := range c.nodes {
					node.engine.slowSpan = mvcc.GetEngineSpan(kv.Span{Start: []byte("a01000"), End: []byte("b")})
					node.engine.stallEndTime = c.host.Now() + 90*time.Second
				}
				c.sleep(time.Minute)
				require.Less(t, c.countKeys(2, 'd'), versionCount*rowCount)
				require.Greater(t, c.countKeys(2, 'd'), 3*rowCount)
				for _, node := range c.nodes {
					node.engine.slowSpan = kv.Span{} // only the sweep's read stays stalled
				}
				interrupt(c)
				c.sleep(2 * time.Minute)
				require.Equal(t, rowCount, c.countKeys(2, 'd'))
			})
		})
	}
}
