package action_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server"
)

func TestEveryKindOfRunIsMeasured(t *testing.T) {
	runInBothLanguages(t, func(config *server.Config) { config.SlowRunThreshold = time.Nanosecond }, func(f *fixture) {
		requestID := protocol.NewRequestID()
		body := fmt.Sprintf(`{"function": "app:incrementOnce", "args": {"id": "a", "key": ""}, "requestId": %q}`, requestID)
		require.Equal(f, http.StatusOK, f.send(http.MethodPost, protocol.ActionPath, body, "Authorization", "Bearer "+f.signToken("ada")).status)
		require.Equal(f, http.StatusNotFound, f.send(http.MethodPost, "/v1/mutation", `{"function": "app:absent"}`).status)
		metrics, costs := f.send(http.MethodGet, "/metrics", "").body, f.sendAsAdmin(http.MethodGet, "/admin/dashboard/queries", "")
		require.NotContains(f, metrics, "app:absent")
		for _, expected := range []struct{ name, kind, origin, rows string }{
			{"app:incrementOnce", "action", " request_id=" + requestID, "0"}, {"app:increment", "mutation", " request_id=" + requestID, "[1-9]"}, {"app:count", "query", "", "1"},
		} {
			require.Regexp(f, fmt.Sprintf(`msg="slow run" function=%s%s caller=ada kind=%s duration=\S+ rows_read=%s\n`, expected.name, expected.origin, expected.kind, expected.rows), f.log.String())
			require.Regexp(f, fmt.Sprintf(`readset_function_seconds_count\{function="%s",kind="%s"\} [1-9]`, expected.name, expected.kind), metrics)
			require.Contains(f, costs, fmt.Sprintf(`"function":%q`, expected.name))
		}
	})
}
