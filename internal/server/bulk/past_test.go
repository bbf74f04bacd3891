package bulk_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/servertest"
)

// skippedStore reports that its timestamps have skipped to skippedTo.
type skippedStore struct {
	kv.Store
	skippedTo atomic.Uint64
}

func (s *skippedStore) GetStatus(time.Duration) (*wire.Status, error) {
	return &wire.Status{SkippedTo: s.skippedTo.Load()}, nil
}

func TestExportRefusesATimeOfDayAtWhichTimestampsWereBehind(t *testing.T) {
	inner := servertest.NewConfig().Store.(*kvtest.Store)
	store := &skippedStore{Store: inner}
	send, _ := startAccounts(t, store)
	exportAt := func(text string) string {
		response, err := send(t.Context(), http.MethodGet, bulk.PastExportPath+"?at="+text, nil)
		require.NoError(t, err)
		defer response.Close()
		body, err := io.ReadAll(response)
		require.NoError(t, err)
		return string(body)
	}
	const advice = "pass a timestamp instead"
	timestamp := store.GetNewestStamp().Timestamp
	timeOfDay := time.UnixMicro(int64(timestamp)).UTC().Format(time.RFC3339Nano)
	require.NotContains(t, exportAt(timeOfDay), advice)
	inner.SetUnconfirmedTime(2 * timestamp)
	require.Contains(t, exportAt(timeOfDay), advice)
	inner.SetUnconfirmedTime(0)
	store.skippedTo.Store(timestamp + 1)
	require.Contains(t, exportAt(timeOfDay), advice)
	require.NotContains(t, exportAt(fmt.Sprint(timestamp)), advice)
}

func TestExportRefusesATimeAtWhichGroupsHadOneVersion(t *testing.T) {
	store := servertest.NewConfig().Store.(*kvtest.Store)
	store.SetClusterVersion(clusterversion.GroupVersions - 1)
	send, _ := startAccounts(t, store)
	exportAt := func(timestamp uint64) string {
		response, err := send(t.Context(), http.MethodGet, fmt.Sprintf("%s?at=%d", bulk.PastExportPath, timestamp), nil)
		require.NoError(t, err)
		defer response.Close()
		body, err := io.ReadAll(response)
		require.NoError(t, err)
		return string(body)
	}
	beforeUpgrade := store.GetNewestStamp().Timestamp
	require.Contains(t, exportAt(beforeUpgrade), "needs cluster version 16")

	store.SetClusterVersion(clusterversion.Latest)
	var startTime uint64
	require.Eventually(t, func() bool {
		startTime, _ = catalog.ReadExactStartTime(store, store.GetNewestStamp())
		return startTime != 0
	}, time.Minute, 10*time.Millisecond)
	require.Contains(t, exportAt(beforeUpgrade), "the upgrade to cluster version 16")
	require.Contains(t, exportAt(startTime-1), "the upgrade to cluster version 16")
	require.Contains(t, exportAt(startTime), original)
}
