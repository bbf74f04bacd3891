package integration

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/tools/localcluster"
)

const noteTables = `import { defineSchema, defineTable, v } from "readset/server";
	export default defineSchema({ notes: defineTable({ text: v.string() }), %s });`

// restoreSingleBackup returns a cluster with one server, and the output of the restore.
func restoreSingleBackup(t *testing.T, source *testCluster) (*localcluster.Cluster, string) {
	directory, options := t.TempDir(), localcluster.Options{DataDirectory: t.TempDir(), StorageNodeCount: 1}
	source.requireAdminCommand("backup", directory)
	empty := startClusterInDirectory(t, options)
	output, err := runCommand(t, "restore", directory, "--join", empty.GetStorageAddresses()[0])
	require.NoError(t, err)
	empty.Stop()
	options.ServerCount = 1
	return startClusterInDirectory(t, options), output
}

// readFirstChange returns the first line of a change stream, or its refusal.
func readFirstChange(t *testing.T, cluster *localcluster.Cluster, parameters url.Values) (line bulk.ChangeLine) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Servers[0].URL+bulk.ChangesPath+"?"+parameters.Encode(), nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, _ := bufio.NewReader(response.Body).ReadBytes('\n') // a refusal may lack the line break
	require.NoError(t, json.Unmarshal(text, &line))
	return line
}

func TestRestoredClusterRefusesThePositionsOfItsOriginal(t *testing.T) {
	t.Parallel()
	source := startCluster(t, localcluster.Options{StorageNodeCount: 1, ServerCount: 1})
	deployModules(t, source.GetURLs()[0], map[string]string{"schema.ts": fmt.Sprintf(noteTables, "")})
	target, _ := restoreSingleBackup(t, source)
	own, original := readFirstChange(t, target, nil), readFirstChange(t, source.Cluster, nil)
	waitUntil(t, "the restored cluster has passed the position", func() bool { return readFirstChange(t, target, nil).Resolved > original.Resolved })

	_, err := runServerCommand(t, target, "changes", "--from", fmt.Sprint(original.Resolved), "--cluster", original.Cluster)
	require.ErrorContains(t, err, "belongs to cluster")
	_, err = runServerCommand(t, target, "changes", "--from", fmt.Sprint(original.Resolved))
	require.ErrorContains(t, err, "may belong to its original")
	require.Nil(t, readFirstChange(t, target, url.Values{"from": {fmt.Sprint(own.Resolved)}, "cluster": {own.Cluster}}).Error)
	require.Nil(t, readFirstChange(t, source.Cluster, url.Values{"from": {fmt.Sprint(original.Resolved)}}).Error)
}

func TestStreamResumesAfterOneOfItsTablesIsDropped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 1, ServerCount: 1})
	deployModules(t, c.GetURLs()[0], map[string]string{"schema.ts": fmt.Sprintf(noteTables, "drafts: defineTable({})")})
	before := fmt.Sprint(readFirstChange(t, c.Cluster, nil).Resolved)
	deployModules(t, c.GetURLs()[0], map[string]string{"schema.ts": fmt.Sprintf(noteTables, "")}, "--allow-breaking")
	after, tables := fmt.Sprint(readFirstChange(t, c.Cluster, nil).Resolved), []string{"notes", "drafts"}
	require.Nil(t, readFirstChange(t, c.Cluster, url.Values{"table": tables, "from": {before}}).Error)
	require.Nil(t, readFirstChange(t, c.Cluster, url.Values{"table": tables, "from": {after}, bulk.ResumedParameter: {"true"}}).Error)
	require.ErrorContains(t, readFirstChange(t, c.Cluster, url.Values{"table": tables, "from": {after}}).Error, `no table "drafts"`)
}

func TestRestoredClusterRunsScheduledActionsOnlyAfterResume(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer service.Close()
	source := startCluster(t, localcluster.Options{StorageNodeCount: 1, ServerCount: 1})
	deployModules(t, source.GetURLs()[0], map[string]string{"schema.ts": fmt.Sprintf(noteTables, ""), "hooks.ts": fmt.Sprintf(`import { internalAction, mutation } from "readset/server";
		export const send = internalAction(async () => void (await fetch(%q)));
		export const schedule = mutation((ctx) => ctx.scheduler.runAfter(0, "hooks:send", {}));`, service.URL)})
	target, output := restoreSingleBackup(t, source)
	require.Contains(t, output, "readset job resume")

	_, err := runServerCommand(t, target, "run", "hooks:schedule")
	require.NoError(t, err)
	waitUntil(t, "the server holds the job, or has run it", func() bool {
		log, err := os.ReadFile(target.Servers[0].LogFile)
		return err == nil && strings.Contains(string(log), "have been paused since the restore") || requestCount.Load() > 0
	})
	require.Zero(t, requestCount.Load())
	_, err = runServerCommand(t, target, "job", "resume")
	require.NoError(t, err)
	waitUntil(t, "the action has run", func() bool { return requestCount.Load() > 0 })
}

func startClusterWithVersion(t *testing.T, version clusterversion.Version) *testCluster {
	return startCluster(t, localcluster.Options{StorageNodeCount: 1, StorageArguments: []string{"--max-cluster-version", fmt.Sprint(version)}})
}

func TestBackupOfAnAppNeedsTheClusterVersionOfItsSource(t *testing.T) {
	t.Parallel()
	source, directory := startClusterWithVersion(t, clusterversion.Latest), t.TempDir()
	require.NoError(t, source.client.ActivateCatalog(0, 1, 0, testTimeout))
	source.requireAdminCommand("backup", directory)
	_, err := startClusterWithVersion(t, clusterversion.Latest-1).runAdminCommand("restore", directory)
	require.ErrorContains(t, err, fmt.Sprint("the backup needs cluster version ", clusterversion.Latest))
}

func TestRestoreForServersThatCannotPauseLeavesNoPause(t *testing.T) {
	t.Parallel()
	_, directory := createSmallBackup(t)
	target := startClusterWithVersion(t, clusterversion.BulkJobs)
	require.Contains(t, target.requireAdminCommand("restore", directory), "cannot pause scheduled actions")
	stored, err := kv.ReadValue(target.client, target.getFreshStamp(), keyspace.PausedActionsKey, testTimeout)
	require.NoError(t, err)
	require.Nil(t, stored)
}

func TestEndedStreamsBlockNoBackupAtAnyClusterVersion(t *testing.T) {
	t.Parallel()
	const holdCount = 130 // over half of the table
	for _, version := range []clusterversion.Version{clusterversion.BulkJobs, clusterversion.Latest} {
		c := startCluster(t, localcluster.Options{StorageNodeCount: 1, ServerCount: 1, StorageArguments: []string{"--max-cluster-version", fmt.Sprint(version)}})
		deployModules(t, c.GetURLs()[0], map[string]string{"schema.ts": fmt.Sprintf(noteTables, "")})
		addHolds := func(firstID uint64) { // as the streams of killed servers leave them
			now := c.getFreshStamp().Timestamp
			for id := range uint64(holdCount) {
				hold := changelog.Hold{Protector: c.client, ID: firstID + id, Margin: bulk.ResumeMargin}
				require.NoError(t, hold.Advance(now, testTimeout))
			}
		}
		addHolds(1)
		waitUntil(t, "a new stream has compacted the holds, if storage cannot merge them", func() bool {
			time.Sleep(time.Second) // in which the server learns of them
			require.Nil(t, readFirstChange(t, c.Cluster, nil).Error)
			status, err := c.client.GetStatus(testTimeout)
			require.NoError(t, err)
			return version == clusterversion.Latest || len(status.Info.SnapshotProtections) < holdCount/2
		})
		addHolds(1 + holdCount)
		c.requireAdminCommand("backup", t.TempDir())
	}
}
