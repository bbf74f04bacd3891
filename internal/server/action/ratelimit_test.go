package action_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol"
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

func TestVariablesNeedTheirClusterVersion(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	config.Store.(*kvtest.Store).SetClusterVersion(clusterversion.Actions - 1)
	answered := startServer(t, config).send(http.MethodPut, variable.Path+"?name=A", "1", "Authorization", "Bearer "+servertest.AdminToken)
	require.Contains(t, answered.body, "variables need cluster version")
}
