//go:build rollingupgrade

package integration

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/tools/localcluster"
)

var memoryMebibytes = flag.Int("memory-mebibytes", 1024, "the --memory of each process of TestMemoryBudget")

const (
	notesSchema = `
		import { defineSchema, defineTable, v } from "readset/server";
		export default defineSchema({
			notes: defineTable({ id: v.number(), shard: v.number(), text: v.string() }).primaryKey(["id"]).index("by_shard", ["shard"])%s,
		});`
	notesModule = `
		import { action, query, mutation, v } from "readset/server";
		export const put = mutation({ args: { id: v.number(), texts: v.array(v.string()) }, handler: async ({ db }, { id, texts }) => {
			for (const text of texts) await db.delete("notes", id), await db.insert("notes", { id, shard: id++ %% 1000, text });
		}});
		const readPage = (db, id, count) => db.query("notes").withIndex("primary", (q) => q.gte("id", id)).take(count);
		export const list = query({ args: { id: v.number() }, handler: ({ db }, { id }) => readPage(db, id, 20) });
		export const listShared = query({ args: { id: v.number() }, handler: (ctx, { id }) => ctx.runQuery("notes:list", { id }) });
		export const scan = query({ args: { id: v.number() }, handler: async ({ db }, { id }) => (await readPage(db, id, 5000)).length });
		export const listAll = query({ args: { index: v.string() }, handler: ({ db }, { index }) => db.query("notes").withIndex(index).collect() });
		export const move = mutation({ args: { id: v.number() }, handler: async ({ db }, { id }) => {
			for (const note of await readPage(db, id, 50)) await db.patch("notes", note.id, { shard: Math.floor(1000 * Math.random()) });
		}});
		export const audit = query({ args: { shard: v.number() }, handler: async ({ db }, { shard }) => {
			const notes = db.query("notes"), select = (q) => q.eq("shard", shard), rows = await notes.withIndex("by_shard", select).collect();
			return [await notes.withAggregateIndex("per_shard").count(), (await notes.withIndex("by_shard_text", select).collect()).length - rows.length,
				await notes.withAggregateIndex("per_shard", select).sum("id") - rows.reduce((sum, row) => sum + row.id, 0)];
		}});
		export const rewrite = mutation({ args: { id: v.number() }, handler: async ({ db }, { id }) => {
			await Promise.all((await readPage(db, id, 5000)).map((note) => db.patch("notes", note.id, { text: note.text.slice(1) + note.text[0] })));
		}});
		export const download = query({ args: { id: v.number() }, handler: ({ db }, { id }) => readPage(db, id, 5000) });
		export const report = action({ args: { id: v.number() }, handler: (ctx, { id }) => "x".repeat(12 << 20) + id });
		export const getVersion = query(() => %d);`
	notesBatchSize = 500
)

// notesCluster has one server, and a table of incompressible rows.
type notesCluster struct {
	*testCluster
	connection          *client.Client
	rowCount, textBytes int
}

func startNotesCluster(t *testing.T, options localcluster.Options, rowCount, textBytes int) *notesCluster {
	options.StorageNodeCount, options.ServerCount = 3, 1
	c := &notesCluster{testCluster: startCluster(t, options), rowCount: rowCount, textBytes: textBytes}
	c.connection = c.connect()
	_, err := c.deployNotes("", 1)
	require.NoError(t, err)
	var loaders errgroup.Group
	loaders.SetLimit(4)
	for id := 0; id < rowCount; id += notesBatchSize {
		loaders.Go(func() error { return c.putNotes(t.Context(), id, notesBatchSize) })
	}
	require.NoError(t, loaders.Wait())
	return c
}

func (c *notesCluster) connect() *client.Client {
	connection, err := client.New(client.Options{URLs: c.GetURLs()})
	require.NoError(c.t, err)
	c.t.Cleanup(connection.Close)
	return connection
}

func (c *notesCluster) deployNotes(addedIndexes string, version int) (string, error) {
	directory := c.t.TempDir()
	for name, source := range map[string]string{"schema.ts": fmt.Sprintf(notesSchema, addedIndexes), "notes.ts": fmt.Sprintf(notesModule, version)} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	return runCommand(c.t, "deploy", "--app", directory, "--url", c.GetURLs()[0])
}

func (c *notesCluster) putNotes(ctx context.Context, id, count int) error {
	texts, random := make([]string, count), make([]byte, c.textBytes*3/4)
	for index := range texts {
		_, _ = rand.Read(random)
		texts[index] = base64.StdEncoding.EncodeToString(random)
	}
	_, err := c.connection.Mutate(ctx, "notes:put", map[string]any{"id": id, "texts": texts})
	return err
}

func (c *notesCluster) drawID() map[string]int {
	return map[string]int{"id": mathrand.IntN(c.rowCount)}
}

func readPeakMebibytes(t *testing.T, node *localcluster.Node) int {
	process, err := procfs.NewProc(node.PID)
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	return int(status.VmHWM >> 20)
}

// Each process has the largest cache that the manual recommends, and the table is larger than its whole budget.
func TestMemoryBudget(t *testing.T) {
	const textBytes = 2000
	budget, cache := fmt.Sprint(*memoryMebibytes, "MiB"), fmt.Sprint(*memoryMebibytes/2, "MiB")
	c := startNotesCluster(t, localcluster.Options{
		StorageArguments: []string{"--memory", budget, "--cache-size", cache},
		ServerArguments:  []string{"--memory", budget, "--cache-size", fmt.Sprint(*memoryMebibytes/4, "MiB")},
	}, *memoryMebibytes<<20*5/4/textBytes, textBytes)
	c.checkPeaks("import")
	for range *memoryMebibytes {
		_, err := c.connection.Subscribe("notes:listShared", c.drawID(), func(client.Update) {})
		require.NoError(t, err)
	}
	var (
		load      errgroup.Group
		isDone    atomic.Bool
		scanCount atomic.Int64
	)
	for workerIndex := range 32 {
		connection := c.connect()
		load.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				if workerIndex%2 == 0 {
					err = c.putNotes(t.Context(), mathrand.IntN(c.rowCount), 1)
				} else if _, err = connection.Query(t.Context(), "notes:scan", c.drawID()); err == nil {
					scanCount.Add(1)
				}
			}
			return err
		})
	}
	for deadline := time.Now().Add(largeTimeout / 6); scanCount.Load() < int64(c.rowCount/5000) && time.Now().Before(deadline); { // until the caches are full
		time.Sleep(time.Second)
	}
	c.checkPeaks("load")
	_, backupErr := c.runAdminCommand("backup", filepath.Join(t.TempDir(), "backup"))
	isDone.Store(true)
	require.NoError(t, load.Wait())
	require.NoError(t, backupErr)
	require.GreaterOrEqual(t, scanCount.Load(), int64(c.rowCount/5000))
	c.checkPeaks("backup")
	c.runLargeCallsBesideBulkJobs()
	c.checkPeaks("large calls")
}

// runLargeCallsBesideBulkJobs sends mutations, queries and actions of 10 MB each, to clients that read their replies late, during an
// index build, an export and a backup.
func (c *notesCluster) runLargeCallsBesideBulkJobs() {
	var (
		calls, jobs   errgroup.Group
		isDone        atomic.Bool
		mutex         sync.Mutex
		outcomeCounts = map[string]int{}
	)
	for call, callerCount := range map[[2]string]int{{"mutation", "rewrite"}: 64, {"query", "download"}: 16, {"action", "report"}: 16} {
		for range callerCount {
			calls.Go(func() error {
				for ; !isDone.Load(); time.Sleep(2 * time.Second) {
					body := fmt.Sprintf(`{"function":"notes:%s","args":{"id":%d}}`, call[1], mathrand.IntN(c.rowCount-5000))
					response, err := http.Post(c.GetURLs()[0]+"/v1/"+call[0], "application/json", strings.NewReader(body))
					if err != nil {
						return err
					}
					time.Sleep(2 * time.Second)
					var reply struct{ Error struct{ Code string } }
					if err := errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close()); err != nil {
						return err
					}
					mutex.Lock()
					outcomeCounts[call[0]+" "+cmp.Or(reply.Error.Code, "ok")]++
					mutex.Unlock()
				}
				return nil
			})
		}
	}
	startJob := func(name string, run func() (string, error)) {
		jobs.Go(func() error {
			_, err := run()
			c.t.Logf("%s %s has ended: %v", time.Now().Format(time.TimeOnly), name, err)
			return err
		})
	}
	startJob("index build", func() (string, error) { return c.deployNotes(`.index("by_shard_id", ["shard", "id"])`, 2) })
	startJob("export", func() (string, error) {
		return runCommand(c.t, "export", "--table", "notes", "--output", filepath.Join(c.t.TempDir(), "notes.jsonl"), "--url", c.GetURLs()[0])
	})
	startJob("backup", func() (string, error) { return c.runAdminCommand("backup", filepath.Join(c.t.TempDir(), "backup")) })
	jobErr := jobs.Wait()
	isDone.Store(true)
	assert.NoError(c.t, errors.Join(jobErr, calls.Wait()))
	c.t.Logf("outcomes: %v", outcomeCounts)
	assert.Positive(c.t, outcomeCounts["mutation overloaded"])
	_, err := c.connect().Mutate(c.t.Context(), "notes:rewrite", map[string]int{"id": 0})
	assert.NoError(c.t, err, "a large mutation after the load")
}

func (c *notesCluster) checkPeaks(phase string) {
	var peaks []int
	for _, node := range slices.Concat(c.StorageNodes, c.Servers) {
		peaks = append(peaks, readPeakMebibytes(c.t, node))
	}
	c.t.Logf("%s %s: peak MiB of the stores and the server %v", time.Now().Format(time.TimeOnly), phase, peaks)
	assert.LessOrEqual(c.t, slices.Max(peaks), *memoryMebibytes)
}

func TestOversizedResultCostsOnlyItsCaller(t *testing.T) {
	c := startNotesCluster(t, localcluster.Options{ServerArguments: []string{"--memory", "4GiB"}}, 500_000, 180)
	for _, index := range []string{"primary", "by_shard"} {
		c.Servers[0].Kill() // for a cold cache
		require.NoError(t, c.Servers[0].Start())
		require.NoError(t, c.Servers[0].WaitUntilReady(t.Context()))
		caller, bystander := c.connect(), c.connect()
		_, err := bystander.Query(t.Context(), "notes:list", c.drawID())
		require.NoError(t, err)
		failures, startTime := make(chan error, 1), time.Now()
		go func() {
			_, err := caller.Query(t.Context(), "notes:listAll", map[string]string{"index": index})
			failures <- err
		}()
		var slowest time.Duration
		for ; len(failures) == 0; time.Sleep(5 * time.Millisecond) {
			sendTime := time.Now()
			_, err := bystander.Query(t.Context(), "notes:list", c.drawID())
			require.NoError(t, err)
			slowest = max(slowest, time.Since(sendTime))
		}
		failure := <-failures
		require.ErrorContains(t, failure, "limit_exceeded")
		t.Logf("%s: %q after %.1f s; slowest other query %v; server at most %d MiB", index, failure, time.Since(startTime).Seconds(),
			slowest.Round(time.Millisecond), readPeakMebibytes(t, c.Servers[0]))
	}
}

func TestHotfixDuringALargeIndexBuild(t *testing.T) {
	const addedIndex = `.searchIndex("by_text", { searchField: "text" })`
	c := startNotesCluster(t, localcluster.Options{}, 200_000, 180)
	var first errgroup.Group
	first.Go(func() error { _, err := c.deployNotes(addedIndex, 2); return err })
	time.Sleep(2 * time.Second)
	for version, indexes := range []string{addedIndex, ""} {
		startTime := time.Now()
		output, err := c.deployNotes(indexes, 3+version)
		require.NoError(t, err)
		require.Contains(t, output, "notes.by_text is still being built")
		result, err := c.connection.Query(t.Context(), "notes:getVersion", nil)
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(3+version), string(result.Value))
		t.Logf("live after %v", time.Since(startTime))
	}
	require.ErrorContains(t, first.Wait(), "a later deploy replaced the code")
}

// The writes last long enough for both slots of the aggregate index to advance.
func TestParallelBuildAndTotalsStayExactThroughCrashes(t *testing.T) {
	const addedIndexes = `.index("by_shard_text", ["shard", "text"]).aggregateIndex("per_shard", ["shard"], { sum: ["id"] })`
	c := startNotesCluster(t, localcluster.Options{}, 100_000, 180)
	var (
		tasks     errgroup.Group
		isDone    atomic.Bool
		moveCount atomic.Int64
	)
	defer func() { isDone.Store(true); assert.NoError(t, tasks.Wait()) }()
	for range 2 {
		tasks.Go(func() (err error) {
			for ; err == nil && !isDone.Load(); moveCount.Add(1) {
				_, err = c.connection.Mutate(t.Context(), "notes:move", c.drawID())
			}
			return err
		})
	}
	crash := func(node *localcluster.Node) {
		node.Kill()
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
	tasks.Go(func() error { _, _ = c.deployNotes(addedIndexes, 2); return nil }) // its server dies
	for _, node := range []*localcluster.Node{c.StorageNodes[0], c.Servers[0]} {
		time.Sleep(1500 * time.Millisecond)
		crash(node)
	}
	output, err := c.deployNotes(addedIndexes, 2)
	require.NoError(t, err)
	t.Log(output)
	auditCount := 0
	for _, node := range []*localcluster.Node{c.StorageNodes[1], c.StorageNodes[2], c.Servers[0], c.StorageNodes[0]} {
		for endTime := time.Now().Add(aggregate.SlotPeriod); time.Now().Before(endTime); auditCount++ {
			result, err := c.connection.Query(t.Context(), "notes:audit", map[string]int{"shard": auditCount % 1000})
			require.NoError(t, err)
			require.JSONEq(t, fmt.Sprintf("[%d,0,0]", c.rowCount), string(result.Value))
		}
		crash(node)
	}
	tables, err := catalog.ReadSchema(c.client)
	require.NoError(t, err)
	slots := kv.Span{Start: tables.ListAggregates()[0].GetSlotKey(0), End: tables.ListAggregates()[0].GetSlotKey(aggregate.SlotCount)}
	stored, err := c.client.Read(c.client.GetNewestStamp(), []kv.ReadRange{{Span: slots}}, testTimeout)
	require.NoError(t, err)
	require.Len(t, stored[0].Pairs, aggregate.SlotCount)
	t.Logf("%d audits beside %d mutations of 50 rows", auditCount, moveCount.Load())
}
