package storage_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage"
	"github.com/readset/readset/internal/testing/knownissue"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// maxMutationOutage is the bound of docs/guarantees.md.
const maxMutationOutage = 3 * time.Second

// countLateCommits writes 100 rows a second for 5 s, while decide judges the packets between the writer and the rows' leader. It
// returns how many rows were not committed within maxMutationOutage.
func countLateCommits(t *testing.T, decide func(packet network.Packet, now time.Duration) network.Verdict) (lateCount int) {
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("v", "a")
		c.moveRegion(c.findRegion("a").Region.Id, 0, 1, 2)
		writer, writerProcess := c.newClient("writer")
		c.sleep(time.Second)
		c.network.AddRule(func(packet network.Packet) network.Verdict {
			if link := [2]string{packet.From, packet.To}; link != [2]string{"writer", getAddress(0)} && link != [2]string{getAddress(0), "writer"} {
				return network.Verdict{}
			}
			return decide(packet, c.host.Now())
		})
		for index := range 500 {
			transaction, deadline := c.newTransaction(strings.Repeat("v", 200), fmt.Sprint("a", index)), c.host.Now()+maxMutationOutage
			lateCount++
			writerProcess.Go(func() {
				for ; c.host.Now() < deadline; host.Sleep(writerProcess, time.Second) {
					if _, err := writer.Commit(transaction, deadline-c.host.Now()); err == nil {
						lateCount--
						return
					}
				}
			})
			c.sleep(10 * time.Millisecond)
		}
		c.sleep(maxMutationOutage + time.Second)
	})
	return lateCount
}

func TestCommitsTakeARelayAroundABrokenLink(t *testing.T) {
	lateCount := countLateCommits(t, func(network.Packet, time.Duration) network.Verdict { return network.Verdict{IsDropped: true} })
	require.Zero(t, lateCount)
}

func TestCommitsTakeARelayAroundASlowLink(t *testing.T) {
	const timePerByte = time.Second / 16_000
	idleTimes := map[string]time.Duration{} // by sender
	lateCount := countLateCommits(t, func(packet network.Packet, now time.Duration) network.Verdict {
		idleTimes[packet.From] = max(idleTimes[packet.From], now) + time.Duration(packet.Envelope.SizeVT())*timePerByte
		return network.Verdict{Delay: idleTimes[packet.From] - now}
	})
	require.Zero(t, lateCount)
}

// The leader's timeout of a prepare assumes 4 MB/s, and starts with the first part.
func TestKnownIssueLargeCommitOnSlowLinksAlwaysTimesOut(t *testing.T) {
	const timePerByte = time.Microsecond
	runCluster(t, 3, storage.Tuning{}, func(c *testCluster) {
		c.write("v", "a")
		writer, writerProcess := c.newClient("writer")
		c.sleep(time.Second)
		idleTimes := map[string]time.Duration{} // by recipient
		c.network.AddRule(func(packet network.Packet) network.Verdict {
			if packet.From != "writer" {
				return network.Verdict{}
			}
			idleTimes[packet.To] = max(idleTimes[packet.To], c.host.Now()) + time.Duration(packet.Envelope.SizeVT())*timePerByte
			return network.Verdict{Delay: idleTimes[packet.To] - c.host.Now()}
		})
		var keys []string
		for index := range 30 {
			keys = append(keys, fmt.Sprintf("a%02d", index))
		}
		var violation error
		for range 3 {
			transaction, isDone := c.newTransaction(strings.Repeat("v", 100_000), keys...), false
			writerProcess.Go(func() {
				_, violation = writer.Commit(transaction, 15*time.Second)
				isDone = true
			})
			c.waitUntil("the commit has ended", time.Minute, func() bool { return isDone })
			if violation == nil {
				break
			}
			require.True(t, errors.Is(violation, kv.ErrConflict) || errors.Is(violation, kv.ErrOutcomeUnknown) || errors.Is(violation, kv.ErrUnavailable), "%v", violation)
			c.sleep(10 * time.Second) // in which the links drain
		}
		knownissue.ExpectFailure(t, violation)
	})
}
