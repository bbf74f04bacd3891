package action_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/servertest"
)

// sendAction returns the body of the answer to an anonymous request.
func (f *fixture) sendAction(name, arguments, requestID string) string {
	return f.send(http.MethodPost, protocol.ActionPath, fmt.Sprintf(`{"function": %q, "args": %s, "requestId": %q}`, name, arguments, requestID)).body
}

func TestRepeatedRequestIsChargedOnceAndIsNotRateLimited(t *testing.T) {
	runInBothLanguages(t, loseCommitReplies, func(f *fixture) {
		send := func(requestID string) string { return f.sendAction("app:limitedAction", `{"fails": false}`, requestID) }
		first, answers := protocol.NewRequestID(), make([]string, 8)
		var calls sync.WaitGroup
		for index := range answers {
			calls.Go(func() { answers[index] = send(first) })
		}
		calls.Wait()
		startCount := 0
		for _, answered := range answers {
			if strings.HasPrefix(answered, `{"value"`) {
				startCount++
			} else {
				require.Contains(f, answered, "outcome_unknown")
			}
		}
		require.Equal(f, 1, startCount)
		for range 2 {
			require.Contains(f, send(protocol.NewRequestID()), `{"value"`)
		}
		require.Regexp(f, `"rate_limited".*"retryAfterMs":\d+`, send(protocol.NewRequestID()))
		require.Contains(f, send(first), "outcome_unknown")
	})
}

func TestDeployChangesNoAnswerOfARequestID(t *testing.T) {
	t.Parallel()
	f := startServer(t, servertest.NewConfig())
	startedID, refusedID := protocol.NewRequestID(), protocol.NewRequestID()
	require.NoError(t, f.deployModule("app", `export const charge = action(() => 1);`))
	require.JSONEq(t, `{"value": 1}`, f.sendAction("app:charge", "{}", startedID))
	require.Contains(t, f.sendAction("app:refund", "{}", refusedID), "not_found")
	for _, source := range []string{`export const charge = action({ args: { cents: v.number() }, handler: () => 1 });`, `export const refund = action(() => 1);`} {
		require.NoError(t, f.deployModule("app", source))
		require.Contains(t, f.sendAction("app:charge", "{}", startedID), "outcome_unknown")
	}
	require.Regexp(t, "not_found.*needs a new one", f.sendAction("app:refund", "{}", refusedID), "a delayed copy of a refused request")
	require.JSONEq(t, `{"value": 1}`, f.sendAction("app:refund", "{}", protocol.NewRequestID()))
	require.Contains(t, f.sendAction("app:refund", "{}", "01000000-0000-7000-8000-000000000000"), "request_expired")
}

func TestRepeatedRequestIsNotRefusedForCapacity(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	config.ActionMemoryBytes = 2 << 20
	f, mock := startServer(t, config), startMockService(t)
	require.NoError(t, f.deployModule("app", fmt.Sprintf(`export const hold = action(async () => (await fetch(%q)).ok);`, mock.url)))
	requestID, answers := protocol.NewRequestID(), make(chan string, 1)
	go func() { answers <- f.sendAction("app:hold", "{}", requestID) }()
	request := mock.receive()
	require.Contains(t, f.sendAction("app:hold", "{}", protocol.NewRequestID()), "overloaded")
	require.Contains(t, f.sendAction("app:hold", "{}", requestID), "outcome_unknown")
	request.status <- http.StatusOK
	require.JSONEq(t, `{"value": true}`, receive(t, answers))
}

func TestStartedActionDoesNotEndWithTheRefusalOfItsCallee(t *testing.T) {
	t.Parallel()
	f, directory := startServer(t, servertest.NewConfig()), t.TempDir()
	for file, text := range map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server"; export default defineSchema({ loads: defineTable({ id: v.string() }) });`,
		"app.ts": `import { action, query } from "readset/server";
			export const list = query((ctx) => ctx.db.query("loads").paginate({ cursor: "outdated", numItems: 1 }));
			export const charge = action((ctx) => ctx.runQuery("app:list"));`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, file), []byte(text), 0o600))
	}
	require.NoError(t, f.deploy(directory))
	require.Contains(t, f.send(http.MethodPost, "/v1/query", `{"function": "app:list"}`).body, "invalid_arguments")
	require.Contains(t, f.requireFailure(f.admin, "app:charge", nil, errorcode.FunctionError).Message, "the action failed: ")
}

func TestFailureOfACallWithoutAwaitFailsTheActionUnlessItIsHandled(t *testing.T) {
	t.Parallel()
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", `
		export const record = mutation({ args: { id: v.string() }, handler: () => {} });
		export const mutate = action((ctx) => void ctx.runMutation("app:record", { id: 17 }));
		export const schedule = action((ctx) => void Promise.all([ctx.runMutation("app:record", { id: "a" }), ctx.scheduler.runAfter(0, "app:record", {})]));
		export const handle = action((ctx) => void ctx.runMutation("app:record", { id: 17 }).catch(() => ctx.scheduler.runAfter(1e9, "app:record", { id: "a" })));`))
	require.Contains(t, f.requireFailure(f.admin, "app:mutate", nil, errorcode.FunctionError).Message, "invalid args to app:record")
	require.Contains(t, f.requireFailure(f.admin, "app:schedule", nil, errorcode.FunctionError).Message, "cannot schedule")
	f.requireAction(f.admin, "app:handle", nil, "null")
	require.Len(t, f.listJobs(), 1)
}
