package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/servertest"
)

func TestFunctionLookupIsRetryableWhileTheCatalogCannotBeRead(t *testing.T) {
	config := servertest.NewConfig()
	url := servertest.Start(t, config).GetURL()
	require.NoError(t, config.Store.ActivateCatalog(0, 1, time.Minute)) // storage does not return its record
	response, err := http.Get(url + server.GetFunctionPath("loads:list"))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
