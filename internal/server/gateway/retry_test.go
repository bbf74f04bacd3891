package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func neverBusy(time.Duration) bool { return false }

func TestRefusedRequestsReturnAtABoundedRate(t *testing.T) {
	var pacer retryPacer
	policy := subscriptionRetryPolicy
	countsBySecond := map[time.Duration]int{}
	for range 75_000 {
		countsBySecond[pacer.reserveDelay(0, policy, neverBusy).Truncate(time.Second)/time.Second]++
	}
	require.Equal(t, map[time.Duration]int{0: 15_000, 1: 20_000, 2: 20_000, 3: 20_000}, countsBySecond)
	for range 75_000 {
		require.LessOrEqual(t, pacer.reserveDelay(0, policy, neverBusy), policy.maxDelay)
	}
	require.Equal(t, minRetryDelay, pacer.reserveDelay(2*recoveryTime, policy, neverBusy), "the delay outlasts the overload")
}

func TestOccasionalRefusalsAfterAnOverloadGetShortDelays(t *testing.T) {
	var pacer retryPacer
	var now, delay time.Duration
	for ; now < 10*time.Second; now += requestRetryPolicy.spacing / 4 {
		delay = pacer.reserveDelay(now, requestRetryPolicy, neverBusy)
	}
	require.Greater(t, delay, 10*time.Second)
	for endTime := now + 2*recoveryTime; now <= endTime; now += 100 * time.Millisecond {
		delay = pacer.reserveDelay(now, requestRetryPolicy, neverBusy)
	}
	require.Equal(t, minRetryDelay, delay)
}

// Each second has 1,000 answers and 1,500 refusals.
func TestRetriesFollowTheCommitsOnlyOnBusyProcessors(t *testing.T) {
	var pacer retryPacer
	var now time.Duration
	measureSpacing := func(secondCount int, isBusy bool) (spacing time.Duration) {
		for range secondCount {
			for range 1500 {
				previous := pacer.lastTime
				spacing = now + pacer.reserveDelay(now, requestRetryPolicy, func(time.Duration) bool { return isBusy }) - previous
			}
			pacer.answerCount.Add(1000)
			now += time.Second
		}
		return spacing
	}
	require.Equal(t, requestRetryPolicy.spacing, measureSpacing(5, false))
	require.Equal(t, 2*requestRetryPolicy.spacing, measureSpacing(1, true), "a short burst")
	require.Equal(t, answersPerRetry*time.Millisecond, measureSpacing(5, true))
	require.Equal(t, requestRetryPolicy.spacing, measureSpacing(3, false))
}
