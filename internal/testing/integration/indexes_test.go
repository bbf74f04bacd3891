package integration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	loadsSchema = `
		import { defineSchema, defineTable, v } from "readset/server";
		export default defineSchema({
			loads: defineTable({ id: v.number(), reference: v.number(), tags: v.array(v.number()), drop: v.object({ zip: v.number() }),
				at: v.optional(v.object({ lat: v.number(), lng: v.number() })), text: v.optional(v.string()) }).primaryKey(["id"])%s,
		});`
	loadsIndexes = `.index("by_reference", ["reference"], { unique: true }).index("by_zip", ["drop.zip"]).index("by_tag", ["tags"])
		.aggregateIndex("per_zip", ["drop.zip"], { sum: ["reference"] }).searchIndex("by_text", { searchField: "text", filterFields: ["drop.zip"] })
		.geoIndex("by_position", { latitude: "at.lat", longitude: "at.lng" })`
	loadsModule = `
		import { query, mutation, v } from "readset/server";
		const build = (id, reference, n) => ({ id, reference, tags: [n % 2, n % 3], drop: { zip: n % 5 }, at: { lat: 90 - n / 20, lng: n % 2 ? 180 : -179 }, text: "LD-" + n });
		export const seed = mutation(async ({ db }) => { for (let id = 0; id < 2500; id++) await db.insert("loads", build(id, id, id)); });
		export const put = mutation({
			args: { id: v.number(), reference: v.number(), n: v.number() },
			handler: async ({ db }, { id, reference, n }) => {
				await db.delete("loads", id);
				if (n > 2) await db.insert("loads", build(id, reference, n));
			},
		});
		export const listMismatches = query(async ({ db }) => {
			const rows = await db.query("loads").collect(), mismatches = [];
			const compare = async (index, range, expected) => {
				const found = await db.query("loads").withIndex(index, range).collect();
				if (found.map((row) => row.id).join() !== expected.map((row) => row.id).join()) mismatches.push(index);
			};
			await compare("by_zip", (q) => q.in("drop.zip", [3, 1]), rows.filter((row) => [3, 1].includes(row.drop.zip)));
			await compare("by_tag", (q) => q.contains("tags", 1), rows.filter((row) => row.tags.includes(1)));
			await compare("by_reference", (q) => q, rows.toSorted((a, b) => a.reference - b.reference));
			const loads = db.query("loads"), inZip = rows.filter((row) => row.drop.zip === 3), located = rows.filter((row) => row.at);
			const compareValues = (name, found, expected) => JSON.stringify(found) === JSON.stringify(expected) || mismatches.push(name);
			compareValues("count", await loads.withAggregateIndex("per_zip").count(), rows.length);
			compareValues("sum", await loads.withAggregateIndex("per_zip", (q) => q.eq("drop.zip", 3)).sum("reference"), inZip.reduce((sum, row) => sum + row.reference, 0));
			compareValues("near", await loads.withGeoIndex("by_position", (q) => q.near({ latitude: 90, longitude: 0 })).take(25),
				located.toSorted((a, b) => b.at.lat - a.at.lat).slice(0, 25));
			compareValues("within", (await loads.withGeoIndex("by_position", (q) => q.within({ south: 88, west: 179, north: 89.9, east: -179.5 })).collect()).sort((a, b) => a.id - b.id),
				located.filter(({ at }) => at.lat >= 88 && at.lat <= 89.9 && at.lng === 180));
			compareValues("search", await loads.withSearchIndex("by_text", (q) => q.search("text", "ld 1").eq("drop.zip", 3)).take(25),
				inZip.filter((row) => row.text?.startsWith("LD-1")).sort((a, b) => (a.text > b.text) - (a.text < b.text)).slice(0, 25));
			if (new Set(rows.map((row) => row.reference)).size < rows.length) mismatches.push("duplicate");
			return mismatches;
		});
		export const getLast = query(async ({ db }) => (await db.query("loads").withIndex("by_zip", (q) => q.in("drop.zip", [3, 9])).order("desc").first()).id);`
)

func TestIndexKindsStayExactThroughABackfillAndACrash(t *testing.T) {
	c, directory := startCluster(t, localcluster.Options{StorageNodeCount: 3, ServerCount: 2}), t.TempDir()
	writeFile := func(name, content string) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		return filepath.Join(directory, name)
	}
	deployIndexes := func(indexes string) {
		writeFile("schema.ts", fmt.Sprintf(loadsSchema, indexes))
		_, err := runCommand(t, "deploy", "--app", directory, "--url", c.GetURLs()[0])
		require.NoError(t, err)
	}
	var connections []*client.Client
	for _, url := range c.GetURLs() {
		connection, err := client.New(client.Options{URLs: []string{url}})
		require.NoError(t, err)
		defer connection.Close()
		connections = append(connections, connection)
	}
	writeFile("loads.ts", loadsModule)
	deployIndexes("")
	_, err := connections[0].Mutate(t.Context(), "loads:seed", nil)
	require.NoError(t, err)

	var (
		writers                     sync.WaitGroup
		isIndexed                   atomic.Bool
		commitCount, duplicateCount atomic.Int64
	)
	writing, stopWriters := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stopWriters()
	for seed, connection := range connections {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(seed), 0)); writing.Err() == nil; {
				id := 100 * random.IntN(25)
				arguments := map[string]int{"id": id, "reference": id + 10_000*random.IntN(2), "n": random.IntN(30)}
				if isIndexed.Load() {
					arguments["reference"] = -1 - random.IntN(30)
				}
				if _, err := connection.Mutate(writing, "loads:put", arguments); err == nil {
					commitCount.Add(1)
				} else if writing.Err() == nil && assert.ErrorContains(t, err, `duplicate in unique index "by_reference"`) {
					duplicateCount.Add(1)
				}
			}
		})
	}
	requireExactIndexes := func() {
		minCommitCount, minDuplicateCount := commitCount.Load()+20, duplicateCount.Load()+5
		waitUntil(t, "more writes have ended", func() bool { return commitCount.Load() > minCommitCount && duplicateCount.Load() > minDuplicateCount })
		result, err := connections[1].Query(t.Context(), "loads:listMismatches", nil)
		require.NoError(t, err)
		require.Equal(t, "[]", string(result.Value))
	}
	deployIndexes(loadsIndexes)
	isIndexed.Store(true)
	var lastID atomic.Value
	_, err = connections[1].Subscribe("loads:getLast", nil, func(update client.Update) { lastID.Store(string(update.Value)) })
	require.NoError(t, err)
	requireExactIndexes()
	c.StorageNodes[0].Kill()
	requireExactIndexes()

	importRow := func(reference int) error {
		path := writeFile("loads.jsonl", fmt.Sprintf(`{"id":9000,"reference":%d,"tags":[1],"drop":{"zip":9}}`+"\n", reference))
		_, err := runCommand(t, "import", path, "--table", "loads", "--url", c.GetURLs()[0])
		return err
	}
	require.ErrorContains(t, importRow(1), `another row has the same "reference" (its primary key is [1])`)
	require.NoError(t, importRow(9000))
	waitUntil(t, "the subscription has the imported row", func() bool { return lastID.Load() == "9000" })
	requireExactIndexes()
}

func declareIndexedLoads(app *readset.App) {
	type load struct {
		ID   int               `json:"id"`
		Tags []string          `json:"tags"`
		Drop map[string]string `json:"drop"`
	}
	loads := readset.NewTable[load](app, "loads", "id")
	byZipAndTag := loads.NewUniqueIndex("by_zip_and_tag", "drop.zip", "tags")
	readset.Mutation(app, "loads:insert", func(ctx *readset.MutationContext, row load) (bool, error) { return true, loads.Insert(ctx, &row) })
	readset.Query(app, "loads:count", func(ctx *readset.QueryContext, _ struct{}) (int, error) {
		rows, err := byZipAndTag.Query(ctx).In("1", "2").Contains("a").Collect()
		return len(rows), err
	})
}

func TestIndexKindsOfAGoApp(t *testing.T) {
	t.Parallel()
	address := chooseAddresses(t, 1)[0]
	startCommand(t, withGoVersion("1", getCommand(t, "dev", "--data-dir", t.TempDir(), "--listen", address))...)
	waitForGoVersion(t, "http://"+address, "1")
	insertLoad := func(id, zip int) error {
		_, err := runCommand(t, "run", "loads:insert", fmt.Sprintf(`{"id":%d,"tags":["a"],"drop":{"zip":"%d"}}`, id, zip), "--url", "http://"+address)
		return err
	}
	for id := range 3 {
		require.NoError(t, insertLoad(id, id))
	}
	require.ErrorContains(t, insertLoad(3, 1), `another row has the same "drop.zip" and "tags"`)
	output, err := runCommand(t, "run", "loads:count", "--url", "http://"+address)
	require.NoError(t, err)
	require.Equal(t, "2\n", output)
}
