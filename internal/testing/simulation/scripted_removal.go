package simulation

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// startRemoval replaces b by d among the idle rows' voters, and returns as a sends the entry that removes b. No other region has
// a replica on a.
func (w *world) startRemoval() (l layout, endOutage func()) {
	l, endOutage = w.prepareRemoval()
	w.proposeRemoval(l)
	return l, endOutage
}

func (w *world) prepareRemoval() (l layout, endOutage func()) {
	l = w.arrangeRegions()
	endOutage = w.beginOutage(history.Outage{})
	w.moveRegion(wire.SystemRegionID, l.e, l.b, l.c)
	w.moveRegion(w.findRegion([]byte{0}).Region.Id, l.b, l.e, l.c)
	w.stopMutators()
	w.sleep(time.Second)
	return l, endOutage
}

func (w *world) proposeRemoval(l layout) {
	w.process.Go(func() { w.logger.Info("move ended", "error", w.tryMove(l.rowRegionID, time.Second, l.a, l.c, l.d)) })
	w.requireMessage(messageFilter{removals, l.a.address, anyAddress})
}

// requireFailover requires that the rows have a leader within the bound on mutation delays.
func (w *world) requireFailover() {
	startTime := w.Now()
	if w.commitOn(w.servers[0], w.newRowRequest()); w.Now()-startTime > history.MaxMutationDelay {
		w.fail("liveness: the rows were unavailable for %v; the limit is %v", w.Now()-startTime, history.MaxMutationDelay)
	}
}

// runRemovedLeader lets b win an election, commit its own removal and hand over. Its successor fails when only b has heard of its term.
func runRemovedLeader(w *world) {
	l, endOutage := w.prepareRemoval()
	defer endOutage()
	// This task may resume later than a round trip after the entry is sent, and a must not commit it meanwhile.
	isRemovalSent := false
	allowResponses := w.interceptRaftMessages(l.rowRegionID, dropVerdict, func(_, to string, message *wire.RaftMessage) bool {
		isRemovalSent = isRemovalSent || slices.ContainsFunc(message.Entries, isRemoval)
		return isRemovalSent && to == l.a.address
	})
	w.proposeRemoval(l)
	l.a.losePower()
	allowResponses()
	allowCampaigns := w.preventCampaigns(l.rowRegionID, l.a, l.c, l.d)
	allowHandover := w.interceptRaftMessages(l.rowRegionID, dropVerdict, func(_, _ string, message *wire.RaftMessage) bool {
		return raftpb.MessageType(message.Type) == raftpb.MsgTimeoutNow
	})
	l.a.start()
	w.sleep(2 * time.Second)
	allowHandover()
	_, address := w.requireMessage(messageFilter{newRaftKind("handovers", raftpb.MsgTimeoutNow), l.b.address, anyAddress})
	successor := w.nodes[slices.Index(w.listNodeAddresses(), address)]
	defer w.interceptRaftMessages(l.rowRegionID, dropVerdict, func(from, to string, _ *wire.RaftMessage) bool {
		return from == successor.address && to != l.b.address
	})()
	w.sleep(150 * time.Millisecond)
	allowCampaigns()
	successor.losePower()
	w.requireFailover()
	successor.start()
}

// runUnannouncedRemoval loses the leader's disk when only the leader knows that the removal of b is committed. Until they do too, c
// and d need the vote of b.
func runUnannouncedRemoval(w *world) {
	l, endOutage := w.startRemoval()
	defer endOutage()
	heal := w.interceptRaftMessages(l.rowRegionID, dropVerdict, func(from, _ string, _ *wire.RaftMessage) bool { return from == l.a.address })
	w.sleep(2 * time.Second)
	l.a.eraseDisk()
	heal()
	w.requireFailover()
	l.a.start()
}

// runLeaderWithoutFollowers deposes a without its knowledge, replaces b with d, and loses the disk of c. No replica that a knows
// can then tell it of the new term, and d needs its vote.
func runLeaderWithoutFollowers(w *world) {
	l, endOutage := w.prepareRemoval()
	defer endOutage()
	heal := w.isolate(l.a.address, dropVerdict)
	w.moveRegion(l.rowRegionID, l.c, l.a, l.d)
	w.sleep(5 * time.Second) // b destroys its replica
	l.c.eraseDisk()
	heal()
	w.requireFailover()
	l.c.start()
}

// runPowerLossAfterRemoval is runUnannouncedRemoval for followers that have heard of the commit, but must not forget it.
func runPowerLossAfterRemoval(w *world) {
	l, endOutage := w.startRemoval()
	defer endOutage()
	w.sleep(2 * time.Second)
	l.a.eraseDisk()
	for _, follower := range []*node{l.c, l.d} {
		follower.losePower()
		follower.start()
	}
	w.requireFailover()
	l.a.start()
}

// runRemovalOnStalledLeader stalls the leader's disk as it logs a removal, which so only the followers apply. It must not hand over to
// the removed replica.
func runRemovalOnStalledLeader(w *world) {
	l, endOutage := w.prepareRemoval()
	defer endOutage()
	removed, staying := l.b, l.c
	if w.DrawBool(0.5) {
		removed, staying = staying, removed
	}
	disk := l.a.engine
	defer disk.SetStalled(false)
	defer w.addRule(network.Verdict{}, func(packet network.Packet) bool {
		if (messageFilter{removals, l.a.address, anyAddress}).matches(packet) {
			disk.SetStalled(true)
		}
		return false
	})()
	w.process.Go(func() {
		w.logger.Info("move ended", "removed", removed.address, "error", w.tryMove(l.rowRegionID, time.Second, l.a, staying, l.d))
	})
	w.requireMessage(messageFilter{removals, l.a.address, anyAddress})
	w.sleep(time.Second)
	w.requireFailover()
}
