package integration

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/wire"
)

func TestManualSplitIsKeptOrRefused(t *testing.T) {
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.Merges - 1, clusterversion.Merges} {
		c := startClusterWithVersion(t, version)
		_, splitErr := c.runAdminCommand("region", "split", "--key", hex.EncodeToString(getKey("m")))
		status, err := c.client.GetStatus(testTimeout)
		require.NoError(t, err)
		index := slices.IndexFunc(status.Regions, func(report *wire.RegionReport) bool { return bytes.Equal(report.Region.Start, getKey("m")) })
		if version < clusterversion.Merges {
			require.ErrorContains(t, splitErr, "finish the upgrade first")
			require.Equal(t, -1, index)
			continue
		}
		require.NoError(t, splitErr)
		require.True(t, status.Regions[index].HasManualStart)
	}
}
