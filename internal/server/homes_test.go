package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/servertest"
)

type counterRow struct {
	ID    string `json:"id"`
	Count int    `json:"count"`
}

func newHomedApp(argumentNames ...string) *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	counters := readset.NewTable[counterRow](app, "counters", "id")
	readset.Mutation(app, "counters:add", func(ctx *readset.MutationContext, row counterRow) (int, error) {
		if stored, _ := counters.Get(ctx, row.ID); stored != nil { // an error voids the run
			row.Count += stored.Count
		}
		return row.Count, counters.Put(ctx, &row)
	}, readset.RequestHome(counters, argumentNames...))
	return app
}

// homeStore records whether the last commit of a row kept its request's record at that row's key.
type homeStore struct {
	*kvtest.Store
	isRecordAtRow atomic.Bool
}

func (s *homeStore) StartCommit(transaction *kv.Transaction, timeout time.Duration, done func(kv.CommitResult, error)) {
	if writes := transaction.Writes; len(writes) == 1 && writes[0].Key[0] == kv.TablePrefix {
		s.isRecordAtRow.Store(strings.HasPrefix(string(writes[0].Key), string(transaction.Requests[0].GetRoutingKey())))
	}
	s.Store.StartCommit(transaction, timeout, done)
}

func TestGeneratedRequestIDsGetHomesOnceTheClusterVersionAllows(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	store := &homeStore{Store: config.Store.(*kvtest.Store)}
	store.SetClusterVersion(clusterversion.RequestHomes - 1)
	app, err := newHomedApp("id").Build()
	require.NoError(t, err)
	config.Store, config.GoApp = store, app
	url := servertest.Start(t, config).GetURL()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	connect := func() *client.Client {
		connection, err := client.New(client.Options{URLs: []string{url}})
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		return connection
	}
	isHomed := func(connection *client.Client, requestID string) bool {
		_, err := connection.MutateWithRequestID(ctx, "counters:add", counterRow{ID: strings.Repeat("long", 30)}, requestID)
		require.NoError(t, err)
		return store.isRecordAtRow.Load()
	}
	post := func(requestIDField string) (body protocol.Response, generatedID string) {
		text := `{"function":"counters:add","args":{"id":"b","count":1}` + requestIDField + "}"
		response, err := http.Post(url+"/v1/mutation", "application/json", strings.NewReader(text))
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		return body, response.Header.Get("Readset-Request-Id")
	}
	postWithID := func(requestID string) protocol.Response {
		body, _ := post(fmt.Sprintf(`,"requestId":%q`, requestID))
		return body
	}

	connected := connect()
	for _, connection := range []*client.Client{connected, connected, connect()} {
		require.False(t, isHomed(connection, ""))
	}
	require.Equal(t, errorcode.Unavailable, postWithID(protocol.NewRequestID()+".03").Error.Code)

	store.SetClusterVersion(clusterversion.RequestHomes)
	for !isHomed(connected, "") {
		time.Sleep(time.Millisecond)
	}
	require.True(t, isHomed(connect(), ""), "the hello has the rules")
	require.False(t, isHomed(connected, protocol.NewRequestID()), "a caller's id is not altered")

	first, generatedID := post("")
	require.True(t, store.isRecordAtRow.Load())
	require.Equal(t, first, postWithID(generatedID))
	require.JSONEq(t, "2", string(postWithID(generatedID+"00").Value), "another home makes another request")
	require.Equal(t, errorcode.InvalidRequest, postWithID(protocol.NewRequestID()+".02").Error.Code)
}

func TestRequestHomeMustFitTheMutation(t *testing.T) {
	_, err := newHomedApp("ID").Build()
	require.ErrorContains(t, err, `function "counters:add": the request home names "ID", which is not an argument`)
	_, err = newHomedApp("id", "count").Build()
	require.ErrorContains(t, err, `names 2 arguments, but the primary key of table "counters" has length 1`)
}
