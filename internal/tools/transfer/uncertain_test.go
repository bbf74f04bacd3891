package transfer_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/servertest"
)

func TestImportReportsTheRunsThatCommitted(t *testing.T) {
	d, loads := startLoads(t, []string{"id"}, 0)
	config := servertest.NewConfig()
	config.Store = &kvtest.UncertainStore{Store: d.store}
	d.url = servertest.Start(t, config).GetURL()

	start, err := json.Marshal(bulk.StartRequest{Run: bulk.Run{Table: "loads", PrimaryKey: []string{"id"}, Digest: make([]byte, 32)}, RaisesEpoch: true})
	require.NoError(t, err)
	answer, err := d.send(t.Context(), http.MethodPost, bulk.StartPath, bytes.NewReader(start))
	require.NoError(t, err)
	defer answer.Close()
	var started bulk.StartResult
	require.NoError(t, json.UnmarshalRead(answer, &started))
	require.EqualValues(t, 1, started.TableEpoch)

	summaries, err := d.importLoads(bulk.Add, formatLoads(100, "open"), deliverBatch)
	require.NoError(t, err)
	require.Equal(t, 100, summaries[0].InsertedCount)
	require.Len(t, d.readPairs(loads.Primary), 100)
}
