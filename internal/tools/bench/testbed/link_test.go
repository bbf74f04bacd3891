package testbed

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLinkModelLimitsTheRateAndItsQueue(t *testing.T) {
	model := &linkModel{LinkConditions: LinkConditions{BitsPerSecond: 8e6}, random: rand.New(rand.NewPCG(1, 1))}
	for index := range 200 {
		arrival, isDropped := model.schedulePacket(0, 1000)
		if assert.Equal(t, index > 100, isDropped, index); !isDropped {
			assert.Equal(t, time.Duration(index+1)*time.Millisecond, arrival)
		}
	}
	arrival, _ := model.schedulePacket(time.Second, 1000)
	assert.Equal(t, time.Second+time.Millisecond, arrival)
}

func TestLinkModelDelaysAndLosesPackets(t *testing.T) {
	const delay, jitter, packetCount = 60 * time.Millisecond, 100 * time.Millisecond, 10_000
	model := &linkModel{LinkConditions: LinkConditions{Delay: delay, Jitter: jitter, LossFraction: 0.02}, random: rand.New(rand.NewPCG(1, 1))}
	var sum, count time.Duration
	for range packetCount {
		if arrival, isDropped := model.schedulePacket(0, 100); !isDropped {
			assert.True(t, delay <= arrival && arrival < delay+jitter, arrival)
			sum, count = sum+arrival, count+1
		}
	}
	assert.InDelta(t, 0.98, float64(count)/packetCount, 0.005)
	assert.InEpsilon(t, float64(delay+jitter/2), float64(sum/count), 0.02)
}

func TestImpairLinksRefusesASharedNetwork(t *testing.T) {
	_, err := ImpairLinks(t.Context(), AllHosts, AnyPeer, LinkConditions{})
	assert.ErrorIs(t, err, errSharedNetwork)
}
