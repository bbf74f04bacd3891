//go:build releasewriter

package integration

import (
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

var featuresPath = flag.String("features-path", "", "the zip file that TestWriteReleaseFeatures writes")

// TestWriteReleaseFeatures is run by testdata/releases/write.
func TestWriteReleaseFeatures(t *testing.T) {
	root := t.TempDir()
	c, archiveDirectory := startFixtureCluster(t, root), filepath.Join(root, "archive")
	t.Setenv("READSET_VARIABLES_KEY", featuresVariablesKey)
	deployApp(t, c.Cluster, featuresAppDirectory)
	startBackup := func(fullInterval string) *exec.Cmd {
		return startCommand(t, getCommand(t, "backup", archiveDirectory, "--continuous", "--full-interval", fullInterval, "--join", releaseAddress)...)
	}
	waitForFullBackups := func(minCount int) {
		waitUntil(t, "a full backup has finished", func() bool {
			paths, err := filepath.Glob(filepath.Join(archiveDirectory, "full-*-manifest.json"))
			return err == nil && len(paths) >= minCount
		})
	}
	backup := startBackup("24h")
	waitForFullBackups(1)

	arguments := getCommand(t, "env", "set", "SMS_KEY", "--url", c.Servers[0].URL, "--admin-token-file", c.GetPath(localcluster.AdminTokenFile))
	setVariable := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	setVariable.Stdin = strings.NewReader(featuresVariable)
	require.NoError(t, setVariable.Run())
	_, err := runServerCommand(t, c.Cluster, "run", "loads:scheduleAction")
	require.NoError(t, err)

	var history featuresHistory
	socket := dialSyncSocket(t, c.Cluster)
	for revision := 1; revision <= 4; revision++ {
		for _, function := range []string{"loads:writeLoads", "loads:insertOffers"} {
			_, err := runServerCommand(t, c.Cluster, "run", function, fmt.Sprintf(`{"revision":%d}`, revision))
			require.NoError(t, err)
		}
		reply := socket.requireQuery(t, "loads:readIndexes", object{})
		history.States = append(history.States, featuresState{reply.Timestamp, reply.Value})
		waitUntil(t, "the log has the revision", func() bool {
			_, err := runCommand(t, "restore", archiveDirectory, "--verify-only", "--at", fmt.Sprint(reply.Timestamp))
			return err == nil
		})
		if revision == 2 {
			require.NoError(t, backup.Process.Kill())
			backup = startBackup("1s")
			waitForFullBackups(2)
			require.NoError(t, backup.Process.Kill())
			backup = startBackup("24h")
		}
	}
	require.NoError(t, backup.Process.Kill())
	for _, node := range slices.Concat(c.StorageNodes, c.Servers) {
		node.Kill()
	}
	history.KillTime = time.Now()
	contents, err := json.Marshal(history)
	require.NoError(t, err)
	writeFixtureArchive(t, root, contents, *featuresPath)
}
