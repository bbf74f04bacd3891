package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/discovery"
	"github.com/readset/readset/internal/cluster/wire"
)

// ErrForeignDisk is the failure of a node whose disk belongs to another cluster than its Config.JoinAddresses.
var ErrForeignDisk = errors.New("the data directory belongs to another cluster than the nodes of --join")

// seedCheck is how an empty store finds its cluster, and how any other checks its disk against the join addresses.
type seedCheck struct {
	// isUnconfirmed is set for a disk that starts at a new address, as one does after a mix-up of volumes. The store acts as an
	// empty one until a seed confirms its cluster.
	isUnconfirmed atomic.Bool
	vote          *discovery.Vote // nil once it is decided
	warningTime   time.Duration
	// isAskingPeer means that vote has a former peer in place of seeds. nextPeerTime is when another may be asked or logged.
	isAskingPeer bool
	nextPeerTime time.Duration
}

func (m *member) startSeedCheck(seeds []string) {
	info := m.info.Load()
	if info.ClusterId != 0 {
		seeds = append(slices.Clone(seeds), m.Address) // the disk has a vote
	}
	m.seeds.vote, m.seeds.warningTime = discovery.NewVote(seeds, m.outbox.newRequestID), m.Host.Now()+discovery.WarningInterval
	record := info.FindStore(m.Peers.GetStoreID())
	m.seeds.isUnconfirmed.Store(record != nil && record.Address != m.Address)
}

// receiveClusterInfo ignores what a cluster sends unasked to an empty store, which may have the address of a retired member.
func (m *member) receiveClusterInfo(from wire.Requester, info *wire.ClusterInfo) {
	own := m.info.Load()
	if m.seeds.vote != nil {
		if from.Address == m.Address {
			info = own // which an unconfirmed store tells nobody
		} else if info.GetClusterId() == own.ClusterId {
			m.seeds.isUnconfirmed.Store(false)
		}
		m.seeds.vote.Receive(from.RequestID, info, m.Host.Now())
		m.evaluateVote()
	}
	if own.ClusterId != 0 {
		m.adoptClusterInfo(info)
	}
}

// observeFormerPeer takes a heartbeat for the store that had an empty store's address. The first node of a cluster often has
// only itself as a seed, and can then find its cluster in no other way.
func (m *member) observeFormerPeer(address string) {
	s, now := &m.seeds, m.Host.Now()
	hasOtherSeed := slices.ContainsFunc(m.reporter.JoinAddresses, func(seed string) bool { return seed != m.Address })
	switch {
	case m.info.Load().ClusterId != 0:
	case !hasOtherSeed && now >= s.nextPeerTime:
		s.vote, s.isAskingPeer, s.nextPeerTime = discovery.NewVote([]string{address, m.Address}, m.outbox.newRequestID), true, now+discovery.WarningInterval
	case hasOtherSeed && now >= s.nextPeerTime:
		s.nextPeerTime = now + discovery.WarningInterval
		m.Logger.Warn("a node expects a member of its cluster at this address; to join that cluster, name the node in --join", "node", address, "answers", s.vote.DescribeSeeds())
	}
}

func (m *member) isInServiceHere(store *wire.StoreRecord) bool {
	return store.Address == m.Address && (store.State == wire.StoreRecord_ACTIVE || store.State == wire.StoreRecord_DRAINING)
}

func (m *member) evaluateVote() {
	vote, clusterID := m.seeds.vote, m.info.Load().ClusterId
	if !vote.HasSilentSeed() && !vote.HasSeedOutside(clusterID) {
		m.seeds.isUnconfirmed.Store(false)
	}
	switch winner := vote.FindWinner(m.Host.Now()); {
	case winner == nil:
	case m.seeds.isAskingPeer && !slices.ContainsFunc(winner.Stores, m.isInServiceHere):
	case clusterID != 0 && clusterID != winner.ClusterId:
		m.Fail(fmt.Errorf("%w: %s; start the node with its own data directory, or an empty one", ErrForeignDisk, vote.DescribeSeeds()))
	case !m.seeds.isUnconfirmed.Load():
		m.seeds.vote = nil
		m.adoptClusterInfo(winner)
	}
}

func (m *member) tickSeedCheck(now time.Duration) {
	s := &m.seeds
	if s.vote == nil {
		return
	}
	if clusterID := m.info.Load().ClusterId; now >= s.warningTime && (clusterID == 0 || s.isUnconfirmed.Load() || s.vote.HasSeedOutside(clusterID)) {
		s.warningTime = now + discovery.WarningInterval
		s.vote.LogAnswers(m.Logger)
	}
	s.vote.SendQueries(m.Send)
}
