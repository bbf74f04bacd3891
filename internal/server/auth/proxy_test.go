package auth

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientIsTheNearestSenderThatIsNoTrustedProxy(t *testing.T) {
	proxies, err := ParseTrustedProxies([]string{"10.0.0.0/24", " 2001:db8::1"})
	require.NoError(t, err)
	for _, test := range []struct {
		peer         string
		forwardedFor []string
		expected     string
	}{
		{"192.0.2.1:5", []string{"192.0.2.2"}, "192.0.2.1:5"},
		{"10.0.0.1:5", nil, "10.0.0.1:5"},
		{"10.0.0.1:5", []string{"192.0.2.9, 192.0.2.2,10.0.0.2"}, "192.0.2.2:0"},
		{"10.0.0.1:5", []string{"10.0.0.3", "::ffff:192.0.2.2"}, "192.0.2.2:0"},
		{"10.0.0.1:5", []string{"192.0.2.2, unknown"}, "10.0.0.1:5"},
		{"[2001:db8::1]:5", []string{"[2001:db8::2]:7"}, "[2001:db8::2]:7"},
	} {
		request := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-For": test.forwardedFor}}
		require.Equal(t, test.expected, proxies.FindClientAddress(request), test)
	}
	_, err = ParseTrustedProxies([]string{"proxy.example"})
	require.ErrorContains(t, err, `trusted proxy "proxy.example" must be an IP address`)
}
