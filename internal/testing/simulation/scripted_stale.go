package simulation

import (
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// In these scenarios a leader is stale: it has been replaced, but its peers' stores are live and no Raft message reaches it. Server 0
// still sends it requests, and server 1 commits through its successor.

// staleReadTimeout ends a request that a stale leader is expected not to answer.
const staleReadTimeout = 300 * time.Millisecond

// startRead reads the row of newRowRequest from storage, at a fresh stamp. The history checks any answer.
func (w *world) startRead(s *server) (done host.Signal) {
	done, store := w.process.NewSignal(), s.store
	s.process.Go(func() {
		defer done.Notify()
		stamp, err := store.GetFreshStamp(staleReadTimeout)
		if err == nil {
			_, err = store.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: application.GetRowKey(1, application.RowCount-1)}}}, staleReadTimeout)
		}
		w.logger.Info("read ended", "server", s.address, "error", err)
	})
	return done
}

func (w *world) tryRead(s *server) { w.startRead(s).Wait(host.Forever) }

// deposeRowLeader makes d a stale leader of the rows, and e its successor.
func (w *world) deposeRowLeader(l layout) (heal func()) {
	heals := []func(){w.isolateReplica(l.rowRegionID, l.d), w.preventCampaigns(l.rowRegionID, l.a), w.dropMessages(messageFilter{routes, l.e.address, w.servers[0].address})}
	l.d.process.Pause() // a paused node does not notice that its peers are silent
	w.waitUntil("the stale leader has a successor", func() bool {
		return w.refreshStatus() && kvclient.FindRegion(w.status, l.rowRegionID).GetLeaderStoreId() == w.getStoreID(l.e)
	})
	l.d.process.Resume()
	w.sleep(500 * time.Millisecond)
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// prepareStaleLeader returns a layout in which each replica of the rows has led and committed, and d is confirmed for the fence.
func (w *world) prepareStaleLeader() layout {
	l := w.stopWorkloadOnSeparateRegions()
	defer w.beginOutage(history.Outage{})()
	w.commitOn(w.servers[1], w.newRequest(application.Call{Operation: application.Delete, Table: 1}))
	for _, voters := range [][]*node{{l.a, l.d, l.e}, {l.e, l.d, l.a}, {l.d, l.e, l.a}} {
		w.moveRegion(l.rowRegionID, voters...)
		w.commitOn(w.servers[1], w.newRowRequest())
	}
	w.emptyCache(w.servers[0])
	return l
}

// runStaleLeader asks a stale leader for a row that commitRow has changed. Only the fence keeps it from answering. It is asked
// again after it has proposed an entry.
func (w *world) runStaleLeader(commitRow func(*world, layout)) {
	l := w.prepareStaleLeader()
	defer w.beginOutage(history.Outage{})()
	heal := w.deposeRowLeader(l)
	commitRow(w, l)
	w.tryRead(w.servers[0])
	r := w.newOtherRowRequest()
	w.startAttempt(r, w.servers[0], staleReadTimeout)
	w.sleep(staleReadTimeout)
	w.tryRead(w.servers[0])
	heal()
	w.commitOn(w.servers[0], r)
}

// newOtherRowRequest returns a mutation of the rows' region that does not read storage: it assumes that its row is absent.
func (w *world) newOtherRowRequest() *request {
	return w.newRequest(application.Call{Operation: application.Insert, Table: 1})
}

// commitAfterReelection has the successor ask the oracle after the other participant.
func commitAfterReelection(w *world, l layout) {
	release := w.interceptMessages(messageFilter{prepares, anyAddress, l.e.address}, deferVerdict)
	w.process.AfterFunc(100*time.Millisecond, release)
	w.commitOn(w.servers[1], w.newRowRequest())
}

// commitAfterFailedGrant keeps the successor's first request for a timestamp from being granted.
func commitAfterFailedGrant(w *world, l layout) {
	r, restore := w.newRowRequest(), w.dropMessages(messageFilter{prepares, anyAddress, l.b.address})
	w.startAttempt(r, w.servers[1], history.MaxMutationDelay)
	w.requireMessage(messageFilter{stampRequests, l.e.address, l.c.address})
	restore()
	w.commitOn(w.servers[1], r)
}

// commitAfterLostRequest makes the successor repeat its first request for a timestamp.
func commitAfterLostRequest(w *world, l layout) {
	filter, r := messageFilter{stampRequests, l.e.address, l.c.address}, w.newRowRequest()
	restore := w.dropMessages(filter)
	w.startAttempt(r, w.servers[1], history.MaxMutationDelay)
	w.sleep(80 * time.Millisecond)
	restore()
	w.waitUntil("the mutation is acknowledged", r.isAcknowledged)
}

// commitAfterSplit commits in a region that the stale leader does not know, and never in its own.
func commitAfterSplit(w *world, _ layout) {
	w.splitRegions(application.GetRowKey(1, 1))
	w.commitOn(w.servers[1], w.newRowRequest())
}

// commitBeforeOracleElection replaces the oracle that knew of the successor's first timestamp.
func commitBeforeOracleElection(w *world, l layout) {
	w.commitOn(w.servers[1], w.newRowRequest())
	w.moveRegion(wire.SystemRegionID, l.b, l.a, l.c)
}

// runStaleLeaderOfIngestion asks a stale leader for a key that its successor has ingested. That successor has committed nothing.
func runStaleLeaderOfIngestion(w *world) {
	l, s := w.prepareStaleLeader(), w.servers[0]
	defer w.beginOutage(history.Outage{})()
	defer w.deposeRowLeader(l)()
	pair := kv.Pair{Key: getIngestedKey(0), Value: []byte("restored")}
	w.retryAtFreshStamp("ingest", func(stamp kv.Stamp) error {
		stamp.CatalogVersion |= kv.RestoringFlag
		_, err := w.admin.Ingest(stamp, []kv.Pair{pair}, time.Second)
		return err
	})
	done, store, isMissing := w.process.NewSignal(), s.store.Store, false
	s.process.Go(func() { // the history, which knows no ingested key, does not see this read
		defer done.Notify()
		stamp, err := store.GetFreshStamp(staleReadTimeout)
		if err == nil {
			results, err := store.Read(stamp, []kv.ReadRange{{Span: kv.Span{Start: pair.Key}}}, staleReadTimeout)
			isMissing = err == nil && len(results[0].Pairs) == 0
		}
	})
	done.Wait(host.Forever)
	if isMissing {
		w.fail("violation of a restore (exact keys) at %v: a read does not find the ingested key %q", w.PeekTime(), pair.Key)
	}
	w.commitWrites(kv.Pair{Key: pair.Key})
}

// runLateConfirmations gives a stale leader a quorum for an entry and for a confirmation that it sent before it was
// replaced, while a later read waits.
func runLateConfirmations(w *world) {
	l, r, isDeferring := w.prepareStaleLeader(), w.newOtherRowRequest(), true
	defer w.beginOutage(history.Outage{})()
	release := w.interceptRaftMessages(l.rowRegionID, deferVerdict, func(_, to string, _ *wire.RaftMessage) bool { return isDeferring && to == l.d.address })
	w.moveRegion(wire.SystemRegionID, l.b, l.a, l.c) // which raises the fence
	w.tryRead(w.servers[0])
	w.startAttempt(r, w.servers[0], staleReadTimeout)
	w.sleep(staleReadTimeout)
	isDeferring = false
	heal := w.deposeRowLeader(l)
	w.commitOn(w.servers[1], w.newRowRequest())
	done := w.startRead(w.servers[0])
	w.sleep(staleReadTimeout / 2)
	release()
	done.Wait(host.Forever)
	heal()
	w.commitOn(w.servers[0], r)
}

// runStaleLeaderInDoubt lets a stale leader ask about a prepare that its successor has committed, once the other participant has
// forgotten the outcome. Meanwhile server 0 waits for the value.
func runStaleLeaderInDoubt(w *world) {
	l := w.stopWorkloadOnSeparateRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.subscribeUntilPush(w.servers[0], rowQuery).close()
	defer w.dropMessages(messageFilter{resolves, anyAddress, l.d.address})()
	restoreQueries := w.dropMessages(messageFilter{recoveryQueries, l.d.address, anyAddress})
	w.commitOn(w.servers[1], w.newRowRequest())
	defer w.deposeRowLeader(l)()
	w.sleep(outcomeLifetime)
	restoreQueries()
	w.requireMessage(messageFilter{tooOldAnswers, anyAddress, l.d.address})
	w.sleep(2 * time.Second)
}

// runStaleLeaderBesideDoubt leaves both participants of a commit in doubt. First only a stale leader, which knows nothing of it, hears the
// queries of the other region. Then its successor stays in doubt, while the stale leader reports its watermark.
func runStaleLeaderBesideDoubt(w *world) {
	l := w.stopWorkloadOnSeparateRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.deposeRowLeader(l)()
	defer w.dropMessages(messageFilter{kind: resolves})()
	defer w.dropMessages(messageFilter{recoveryAnswers, anyAddress, l.e.address})()
	defer w.dropMessages(messageFilter{recoveryAnswers, l.a.address, anyAddress})()
	restoreAnswers := w.dropMessages(messageFilter{recoveryAnswers, l.e.address, anyAddress})
	w.commitOn(w.servers[1], w.newRowRequest())
	w.sleep(time.Second)
	restoreAnswers()
	w.sleep(outcomeLifetime)
}

// runRemovedWitness has server 0 ask a stale leader of the oracle for timestamps. At first its only witness is a replica that does not know of its removal,
// and then also one that follows the successor.
func runRemovedWitness(w *world) {
	l, s := w.arrangeRegions(), w.servers[0]
	w.stopSubscribers()
	w.stopMutators()
	defer w.beginOutage(history.Outage{})()
	defer w.dropMessages(messageFilter{clusterInfos, anyAddress, s.address})()
	defer w.dropMessages(messageFilter{removalNotices, anyAddress, l.a.address})()
	defer w.isolateReplica(wire.SystemRegionID, l.a)()
	w.moveRegion(wire.SystemRegionID, l.c, l.b, l.d)
	w.tryRead(s)
	restoreReports := w.dropMessages(messageFilter{stampReplies, l.b.address, s.address})
	for _, follower := range []*node{l.b, l.d} {
		defer w.dropMessages(messageFilter{peerBatches, l.c.address, follower.address})()
		defer w.dropMessages(messageFilter{peerBatches, follower.address, l.c.address})()
	}
	defer w.dropMessages(messageFilter{intentFrames, anyAddress, s.address})()
	w.sleep(1500 * time.Millisecond)
	w.commitOn(w.servers[1], w.newRowRequest())
	done := w.startRead(s)
	w.sleep(50 * time.Millisecond)
	restoreReports()
	done.Wait(host.Forever)
}
