package action_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/servertest"
)

// throwingModule has a function of each kind that throws the variable DEPOT, and functions that catch those errors.
const throwingModule = `
	const fail = () => { throw new ApplicationError("in " + process.env.DEPOT, { depot: process.env.DEPOT }); };
	const describe = (error) => [error.message, error.data.depot];
	export const failingQuery = query(fail), failingMutation = mutation(fail), failingAction = action({ retry: { maxAttempts: 1 }, handler: fail });
	export const catchInQuery = query((ctx) => ctx.runQuery("app:failingQuery").catch(describe));
	export const catchInMutation = mutation((ctx) => ctx.runQuery("app:failingQuery").catch(describe));
	export const catchInAction = action({ args: { kind: v.string() }, handler: (ctx, { kind }) => ctx["run" + kind]("app:failing" + kind).catch(describe) });
	export const schedule = mutation({ args: { name: v.string() }, handler: (ctx, { name }) => ctx.scheduler.runAfter(0, name) });`

// replyLosingStore commits the next transaction with a request record after losesReply is set, and reports an unknown outcome.
type replyLosingStore struct {
	kv.Store
	losesReply atomic.Bool
}

func (s *replyLosingStore) Commit(transaction *kv.Transaction, timeout time.Duration) (kv.CommitResult, error) {
	result, err := s.Store.Commit(transaction, timeout)
	if err == nil && len(transaction.Requests) > 0 && len(transaction.Requests[0].Reply) > 0 && s.losesReply.Swap(false) {
		return kv.CommitResult{}, kv.ErrOutcomeUnknown
	}
	return result, err
}

func (s *replyLosingStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	go func() { done(s.Commit(transaction, timeout)) }()
}

func TestFunctionsCatchErrorsWithoutRedaction(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	store := &replyLosingStore{Store: config.Store}
	config.Store = store
	f := startServer(t, config)
	require.NoError(t, f.deployModule("app", throwingModule))
	f.setVariable("DEPOT", "Chicago")
	const expected = `["in Chicago","Chicago"]`
	require.Contains(t, f.send(http.MethodPost, "/v1/query", `{"function": "app:catchInQuery"}`).body, expected)
	require.Contains(t, f.send(http.MethodPost, "/v1/mutation", `{"function": "app:catchInMutation"}`).body, expected)
	for _, kind := range []string{"Query", "Mutation", "Action"} {
		f.requireAction(f.admin, "app:catchInAction", object{"kind": kind}, expected)
	}
	store.losesReply.Store(true)
	f.requireAction(f.admin, "app:catchInAction", object{"kind": "Mutation"}, expected)
	require.False(t, store.losesReply.Load())
}

func TestErrorsAreRedactedWhereTheyLeaveTheServer(t *testing.T) {
	t.Parallel()
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", throwingModule))
	f.setVariable("DEPOT", "Memphis")
	requireRedacted := func(text string) {
		t.Helper()
		require.Contains(t, text, `{"depot":"[redacted]"}`)
		require.NotContains(t, text, "Memphis")
	}
	mutation := fmt.Sprintf(`{"function": "app:failingMutation", "requestId": %q}`, protocol.NewRequestID())
	for _, call := range [][2]string{
		{"/v1/query", `{"function": "app:failingQuery"}`}, {"/v1/mutation", mutation}, {"/v1/mutation", mutation}, {protocol.ActionPath, `{"function": "app:failingAction"}`},
	} {
		requireRedacted(f.send(http.MethodPost, call[0], call[1], "Authorization", "Bearer "+servertest.AdminToken).body)
	}

	updates := make(chan client.Update, 16)
	_, err := f.admin.Subscribe("app:failingQuery", nil, func(update client.Update) { updates <- update })
	require.NoError(t, err)
	pushed, isFailure := errors.AsType[*client.Error](receive(t, updates).Err)
	require.True(t, isFailure)
	requireRedacted(pushed.Message + string(pushed.Data) + pushed.Detail)

	for _, name := range []string{"app:failingMutation", "app:failingAction"} {
		_, err := f.admin.Mutate(t.Context(), "app:schedule", object{"name": name})
		require.NoError(t, err)
	}
	f.waitUntil(func() bool {
		jobs := f.listJobs()
		return len(jobs) == 2 && jobs[0].Error != nil && jobs[1].Error != nil
	})
	for _, job := range f.listJobs() {
		text, err := json.Marshal(job.Error)
		require.NoError(t, err)
		requireRedacted(string(text))
	}
	require.NotContains(t, f.log.String(), "Memphis")
}
