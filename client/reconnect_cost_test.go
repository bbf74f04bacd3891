package client

import (
	"context"
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

// The hello and the token are so large that parsing either takes more allocations than the rest of a reconnect.
func TestReconnectParsesItsHelloAndItsTokenOnce(t *testing.T) {
	const fieldCount, serverURL = 3000, "http://a:1"
	claims, homes := jwt.MapClaims{}, protocol.HomeRules{}
	for index := range fieldCount {
		name := "name" + strconv.Itoa(index)
		claims[name], homes[name] = name, protocol.HomeRule{Prefix: name}
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte("secret"))
	require.NoError(t, err)
	runWithMocks(t, []string{serverURL}, func(m *mockCluster) {
		hello := &m.servers[serverURL].hello
		hello.Homes = homes
		expectedCount := testing.AllocsPerRun(1, func() {
			line, _ := json.Marshal(hello) // as the mock does
			_, _ = protocol.ParseResponse(line)
			parseIdentity(token)
		})
		m.connect(Options{URLs: []string{serverURL}, GetToken: func(context.Context) (string, error) { return token, nil }})
		allocationCount := testing.AllocsPerRun(1, func() {
			m.client.Pause()
			m.advanceTime(time.Millisecond)
			m.client.Resume()
			m.advanceTime(100 * time.Millisecond)
		})
		require.Equal(m.t, serverURL, m.currentURL)
		require.InDelta(m.t, expectedCount, allocationCount, fieldCount)
	})
}
