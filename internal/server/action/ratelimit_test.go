package action_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/server/variable"
)

func TestRateLimitHoldsAcrossServersAndCountsCallsThatThrow(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		servers := []*fixture{f, startServer(f.T, f.config)}
		for path, name := range map[string]string{"/v1/mutation": "app:limitedMutation", protocol.ActionPath: "app:limitedAction"} {
			for _, fails := range []bool{false, true} {
				body, token := fmt.Sprintf(`{"function": %q, "args": {"fails": %v}}`, name, fails), "Bearer "+f.signToken(fmt.Sprint("user-", fails))
				answers := make([]answer, 12)
				var calls sync.WaitGroup
				for index := range answers {
					calls.Go(func() { answers[index] = servers[index%2].send(http.MethodPost, path, body, "Authorization", token) })
				}
				calls.Wait()
				counts := map[int]int{}
				for _, answered := range answers {
					counts[answered.status]++
					if answered.status == http.StatusTooManyRequests {
						require.Regexp(f, `"code":"rate_limited".*allows each caller 3 calls in 24h0m0s.*"retryable":false`, answered.body)
						require.Regexp(f, `^28\d\d\d$`, answered.header.Get("Retry-After"))
					}
				}
				allowedStatus := map[bool]int{false: http.StatusOK, true: http.StatusUnprocessableEntity}[fails]
				require.Equal(f, map[int]int{allowedStatus: 3, http.StatusTooManyRequests: 9}, counts, body)
			}
			for range 4 {
				f.sendAsAdmin(http.MethodPost, path, fmt.Sprintf(`{"function": %q, "args": {"fails": false}}`, name))
			}
		}
	})
}

func TestRetryOfAMutationIsChargedOnceAndKeepsItsAnswer(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		mutate := func(requestID string) int {
			return f.send(http.MethodPost, "/v1/mutation", fmt.Sprintf(`{"function": "app:limitedMutation", "args": {"fails": false}, "requestId": %q}`, requestID)).status
		}
		first := protocol.NewRequestID()
		for _, requestID := range []string{first, first, first, protocol.NewRequestID(), protocol.NewRequestID(), first} {
			require.Equal(f, http.StatusOK, mutate(requestID))
		}
		require.Equal(f, http.StatusTooManyRequests, mutate(protocol.NewRequestID()))
	})
}

func TestMutationWithTooLargeAResultIsCharged(t *testing.T) {
	t.Parallel()
	app, config := readset.NewApp(), servertest.NewConfig()
	app.Version = "1"
	readset.Mutation(app, "app:large", func(ctx *readset.MutationContext, args struct{}) (string, error) {
		_, err := ctx.RunAfter(24*time.Hour, "app:large", args)
		return strings.Repeat("x", mutation.MaxReplyBytes), err
	}, readset.RateLimit(1, 24*time.Hour))
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	f := startServer(t, config)
	for _, expectedStatus := range []int{http.StatusRequestEntityTooLarge, http.StatusTooManyRequests} {
		require.Equal(t, expectedStatus, f.send(http.MethodPost, "/v1/mutation", `{"function": "app:large"}`).status)
	}
	require.Empty(t, f.listJobs())
}

func TestClientsOfATrustedProxyHaveTheirOwnLimits(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	direct := startServer(t, config)
	require.NoError(t, direct.deployModule("app", `export const once = mutation({ rateLimit: { count: 1, periodMs: 86_400_000 }, handler() {} });`))
	config.TrustedProxies = []string{"127.0.0.0/8"}
	proxied := startServer(t, config)
	mutate := func(f *fixture, forwardedFor string) int {
		return f.send(http.MethodPost, "/v1/mutation", `{"function": "app:once"}`, "X-Forwarded-For", forwardedFor).status
	}
	require.Equal(t, http.StatusOK, mutate(direct, "192.0.2.1"))
	require.Equal(t, http.StatusTooManyRequests, mutate(direct, "192.0.2.2"))
	require.Equal(t, http.StatusOK, mutate(proxied, "192.0.2.1"))
	require.Equal(t, http.StatusTooManyRequests, mutate(proxied, "192.0.2.2, 192.0.2.1"))

	// A WebSocket keeps the address of its handshake when it authenticates.
	dialer := ws.Dialer{Header: ws.HandshakeHeaderHTTP{"X-Forwarded-For": {"192.0.2.2"}}}
	socket, buffered, _, err := dialer.Dial(t.Context(), "ws"+strings.TrimPrefix(proxied.server.GetURL(), "http")+protocol.SyncPath)
	require.NoError(t, err)
	defer socket.Close()
	if buffered == nil {
		buffered = bufio.NewReader(socket)
	}
	require.NoError(t, wsutil.WriteClientText(socket, fmt.Appendf(nil, `{"type": %q, "id": 1, "token": ""}`, protocol.TypeAuthenticate)))
	require.NoError(t, wsutil.WriteClientText(socket, fmt.Appendf(nil, `{"type": %q, "id": 2, "function": "app:once", "requestId": %q}`, protocol.TypeMutation, protocol.NewRequestID())))
	for text := []byte{}; !bytes.Contains(text, []byte(`"id":2`)); {
		text, err = wsutil.ReadServerText(bufio.NewReadWriter(buffered, bufio.NewWriter(socket)))
		require.NoError(t, err)
		require.NotContains(t, string(text), `"error"`)
	}
	require.Equal(t, http.StatusTooManyRequests, mutate(proxied, "192.0.2.2"))
}

func TestVariablesNeedTheirClusterVersion(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	config.Store.(*kvtest.Store).SetClusterVersion(clusterversion.Actions - 1)
	answered := startServer(t, config).send(http.MethodPut, variable.Path+"?name=A", "1", "Authorization", "Bearer "+servertest.AdminToken)
	require.Contains(t, answered.body, "variables need cluster version")
}
