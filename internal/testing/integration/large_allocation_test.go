//go:build rollingupgrade

package integration

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/tools/localcluster"
)

const allocationsModule = `
	import { action, mutation, query, v } from "readset/server";
	const args = { id: v.number(), url: v.string() }, MiB = 1 << 20;
	const fillHeap = (_, { id }) => Array.from({ length: 400 }, () => new Uint8Array(MiB - 64).fill(id)).length;
	export const heap = query({ args, handler: fillHeap });
	export const actionHeap = action({ args, handler: fillHeap });
	export const longString = query({ args, handler: () => "x".repeat(MiB).repeat(400) });
	export const escapedString = query({ args, handler: () => "\u0001".repeat(MiB).repeat(100) });
	export const repeatedString = query({ args, handler: () => Array(60).fill("x".repeat(MiB)) });
	export const longError = query({ args, handler: () => { throw new Error("x".repeat(MiB).repeat(200)); } });
	export const longLogLine = query({ args, handler: () => console.log("x".repeat(MiB).repeat(200)) });
	export const longField = mutation({ args, handler: ({ db }, { id }) => db.insert("notes", { id: -id, shard: 0, text: "x".repeat(MiB).repeat(400) }) });
	export const longArguments = action({ args, handler: (ctx, { url }) => ctx.runQuery("allocations:heap", { id: 0, url: "x".repeat(MiB).repeat(60) }) });
	export const digest = action({ args, handler: async () => (await crypto.subtle.digest("SHA-256", new Uint8Array(30 * MiB).fill(1))).byteLength });
	export const download = action({ args, handler: async (_, { url }) => (await (await fetch(url)).arrayBuffer()).byteLength });`

// postCall returns "ok" or the code of the error.
func (c *notesCluster) postCall(kind, name string, arguments any) (string, error) {
	body, _ := json.Marshal(map[string]any{"function": name, "args": arguments})
	response, err := http.Post(c.GetURLs()[0]+"/v1/"+kind, "application/json", bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	var reply struct{ Error struct{ Code string } }
	err = errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close())
	return cmp.Or(reply.Error.Code, "ok"), err
}

// Each call is within the limits of the server's parts, whose sum is twice its budget.
func TestMemoryBudgetHoldsForLargeAllocations(t *testing.T) {
	const budgetMebibytes, textBytes, rowCount, scannedRowCount = 1024, 2000, 150_000, 5000
	c := startNotesCluster(t, localcluster.Options{ServerArguments: []string{"--memory", "1GiB", "--cache-size", "256MiB"}}, rowCount, textBytes)
	directory := t.TempDir()
	for name, source := range map[string]string{"schema.ts": fmt.Sprintf(notesSchema, ""), "notes.ts": fmt.Sprintf(notesModule, 2), "allocations.ts": allocationsModule} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600))
	}
	_, err := runCommand(t, "deploy", "--app", directory, "--url", c.GetURLs()[0])
	require.NoError(t, err)
	download := strings.Repeat("x", 15<<20)
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, download) }))
	defer service.Close()

	refusedCalls := map[string]bool{} // by subtest
	for _, test := range []struct {
		calls           []string
		callerCount     int
		expectedOutcome string // of the first call by itself
	}{
		{[]string{"query heap", "action actionHeap"}, 2, "ok"},
		{[]string{"query longString"}, 2, "limit_exceeded"},
		{[]string{"query escapedString"}, 4, "limit_exceeded"},
		{[]string{"query repeatedString"}, 32, "limit_exceeded"},
		{[]string{"query longError"}, 2, "limit_exceeded"},
		{[]string{"query longLogLine"}, 2, "ok"},
		{[]string{"mutation longField"}, 2, "limit_exceeded"},
		{[]string{"action longArguments"}, 8, "limit_exceeded"},
		{[]string{"action digest"}, 16, "ok"},
		{[]string{"action download", "query heap"}, 32, "ok"},
	} {
		t.Run(strings.Join(test.calls, ", "), func(t *testing.T) {
			server := c.Servers[0]
			server.Kill() // for a new peak
			require.NoError(t, server.Start())
			require.NoError(t, server.WaitUntilReady(t.Context()))
			for id := 0; id < rowCount; id += scannedRowCount { // fills the cache
				_, err := c.connection.Query(t.Context(), "notes:scan", map[string]int{"id": id})
				require.NoError(t, err)
			}
			post := func(call string, id int) (string, error) {
				kind, name, _ := strings.Cut(call, " ")
				return c.postCall(kind, "allocations:"+name, map[string]any{"id": id, "url": service.URL})
			}
			var callers errgroup.Group
			var mutex sync.Mutex
			outcomeCounts, startTime := map[string]int{}, time.Now()
			for index := range test.callerCount * len(test.calls) {
				callers.Go(func() error {
					call := test.calls[index%len(test.calls)]
					outcome, err := post(call, index+1)
					mutex.Lock()
					defer mutex.Unlock()
					outcomeCounts[call+" "+outcome]++
					return err
				})
			}
			require.NoError(t, callers.Wait())
			duration := time.Since(startTime)
			var outcome string
			waitUntil(t, "the call is admitted by itself", func() bool { // as a client retries
				outcome, err = post(test.calls[0], 0)
				if outcome == "overloaded" {
					refusedCalls[t.Name()] = true
				}
				return err != nil || outcome != "overloaded"
			})
			require.NoError(t, err)
			assert.Equal(t, test.expectedOutcome, outcome)
			peak := readPeakMebibytes(t, server)
			t.Logf("peak %d MiB; outcomes within %.1f s: %v", peak, duration.Seconds(), outcomeCounts)
			assert.LessOrEqual(t, peak, budgetMebibytes)
		})
	}
	// A reservation waits for the collector only up to a timeout, so a stall of the machine can cause a refusal.
	assert.Less(t, len(refusedCalls), 5, "calls were refused on an otherwise idle server: %v", refusedCalls)
}
