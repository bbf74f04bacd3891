package backup

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/server/keyspace"
)

// beginExtension activates a catalog version that extends rows, and returns a row that awaits the rewrite.
func beginExtension(t *testing.T, client *kvclient.Client) (extensionTime kv.Timestamp, awaiting kv.Pair) {
	extensionTime = commitPairs(t, client, newRow("live"))
	newExpiredRow := func(id byte, expiry kv.Timestamp) kv.Pair {
		return kv.Pair{Key: []byte{kv.TablePrefix, id}, Value: kv.AddExpiry([]byte("row"), expiry)}
	}
	awaiting = newExpiredRow(2, extensionTime+1)
	catalogRecord := kv.Pair{
		Key:   binary.BigEndian.AppendUint64(keyspace.CatalogVersions.NewKey(), extensionTime),
		Value: fmt.Appendf(nil, `{"formatVersion":6,"previousVersion":0,"staleExpiries":{"primaryIds":[1],"extensionTimes":{"1":%d}}}`, extensionTime),
	}
	commitPairs(t, client, catalogRecord, awaiting, newExpiredRow(3, extensionTime))
	require.NoError(t, client.GuardClock(DefaultTimeout))
	require.NoError(t, client.ActivateCatalog(0, extensionTime, extensionTime, DefaultTimeout))
	return extensionTime, awaiting
}

// listUnboundedProtections returns the timestamps of the protections that never expire.
func listUnboundedProtections(t *testing.T, client *kvclient.Client) (timestamps []kv.Timestamp) {
	status, err := client.GetStatus(DefaultTimeout)
	require.NoError(t, err)
	for _, protection := range status.Info.SnapshotProtections {
		if protection.Expiry == math.MaxUint64 {
			timestamps = append(timestamps, protection.Timestamp)
		}
	}
	return timestamps
}

func TestBackupKeepsTheRowsThatAwaitALongerLifetime(t *testing.T) {
	t.Parallel()
	source, location := startEmptyCluster(t), directory(t.TempDir())
	extensionTime, awaiting := beginExtension(t, source)
	_, err := Create(t.Context(), source, location, Options{})
	require.NoError(t, err)

	target := restoreIntoNewCluster(t, location)
	stamp, err := target.GetFreshStamp(DefaultTimeout)
	require.NoError(t, err)
	results, err := target.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: awaiting.Key, End: kv.MaxKey}, IncludesExpired: true}}, DefaultTimeout)
	require.NoError(t, err)
	require.Equal(t, []kv.Pair{awaiting}, results[0].Pairs)
	require.Equal(t, []kv.Timestamp{extensionTime}, listUnboundedProtections(t, target))

	require.NoError(t, target.ActivateCatalog(extensionTime, stamp.Timestamp, 0, DefaultTimeout))
	require.Empty(t, listUnboundedProtections(t, target), "the version that ends the rewrite retains nothing")
}

func TestRestoreOfALogKeepsTheRowsOfAnExtensionAfterItsFullBackup(t *testing.T) {
	t.Parallel()
	source, location := startEmptyCluster(t), directory(t.TempDir())
	b := startSteppedBackup(t, source, location)
	extensionTime, _ := beginExtension(t, source)
	options := Options{Time: fmt.Sprint(b.logPairs(newRow("later"))), VariablesKey: archiveKey, AllowsRepeatedRequests: true, RemovalPause: time.Second}

	target := startEmptyCluster(t)
	_, err := Restore(t.Context(), target, location, options)
	require.NoError(t, err)
	require.Equal(t, []kv.Timestamp{extensionTime}, listUnboundedProtections(t, target))
}
