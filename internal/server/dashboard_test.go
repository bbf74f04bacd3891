package server_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/servertest"
)

type dashboardOverview struct {
	Total   struct{ ConnectionCount int }
	Samples []struct{ ConnectionCount int }
	Servers []struct{ Sample *struct{} }
}

// waitForOverview returns once isExpected holds for the overview of running.
func waitForOverview(t *testing.T, running *server.Server, isExpected func(dashboardOverview) bool) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var overview dashboardOverview
		_, body := sendRequest(t, http.MethodGet, running.GetURL()+"/admin/dashboard/overview", servertest.AdminToken, nil)
		require.NoError(collect, json.Unmarshal([]byte(body), &overview))
		require.True(collect, isExpected(overview), body)
	}, testTimeout, 50*time.Millisecond)
}

func TestDashboardListsRunningAndRecentlyLostServers(t *testing.T) {
	t.Parallel()
	store := servertest.NewConfig().Store.(*kvtest.Store)
	startServer := func(t *testing.T) *server.Server {
		app, config := readset.NewApp(), servertest.NewConfig()
		app.Version, config.Store = "1", store
		var err error
		config.GoApp, err = app.Build()
		require.NoError(t, err)
		return servertest.Start(t, config)
	}
	for name, age := range map[string]time.Duration{"recent": time.Minute, "expired": time.Hour} {
		report := fmt.Appendf(nil, `{"name": %q, "timestamp": %d, "activity": {"connectionCount": 7}}`, name, time.Now().Add(-age).UnixMicro())
		store.Write(kv.Pair{Key: append([]byte{kv.CatalogPrefix, 's', 1}, name...), Value: report})
	}
	hasServers := func(currentCount int) func(dashboardOverview) bool {
		return func(overview dashboardOverview) bool {
			silentCount := 0
			for _, listed := range overview.Servers {
				if listed.Sample == nil {
					silentCount++
				}
			}
			return len(overview.Servers) == currentCount+1 && silentCount == 1 && overview.Total.ConnectionCount == 0 &&
				overview.Samples[len(overview.Samples)-1].ConnectionCount == 0
		}
	}
	first := startServer(t)
	t.Run("until a second server shuts down", func(t *testing.T) {
		waitForOverview(t, startServer(t), hasServers(2))
		waitForOverview(t, first, hasServers(2))
	})
	waitForOverview(t, first, hasServers(1))
}

// A restore refuses a cluster that has any key.
func TestServerWithoutAnAppStoresNoReport(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	waitForOverview(t, servertest.Start(t, config), func(overview dashboardOverview) bool { return len(overview.Samples) >= 2 })
	everything := []kv.ReadRange{{Span: kv.Span{Start: []byte{0}, End: kv.MaxKey}}}
	results, err := config.Store.Read(config.Store.GetNewestStamp(), everything, testTimeout)
	require.NoError(t, err)
	require.Empty(t, results[0].Pairs)
}

func TestClientsLearnTheAdvertisedURLsOfAllServers(t *testing.T) {
	t.Parallel()
	store, offeredURLs := servertest.NewConfig().Store, new(sync.Map)
	var running *server.Server
	for _, advertisedURL := range []string{"http://A.test:80/", "http://b.test"} {
		config := newVersionConfig(t, "1")
		config.Store, config.AdvertisedURL = store, advertisedURL
		running = servertest.Start(t, config)
	}
	connection, err := client.New(client.Options{URLs: []string{running.GetURL()}, IsTrustedServer: func(serverURL *url.URL) bool {
		offeredURLs.Store(serverURL.String(), true)
		return false
	}})
	require.NoError(t, err)
	defer connection.Close()
	require.Eventually(t, func() bool {
		_, hasOther := offeredURLs.Load("http://a.test")
		_, hasOwn := offeredURLs.Load("http://b.test")
		return hasOther && hasOwn
	}, testTimeout, 10*time.Millisecond)
}

func TestRedirectsToTheDashboardKeepThePrefixOfAProxy(t *testing.T) {
	t.Parallel()
	running := servertest.Start(t, servertest.NewConfig())
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for _, path := range []string{"/", "/dashboard"} {
		response, err := client.Get(running.GetURL() + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		resolved, err := (&url.URL{Path: "/db" + path}).Parse(response.Header.Get("Location"))
		require.NoError(t, err)
		require.Equal(t, "/db/dashboard/", resolved.Path)
	}
}
