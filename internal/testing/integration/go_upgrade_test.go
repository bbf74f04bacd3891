package integration

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
)

// goVersionVariable makes a child the binary of newVersionApp.
const goVersionVariable = "INTEGRATION_TEST_GO_VERSION"

func newVersionApp(version string) *readset.App {
	app := readset.NewApp()
	app.Version = version
	readset.Query(app, "app:version", func(*readset.QueryContext, struct{}) (string, error) { return version, nil })
	declareIndexedLoads(app)
	declareOffers(app)
	return app
}

func withGoVersion(version string, command []string) []string {
	return append([]string{"env", goVersionVariable + "=" + version, "READSET_DRAIN_DELAY=0s"}, command...)
}

func waitForGoVersion(t *testing.T, url, version string) {
	waitUntil(t, url+" runs version "+version, func() bool {
		_, reply := sendRequest(t, http.MethodPost, url+"/v1/query", `{"function":"app:version","args":{}}`, "Content-Type", "application/json")
		return strings.Contains(reply, `"value":"`+version+`"`)
	})
}

func TestGoUpgradeAndRollback(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up := getCommand(t, "cluster", "up", "--data-dir", directory, "--storage-nodes", "1", "--subscription-servers", "1")
	parent := startCommand(t, withGoVersion("1", up)...)
	nodes := waitForManifest(t, directory, nil)
	oldURL, newAddress := nodes[1].URL, chooseAddresses(t, 1)[0]
	deployVersion := func(version string) error {
		_, err := runCommand(t, "deploy", "--go-version", version, "--url", oldURL)
		return err
	}
	require.ErrorContains(t, deployVersion("2"), `no server is waiting with Go version "2"`)

	t.Run("beside a new server", func(t *testing.T) {
		startCommand(t, withGoVersion("2", append(slices.Clip(nodes[1].Command), "--listen", newAddress))...)
		waitUntil(t, "the new server waits", func() bool {
			_, err := runCommand(t, "deploy", "--go-version", "2", "--url", oldURL, "--dry-run")
			return err == nil
		})
		waitUntil(t, "the new server names the command", func() bool {
			status, reply := sendRequest(t, http.MethodGet, "http://"+newAddress+"/readyz", "")
			require.Equal(t, http.StatusServiceUnavailable, status)
			return strings.Contains(reply, "readset deploy --go-version 2+")
		})
		waitForGoVersion(t, oldURL, "1")
		require.NoError(t, deployVersion("2"))
		waitForGoVersion(t, "http://"+newAddress, "2")
		require.NoError(t, deployVersion("1"))
		waitForGoVersion(t, oldURL, "1")
	})

	require.NoError(t, parent.Process.Signal(syscall.SIGTERM))
	require.NoError(t, parent.Wait())
	startCommand(t, withGoVersion("3", up)...)
	waitForManifest(t, directory, nodes)
	waitForGoVersion(t, oldURL, "3")
}

func TestDevDeploysItsGoVersion(t *testing.T) {
	t.Parallel()
	directory, address := t.TempDir(), chooseAddresses(t, 1)[0]
	for _, version := range []string{"1", "2", "1"} {
		process := startCommand(t, withGoVersion(version, getCommand(t, "dev", "--data-dir", directory, "--listen", address))...)
		waitForGoVersion(t, "http://"+address, version)
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		require.NoError(t, process.Wait())
	}
}
