package action_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/servertest"
)

func newReportApp(report string) *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	readset.Action(app, "app:report", func(*readset.ActionContext, struct{}) (string, error) { return report, nil })
	readset.HTTPAction(app, "POST /report", func(_ *readset.ActionContext, writer http.ResponseWriter, _ *http.Request) error {
		_, err := io.WriteString(writer, report)
		return err
	})
	return app
}

func TestUnreadRepliesStayWithinTheMemoryOfClients(t *testing.T) {
	t.Parallel()
	const clientMemoryBytes, replyBytes = 64 << 20, 15 << 20 // a reply exceeds the buffers of a socket
	for name, path := range map[string]string{"action": protocol.ActionPath, "route": function.RoutePrefix + "/report"} {
		t.Run(name, func(t *testing.T) {
			config := servertest.NewConfig()
			config.ClientMemoryBytes = clientMemoryBytes
			var err error
			config.GoApp, err = newReportApp(strings.Repeat("x", replyBytes)).Build()
			require.NoError(t, err)
			f := startServer(t, config)
			for unreadCount := 0; ; unreadCount++ {
				require.LessOrEqual(t, unreadCount, clientMemoryBytes/2/replyBytes, "no reply was refused")
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.server.GetURL()+path, strings.NewReader(`{"function":"app:report"}`))
				require.NoError(t, err)
				request.Header.Set("Authorization", "Bearer "+servertest.AdminToken)
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				t.Cleanup(func() { _ = response.Body.Close() })
				if response.StatusCode == http.StatusOK {
					continue
				}
				text, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				var refusal struct{ Error protocol.Error }
				require.NoError(t, json.Unmarshal(text, &refusal))
				require.Equal(t, errorcode.OutcomeUnknown, refusal.Error.Code, "%s", text)
				require.False(t, refusal.Error.IsRetryable)
				require.Positive(t, unreadCount)
				return
			}
		})
	}
}

func TestLongActionSendsHeartbeatsOnRequest(t *testing.T) {
	t.Parallel()
	app, hasStarted, mayReturn := readset.NewApp(), make(chan struct{}, 3), make(chan struct{})
	app.Version = "1"
	readset.Action(app, "app:wait", func(_ *readset.ActionContext, arguments struct{ Fails bool }) (int, error) {
		hasStarted <- struct{}{}
		if <-mayReturn; arguments.Fails {
			return 0, errors.New("failed on request")
		}
		return 1, nil
	})
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	f := startServer(t, config)
	releaseActions := sync.OnceFunc(func() { close(mayReturn) })
	defer releaseActions()
	const failingCall, path = `{"function":"app:wait","args":{"Fails":true}}`, protocol.ActionPath + "?heartbeats=true"
	plainStatus := make(chan int, 1)
	go func() {
		plainStatus <- f.send(http.MethodPost, protocol.ActionPath, failingCall, "Authorization", "Bearer "+servertest.AdminToken).status
	}()
	<-hasStarted

	responses := map[string]*http.Response{}
	for expected, call := range map[string]string{`^ +{"value":1}\n$`: `{"function":"app:wait","args":{"Fails":false}}`, `^ +{"error":{"code":"function_error".*}\n$`: failingCall} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.server.GetURL()+path, strings.NewReader(call))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+servertest.AdminToken)
		response, err := (&http.Client{Timeout: testTimeout}).Do(request) // returns at the first heartbeat
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		responses[expected] = response
	}
	releaseActions()
	for expected, response := range responses {
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.Equal(t, "no", response.Header.Get("X-Accel-Buffering"))
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Regexp(t, expected, string(body))
	}
	require.NotEqual(t, http.StatusOK, <-plainStatus)
}
