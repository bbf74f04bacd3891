package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
)

// cluster has the voters "0" to "2", of which a deposed leader keeps issuing, and the clients "3" and "4".
type cluster struct {
	t *testing.T
	manualClock
	random    *rand.Rand
	servers   [3]*Server
	clients   [2]*oracleclient.Client
	inTransit []func()
	info      *wire.ClusterInfo
	leader    int
	ceiling   kv.Timestamp

	lastID, pendingCount uint64
	newest               kv.Timestamp            // that any caller has got
	owners               map[kv.Timestamp]uint64 // by timestamp
}

func newCluster(t *testing.T, seed uint64) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), info: &wire.ClusterInfo{SystemRegion: &wire.Region{}}, owners: map[kv.Timestamp]uint64{}}
	newSender := func(from string) func(string, *wire.Message) {
		return func(to string, message *wire.Message) {
			index, _ := strconv.Atoi(to)
			c.inTransit = append(c.inTransit, func() {
				if index < len(c.servers) {
					c.servers[index].ReceiveRequest(wire.Requester{Address: from, RequestID: message.RequestId}, message.GetTimestampsRequest())
					c.servers[index].Flush()
				} else {
					c.clients[index-len(c.servers)].Receive(from, message.RequestId, message.GetTimestamps(), c.now)
				}
			})
		}
	}
	for index := range uint64(len(c.servers)) {
		c.servers[index] = NewServer(&c.manualClock, newSender(fmt.Sprint(index)))
		c.info.Stores = append(c.info.Stores, &wire.StoreRecord{Id: index + 1, Address: fmt.Sprint(index)})
		c.info.SystemRegion.Replicas = append(c.info.SystemRegion.Replicas, &wire.Replica{Id: index + 1, StoreId: index + 1})
	}
	c.electLeader()
	for index := range c.clients {
		c.clients[index] = oracleclient.New(oracleclient.Config{
			Clock: &oracleclient.Clock{}, Send: newSender(fmt.Sprint(len(c.servers) + index)), NewRequestID: func() uint64 { c.lastID++; return c.lastID },
		})
		c.clients[index].SetClusterInfo(c.info)
	}
	return c
}

// electLeader tells only a quorum, and no client.
func (c *cluster) electLeader() {
	quorum := c.random.Perm(len(c.servers))[:2]
	c.info, c.leader = c.info.CloneVT(), quorum[0]
	c.info.SystemTerm, c.info.SystemLeaderAddress = c.info.SystemTerm+1, fmt.Sprint(c.leader)
	c.servers[c.leader].SetRole(Role{ReplicaID: uint64(c.leader + 1), Term: c.info.SystemTerm})
	c.servers[quorum[1]].SetRole(Role{ReplicaID: uint64(quorum[1] + 1), Term: c.info.SystemTerm, LeaderAddress: c.info.SystemLeaderAddress})
	c.updateLeader()
	c.ceiling += 1000
	c.updateLeader()
}

func (c *cluster) updateLeader() {
	c.servers[c.leader].Update(Settings{Ceiling: c.ceiling, VoterReplicaIDs: []uint64{1, 2, 3}})
}

func (c *cluster) newCallback(owner uint64) func(kv.Stamp) {
	newestAtStart := c.newest
	c.pendingCount++
	return func(stamp kv.Stamp) {
		require.Greater(c.t, stamp.Timestamp, newestAtStart)
		require.Contains(c.t, []uint64{0, owner}, c.owners[stamp.Timestamp], "timestamp %d has two owners", stamp.Timestamp)
		c.owners[stamp.Timestamp], c.newest, c.pendingCount = owner, max(c.newest, stamp.Timestamp), c.pendingCount-1
	}
}

// requestGrant asks for one participant, which later gives up as a leader would.
func (c *cluster) requestGrant(clientIndex int, nonce uint64, participantCount uint32) (cancel func()) {
	request, callback, isPending := newGrantRequest(nonce, uint64(2+clientIndex), participantCount), c.newCallback(nonce), true
	c.clients[clientIndex].RequestGrant(request, func(stamp kv.Stamp) {
		require.True(c.t, isPending)
		isPending = false
		callback(stamp)
	})
	return func() {
		if c.clients[clientIndex].CancelGrant(request.Id.ToKV(), request.RegionId); isPending {
			isPending, c.pendingCount = false, c.pendingCount-1
		}
	}
}

func (c *cluster) runStep(lossPercent int) {
	if len(c.inTransit) == 0 || c.random.IntN(20) == 0 {
		c.now += 20 * time.Millisecond
		c.updateLeader()
		for _, client := range c.clients {
			client.Tick(c.now)
		}
	} else {
		index := c.random.IntN(len(c.inTransit))
		deliver := c.inTransit[index]
		if c.random.IntN(100) >= lossPercent { // otherwise it arrives twice
			c.inTransit = slices.Delete(c.inTransit, index, index+1)
		}
		if c.random.IntN(100) >= lossPercent {
			deliver()
		}
	}
	for _, client := range c.clients {
		client.Flush(c.now)
	}
}

func TestAcceptedTimestampsFollowRealTimeAcrossFailovers(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newCluster(t, seed)
			var cancels, secondParticipants []func()
			for range 1500 {
				c.lastID++
				switch choice, nonce, clientIndex := c.random.IntN(200), c.lastID, c.random.IntN(2); {
				case choice == 0:
					c.electLeader()
				case choice < 5:
					c.clients[clientIndex].RequestStamp(c.newCallback(nonce))
				case choice < 10:
					c.requestGrant(clientIndex, nonce, 1)
				case choice < 15:
					cancels = append(cancels, c.requestGrant(clientIndex, nonce, 2))
					secondParticipants = append(secondParticipants, func() { cancels = append(cancels, c.requestGrant(1-clientIndex, nonce, 2)) })
				case choice < 25 && len(secondParticipants) > 0:
					secondParticipants[0]()
					secondParticipants = secondParticipants[1:]
				default:
					c.runStep(15)
				}
			}
			for _, cancel := range cancels {
				cancel()
			}
			for deadline := c.now + 10*time.Second; c.pendingCount > 0; c.runStep(0) {
				require.Less(t, c.now, deadline, "%d requests are never answered", c.pendingCount)
			}
			require.Zero(t, c.clients[0].GetPendingCount()+c.clients[1].GetPendingCount())
		})
	}
}
