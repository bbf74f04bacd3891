package bulk_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/servertest"
)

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
