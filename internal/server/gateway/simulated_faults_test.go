package gateway

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
)

var seedCount = flag.Uint64("seeds", 3, "number of fault schedules that TestSimulatedFaultsShowNoOutdatedResultAsFresh runs")

type simulatedFault int

const (
	silentSockets simulatedFault = iota
	stoppedFeed
	isolatedServer
	cutLink
	simulatedFaultCount
)

func (server *simulatedServer) injectFault(fault simulatedFault) (heal func()) {
	if fault == silentSockets {
		server.listener.isSilent.Store(true)
		return func() { server.listener.isSilent.Store(false) }
	}
	server.reachesVoters.Store(fault == stoppedFeed)
	server.SetIsolated(fault == isolatedServer)
	server.link.setCut(true)
	return func() {
		server.link.setCut(false)
		server.reachesVoters.Store(false)
		server.SetIsolated(false)
	}
}

// checkFreshness requires that each fresh value includes the writes that are older than the lease, and returns how many are fresh.
func (s *simulation) checkFreshness() (freshCount int) {
	for index, subscription := range s.subscriptions {
		update := subscription.GetLastUpdate()
		if update.Kind != client.Changed && update.Kind != client.Unchanged {
			continue
		}
		freshCount++
		value, err := strconv.Atoi(string(update.Value))
		require.NoError(s.t, err)
		if value+1 < len(s.writeTimes) {
			require.LessOrEqual(s.t, time.Since(s.writeTimes[value+1]), pushDeadline, "client %d shows the value %d as fresh", index, value)
		}
	}
	return freshCount
}

func (s *simulation) writeAndCheck(duration time.Duration) {
	for range duration / writeInterval {
		s.measurePushDelay(writeInterval)
		s.checkFreshness()
	}
}

// A seed decides the faults and their times, but not the order of goroutines.
func TestSimulatedFaultsShowNoOutdatedResultAsFresh(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				random := rand.New(rand.NewPCG(seed, 0))
				for _, commonFault := range random.Perm(int(simulatedFaultCount)) {
					var heals []func()
					for _, index := range random.Perm(simulatedServerCount) {
						fault := simulatedFault(commonFault)
						if random.IntN(4) == 0 {
							fault = simulatedFault(random.IntN(int(simulatedFaultCount)))
						}
						heals = append(heals, s.servers[index].injectFault(fault))
						s.writeAndCheck(time.Duration(random.Int64N(int64(pushDeadline))))
					}
					s.writeAndCheck(3 * pushDeadline / 2)
					for _, heal := range heals {
						heal()
					}
					s.writeAndCheck(time.Duration(random.Int64N(int64(2 * pushDeadline))))
				}
				s.measurePushDelay(5 * time.Second) // the longest backoff, and a resume
				require.Less(t, s.measurePushDelay(time.Second), pushDeadline)
				require.Equal(t, simulatedClientCount, s.checkFreshness())
			})
		})
	}
}
