package integration

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

// featuresDelay is the time from the kill to the start of the new binary, by which the short-lived offers have expired.
const featuresDelay = 2 * time.Minute

// featuresFixture is an extracted feature fixture.
type featuresFixture struct {
	featuresHistory
	t         *testing.T
	directory string
}

func runForEachFeaturesFixture(t *testing.T, test func(t *testing.T, f *featuresFixture)) {
	runForEachZipFile(t, featuresDirectory, func(t *testing.T, release string) {
		f := &featuresFixture{t: t}
		f.directory = extractZipFile(t, filepath.Join(featuresDirectory, release+".zip"), &f.featuresHistory)
		t.Setenv(clockOffsetVariable, time.Until(f.KillTime.Add(featuresDelay)).String())
		t.Setenv("READSET_VARIABLES_KEY", featuresVariablesKey)
		test(t, f)
	})
}

func (f *featuresFixture) openDataDirectory() *localcluster.Cluster {
	return startReleaseCluster(f.t, filepath.Join(f.directory, "cluster"), 1)
}

// restoreArchive returns a new cluster with the state of the continuous backup at timestamp.
func (f *featuresFixture) restoreArchive(t *testing.T, timestamp uint64) *localcluster.Cluster {
	options := localcluster.Options{DataDirectory: t.TempDir(), StorageNodeCount: 1}
	empty := startClusterInDirectory(t, options)
	_, err := runCommand(t, "restore", filepath.Join(f.directory, "archive"), "--at", fmt.Sprint(timestamp), "--join", empty.GetStorageAddresses()[0])
	require.NoError(t, err)
	empty.Stop()
	options.ServerCount = 1
	return startClusterInDirectory(t, options)
}

// runMutation takes the request id from the cluster's clock.
func (f *featuresFixture) runMutation(t *testing.T, socket *syncSocket, function string, arguments object) *releaseReply {
	reply, _, err := socket.call(object{"type": "mutation", "function": function, "args": arguments, "requestId": newRequestID(f.KillTime.Add(featuresDelay))})
	require.NoError(t, err)
	return reply
}

// requireRevision checks every index, the expiry of offers, the variable and the scheduled action.
func (f *featuresFixture) requireRevision(t *testing.T, cluster *localcluster.Cluster, revision int) {
	socket := dialSyncSocket(t, cluster)
	require.JSONEq(t, string(f.States[revision-1].Indexes), string(socket.requireQuery(t, "loads:readIndexes", object{}).Value))
	require.JSONEq(t, "["+strings.Join([]string{"1", "2", "3", "4"}[:revision], ",")+"]", string(socket.requireQuery(t, "loads:listOffers", object{}).Value))
	duplicate := f.runMutation(t, socket, "loads:insertDuplicate", object{})
	require.NotNil(t, duplicate.Error)
	require.Contains(t, duplicate.Error.Message, "by_reference")
	_, keyLength := sendRequest(t, http.MethodPost, cluster.Servers[0].URL+"/v1/action", `{"function":"loads:getKeyLength"}`)
	require.JSONEq(t, fmt.Sprintf(`{"value":%d}`, len(featuresVariable)), keyLength)
	output, err := runServerCommand(t, cluster, "job", "list")
	require.NoError(t, err)
	require.Contains(t, output, "loads:getKeyLength")
}

func TestReleaseIndexesOfEachKindOpen(t *testing.T) {
	runForEachFeaturesFixture(t, func(t *testing.T, f *featuresFixture) {
		cluster := f.openDataDirectory()
		f.requireRevision(t, cluster, len(f.States))

		// The stored entries of every index must be found again to be removed.
		socket := dialSyncSocket(t, cluster)
		waitUntil(t, "the search index has the latest terms", func() bool {
			return strings.Contains(string(socket.requireQuery(t, "loads:search", object{"text": "acme foods"}).Value), "Acme™ Foods")
		})
		f.requireRevision(t, cluster, len(f.States))
		require.Nil(t, f.runMutation(t, socket, "loads:writeLoads", object{"revision": 1}).Error)
		require.JSONEq(t, string(f.States[0].Indexes), string(socket.requireQuery(t, "loads:readIndexes", object{}).Value))
	})
}

func TestReleaseContinuousBackupRestoresEachRevision(t *testing.T) {
	runForEachFeaturesFixture(t, func(t *testing.T, f *featuresFixture) {
		_, err := runCommand(t, "restore", filepath.Join(f.directory, "archive"), "--verify-only")
		require.NoError(t, err)
		for index, state := range f.States {
			t.Run(fmt.Sprint("revision ", index+1), func(t *testing.T) { f.requireRevision(t, f.restoreArchive(t, state.Timestamp), index+1) })
		}
	})
}
