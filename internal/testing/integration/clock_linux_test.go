package integration

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

func TestClockStepDuringAStopWithoutARebootAwaitsConfirmation(t *testing.T) {
	t.Parallel()
	offsetPath := filepath.Join(t.TempDir(), "offset")
	c := startCluster(t, localcluster.Options{StorageNodeCount: 1, AdjustCommand: func(_ string, _ int, command []string) []string {
		return slices.Concat([]string{"sh", "-c", clockOffsetVariable + `=$(cat "$0" 2>/dev/null) exec "$@"`, offsetPath}, command)
	}})
	node := c.StorageNodes[0]
	waitUntil(t, "the node has saved its measured time", func() bool {
		c.getFreshStamp()
		text, _ := os.ReadFile(filepath.Join(node.DataDirectory, "measured-time"))
		return len(text) > 0
	})
	node.Kill()
	require.NoError(t, os.WriteFile(offsetPath, []byte("48h"), 0o600))
	require.NoError(t, node.Start())
	waitUntil(t, "the status reports the step", func() bool {
		output, _ := c.runAdminCommand("status")
		return strings.Contains(output, "confirm-clock")
	})
}
