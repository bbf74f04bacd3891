package server_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/server/typescript"
)

// advancedHost has a time of day that a test can advance.
type advancedHost struct {
	host.Host
	offset atomic.Int64
}

func (h *advancedHost) WallClock() time.Time { return time.Now().Add(time.Duration(h.offset.Load())) }

// pausedRewriteStore holds the reads of a rewrite until resumed is closed.
type pausedRewriteStore struct {
	kv.Store
	reportPause func()
	resumed     chan struct{}
}

func (s pausedRewriteStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if slices.ContainsFunc(ranges, func(readRange kv.ReadRange) bool { return readRange.IncludesExpired }) {
		s.reportPause()
		<-s.resumed
	}
	return s.Store.Read(at, ranges, timeout)
}

func buildOfferBundle(t *testing.T, lifetimeHours int) []byte {
	directory := t.TempDir()
	for file, source := range map[string]string{
		"schema.ts": fmt.Sprintf(`import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ offers: defineTable({ id: v.string(), depot: v.string(), sentAt: v.number() })
				.primaryKey(["depot", "id"]).index("by_id", ["id"]).expireAfter("sentAt", { hours: %d }) });`, lifetimeHours),
		"offers.ts": `import { mutation, query, v } from "readset/server";
			const args = { id: v.string() }, format = (rows) => rows.map(({ id }) => id).join("");
			export const add = mutation({ args, handler: ({ db }, { id }) => db.insert("offers", { id, depot: "north", sentAt: Date.now() }) });
			export const touch = mutation({ args, handler: ({ db }, { id }) => db.patch("offers", ["north", id], {}) });
			export const remove = mutation({ args, handler: ({ db }, { id }) => db.delete("offers", ["north", id]) });
			export const listMerged = query(async ({ db }) => {
				await db.get("offers", ["north", "d"]); // a traced read, beside which the merged scan is untraced
				return format(await db.query("offers").withIndex("primary", (q) => q.in("depot", ["north", "south"])).collect());
			});
			export const listById = query(({ db }) => db.query("offers").withIndex("by_id").collect().then(format));`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, file), []byte(source), 0o600))
	}
	bundle, err := typescript.Build(directory)
	require.NoError(t, err)
	return bundle
}

func TestSubscriptionsAndExportsHaveTheRowsThatAwaitALongerLifetime(t *testing.T) {
	t.Parallel()
	clock, paused := &advancedHost{Host: host.NewSystem()}, make(chan struct{})
	store := pausedRewriteStore{kvtest.NewStore(clock), sync.OnceFunc(func() { close(paused) }), make(chan struct{})}
	resume := sync.OnceFunc(func() { close(store.resumed) })
	defer resume()
	config := servertest.NewConfig()
	config.Store, config.PatchCheckInterval = store, 1<<40
	running := servertest.Start(t, config)
	require.NoError(t, running.WaitUntilReady(t.Context()))
	deploy := func(bundle []byte) error {
		return running.Deploy(t.Context(), bundle, catalog.DeployOptions{}, func(string) {})
	}
	require.NoError(t, deploy(buildOfferBundle(t, 1)))
	admin, err := client.New(client.Options{URLs: []string{running.GetURL()}, GetToken: func(context.Context) (string, error) { return servertest.AdminToken, nil }})
	require.NoError(t, err)
	defer admin.Close()
	var subscriptions []*client.Subscription
	mutateAndRequire := func(name, id, expected string) {
		result, err := admin.Mutate(t.Context(), name, map[string]string{"id": id})
		require.NoError(t, err)
		for _, subscription := range subscriptions {
			require.NoError(t, subscription.WaitForTimestamp(t.Context(), result.Timestamp))
			require.JSONEq(t, expected, string(subscription.GetLastUpdate().Value))
		}
	}
	subscribe := func(name string) {
		subscription, err := admin.Subscribe(name, nil, func(client.Update) {})
		require.NoError(t, err)
		subscriptions = append(subscriptions, subscription)
	}
	subscribe("offers:listMerged")
	mutateAndRequire("offers:add", "a", `"a"`)
	mutateAndRequire("offers:add", "b", `"ab"`)
	mutateAndRequire("offers:add", "c", `"abc"`)
	mutateAndRequire("offers:add", "d", `"abcd"`)

	deployed, bundle := make(chan error, 1), buildOfferBundle(t, 3)
	go func() { deployed <- deploy(bundle) }()
	<-paused
	for range 3 { // a run checks the first patch
		mutateAndRequire("offers:touch", "d", `"abcd"`)
	}
	clock.offset.Store(int64(2 * time.Hour))
	subscribe("offers:listById")
	mutateAndRequire("offers:remove", "a", `"bcd"`)
	mutateAndRequire("offers:remove", "b", `"cd"`)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, running.GetURL()+bulk.ExportPath, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+servertest.AdminToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	exported, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(exported), `"id":"c"`)

	resume()
	require.NoError(t, <-deployed)
	mutateAndRequire("offers:remove", "a", `"cd"`)
}
