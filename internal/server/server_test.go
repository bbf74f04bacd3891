package server_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/certs"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/servertest"
)

const testTimeout = 20 * time.Second

// newVersionConfig returns a server whose query "app:version" returns version.
func newVersionConfig(t *testing.T, version string) server.Config {
	app := readset.NewApp()
	app.Version = version
	getVersion := func(*readset.QueryContext, struct{}) (string, error) { return version, nil }
	readset.Query(app, "app:version", getVersion)
	readset.InternalQuery(app, "app:internal", getVersion)
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	return config
}

func sendRequest(t *testing.T, method, url, token string, headers map[string]string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	request.Host = headers["Host"]
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func waitForReadiness(t *testing.T, running *server.Server, expectedStatus int) {
	require.Eventually(t, func() bool {
		status, _ := sendRequest(t, http.MethodGet, running.GetURL()+"/readyz", "", nil)
		return status == expectedStatus
	}, testTimeout, 5*time.Millisecond)
}

func TestIdleServerFailsReadinessButServesDuringItsDrainDelay(t *testing.T) {
	t.Parallel()
	config := newVersionConfig(t, "1")
	config.DrainDelay = 3 * time.Second
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running, err := server.New(ctx, config)
	require.NoError(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- running.Run(ctx) }()
	waitForReadiness(t, running, http.StatusOK)
	startTime := time.Now()
	cancel()
	waitForReadiness(t, running, http.StatusServiceUnavailable)
	connection, err := client.New(client.Options{URLs: []string{running.GetURL()}})
	require.NoError(t, err)
	defer connection.Close()
	queryContext, cancelQuery := context.WithTimeout(t.Context(), testTimeout)
	defer cancelQuery()
	_, err = connection.Query(queryContext, "app:version", nil)
	require.NoError(t, err)
	require.NoError(t, <-stopped)
	require.GreaterOrEqual(t, time.Since(startTime), config.DrainDelay)
}

// shutdownStore fails the test if Catalog.CheckReady calls it while isStopping is set. Other tasks may have calls in progress.
type shutdownStore struct {
	kv.Store
	t          *testing.T
	isStopping atomic.Bool
}

func (s *shutdownStore) GetNewestStamp() kv.Stamp {
	if s.isStopping.Load() {
		assert.NotContains(s.t, string(debug.Stack()), "(*Catalog).CheckReady")
	}
	return s.Store.GetNewestStamp()
}

func TestServerThatStopsDuringItsRegistrationSkipsTheReadinessCheck(t *testing.T) {
	t.Parallel()
	config := newVersionConfig(t, "1")
	store := &shutdownStore{Store: config.Store, t: t}
	lifetime, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.Store = store
	config.PrepareApp = func(ctx context.Context) {
		cancel()
		<-ctx.Done()
		store.isStopping.Store(true)
	}
	running, err := server.New(lifetime, config)
	require.NoError(t, err)
	require.NoError(t, running.Run(lifetime))
	require.True(t, store.isStopping.Load())
}

func TestServerWithoutItsProvidersKeysIsNotReady(t *testing.T) {
	t.Parallel()
	var isUp atomic.Bool
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if !isUp.Load() {
			writer.WriteHeader(http.StatusBadGateway)
		}
		fmt.Fprintf(writer, `{"keys":[{"kty":"OKP","crv":"Ed25519","x":%q}]}`, base64.RawURLEncoding.EncodeToString(publicKey))
	}))
	defer provider.Close()
	claims := jwt.MapClaims{"sub": "alice", "iss": "issuer", "aud": "app", "exp": time.Now().Add(time.Hour).Unix()}
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(privateKey)
	require.NoError(t, err)
	config := newVersionConfig(t, "1")
	config.Auth = auth.Config{JWKSURL: provider.URL, Issuer: "issuer", Audience: "app"}
	running := servertest.Start(t, config)
	startup, cancelStartup := context.WithTimeout(t.Context(), time.Minute)
	defer cancelStartup()
	require.NoError(t, running.WaitUntilReady(startup)) // covers every condition of /readyz except the provider's keys
	for _, path := range []string{"/readyz", server.GetFunctionPath("app:version")} {
		status, body := sendRequest(t, http.MethodGet, running.GetURL()+path, token, nil)
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, "the identity provider's keys")
	}

	connection, err := client.New(client.Options{
		URLs:               []string{running.GetURL()},
		GetToken:           func(context.Context) (string, error) { return token, nil },
		OnConnectionChange: func(_ string, err error) { isUp.CompareAndSwap(false, err != nil) },
	})
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err = connection.Query(ctx, "app:version", nil)
	require.NoError(t, err)
	waitForReadiness(t, running, http.StatusOK)
}

func TestEveryAdminRouteRefusesOtherCallers(t *testing.T) {
	running := servertest.Start(t, servertest.NewConfig())
	userToken, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "admin", "exp": time.Now().Add(time.Hour).Unix()}).
		SignedString([]byte(servertest.JWTSecret))
	require.NoError(t, err)
	for _, path := range []string{
		server.DeployPath, "/admin/route-that-is-added-later", "/admin/",
		"/admin/dashboard/overview", "/admin/dashboard/storage", "/admin/dashboard/queries", "/admin/dashboard/app",
		"/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/goroutine", "/debug/pprof/profile", "/debug/pprof/trace",
	} {
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodOptions} {
			for _, caller := range []struct {
				token   string
				headers map[string]string
				status  int
			}{
				{"", nil, http.StatusUnauthorized},
				{servertest.AdminToken[1:], nil, http.StatusUnauthorized},
				{userToken, nil, http.StatusForbidden},
				{servertest.AdminToken, map[string]string{"Origin": "http://localhost:5173"}, http.StatusForbidden},
				{servertest.AdminToken, map[string]string{"Origin": "http://rebound.example.com", "Host": "rebound.example.com"}, http.StatusForbidden},
			} {
				status, _ := sendRequest(t, method, running.GetURL()+path, caller.token, caller.headers)
				require.Equal(t, caller.status, status, "%s %s %+v", method, path, caller)
			}
		}
	}
	status, _ := sendRequest(t, http.MethodGet, running.GetURL()+"/debug/pprof/heap", servertest.AdminToken, nil)
	require.Equal(t, http.StatusOK, status)
	_, metrics := sendRequest(t, http.MethodGet, running.GetURL()+"/metrics", "", nil)
	require.Contains(t, metrics, "readset_gateway_connections 0")
}

func TestOnlyTheAdminSeesAnInternalFunction(t *testing.T) {
	running := servertest.Start(t, newVersionConfig(t, "1"))
	waitForReadiness(t, running, http.StatusOK)
	url := running.GetURL() + server.GetFunctionPath("app:internal")
	status, _ := sendRequest(t, http.MethodGet, url, "", nil)
	require.Equal(t, http.StatusNotFound, status)
	_, body := sendRequest(t, http.MethodGet, url, servertest.AdminToken, nil)
	require.JSONEq(t, `{"kind":"query"}`, body)
}

func TestListeningBeyondLoopbackNeedsAuthentication(t *testing.T) {
	for _, credentials := range []auth.Config{{}, {AdminToken: servertest.AdminToken}, {JWTSecret: servertest.JWTSecret}} {
		for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
			config := servertest.NewConfig()
			config.ListenAddress, config.Auth = address, credentials
			_, err := server.New(t.Context(), config)
			require.ErrorContains(t, err, "without authentication")
		}
	}
}

func TestClientsConnectOverTLS(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, certs.Create(directory, nil, time.Hour))
	config := newVersionConfig(t, "1")
	var err error
	config.TLSConfig, err = certs.LoadHTTPSConfig(directory)
	require.NoError(t, err)
	authority, err := os.ReadFile(filepath.Join(directory, certs.AuthorityCertificateFile))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))
	connection, err := client.New(client.Options{URLs: []string{servertest.Start(t, config).GetURL()}, TLSConfig: &tls.Config{RootCAs: roots}})
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	result, err := connection.Query(ctx, "app:version", nil)
	require.NoError(t, err)
	require.Equal(t, `"1"`, string(result.Value))
}

func TestClientsLeaveAServerWhoseGoCodeWasReplaced(t *testing.T) {
	oldConfig, newConfig := newVersionConfig(t, "old"), newVersionConfig(t, "new")
	newConfig.Store = oldConfig.Store
	oldServer := servertest.Start(t, oldConfig)
	newServer, err := server.New(t.Context(), newConfig) // it listens, but answers nothing until it runs
	require.NoError(t, err)
	waitForReadiness(t, oldServer, http.StatusOK)
	connection, err := client.New(client.Options{URLs: []string{oldServer.GetURL(), newServer.GetURL()}})
	require.NoError(t, err)
	defer connection.Close()
	var value atomic.Value
	_, err = connection.Subscribe("app:version", nil, func(update client.Update) { value.Store(string(update.Value)) })
	require.NoError(t, err)
	waitForVersion := func(version string) {
		require.Eventually(t, func() bool { return value.Load() == fmt.Sprintf("%q", version) }, testTimeout, 5*time.Millisecond)
	}
	waitForVersion("old")

	stopped := make(chan error)
	go func() { stopped <- newServer.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	waitForReadiness(t, newServer, http.StatusServiceUnavailable)
	require.NoError(t, deployGoVersion(t.Context(), oldServer, "new"))
	waitForVersion("new")
	waitForReadiness(t, oldServer, http.StatusServiceUnavailable)

	require.NoError(t, deployGoVersion(t.Context(), oldServer, "old"))
	waitForVersion("old")
}

func deployGoVersion(ctx context.Context, running *server.Server, version string) error {
	return running.DeployGoVersion(ctx, version, catalog.DeployOptions{}, func(string) {})
}

// hookedStore calls beforeActivation ahead of each change of the catalog version.
type hookedStore struct {
	kv.Store
	beforeActivation func()
}

func (s hookedStore) ActivateCatalog(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	s.beforeActivation()
	return s.Store.ActivateCatalog(expectedVersion, version, retainedTimestamp, timeout)
}

func TestServerThatIsStoppedDuringItsUpgradeDoesNotActivateIt(t *testing.T) {
	t.Parallel()
	type load struct {
		ID   string `json:"id"`
		Rate int    `json:"rate"`
	}
	oldApp, newApp := &readset.App{Version: "old"}, &readset.App{Version: "new"}
	readset.NewTable[load](oldApp, "loads", "id")
	readset.NewTable[load](newApp, "loads", "id").NewIndex("by_rate", "rate")
	config := servertest.NewConfig()
	oldNode := catalogtest.StartApp(t, config.Store, oldApp)
	ctx, cancel := context.WithCancel(t.Context())
	var stopping *server.Server
	config.Store = hookedStore{config.Store, func() {
		cancel()
		assert.Eventually(t, func() bool { // the server has seen that before its target is stored
			err := stopping.DeployGoVersion(t.Context(), "new", catalog.DeployOptions{IsDryRun: true}, func(string) {})
			return err != nil && strings.Contains(err.Error(), "the server is stopping")
		}, testTimeout, time.Millisecond)
	}}
	config.DrainDelay = 2 * time.Second // outlasts the delay between two rounds of maintenance
	var err error
	config.GoApp, err = newApp.Build()
	require.NoError(t, err)
	stopping, err = server.New(ctx, config)
	require.NoError(t, err)
	deployContext, cancelDeploy := context.WithCancel(t.Context())
	go func() {
		defer cancelDeploy()
		assert.NoError(t, stopping.Run(ctx))
	}()
	require.Error(t, deployGoVersion(deployContext, stopping, "new"))
	<-deployContext.Done()
	require.NoError(t, oldNode.CheckReady())
}

func TestServerWithoutTheKeysOfItsProviderDoesNotReplaceAGoVersion(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	oldNode := catalogtest.StartApp(t, config.Store, &readset.App{Version: "old"})
	var hasKeys atomic.Bool
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if hasKeys.Load() {
			fmt.Fprintf(writer, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"a","x":%q}]}`, strings.Repeat("A", 43))
		}
	}))
	t.Cleanup(provider.Close)
	config.Auth = auth.Config{Issuer: provider.URL, JWKSURL: provider.URL, Audience: "app"}
	var err error
	config.GoApp, err = (&readset.App{Version: "new"}).Build()
	require.NoError(t, err)
	running := servertest.Start(t, config)
	require.ErrorContains(t, deployGoVersion(t.Context(), running, "new"), "cannot serve")
	require.NoError(t, oldNode.CheckReady())
	hasKeys.Store(true)
	require.Eventually(t, func() bool { return deployGoVersion(t.Context(), running, "new") == nil }, catalogtest.Timeout, 50*time.Millisecond)
	waitForReadiness(t, running, http.StatusOK)
}

// A metric that was renamed would leave its plot at zero.
func TestDashboardPlotsFollowTheMetrics(t *testing.T) {
	app := readset.NewApp()
	app.Version = "1"
	type counter struct{ ID, Count int }
	counters := readset.NewTable[counter](app, "counters", "ID")
	readset.Query(app, "counters:get", func(ctx *readset.QueryContext, _ struct{}) (*counter, error) { return counters.Get(ctx, 0) })
	readset.Mutation(app, "counters:put", func(ctx *readset.MutationContext, row counter) (bool, error) { return true, counters.Put(ctx, &row) })
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	running := servertest.Start(t, config)
	connection, err := client.New(client.Options{URLs: []string{running.GetURL()}})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Subscribe("counters:get", nil, func(client.Update) {})
	require.NoError(t, err)
	count := 0
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		count++
		_, err := connection.Mutate(t.Context(), "counters:put", counter{Count: count})
		require.NoError(collect, err)
		var overview struct{ Samples []map[string]float64 }
		_, body := sendRequest(t, http.MethodGet, running.GetURL()+"/admin/dashboard/overview", servertest.AdminToken, nil)
		require.NoError(collect, json.Unmarshal([]byte(body), &overview))
		require.NotEmpty(collect, overview.Samples)
		for name, value := range overview.Samples[len(overview.Samples)-1] {
			require.True(collect, value > 0 || name == "frontierLagSeconds", name)
		}
	}, testTimeout, 50*time.Millisecond)
	_, metrics := sendRequest(t, http.MethodGet, running.GetURL()+"/metrics", "", nil)
	require.Contains(t, metrics, "\nreadset_frontier_lag_seconds ")
}

func TestServerRefusesCallersUntilItsAppIsPrepared(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	started, prepared := make(chan struct{}), make(chan struct{})
	config.PrepareApp = func(context.Context) {
		close(started)
		<-prepared
	}
	running := servertest.Start(t, config)
	<-started
	status, body := sendRequest(t, http.MethodGet, running.GetURL()+server.GetFunctionPath("app:version"), servertest.AdminToken, nil)
	close(prepared)
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	waitForReadiness(t, running, http.StatusOK)
}
