package actor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestElectionLimiterGrantsActiveRegionsFirstAndKeepsAtMostABurst(t *testing.T) {
	var limiter electionLimiter
	var granted []string
	acquireToken := func(name string, isActive bool) bool {
		return limiter.acquireToken(isActive, func() { granted = append(granted, name) })
	}
	limiter.addTokens(2 * electionBurst)
	require.True(t, limiter.isFull())
	for range electionBurst {
		require.True(t, acquireToken("burst", false))
	}
	require.False(t, acquireToken("first idle", false))
	require.False(t, acquireToken("second idle", false))
	require.False(t, acquireToken("active", true))

	limiter.addTokens(2)
	require.Equal(t, []string{"active", "first idle"}, granted)
	limiter.addTokens(2)
	require.Equal(t, []string{"active", "first idle", "second idle"}, granted)
	require.True(t, acquireToken("spare", false))
	require.False(t, acquireToken("late", true))
}
