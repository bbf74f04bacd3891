package action_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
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
