package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedRequestsReturnAtABoundedRate(t *testing.T) {
	var pacer retryPacer
	policy := subscriptionRetryPolicy
	countsBySecond := map[time.Duration]int{}
	for range 75_000 {
		countsBySecond[pacer.reserveDelay(0, policy).Truncate(time.Second)/time.Second]++
	}
	require.Equal(t, map[time.Duration]int{0: 15_000, 1: 20_000, 2: 20_000, 3: 20_000}, countsBySecond)
	for range 75_000 {
		require.LessOrEqual(t, pacer.reserveDelay(0, policy), policy.maxDelay)
	}
	require.Equal(t, minRetryDelay, pacer.reserveDelay(2*recoveryTime, policy), "the delay outlasts the overload")
}

func TestOccasionalRefusalsAfterAnOverloadGetShortDelays(t *testing.T) {
	var pacer retryPacer
	var now, delay time.Duration
	for ; now < 10*time.Second; now += requestRetryPolicy.spacing / 4 {
		delay = pacer.reserveDelay(now, requestRetryPolicy)
	}
	require.Greater(t, delay, 10*time.Second)
	for endTime := now + 2*recoveryTime; now <= endTime; now += 100 * time.Millisecond {
		delay = pacer.reserveDelay(now, requestRetryPolicy)
	}
	require.Equal(t, minRetryDelay, delay)
}
