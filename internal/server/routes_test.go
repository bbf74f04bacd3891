package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
)

func TestFunctionLookupIsRetryableWhileTheCatalogCannotBeRead(t *testing.T) {
	store := kvtest.NewStore(host.NewSystem())
	require.NoError(t, store.ActivateCatalog(0, 1, 0, time.Minute)) // storage does not return its record
	s := &Server{config: Config{Store: store}, catalog: catalog.New(catalog.Config{Store: store, Logger: slog.New(slog.DiscardHandler)})}
	defer s.catalog.Close()
	_, err := s.findFunction("loads:list", false)
	require.Equal(t, errorcode.Unavailable, function.ToError(err).Code)
}
