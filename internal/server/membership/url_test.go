package membership

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvertisedURLMustBeOneThatClientsCanDial(t *testing.T) {
	normalized, err := ParseAdvertisedURL("https://A.db.test:443/")
	require.NoError(t, err)
	require.Equal(t, "https://a.db.test", normalized)
	for _, text := range []string{"a:1", "ws://a", "http://:1", "http://0.0.0.0:1", "http://[::]:1", "http://user@a", "http://a?", "http://" + strings.Repeat("a", maxURLBytes)} {
		_, err := ParseAdvertisedURL(text)
		require.ErrorContains(t, err, "--advertise-url", text)
	}
}
