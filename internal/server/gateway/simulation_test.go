package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/membership"
)

const (
	simulatedServerCount, simulatedClientCount = 3, 12
	balancerAddress                            = "127.0.0.1:9"
	pushDeadline                               = 2 * time.Second
	silenceTimeout                             = 400 * time.Millisecond // of a storage node
	writeInterval                              = 100 * time.Millisecond
)

// simulation runs gateways, their leases and Go clients, with default settings, on virtual time.
type simulation struct {
	t             *testing.T
	store         *kvtest.Store
	servers       []*simulatedServer
	subscriptions []*client.Subscription // one for each client
	// dialCount makes the balancer take the servers in turn.
	dialCount, disconnectCount atomic.Int64

	mutex      sync.Mutex
	writeTimes []time.Time // of the values 0, 1 and so on
	// The newest value of each client, and the highest delay of any value.
	values       [simulatedClientCount]int
	maxPushDelay time.Duration
}

type simulatedServer struct {
	*testServer
	listener      *simulatedListener
	link          *storageLink
	reachesVoters atomic.Bool // even while link is cut
}

func (s *simulation) startServer() {
	listener := &simulatedListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
	server := &simulatedServer{listener: listener, link: &storageLink{Store: s.store}}
	var member *membership.Member
	server.testServer = startServerOn(s.t, server.link, listener, func(started *testServer) {
		config := &started.config
		started.catalog.SetProgram(1, program)
		s.t.Cleanup(func() { time.Sleep(time.Minute); config.Pool.Close() }) // lets every task end
		member = membership.New(config.Host, started.storage, strconv.Itoa(len(s.servers)))
		started.timeouts, started.sockets.waitForEvents, config.GetView = defaultTimeouts, pollForEvents, member.GetView
		config.MeasureDelays = func() Delays {
			feedDelay := config.Scheduler.GetDelays().Feed
			return Delays{Feed: feedDelay, IsInMinority: server.link.isCut() && feedDelay >= silenceTimeout && !server.reachesVoters.Load()}
		}
	})
	go member.Run(s.t.Context(), server.DescribeServer)
	s.servers = append(s.servers, server)
}

// dial takes the port as the number of a server. The balancer skips one server that refuses the connection.
func (s *simulation) dial(ctx context.Context, _, address string) (conn net.Conn, err error) {
	if address != balancerAddress {
		return s.servers[address[len(address)-1]-'1'].listener.dial(ctx)
	}
	for range 2 {
		if conn, err = s.servers[s.dialCount.Add(1)%simulatedServerCount].listener.dial(ctx); err == nil {
			break
		}
	}
	return conn, err
}

func (s *simulation) startClient(index int, urls []string) {
	connected := newClient(s.t, client.Options{
		URLs: urls, Dial: s.dial, AffinityKey: strconv.Itoa(index),
		OnConnectionChange: func(_ string, err error) {
			assert.NotErrorIs(s.t, err, client.ErrProtocolViolation)
			if err != nil {
				s.disconnectCount.Add(1)
			}
		},
	})
	subscription, err := connected.Subscribe("keys:get", keyArguments{"counter"}, func(update client.Update) {
		if value, err := strconv.Atoi(string(update.Value)); err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.recordDelay(index)
			s.values[index] = value
		}
	})
	require.NoError(s.t, err)
	s.subscriptions = append(s.subscriptions, subscription)
}

// recordDelay counts the age of the oldest value that a client lacks.
func (s *simulation) recordDelay(index int) {
	if next := s.values[index] + 1; next < len(s.writeTimes) {
		s.maxPushDelay = max(s.maxPushDelay, time.Since(s.writeTimes[next]))
	}
}

// measurePushDelay writes for duration, and returns the highest delay of a push.
func (s *simulation) measurePushDelay(duration time.Duration) time.Duration {
	for range duration / writeInterval {
		s.mutex.Lock()
		value := len(s.writeTimes)
		s.writeTimes = append(s.writeTimes, time.Now())
		s.mutex.Unlock()
		s.store.Write(kv.Pair{Key: getStorageKey("counter"), Value: []byte(strconv.Itoa(value))})
		time.Sleep(writeInterval)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.values {
		s.recordDelay(index)
	}
	defer func() { s.maxPushDelay = 0 }()
	return s.maxPushDelay
}

// runSimulation runs test with a URL for each server, and behind a balancer.
func runSimulation(t *testing.T, test func(t *testing.T, s *simulation)) {
	t.Parallel()
	for name, urls := range map[string][]string{
		"direct":   {"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"},
		"balanced": {"http://" + balancerAddress},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &simulation{t: t, store: newStore()}
				require.NoError(t, s.store.ActivateCatalog(0, 1, 0, time.Second)) // servers store leases only once an app is deployed
				for range simulatedServerCount {
					s.startServer()
				}
				for index := range simulatedClientCount {
					s.startClient(index, urls)
				}
				// The faults start at any phase of the leases and heartbeats.
				require.Less(t, s.measurePushDelay(3*time.Second+rand.N(time.Second)), writeInterval)
				require.Zero(t, s.disconnectCount.Load())
				test(t, s)
			})
		})
	}
}

func (s *simulation) findBusiestServer() *simulatedServer {
	return slices.MaxFunc(s.servers, func(a, b *simulatedServer) int { return a.CountConnections() - b.CountConnections() })
}

func TestSimulatedFaultOfAServerKeepsThePushDeadline(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*simulatedServer){
		"killed":  func(server *simulatedServer) { server.kill() },
		"silent":  func(server *simulatedServer) { server.listener.isSilent.Store(true) },
		"cut off": func(server *simulatedServer) { server.link.setCut(true) },
		"feed stopped": func(server *simulatedServer) {
			server.reachesVoters.Store(true)
			server.link.setCut(true)
		},
		"isolated": func(server *simulatedServer) {
			server.link.setCut(true)
			server.SetIsolated(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				server := s.findBusiestServer()
				clientCount := server.CountConnections()
				inject(server)
				require.Less(t, s.measurePushDelay(4*time.Second), pushDeadline)
				require.Less(t, s.measurePushDelay(time.Second), writeInterval)
				require.GreaterOrEqual(t, int(s.disconnectCount.Load()), clientCount)
			})
		})
	}
}

func TestSimulatedOutageOfStorageMovesNobodyAndLeavesNoServerAvoided(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{1200 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			runSimulation(t, func(t *testing.T, s *simulation) {
				last := s.findBusiestServer()
				for _, server := range s.servers {
					server.link.setCut(true)
				}
				time.Sleep(outage)
				require.Zero(t, s.disconnectCount.Load())
				for _, server := range s.servers {
					server.link.setCut(server == last)
				}
				require.Less(t, s.measurePushDelay(500*time.Millisecond), pushDeadline)
				require.Positive(t, s.disconnectCount.Load(), "the server that recovers last loses clients")
				last.link.setCut(false)
				require.Less(t, s.measurePushDelay(3*time.Second), pushDeadline)
				for _, server := range s.servers {
					require.False(t, server.plan.Load().IsAvoided)
				}
			})
		})
	}
}
