package integration

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/testing/knownissue"
	"github.com/readset/readset/internal/tools/localcluster"
)

func TestKnownIssueManualSplitBelowTheVersionOfMergesIsNotKept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 1, StorageArguments: []string{"--max-cluster-version", fmt.Sprint(clusterversion.Merges - 1)}})
	c.splitRegions("m")
	var violation error
	waitUntil(t, "the new region is listed", func() bool {
		status, err := c.client.GetStatus(testTimeout)
		require.NoError(t, err)
		for _, report := range status.Regions {
			if bytes.Equal(report.Region.Start, getKey("m")) {
				if !report.HasManualStart {
					violation = errors.New("the split succeeded, but is not recorded as manual")
				}
				return true
			}
		}
		return false
	})
	knownissue.ExpectFailure(t, violation)
}
