package backup

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEmptyMarkerIsAwaitedBeforeItIsReplaced(t *testing.T) {
	const otherMarker = "{\"clusterId\":\"0000000000000002\"}\n"
	for _, isInterrupted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			path := t.TempDir()
			markerPath := filepath.Join(path, archiveMarkerName)
			require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
			b := &continuousBackup{location: directory(path), identity: archiveIdentity{ClusterID: 1}}
			result := make(chan error)
			go func() { result <- b.claimLocation(t.Context()) }()
			time.Sleep(maxMarkerCreationTime/2 + retryDelay/2)
			if isInterrupted {
				require.NoError(t, <-result)
				require.NoError(t, b.claimLocation(t.Context()))
				return
			}
			require.NoError(t, os.WriteFile(markerPath, []byte(otherMarker), 0o600))
			require.ErrorContains(t, <-result, "another cluster")
		})
	}
}
