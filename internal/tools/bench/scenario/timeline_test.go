package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func makeTestTimeline(milliseconds ...time.Duration) (timeline []Second) {
	for _, count := range milliseconds {
		delay := Milliseconds(count * time.Millisecond)
		timeline = append(timeline, Second{Commits: 1, DeliveryP99: delay, MaxPushDelay: delay})
	}
	return timeline
}

func TestOnlyOneLatePeriodIsTolerated(t *testing.T) {
	assert.Equal(t, 900.0, findLaterMaxPushDelay(makeTestTimeline(10, 900, 10)).ToFloat())
	assert.Equal(t, 20.0, findLaterMaxPushDelay(makeTestTimeline(10, 4000, 3000, 10, 10, 2500, 20)).ToFloat())
	assert.Equal(t, 2500.0, findLaterMaxPushDelay(makeTestTimeline(10, 4000, 10, 10, 10, 10, 2500)).ToFloat())
}

func TestLatencyIsNormalAfterThreeNormalSeconds(t *testing.T) {
	assert.Zero(t, findTimeToNormal(makeTestTimeline(10, 10, 10, 200), NormalLatency))
	assert.Equal(t, 3000.0, findTimeToNormal(makeTestTimeline(900, 10, 200, 10, 10, 10), NormalLatency).ToFloat())
	assert.Equal(t, math.Inf(1), findTimeToNormal(makeTestTimeline(10, 10, 200, 10, 10), NormalLatency).ToFloat())
	assert.Equal(t, math.Inf(1), findTimeToNormal(make([]Second, 10), NormalLatency).ToFloat(), "seconds without a commit")
}
