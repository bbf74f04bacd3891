package integration

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	offersSchema = `
		import { defineSchema, defineTable, v } from "readset/server";
		export default defineSchema({
			offers: defineTable({ id: v.string(), sentAt: v.number() }).primaryKey(["id"]).index("by_time", ["sentAt"]).expireAfter("sentAt", { hours: 1 }),
		});`
	offersModule = `
		import { query, mutation, v } from "readset/server";
		export const put = mutation({ args: { id: v.string(), sentAt: v.number() }, handler: ({ db }, row) => db.insert("offers", row) });
		export const isLate = mutation({ args: { at: v.number() }, handler: (ctx, { at }) => ctx.isPast(at) });
		export const list = query(async ({ db }) => (await db.query("offers").withIndex("by_time").collect()).map((row) => row.id));
		export const now = query({ clockGranularityMs: 250, handler: () => Date.now() });
		export const summary = query({
			args: { at: v.number() },
			handler: async (ctx, { at }) => ({ ids: await ctx.runQuery("offers:list"), now: await ctx.runQuery("offers:now"), isLate: ctx.isPast(new Date(at)) }),
		});`
)

type offersSummary struct {
	IDs    []string `json:"ids"`
	Now    int64    `json:"now"`
	IsLate bool     `json:"isLate"`
}

func declareOffers(app *readset.App) {
	type offer struct {
		ID     string `json:"id"`
		SentAt int64  `json:"sentAt"`
	}
	type deadline struct {
		At int64 `json:"at"`
	}
	offers := readset.NewTable[offer](app, "offers", "id").ExpireAfter("sentAt", time.Hour)
	byTime := offers.NewIndex("by_time", "sentAt")
	readset.Mutation(app, "offers:put", func(ctx *readset.MutationContext, row offer) (bool, error) { return true, offers.Insert(ctx, &row) })
	readset.Mutation(app, "offers:isLate", func(ctx *readset.MutationContext, arguments deadline) (bool, error) {
		return ctx.IsPast(time.UnixMilli(arguments.At)), nil
	})
	readset.Query(app, "offers:summary", func(ctx *readset.QueryContext, arguments deadline) (offersSummary, error) {
		summary := offersSummary{IDs: []string{}, Now: ctx.TruncatedNow(250 * time.Millisecond).UnixMilli(), IsLate: ctx.IsPast(time.UnixMilli(arguments.At))}
		rows, err := byTime.Query(ctx).Collect()
		for _, row := range rows {
			summary.IDs = append(summary.IDs, row.ID)
		}
		return summary, err
	})
}

func connectClient(t *testing.T, url string) *client.Client {
	connection, err := client.New(client.Options{URLs: []string{url}})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// putOffer returns the commit timestamp of a row that expires at expiryMillis.
func putOffer(t *testing.T, connection *client.Client, id string, expiryMillis int64) kv.Timestamp {
	result, err := connection.Mutate(t.Context(), "offers:put", map[string]any{"id": id, "sentAt": expiryMillis - time.Hour.Milliseconds()})
	require.NoError(t, err)
	return result.Timestamp
}

// requireExactTime checks every push and every reply against its timestamp, while a row expires and a deadline passes.
func requireExactTime(t *testing.T, connection *client.Client) {
	expiryMillis := time.Now().Add(time.Second).UnixMilli()
	deadline := map[string]int64{"at": expiryMillis + 300}
	putOffer(t, connection, "short", expiryMillis)
	putOffer(t, connection, "long", expiryMillis+time.Hour.Milliseconds())
	var (
		mutex   sync.Mutex
		updates []client.Update
	)
	subscription, err := connection.Subscribe("offers:summary", deadline, func(update client.Update) {
		mutex.Lock()
		defer mutex.Unlock()
		if update.Value != nil {
			updates = append(updates, update)
		}
	})
	require.NoError(t, err)
	defer subscription.Close()
	for isLate := false; !isLate; {
		result, err := connection.Mutate(t.Context(), "offers:isLate", deadline)
		require.NoError(t, err)
		isLate = int64(result.Timestamp) >= 1000*deadline["at"]
		require.Equal(t, fmt.Sprint(isLate), string(result.Value))
	}
	waitUntil(t, "a push follows the deadline", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(updates) > 0 && int64(updates[len(updates)-1].Timestamp) >= 1000*deadline["at"]
	})
	mutex.Lock()
	defer mutex.Unlock()
	for _, update := range updates {
		labelMillis := int64(update.Timestamp / 1000)
		var actual offersSummary
		expected := offersSummary{IDs: []string{"short", "long"}, Now: labelMillis - labelMillis%250, IsLate: labelMillis >= deadline["at"]}
		if labelMillis >= expiryMillis {
			expected.IDs = expected.IDs[1:]
		}
		require.NoError(t, json.Unmarshal(update.Value, &actual))
		require.Equal(t, expected, actual)
	}
}

func deployModules(t *testing.T, url string, sources map[string]string, flags ...string) {
	directory := t.TempDir()
	for name, source := range sources {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600))
	}
	_, err := runCommand(t, append([]string{"deploy", "--app", directory, "--url", url}, flags...)...)
	require.NoError(t, err)
}

func exportOfferIDs(t *testing.T, url string, arguments ...string) (ids []string) {
	output, err := runCommand(t, append([]string{"export", "--table", "offers", "--url", url}, arguments...)...)
	require.NoError(t, err)
	for line := range strings.Lines(output) {
		var row struct{ ID string }
		require.NoError(t, json.Unmarshal([]byte(line), &row))
		ids = append(ids, row.ID)
	}
	return ids
}

func TestTimeIsExactInAGoApp(t *testing.T) {
	t.Parallel()
	address := chooseAddresses(t, 1)[0]
	startCommand(t, withGoVersion("1", getCommand(t, "dev", "--data-dir", t.TempDir(), "--listen", address))...)
	waitForGoVersion(t, "http://"+address, "1")
	requireExactTime(t, connectClient(t, "http://"+address))
}

func TestRowsExpireInResultsExportsAndRestoresButNotAfterAClockStep(t *testing.T) {
	t.Parallel()
	clockPath := filepath.Join(t.TempDir(), "offset")
	options := localcluster.Options{StorageNodeCount: 1, ServerCount: 1, AdjustCommand: func(_ string, _ int, command []string) []string {
		return slices.Concat([]string{"sh", "-c", clockOffsetVariable + `=$(cat "$0" 2>/dev/null) exec "$@"`, clockPath}, command)
	}}
	c := startCluster(t, options)
	url := c.GetURLs()[0]
	deployModules(t, url, map[string]string{"schema.ts": offersSchema, "offers.ts": offersModule})
	connection := connectClient(t, url)
	requireExactTime(t, connection)
	require.Equal(t, []string{"long"}, exportOfferIDs(t, url))

	// Only the confirmed step of the clocks, below, passes the expiry of this row.
	timestamp := putOffer(t, connection, "added", time.Now().Add(2*time.Hour).UnixMilli())
	require.Equal(t, []string{"long"}, exportOfferIDs(t, url, "--at", fmt.Sprint(timestamp-1)))
	require.Equal(t, []string{"added", "long"}, exportOfferIDs(t, url, "--at", fmt.Sprint(timestamp)))
	for at, expected := range map[string]string{"2200-01-01T00:00:00Z": "is in the future", "1700000000": "must be a timestamp in microseconds", "-24h": "no schema"} {
		_, err := runCommand(t, "export", "--table", "offers", "--url", url, "--at", at)
		require.ErrorContains(t, err, expected)
	}
	backupDirectory := t.TempDir()
	backupTimestamp := strings.TrimSuffix(strings.Fields(strings.Split(c.requireAdminCommand("backup", backupDirectory), "timestamp ")[1])[0], ".")

	restartWithOffset := func(offset string) {
		require.NoError(t, os.WriteFile(clockPath, []byte(offset), 0o600))
		c.StorageNodes[0].Kill()
		require.NoError(t, c.StorageNodes[0].Start())
	}
	for _, step := range [][2]string{{"-24h", "behind the database's time"}, {"24h", "confirm-clock"}} {
		restartWithOffset(step[0])
		waitUntil(t, "the status reports the step", func() bool {
			output, _ := c.runAdminCommand("status")
			return strings.Contains(output, step[1])
		})
		start := c.getFreshStamp().Timestamp
		waitUntil(t, "timestamps advance", func() bool { return c.getFreshStamp().Timestamp > start+300_000 })
		require.Equal(t, []string{"added", "long"}, exportOfferIDs(t, url))
	}
	_, err := runCommand(t, "export", "--table", "offers", "--url", url, "--at", "-1s")
	require.ErrorContains(t, err, "behind the storage nodes' clocks")
	catalogtest.AuditIndexes(t, c.client)
	confirmation := getCommand(t, "cluster", "confirm-clock", "--join", c.GetStorageAddresses()[0])
	_, err = runProgram(t, confirmation...)
	require.ErrorContains(t, err, "correct the wrong clocks")
	_, err = runProgram(t, append([]string{"env", clockOffsetVariable + "=24h"}, confirmation...)...)
	require.NoError(t, err)
	require.Empty(t, exportOfferIDs(t, url))
	_, err = runCommand(t, "export", "--table", "offers", "--url", url, "--at", "-1h")
	require.ErrorContains(t, err, "did not follow the clocks before")

	// A cluster whose clocks are a day later hides the restored rows, and can still export them.
	options.DataDirectory, options.ServerCount = t.TempDir(), 0
	restored := &testCluster{Cluster: startClusterInDirectory(t, options), t: t}
	require.Contains(t, restored.requireAdminCommand("restore", backupDirectory), "export --at "+backupTimestamp)
	restored.Stop()
	options.ServerCount = 1
	url = startClusterInDirectory(t, options).GetURLs()[0]
	require.Empty(t, exportOfferIDs(t, url))
	require.Equal(t, []string{"added", "long"}, exportOfferIDs(t, url, "--at", backupTimestamp))
}
