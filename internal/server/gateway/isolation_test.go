package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/membership"
)

const (
	queryOfKeyA    = `{"function":"keys:get","args":{"key":"a"}}`
	mutationOfKeyA = `{"function":"keys:increment","args":{"key":"a"}}`
)

func addOtherServer(g *Gateway) {
	g.config.GetView = func() *membership.View { return &membership.View{Leases: []membership.Lease{{Name: "other"}}} }
}

func TestIsolatedServerRefusesHTTPCallsOnlyIfItKnowsAnother(t *testing.T) {
	single, paired := startServer(t, newStore()), startServer(t, newStore(), addOtherServer)
	single.SetIsolated(true)
	paired.SetIsolated(true)
	for path, body := range map[string]string{"/v1/query": queryOfKeyA, "/v1/mutation": mutationOfKeyA} {
		require.Equal(t, http.StatusOK, single.sendHTTP(http.MethodPost, path, body).status)
		require.Equal(t, http.StatusServiceUnavailable, paired.sendHTTP(http.MethodPost, path, body).status)
	}
}

func TestIsolatedServerRefusesEventStreams(t *testing.T) {
	s := startServer(t, newStore())
	s.SetIsolated(true)
	refusal := s.openEvents("a", "Accept", eventStreamType)()
	require.Equal(t, protocol.TypeError, refusal.Type)
	require.Equal(t, errorcode.Unavailable, refusal.Error.Code)
}

func TestIsolatedServerAnswersTheHTTPCallsInProgress(t *testing.T) {
	for path, test := range map[string]struct {
		body     string
		expected errorcode.Code
	}{"/v1/query": {queryOfKeyA, errorcode.Unavailable}, "/v1/mutation": {mutationOfKeyA, errorcode.OutcomeUnknown}} {
		s := startServer(t, newStore(), addOtherServer, func(g *Gateway) { g.timeouts.Request = 2 * testTimeout })
		resume := s.store.StallSpan(kv.Span{Start: getStorageKey("a"), End: getStorageKey("b")})
		s.write("other", "1") // moves the snapshot past the frontier of the span
		failures := make(chan *protocol.Error, 1)
		go func() { failures <- s.sendHTTP(http.MethodPost, path, test.body).Error }()
		s.waitForUsage(usage{resourceRequests: 1})
		s.SetIsolated(true)
		failure := receiveFrom(t, failures)
		require.Equal(t, test.expected, failure.Code)
		require.True(t, failure.IsRetryable)
		require.Equal(t, path == "/v1/mutation", failure.RequestID != "")
		resume()
		s.waitForUsage(usage{})
	}
}
