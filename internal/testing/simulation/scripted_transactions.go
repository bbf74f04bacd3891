package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// runRecoveryAfterCollection keeps one participant in doubt for longer than outcomes are usually kept.
func runRecoveryAfterCollection(w *world) {
	l := w.separateRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{resolves, anyAddress, l.d.address}, dropVerdict)()
	defer w.interceptMessages(messageFilter{recoveryQueries, l.d.address, anyAddress}, dropVerdict)()
	w.sleep(3*w.config.tuning.TransactionRetention + 3*time.Second)
}

// runReaderInDoubt is runRecoveryAfterCollection for a participant that only reads.
func runReaderInDoubt(w *world) {
	l := w.stopWorkloadOnSeparateRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.dropMessages(messageFilter{resolves, anyAddress, l.d.address})()
	restoreQueries := w.dropMessages(messageFilter{recoveryQueries, l.d.address, anyAddress})
	w.commitOn(w.servers[0], w.newRequest(application.Call{Operation: application.Copy, OtherTable: 1}))
	w.sleep(outcomeLifetime)
	restoreQueries()
	w.sleep(5 * time.Second) // until the followers have heard that its resolve is committed
}

// runCoordinatorInDoubt keeps one participant's answers from a coordinator until that participant has forgotten the commit.
// A copy of the prepare arrives then too.
func runCoordinatorInDoubt(w *world) {
	l, s, r := w.stopWorkloadOnSeparateRegions(), w.servers[0], w.newRowRequest()
	defer w.beginOutage(history.Outage{})()
	deliverCopies := w.deferCopies(messageFilter{prepares, s.address, l.d.address})
	restoreAnswers := w.dropMessages(messageFilter{transactionStates, l.d.address, s.address})
	w.startAttempt(r, s, recoveryTimeout)
	w.sleep(outcomeLifetime)
	restoreAnswers()
	w.waitUntil("the mutation is acknowledged", r.isAcknowledged)
	deliverCopies()
}

// runUnloggedResolve lets a leader learn of a commit, and fail before its log has the resolve. It outlasts the usual
// lifetime of the other participant's outcome.
func runUnloggedResolve(w *world) {
	l := w.stopWorkloadOnSeparateRegions()
	defer w.beginOutage(history.Outage{})()
	w.commitOn(w.servers[0], w.newRowRequest())
	heal := w.isolateReplica(l.rowRegionID, l.d)
	w.sleep(outcomeLifetime)
	l.d.losePower()
	heal()
	w.sleep(2 * time.Second)
	l.d.start()
}

// runRefusedPrepareReturns delivers a copy of a prepare that its only participant has refused, in the same term and in a later one.
func runRefusedPrepareReturns(w *world) {
	d, e, a, s := w.nodes[3], w.nodes[4], w.nodes[0], w.servers[0]
	w.stopMutators()
	defer w.beginOutage(history.Outage{})()
	regionID := w.findRegion(application.GetRowKey(1, 0)).Region.Id
	w.moveRegion(wire.SystemRegionID, w.nodes[:3]...)
	for _, changesTerm := range []bool{false, true} {
		w.moveRegion(regionID, d, e, a)
		w.commitOn(s, w.newRowRequest())
		r := w.newRowRequest()
		deliverCopies := w.deferCopies(messageFilter{prepares, s.address, d.address})
		restoreRequests := w.dropMessages(messageFilter{stampRequests, d.address, anyAddress})
		w.startAttempt(r, s, recoveryTimeout)
		w.requireMessage(messageFilter{refusals, d.address, s.address})
		s.process.Pause()
		if restoreRequests(); changesTerm {
			w.moveRegion(regionID, e, d, a)
			w.moveRegion(regionID, d, e, a)
		}
		deliverCopies()
		w.sleep(time.Second)
		s.process.Resume()
		w.waitUntil("the mutation is acknowledged", r.isAcknowledged)
	}
}

// runValidationAfterDelete delays the prepares of a transaction until a row that it has read is deleted, and the row's leader knows
// of that only from its disk.
func runValidationAfterDelete(w *world) {
	s := w.servers[0]
	w.stopWorkloadOnSeparateRegions()
	defer w.beginOutage(history.Outage{})()
	w.commitOn(s, w.newRowRequest())
	r := w.newRequest(application.Call{Operation: application.Copy, OtherTable: 1, OtherRow: rowQuery.Row})
	release := w.interceptMessages(messageFilter{joinKinds("prepares and queries", prepares, recoveryQueries), s.address, anyAddress}, deferVerdict)
	w.startAttempt(r, s, recoveryTimeout)
	w.sleep(100 * time.Millisecond)
	w.commitOn(w.servers[1], w.newRequest(application.Call{Operation: application.Delete, Table: 1, Row: rowQuery.Row}))
	w.sleep(1500 * time.Millisecond)
	release()
	w.waitUntil("the mutation is acknowledged", r.isAcknowledged)
}

// runHeldLock requires that a lock holds back only its own keys.
func runHeldLock(w *world) {
	w.separateRegions()
	w.stopMutators()
	w.sleep(time.Second) // the last mutation must be resolved before resolves are dropped
	// A server waits only for the keys that it caches.
	defer w.subscribeUntilPush(w.servers[1], rowQuery).close()
	w.requireProgress(application.GetTableSpan(1))
	defer w.beginOutage(history.Outage{Span: new(application.GetTableSpan(1))})()
	defer w.interceptMessages(messageFilter{kind: resolves}, dropVerdict)()
	defer w.interceptMessages(messageFilter{kind: recoveryQueries}, dropVerdict)()
	r := w.newRowRequest()
	// Two racing attempts could each lock one region, and their aborts would be dropped.
	w.startAttempt(r, w.chooseServer(), history.MaxMutationDelay)
	w.waitUntil("the mutation is acknowledged", r.isAcknowledged)
	w.sleep(time.Second)
	lockedSpan := kv.Span{Start: application.GetRowKey(1, application.RowCount-1)}
	if frontier := w.servers[1].cache.GetFrontier(); frontier.Get(lockedSpan) >= r.record.Replies[0].Timestamp {
		w.fail("the scenario holds no lock on %v", lockedSpan)
	}
	w.requireProgress(kv.Span{Start: application.GetRowKey(1, 0), End: application.GetRowKey(1, application.RowCount-1)})
	w.requireQuery(w.servers[1], application.Call{Operation: application.GetRow, Table: 1, Row: 1})
}

// runCoordinatorKills kills a server at each step of a commit, with only some of its messages sent.
func runCoordinatorKills(w *world) {
	l := w.separateRegions()
	coordinator := w.servers[0]
	for _, kind := range []messageKind{prepares, transactionStates, resolves, prepares} {
		endOutage := w.beginOutage(history.Outage{Server: coordinator.address})
		filter := messageFilter{kind, coordinator.address, choose(w, l.d, l.b).address}
		if kind.name == transactionStates.name {
			filter.from, filter.to = filter.to, filter.from
		}
		isDropping, r := w.DrawBool(0.5), w.newRowRequest()
		restore := w.addRule(dropVerdict, func(packet network.Packet) bool {
			if !filter.matches(packet) {
				return false
			}
			coordinator.process.Kill()
			return isDropping
		})
		w.startAttempt(r, coordinator, time.Second)
		w.sleep(500 * time.Millisecond)
		restore()
		coordinator.start()
		w.sleep(2 * time.Second)
		endOutage()
		w.completeRequest(r)
	}
}

// runLateAndRepeatedRequests delivers prepares after recovery has aborted them, and every commit
// message again after its transaction has ended or been forgotten.
func runLateAndRepeatedRequests(w *world) {
	choose(w, w.arrangeRegions, w.separateRegions)()
	endOutage := w.beginOutage(history.Outage{})
	maxDelay := 2*w.config.tuning.TransactionRetention + time.Second
	remove := w.network.AddRule(func(packet network.Packet) (verdict network.Verdict) {
		isMatch := func(kind messageKind) bool { return messageFilter{kind: kind}.matches(packet) }
		if slices.ContainsFunc([]messageKind{prepares, resolves, recoveryQueries, recoveryAnswers, transactionStates, reservations, watermarks}, isMatch) {
			verdict.DuplicateDelay = w.DrawDuration(1, maxDelay)
			if w.DrawBool(0.1) {
				verdict.Delay = w.DrawDuration(0, maxDelay)
			}
		}
		return verdict
	})
	w.sleep(3 * time.Second)
	remove()
	endOutage()
	w.sleep(maxDelay)
}

// runExpiredRequests repeats requests whose records are being dropped. None may run again.
func runExpiredRequests(w *world) {
	w.sleep(time.Second)
	w.stopMutators()
	oldRequests := slices.Clone(w.requests)
	const clockStep = 1000 * time.Hour
	w.process.ClockOffset = clockStep
	for _, n := range w.nodes {
		n.setClockOffset(clockStep)
	}
	for _, s := range w.servers {
		s.process.ClockOffset = clockStep
	}
	w.startMutators()
	w.waitUntil("repeated requests are refused as expired", func() bool {
		if r := choose(w, oldRequests...); r.isAcknowledged() {
			w.startAttempt(r, w.chooseServer(), time.Second)
		}
		return w.expiredCount >= 20
	})
}

func runFaultsUnderLoad(w *world) {
	defer w.startAdministration(500 * time.Millisecond)()
	defer w.beginOutage(history.Outage{})()
	for range 3 {
		w.runAnyFault(w.DrawDuration(0, time.Second))
		w.sleep(300 * time.Millisecond)
	}
}
