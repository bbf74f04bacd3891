package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
)

const testRegionCount = 6

func writeTestPairs(t *testing.T, client *kvclient.Client, pairs ...kv.Pair) {
	r := &restoration{client: client}
	require.NoError(t, r.writePairs(t.Context(), pairs))
}

// startFilledCluster returns a cluster with enough pairs for a table in each region, and those pairs.
func startFilledCluster(t *testing.T) (client *kvclient.Client, pairs []kv.Pair) {
	client = startEmptyCluster(t)
	var splitKeys [][]byte
	for index := range 4 * testRegionCount {
		pairs = append(pairs, kv.Pair{Key: fmt.Appendf([]byte{kv.TablePrefix}, "%02d", index), Value: bytes.Repeat([]byte{byte(index)}, 80<<10)})
		if index%4 == 0 {
			splitKeys = append(splitKeys, pairs[index].Key)
		}
	}
	require.NoError(t, client.SplitRegions(splitKeys, DefaultTimeout))
	writeTestPairs(t, client, pairs...)
	return client, pairs
}

func requirePairs(t *testing.T, client *kvclient.Client, expected []kv.Pair) {
	stamp, err := client.GetFreshStamp(DefaultTimeout)
	require.NoError(t, err)
	var actual []kv.Pair
	for span := (kv.Span{Start: []byte{kv.TablePrefix}, End: kv.MaxKey}); span.Start != nil; {
		results, err := client.Read(stamp, []kv.ReadRange{{Span: span}}, DefaultTimeout)
		require.NoError(t, err)
		actual, span.Start = append(actual, results[0].Pairs...), results[0].ResumeKey
	}
	require.True(t, assert.ObjectsAreEqual(expected, actual), "found %d pairs, expected %d", len(actual), len(expected))
}

// countingLocation counts the chunks that are written or read, and fails after maxCount of them.
type countingLocation struct {
	Location
	mutex           sync.Mutex
	count, maxCount int
}

func (c *countingLocation) countFile(name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !strings.HasSuffix(name, ".chunk") {
		return nil
	} else if c.count == c.maxCount {
		return context.Canceled
	}
	c.count++
	return nil
}

func (c *countingLocation) createFile(ctx context.Context, name string, contents []byte) error {
	if err := c.countFile(name); err != nil {
		return err
	}
	return c.Location.createFile(ctx, name, contents)
}

func (c *countingLocation) readFile(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if err := c.countFile(name); err != nil {
		return nil, err
	}
	return c.Location.readFile(ctx, name, maxBytes)
}

func TestResumedBackupCopiesOnlyTheRestAtItsFirstTimestamp(t *testing.T) {
	source, pairs := startFilledCluster(t)
	location := &countingLocation{Location: directory(t.TempDir()), maxCount: 4}
	_, err := Create(t.Context(), source, location, Options{ShouldResume: true})
	require.ErrorContains(t, err, "holds no interrupted backup")
	_, err = Create(t.Context(), source, location, Options{Concurrency: 1})
	require.ErrorIs(t, err, context.Canceled)
	status, err := source.GetStatus(DefaultTimeout)
	require.NoError(t, err)
	require.Len(t, status.Info.SnapshotProtections, 1)
	assert.Greater(t, status.Info.SnapshotProtections[0].Expiry, source.GetNewestStamp().Timestamp)
	_, err = Create(t.Context(), startEmptyCluster(t), location, Options{ShouldResume: true})
	require.ErrorContains(t, err, "that of another cluster")

	for _, pair := range pairs {
		writeTestPairs(t, source, kv.Pair{Key: pair.Key})
	}
	location.maxCount = testRegionCount
	_, err = Create(t.Context(), source, location, Options{ShouldResume: true})
	require.NoError(t, err)
	names, err := location.listFiles(t.Context())
	require.NoError(t, err)
	assert.Len(t, names, testRegionCount+1, "the chunks and the manifest")
	requirePairs(t, restoreIntoNewCluster(t, location.Location), pairs)
}

func TestRepeatedRestoreWritesOnlyTheRest(t *testing.T) {
	source, pairs := startFilledCluster(t)
	location, target := &countingLocation{Location: directory(t.TempDir()), maxCount: testRegionCount + 4}, startEmptyCluster(t)
	_, err := Create(t.Context(), source, location.Location, Options{})
	require.NoError(t, err)
	_, err = Restore(t.Context(), target, location, Options{Concurrency: 1})
	require.ErrorIs(t, err, context.Canceled)
	requirePairs(t, target, pairs[:16])
	getPause := func() time.Duration {
		status, err := target.GetStatus(DefaultTimeout)
		require.NoError(t, err)
		require.Len(t, status.Info.SnapshotProtections, 1)
		return time.Until(time.UnixMicro(int64(status.Info.SnapshotProtections[0].Expiry)))
	}
	require.Greater(t, getPause(), 30*24*time.Hour, "expired rows must stay until the next run")

	location.count, location.maxCount = 0, testRegionCount+2 // each is verified again
	_, err = Restore(t.Context(), target, location, Options{})
	require.NoError(t, err)
	requirePairs(t, target, pairs)
	require.Less(t, getPause(), 2*DefaultRemovalPause)
}

func TestIngestionIsRefusedOutsideARestore(t *testing.T) {
	client := startEmptyCluster(t)
	stamp, err := client.GetFreshStamp(DefaultTimeout)
	require.NoError(t, err)
	row, record := kv.Pair{Key: []byte{kv.TablePrefix, 1}, Value: []byte("v")}, kv.Pair{Key: []byte{kv.CatalogPrefix}, Value: []byte("v")}
	_, err = client.Ingest(stamp, []kv.Pair{row}, DefaultTimeout)
	require.ErrorContains(t, err, "only a restore can ingest")
	stamp.CatalogVersion = kv.RestoringFlag
	for _, pairs := range [][]kv.Pair{{record}, {row, row}, {{Key: row.Key}}} {
		_, err = client.Ingest(stamp, pairs, DefaultTimeout)
		require.ErrorIs(t, err, kv.ErrInvalid)
	}
	requirePairs(t, client, nil)
}

func TestChunksAreDividedByTheirCost(t *testing.T) {
	rows, entries := verifiedChunk{Chunk: Chunk{DataBytes: 900, PairCount: 1}}, verifiedChunk{Chunk: Chunk{DataBytes: 900, PairCount: 21}}
	chunks := slices.Concat(slices.Repeat([]verifiedChunk{rows}, 6), slices.Repeat([]verifiedChunk{entries}, 4))
	assert.Equal(t, [][]verifiedChunk{chunks[:6], chunks[6:8], chunks[8:]}, divideChunks(chunks, 3))
	assert.Equal(t, [][]verifiedChunk{chunks[:3]}, divideChunks(chunks[:3], 3))
	assert.Empty(t, divideChunks(nil, 3))
}
