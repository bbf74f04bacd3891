package integration

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
	"github.com/readset/readset/internal/tools/localcluster"
)

var changeRoundCount = flag.Int("change-rounds", 4, "rounds of faults in TestStreamAndLogEqualTheHistoryUnderFaults")

const (
	cellsSchema = `
		import { defineSchema, defineTable, v } from "readset/server";
		export default defineSchema({ cells: defineTable({ id: v.number(), count: v.number() %s }).primaryKey(["id"]) %s });`
	// A mutation writes two distant rows, which splits then separate. A count that is a multiple of 5 deletes the first. All mutations
	// also read and write the row 2000, so they commit in groups.
	cellsModule = `
		import { mutation, v } from "readset/server";
		export const write = mutation({
			args: { id: v.number(), count: v.number() },
			handler: async ({ db }, { id, count }) => {
				await db.delete("cells", 2000);
				await db.insert("cells", { id: 2000, count });
				await db.delete("cells", id);
				await db.delete("cells", 1000 + id);
				if (count %% 5 !== 0) await db.insert("cells", { id, count });
				await db.insert("cells", { id: 1000 + id, count, %s });
			},
		});`
	cellWriterCount, cellsPerWriter = 8, 12
)

// cells maps the id of each row to its count.
type cells map[int]int

func (c cells) addRow(t *testing.T, text []byte) {
	var row struct{ ID, Count int }
	require.NoError(t, json.Unmarshal(text, &row))
	c[row.ID] = row.Count
}

// cellHistory is the acknowledged mutations.
type cellHistory struct {
	mutex  sync.Mutex
	writes []cellWrite
}

type cellWrite struct {
	timestamp kv.Timestamp
	id, count int
}

func (h *cellHistory) runWriter(writing context.Context, t *testing.T, connection *client.Client, writerIndex int) {
	for count := 1; writing.Err() == nil; count++ {
		id := writerIndex*cellsPerWriter + rand.IntN(cellsPerWriter)
		result, err := connection.Mutate(t.Context(), "cells:write", map[string]int{"id": id, "count": count})
		if !assert.NoError(t, err) {
			return
		}
		h.mutex.Lock()
		h.writes = append(h.writes, cellWrite{result.Timestamp, id, count})
		h.mutex.Unlock()
		time.Sleep(5 * time.Millisecond)
	}
}

func (h *cellHistory) waitForWrites(t *testing.T) {
	countWrites := func() int {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return len(h.writes)
	}
	minCount := countWrites() + 100
	waitUntil(t, "more mutations have committed", func() bool { return countWrites() >= minCount })
}

// computeState requires sorted writes.
func (h *cellHistory) computeState(timestamp kv.Timestamp) cells {
	state := cells{}
	for _, write := range h.writes {
		if write.timestamp > timestamp {
			break
		}
		state[write.id], state[1000+write.id], state[2000] = write.count, write.count, write.count
		if write.count%5 == 0 {
			delete(state, write.id)
		}
	}
	return state
}

// streamConsumer applies the lines of `readset changes`, and can be killed and started again.
type streamConsumer struct {
	t       *testing.T
	mutex   sync.Mutex
	changes cells // with a count of 0 for a delete
	// timestamps are those of the transactions, and position is that of the last line.
	timestamps []kv.Timestamp
	position   kv.Timestamp
	kill       func()
}

func (s *streamConsumer) getPosition() kv.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.position
}

func (s *streamConsumer) start(url string) {
	arguments := getCommand(s.t, "changes", "--table", "cells", "--url", url)
	if s.position != 0 {
		arguments = append(arguments, "--from", fmt.Sprint(s.position))
	}
	command := exec.CommandContext(s.t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = s.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(s.t, cmp.Or(err, command.Start()))
	var reading sync.WaitGroup
	reading.Go(func() {
		for lines := bufio.NewReader(output); ; {
			line, err := lines.ReadBytes('\n')
			if err != nil {
				return
			}
			s.applyLine(line)
		}
	})
	s.kill = sync.OnceFunc(func() {
		_ = command.Process.Kill()
		reading.Wait()
		_ = command.Wait()
	})
	s.t.Cleanup(s.kill)
}

func (s *streamConsumer) applyLine(text []byte) {
	var line struct {
		Timestamp, Resolved kv.Timestamp
		Changes             []struct {
			Table string
			Key   int
			Row   struct{ Count int }
		}
	}
	assert.NoError(s.t, json.Unmarshal(text, &line))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if line.Resolved == 0 {
		assert.Greater(s.t, line.Timestamp, s.position)
		s.timestamps = append(s.timestamps, line.Timestamp)
	}
	s.position = max(line.Timestamp, line.Resolved)
	for _, change := range line.Changes {
		assert.Equal(s.t, "cells", change.Table)
		s.changes[change.Key] = change.Row.Count
	}
}

func exportCells(t *testing.T, url string, timestamp kv.Timestamp) cells {
	output, err := runCommand(t, "export", "--table", "cells", "--url", url, "--at", fmt.Sprint(timestamp))
	require.NoError(t, err)
	state := cells{}
	for line := range strings.Lines(output) {
		state.addRow(t, []byte(line))
	}
	return state
}

// restoreCells returns the rows of a new cluster after restoreCommand, decoded by its restored schema.
func restoreCells(t *testing.T, restoreCommand []string) cells {
	nodes, err := localcluster.StartInProcess(t.Context(), localcluster.InProcessOptions{DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer func() { require.NoError(t, nodes.Stop()) }()
	_, err = runProgram(t, append(restoreCommand, "--join", nodes.GetStorageAddresses()[0])...)
	require.NoError(t, err)
	store, err := nodes.NewClient(nil)
	require.NoError(t, err)
	defer store.Close()
	restored, err := catalog.ReadSchema(store)
	require.NoError(t, err)
	listPairs := func(index *schema.Index) (pairs []kv.Pair) {
		for span := index.GetSpan(); span.Start != nil; {
			results, err := store.Read(store.GetNewestStamp(), []kv.ReadRange{{Span: span}}, testTimeout)
			require.NoError(t, err)
			pairs, span.Start = append(pairs, results[0].Pairs...), results[0].ResumeKey
		}
		return pairs
	}
	state, table := cells{}, restored.Tables[0]
	for _, pair := range listPairs(table.Primary) {
		text, err := table.AppendRowJSON(nil, pair.Value)
		require.NoError(t, err)
		state.addRow(t, text)
	}
	for _, index := range table.Indexes {
		require.Len(t, listPairs(index), len(state))
	}
	return state
}

func TestStreamAndLogEqualTheHistoryUnderFaults(t *testing.T) {
	t.Parallel()
	const accessKey, secretKey = "test-access-key", "test-secret-key"
	s3Address := startSeaweedFS(t, accessKey, secretKey)
	getS3Command := func(arguments ...string) []string {
		return append([]string{"env", "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "READSET_S3_ENDPOINT=http://" + s3Address}, getCommand(t, arguments...)...)
	}
	// With this retention, only their holds let the consumer and the backups return.
	c := startCluster(t, localcluster.Options{ServerCount: 2, StorageArguments: []string{"--version-retention", "2s"}})
	urls, directory := c.GetURLs(), t.TempDir()
	deployModules(t, urls[0], map[string]string{"schema.ts": fmt.Sprintf(cellsSchema, "", ""), "cells.ts": fmt.Sprintf(cellsModule, "")})
	s3, err := minio.New(s3Address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	waitUntil(t, "the bucket exists", func() bool { return s3.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil })

	locations, backups := []string{directory, "s3://backups/log"}, make([]*exec.Cmd, 2)
	restartBackup := func(index int) {
		if backups[index] != nil {
			require.NoError(t, backups[index].Process.Kill())
			_ = backups[index].Wait()
		}
		backups[index] = startCommand(t, getS3Command("backup", locations[index], "--continuous", "--segment-interval", "200ms", "--join", strings.Join(c.GetStorageAddresses(), ","))...)
	}
	waitUntilRestorable := func(arguments ...string) {
		for _, location := range locations {
			waitUntil(t, location+" can be restored", func() bool {
				_, err := runProgram(t, getS3Command(append([]string{"restore", location, "--verify-only"}, arguments...)...)...)
				return err == nil
			})
		}
	}
	restartBackup(0)
	restartBackup(1)
	var (
		history cellHistory
		writers sync.WaitGroup
	)
	writing, stopWriters := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stopWriters()
	for writerIndex := range cellWriterCount {
		connection := connectClient(t, urls[0])
		writers.Go(func() { history.runWriter(writing, t, connection, writerIndex) })
	}
	history.waitForWrites(t)
	waitUntilRestorable()
	consumer := &streamConsumer{t: t, changes: cells{}}
	consumer.start(urls[1])
	waitUntil(t, "the stream has begun", func() bool { return consumer.getPosition() != 0 })
	consumer.kill()
	start := consumer.position
	consumer.changes, consumer.timestamps = cells{}, nil
	state := exportCells(t, urls[0], start)
	consumer.start(urls[1])

	current, err := catalog.ReadSchema(c.client)
	require.NoError(t, err)
	for round := range *changeRoundCount {
		key := value.NewNumber(float64(rand.IntN(2)*1000 + rand.IntN(cellWriterCount*cellsPerWriter))).AppendKey(current.Tables[0].Primary.Prefix)
		require.NoError(t, c.client.SplitRegions([][]byte{key}, testTimeout))
		restartBackup(round % 2)
		history.waitForWrites(t)
		node := c.StorageNodes[rand.IntN(len(c.StorageNodes))]
		node.Kill()
		if round%2 == 0 {
			consumer.kill()
			history.waitForWrites(t)
			consumer.start(urls[1])
		} else { // the command reconnects by itself
			position := consumer.getPosition()
			waitUntil(t, "the stream has continued", func() bool { return consumer.getPosition() > position })
			c.Servers[1].Kill()
			history.waitForWrites(t)
			require.NoError(t, c.Servers[1].Start())
			require.NoError(t, c.Servers[1].WaitUntilReady(t.Context()))
		}
		require.NoError(t, node.Start())
		if round == 1 {
			deployModules(t, urls[0], map[string]string{
				"schema.ts": fmt.Sprintf(cellsSchema, ", note: v.optional(v.string())", `.index("by_count", ["count"])`), "cells.ts": fmt.Sprintf(cellsModule, `note: "new"`),
			})
		}
		isRequested := false
		waitUntil(t, "the region has merged", func() bool {
			status, err := c.client.GetStatus(testTimeout)
			require.NoError(t, err)
			for _, report := range status.Regions {
				if slices.Equal(report.Region.Start, key) {
					isRequested = true
					return c.client.MergeRegion(report.Region.Id, testTimeout) == nil
				}
			}
			return isRequested
		})
	}
	stopWriters()
	writers.Wait()
	slices.SortFunc(history.writes, func(a, b cellWrite) int { return cmp.Compare(a.timestamp, b.timestamp) })
	writes := slices.DeleteFunc(slices.Clone(history.writes), func(write cellWrite) bool { return write.timestamp <= start })
	end := writes[len(writes)-1].timestamp

	waitUntil(t, "the stream has every commit", func() bool { return consumer.getPosition() >= end })
	consumer.kill()
	require.Len(t, consumer.timestamps, len(writes))
	for index, write := range writes {
		require.Equal(t, write.timestamp, consumer.timestamps[index])
	}
	maps.Copy(state, consumer.changes)
	maps.DeleteFunc(state, func(_, count int) bool { return count == 0 })
	require.Equal(t, history.computeState(end), state)
	require.Equal(t, exportCells(t, urls[0], end), state)

	var groupTimestamps []kv.Timestamp // of the mutations that another of their group follows
	for index, write := range writes[1:] {
		if writes[index].timestamp+1 == write.timestamp {
			groupTimestamps = append(groupTimestamps, writes[index].timestamp)
		}
	}
	require.NotEmpty(t, groupTimestamps)
	require.Equal(t, history.computeState(slices.Max(groupTimestamps)), exportCells(t, urls[0], slices.Max(groupTimestamps)))

	waitUntilRestorable("--at", fmt.Sprint(end))
	for index := range 10 {
		timestamp := writes[rand.IntN(len(writes))].timestamp - kv.Timestamp(rand.IntN(2))
		if index >= 6 {
			timestamp = groupTimestamps[rand.IntN(len(groupTimestamps))]
		}
		restored := restoreCells(t, getS3Command("restore", locations[index%2], "--at", fmt.Sprint(timestamp)))
		require.Equal(t, history.computeState(timestamp), restored, "at %d", timestamp)
	}
	require.NoError(t, backups[0].Process.Kill())
	requireDamageIsNamed(t, directory, end)
	t.Logf("checked %d commits", len(writes))
}

// requireDamageIsNamed damages, and then removes, a segment that a restore to end needs, and that another follows.
func requireDamageIsNamed(t *testing.T, directory string, end kv.Timestamp) {
	paths, err := filepath.Glob(filepath.Join(directory, "log-*.segment"))
	require.NoError(t, err)
	getFrom := func(path string) string { return strings.Split(filepath.Base(path), "-")[1] }
	paths = slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() == 0 || getFrom(path) >= strconv.FormatUint(end, 10)
	})
	path := paths[len(paths)-2]
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[len(contents)-1] ^= 1
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	for _, problem := range []string{" does not match its checksum", " is missing"} {
		_, err := runCommand(t, "restore", directory, "--verify-only", "--at", fmt.Sprint(end))
		require.ErrorContains(t, err, filepath.Base(path)+problem)
		require.ErrorContains(t, err, "can be restored is "+getFrom(path))
		_ = os.Remove(path)
	}
	_, err = runCommand(t, "restore", directory, "--verify-only", "--at", getFrom(path))
	require.NoError(t, err)
}

func TestStreamThatIsTooFarBehindFailsAndHoldsNoVersions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 1, ServerCount: 1, StorageArguments: []string{"--version-retention", "1s"}})
	url := c.GetURLs()[0]
	deployModules(t, url, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ notes: defineTable({ id: v.number(), text: v.string() }).primaryKey(["id"]) });`,
		"notes.ts": `import { mutation } from "readset/server";
			export const write = mutation(async (ctx) => {
				if (await ctx.db.get("notes", 1)) await ctx.db.delete("notes", 1);
				await ctx.db.insert("notes", { id: 1, text: String(Date.now()).repeat(10_000) });
			});`,
	})
	waitUntilCollected := func() string {
		timestamp := fmt.Sprint(time.Now().UnixMicro())
		waitUntil(t, "storage has collected the versions of "+timestamp, func() bool {
			_, err := runCommand(t, "run", "notes:write", "--url", url)
			require.NoError(t, err)
			_, err = runCommand(t, "export", "--table", "notes", "--at", timestamp, "--url", url)
			return err != nil && strings.Contains(err.Error(), "no longer keeps")
		})
		return timestamp
	}
	_, err := runCommand(t, "changes", "--from", waitUntilCollected(), "--url", url)
	require.ErrorContains(t, err, "start again from an export")
	waitUntilCollected()
}
