package bulk_test

import (
	"bufio"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/servertest"
)

// isolatableStore reports an isolation, but still answers.
type isolatableStore struct {
	kv.Store
	isIsolated atomic.Bool
}

func (s *isolatableStore) IsIsolated() bool { return s.isIsolated.Load() }

func TestServerRefusesChangeStreamsWhileItIsCutOffFromStorage(t *testing.T) {
	store := &isolatableStore{Store: servertest.NewConfig().Store}
	send, _ := startAccounts(t, store)
	readFirstLine := func() string {
		response, err := send(t.Context(), http.MethodGet, bulk.ChangesPath, nil)
		require.NoError(t, err)
		defer response.Close()
		lines := bufio.NewScanner(response)
		require.True(t, lines.Scan(), lines.Err())
		return lines.Text()
	}
	store.isIsolated.Store(true)
	refusal := readFirstLine()
	require.Contains(t, refusal, `"code":"unavailable"`)
	require.Contains(t, refusal, "cannot reach storage")
	store.isIsolated.Store(false)
	require.Contains(t, readFirstLine(), "keeps no change log", "the next check, which no store in memory passes")
}
