package backup

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

func TestBackupKeepsTheRowsThatAwaitALongerLifetime(t *testing.T) {
	t.Parallel()
	source, location := startEmptyCluster(t), directory(t.TempDir())
	extensionTime := commitPairs(t, source, newRow("live"))
	newExpiredRow := func(id byte, expiry kv.Timestamp) kv.Pair {
		return kv.Pair{Key: []byte{kv.TablePrefix, id}, Value: kv.AddExpiry([]byte("row"), expiry)}
	}
	awaiting := newExpiredRow(2, extensionTime+1)
	catalogRecord := kv.Pair{
		Key:   binary.BigEndian.AppendUint64(keyspace.CatalogVersions.NewKey(), extensionTime),
		Value: fmt.Appendf(nil, `{"formatVersion":6,"staleExpiries":{"primaryIds":[1],"extensionTimes":{"1":%d}}}`, extensionTime),
	}
	commitPairs(t, source, catalogRecord, awaiting, newExpiredRow(3, extensionTime))
	require.NoError(t, source.GuardClock(DefaultTimeout))
	require.NoError(t, source.ActivateCatalog(0, extensionTime, DefaultTimeout))
	_, err := Create(t.Context(), source, location, Options{})
	require.NoError(t, err)

	target := restoreIntoNewCluster(t, location)
	stamp, err := target.GetFreshStamp(DefaultTimeout)
	require.NoError(t, err)
	results, err := target.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: awaiting.Key, End: kv.MaxKey}, IncludesExpired: true}}, DefaultTimeout)
	require.NoError(t, err)
	require.Equal(t, []kv.Pair{awaiting}, results[0].Pairs)
	status, err := target.GetStatus(DefaultTimeout)
	require.NoError(t, err)
	require.Equal(t, extensionTime, status.Info.SnapshotProtections[0].Timestamp)
}
