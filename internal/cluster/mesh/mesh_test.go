package mesh

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/wire"
)

type link struct{ from, to string }

// testNetwork delivers envelopes after a millisecond, unless their link is cut.
type testNetwork struct {
	mutex         sync.Mutex
	meshes        map[string]*Mesh
	handlers      map[string]func(string, *wire.Envelope)
	isCut         map[link]bool
	delays        map[link]time.Duration // beyond the millisecond
	envelopeCount int
	relayedCount  int
	isOccupied    map[link]bool // by one envelope, behind which the others are lost
	resetCounts   map[link]int
	messageCounts map[link]int
}

type testTransport struct {
	network *testNetwork
	address string
}

func (t testTransport) Send(address string, envelope *wire.Envelope) {
	n, copied := t.network, envelope.CloneVT()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.envelopeCount++
	if envelope.Destination != "" {
		n.relayedCount++
	}
	if handler := n.handlers[address]; handler != nil && !n.isCut[link{t.address, address}] && !n.isOccupied[link{t.address, address}] {
		time.AfterFunc(time.Millisecond+n.delays[link{t.address, address}], func() { handler(t.address, copied) })
	}
}

func (t testTransport) Listen(handler func(string, *wire.Envelope)) {
	t.network.update(func() { t.network.handlers[t.address] = handler })
}

func (t testTransport) IsReceiving(address string) (isReceiving bool) {
	t.network.update(func() { isReceiving = t.network.isOccupied[link{address, t.address}] })
	return isReceiving
}

func (t testTransport) Reset(address string) {
	t.network.update(func() { t.network.resetCounts[link{t.address, address}]++ })
}

func (t testTransport) Close() error {
	t.Listen(nil)
	return nil
}

func (n *testNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

// newTestNetwork starts storage nodes n0, n1, ... and one process named server.
func newTestNetwork(t *testing.T, nodeCount int) *testNetwork {
	n := &testNetwork{
		meshes: map[string]*Mesh{}, handlers: map[string]func(string, *wire.Envelope){},
		isCut: map[link]bool{}, isOccupied: map[link]bool{}, resetCounts: map[link]int{}, messageCounts: map[link]int{},
	}
	n.startProcess(t, "server")
	for index := range nodeCount {
		n.startProcess(t, fmt.Sprint("n", index))
	}
	return n
}

func (n *testNetwork) startProcess(t *testing.T, address string) {
	started := New(host.NewSystem(), testTransport{n, address}, Options{Address: address, CanRelay: address != "server"})
	started.Listen(func(from string, messages []*wire.Message) {
		n.update(func() { n.messageCounts[link{from, address}] += len(messages) })
	})
	n.meshes[address] = started
	t.Cleanup(started.Close)
}

// exchangeMessages sends one message each way between the server and every node, then waits.
func (n *testNetwork) exchangeMessages(duration time.Duration) {
	n.update(func() { n.envelopeCount, n.relayedCount, n.messageCounts = 0, 0, map[link]int{} })
	for address, node := range n.meshes {
		if address != "server" {
			n.meshes["server"].Send(address, &wire.Message{})
			node.Send("server", &wire.Message{})
		}
	}
	time.Sleep(duration)
	synctest.Wait()
}

func (n *testNetwork) setCut(isCut bool, links ...link) {
	n.update(func() {
		for _, changed := range links {
			n.isCut[changed] = isCut
		}
	})
}

func (n *testNetwork) requireDelivery(t *testing.T) {
	t.Helper()
	n.exchangeMessages(10 * time.Millisecond)
	require.Equal(t, 1, n.messageCounts[link{"server", "n0"}])
	require.Equal(t, 1, n.messageCounts[link{"n0", "server"}])
}

func TestLargeEnvelopeKeepsItsLinkUpForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1)
		getVersions := func() [2]uint64 {
			return [2]uint64{n.meshes["server"].GetPathVersion("n0"), n.meshes["n0"].GetPathVersion("server")}
		}
		for range 2 {
			n.exchangeMessages(time.Second)
			n.update(func() { n.isOccupied[link{"server", "n0"}] = true })
			n.exchangeMessages(2 * time.Second)
			require.Zero(t, getVersions())
			n.update(func() { clear(n.isOccupied) })
		}
		n.update(func() { n.isOccupied[link{"server", "n0"}] = true })
		n.exchangeMessages((maxBusyTicks + downTicks) * tickInterval)
		require.Equal(t, [2]uint64{1, 1}, getVersions())
	})
}

func TestBrokenLinkIsRelayedUntilItHeals(t *testing.T) {
	for name, links := range map[string][]link{
		"both ways": {{"server", "n0"}, {"n0", "server"}},
		"outgoing":  {{"server", "n0"}},
		"incoming":  {{"n0", "server"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newTestNetwork(t, 3)
				for _, from := range []string{"n0", "n1", "n2"} {
					n.meshes["n0"].Send(from, &wire.Message{})
				}
				n.exchangeMessages(time.Second)
				version := n.meshes["server"].GetPathVersion("n0")

				n.setCut(true, links...)
				for range 36 {
					time.Sleep(10 * time.Millisecond)
					require.True(t, n.meshes["server"].IsReachable("n0"), "the relay was not ready in time")
				}
				n.requireDelivery(t)
				require.Positive(t, n.relayedCount)
				require.NotEqual(t, version, n.meshes["server"].GetPathVersion("n0"))
				n.exchangeMessages(time.Second)
				require.Positive(t, n.resetCounts[link{"server", "n0"}])

				n.setCut(false, links...)
				n.exchangeMessages(150 * time.Millisecond)
				n.requireDelivery(t)
				require.Zero(t, n.relayedCount)
			})
		})
	}
}

// The server reaches only the last node. n0 has never sent to the server, and knows many processes that cannot relay.
func TestAnswersReturnThroughTheRelayOfTheirRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, bridge = 8, "n7"
		n := newTestNetwork(t, nodeCount)
		for index := range nodeCount {
			n.meshes["server"].Send(fmt.Sprint("n", index))
			n.meshes["n0"].Send(fmt.Sprint("n", index))
		}
		time.Sleep(tickInterval)
		for index := range nodeCount - 1 {
			node := fmt.Sprint("n", index)
			n.setCut(true, link{"server", node}, link{node, "server"})
		}
		for index := range 100 {
			n.meshes["n0"].Send(fmt.Sprint("client", index))
		}
		time.Sleep((suspectTicks + nodeCount/relayProbeCount + 1) * tickInterval)
		require.True(t, n.meshes["server"].IsReachable("n0"), "the search has tried every node, %s among them", bridge)
		n.meshes["server"].Send("n0", &wire.Message{})
		time.Sleep(5 * time.Millisecond)
		n.meshes["n0"].Send("server", &wire.Message{})
		time.Sleep(5 * time.Millisecond)
		n.update(func() { require.Equal(t, 1, n.messageCounts[link{"n0", "server"}]) })
	})
}

func TestFailedRelayIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 3)
		n.meshes["n0"].Send("n1", &wire.Message{})
		n.meshes["n0"].Send("n2", &wire.Message{})
		n.setCut(true, link{"server", "n0"}, link{"n2", "n0"})
		n.exchangeMessages(time.Second)
		n.requireDelivery(t)

		n.setCut(false, link{"n2", "n0"})
		n.meshes["n1"].Close()
		n.exchangeMessages(400 * time.Millisecond)
		n.requireDelivery(t)
	})
}

func TestDeadNodeIsUnreachableUntilItRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 3)
		n.exchangeMessages(time.Second)
		n.meshes["n0"].Close()
		n.exchangeMessages(310 * time.Millisecond)
		require.False(t, n.meshes["server"].IsReachable("n0"))
		require.True(t, n.meshes["server"].IsReachable("n1"))

		n.exchangeMessages(3 * time.Second)
		n.startProcess(t, "n0")
		time.Sleep(210 * time.Millisecond)
		require.True(t, n.meshes["server"].IsReachable("n0"))
	})
}

func TestPingTrafficIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 60
		n := newTestNetwork(t, nodeCount)
		n.exchangeMessages(time.Second)
		n.update(func() {
			require.LessOrEqual(t, n.envelopeCount, nodeCount*42, "at most ten pings and pongs a second each way")
		})

		n.meshes["n0"].Close()
		n.exchangeMessages(time.Second)
		n.update(func() {
			require.LessOrEqual(t, n.relayedCount, 20*relayProbeCount, "the search for a relay grows with the cluster")
		})

		time.Sleep(3 * monitorTicks * tickInterval)
		synctest.Wait()
		require.Empty(t, n.meshes["server"].peers, "peers that nobody sends to are forgotten")
	})
}

func TestBusyLinkNeedsNoPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 1)
		for range 50 {
			n.exchangeMessages(20 * time.Millisecond)
			n.update(func() { require.Equal(t, 2, n.envelopeCount) })
		}
	})
}

func TestRelaySearchStartsNoPingsOfTheCandidates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 40
		n := newTestNetwork(t, nodeCount)
		for index := range nodeCount {
			n.meshes[fmt.Sprint("n", index)].SendUnmonitored("server", &wire.Message{})
		}
		n.meshes["server"].Send("dead", &wire.Message{})
		time.Sleep(backoffTicks * tickInterval)
		synctest.Wait()
		// Each tick sends one direct ping, and relayProbeCount that are forwarded.
		require.LessOrEqual(t, n.envelopeCount, nodeCount+backoffTicks*(1+2*relayProbeCount))
		require.Positive(t, n.relayedCount)
	})
}

func TestLinkDelayCountsASlowLinkButNoFailedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, slowLink := newTestNetwork(t, 3), link{"n1", "server"}
		measureDelay := func() time.Duration {
			for range 100 {
				n.exchangeMessages(tickInterval)
			}
			return n.meshes["server"].GetLinkDelay()
		}
		require.LessOrEqual(t, measureDelay(), tickInterval)
		n.update(func() {
			n.delays = map[link]time.Duration{slowLink: time.Second, {"n1", "n0"}: time.Second, {"n1", "n2"}: time.Second}
		}) // so no relay is faster
		require.InDelta(t, time.Second, measureDelay(), float64(2*tickInterval))
		n.setCut(true, slowLink)
		require.LessOrEqual(t, measureDelay(), tickInterval)
	})
}

func (n *testNetwork) exchangeMessagesFor(tickCount int) {
	for range tickCount {
		n.exchangeMessages(tickInterval)
	}
}

func TestSlowLinkIsRelayedForALimitedTime(t *testing.T) {
	for name, slowLink := range map[string]link{"outgoing": {"server", "n0"}, "incoming": {"n0", "server"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newTestNetwork(t, 3)
				n.exchangeMessagesFor(20)
				n.update(func() { n.delays = map[link]time.Duration{slowLink: time.Second} })
				n.exchangeMessagesFor(60)
				version := n.meshes["server"].GetPathVersion("n0")
				n.exchangeMessagesFor(avoidanceTicks / 2)
				n.requireDelivery(t)
				require.Equal(t, version, n.meshes["server"].GetPathVersion("n0"))
				require.LessOrEqual(t, n.meshes["server"].GetLinkDelay(), tickInterval)

				n.update(func() { n.delays = nil })
				n.exchangeMessagesFor(avoidanceTicks / 2)
				n.requireDelivery(t)
				require.Zero(t, n.relayedCount)
			})
		})
	}
}

func TestSlowLinkIsUsedAgainOnceItsRelaysFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 3)
		n.exchangeMessagesFor(20)
		n.update(func() { n.delays = map[link]time.Duration{{"server", "n0"}: time.Second} })
		n.exchangeMessagesFor(60)
		n.setCut(true, link{"n1", "n0"}, link{"n2", "n0"})
		n.exchangeMessagesFor(80)
		require.True(t, n.meshes["server"].IsReachable("n0"))
		require.Equal(t, 1, n.messageCounts[link{"server", "n0"}])
	})
}

// Load can make any link slow, also the one to a relay.
func TestOnlyOneSlowLinkIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(t, 3)
		n.exchangeMessagesFor(20)
		n.update(func() {
			n.delays = map[link]time.Duration{{"server", "n0"}: time.Second, {"server", "n1"}: time.Second}
		})
		n.exchangeMessagesFor(200)
		require.InDelta(t, time.Second, n.meshes["server"].GetLinkDelay(), float64(2*tickInterval))
	})
}
