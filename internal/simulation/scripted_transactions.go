package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/simulation/application"
	"github.com/readset/readset/internal/simulation/history"
	"github.com/readset/readset/internal/simulation/network"
)

// runRecoveryAfterCollection keeps one participant in doubt for longer than outcomes are usually kept.
func runRecoveryAfterCollection(w *world) {
	l := w.separateRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{resolves, anyAddress, l.d.address}, dropVerdict)()
	defer w.interceptMessages(messageFilter{recoveryQueries, l.d.address, anyAddress}, dropVerdict)()
	w.sleep(3*w.config.tuning.TransactionRetention + 3*time.Second)
}

// runHeldLock requires that a lock holds back only its own keys.
func runHeldLock(w *world) {
	w.separateRegions()
	w.stopMutators()
	w.sleep(time.Second) // the last mutation must be resolved before resolves are dropped
	// A server waits only for the keys that it caches.
	defer w.subscribeUntilPush(w.servers[1], application.Call{Operation: application.GetRow, Table: 1, Row: application.RowCount - 1}).close()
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
