package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// maxBystanderDelay bounds a query that reads no key of a region that has just lost its majority.
const maxBystanderDelay = time.Second

// prepareMajorityLoss stops the workload, and puts the first half of the rows of table 1 on nodes that
// hold no other region's majority. It returns the leader of those rows, a server with an empty cache, and
// the fault that takes their majority.
func (w *world) prepareMajorityLoss() (leader *node, s *server, loseMajority func() (heal func())) {
	l := w.arrangeRegions()
	w.stopSubscribers()
	w.stopMutators()
	w.splitRegions(application.GetRowKey(1, application.RowCount/2))
	w.moveRegion(w.findRegion(application.GetRowKey(1, application.RowCount/2)).Region.Id, l.b, l.a, l.c)
	w.moveRegion(w.findRegion(application.GetRowKey(1, 0)).Region.Id, l.d, l.e, l.a)
	s = w.servers[0]
	w.runServerFault(findFault(serverFaults, "server-kill"), s, 0)
	w.requireQuery(s, application.Call{Operation: application.Counter})
	return l.d, s, func() func() {
		endOutage := w.beginOutage(history.Outage{Span: new(application.GetTableSpan(1))})
		f := findFault(nodeFaults, choose(w, "power-loss", "pause", "partition"))
		healD, healE := f.inject(w, l.d), f.inject(w, l.e)
		return func() {
			healD()
			healE()
			endOutage()
		}
	}
}

// commitCall returns once call is acknowledged.
func (w *world) commitCall(call application.Call) history.Reply {
	r := w.newRequest(call)
	for !r.isAcknowledged() {
		w.completeRequest(r)
	}
	return r.record.Replies[0]
}

// runGroupWithLostMajority has one member of a group read a lost region only at the timestamp at which
// the other member changes. The group has to skip that timestamp.
func runGroupWithLostMajority(w *world) {
	_, s, loseMajority := w.prepareMajorityLoss()
	const lastRow = application.RowCount - 1
	deleteLastRow := application.Call{Operation: application.Delete, Table: 1, Row: lastRow}
	w.commitCall(deleteLastRow)
	u := w.subscribe(s,
		application.Call{Operation: application.Personal, Table: 1, Row: lastRow}, application.Call{Operation: application.Counter})
	defer u.close()
	w.waitUntil("the group has a result", func() bool { return len(u.record.Pushes) > 0 })
	defer loseMajority()()
	w.sleep(time.Second)

	w.commitCall(application.Call{Operation: application.Put, Table: 1, Row: lastRow})
	w.commitCall(application.Call{Operation: application.Increment})
	w.commitCall(deleteLastRow)
	w.sleep(time.Second)
	reply := w.commitCall(application.Call{Operation: application.Increment})
	if !w.pollUntil(history.MaxPushDelay, func() bool { return u.record.Pushes[len(u.record.Pushes)-1].Label >= reply.Timestamp }) {
		w.fail("a group that no longer reads the lost region got no push of commit %d within %v; its stale notices were at %v",
			reply.Timestamp, history.MaxPushDelay, u.record.StaleTimes)
	}
}

// runFirstRunsWithLostMajority takes the majority from a region after 1,000 uncached queries have waited for
// it for a second, during which its frontier still advances.
func runFirstRunsWithLostMajority(w *world) {
	leader, s, loseMajority := w.prepareMajorityLoss()
	restoreReads := w.interceptMessages(messageFilter{reads, s.address, leader.address}, dropVerdict)
	endOutage := w.beginOutage(history.Outage{Span: new(application.GetTableSpan(1))})
	var waiting []*subscription
	for index := range 1000 {
		call := application.Call{Operation: application.GetRow, Table: 1, Row: index % (application.RowCount / 2), Tag: index}
		waiting = append(waiting, w.subscribe(s, call))
	}
	w.sleep(time.Second)
	w.sleepBetween(0, 100*time.Millisecond)
	heal := loseMajority()
	restoreReads()
	endOutage()

	for row := range application.RowCount {
		startTime := w.Now()
		w.requireQuery(s, application.Call{Operation: application.GetRow, Row: row})
		if delay := w.Now() - startTime; delay > maxBystanderDelay {
			w.fail("a query of another table took %v; the limit of this scenario is %v", delay, maxBystanderDelay)
		}
		w.sleep(300 * time.Millisecond)
	}
	heal()
	for _, u := range waiting {
		if len(u.record.StaleTimes) == 0 {
			w.fail("a subscription to a region without a majority was not told that it is stale")
		}
		w.waitUntil("the subscriptions to the healed region have a result", func() bool { return len(u.record.Pushes) > 0 })
		u.close()
	}
}

// useFastQueries leaves out the delays that 1,000 queries would cause by their running time.
func useFastQueries(w *world) {
	useIndependentTables(w)
	w.config.maxComputeTime, w.LongDelayProbability = 20*time.Microsecond, 0
}

// The rows of table 1 in runLongOutageWithLocks. All but the first two are in one healthy region.
const (
	lostRow, otherLostRow         = 0, 1
	sharedRow, healthyRow         = 7, 8
	readLockedRow, writeLockedRow = 10, 11
)

// useLongOutage makes the leaders' history much shorter than the outage.
func useLongOutage(w *world) {
	useFastQueries(w)
	useScriptedCommits(w)
	w.config.serverCount, w.config.subscriberCount, w.config.hasShortTimeouts = 2, 4, false
	w.config.tuning.HistoryRetention = time.Second
}

// newPersonalQuery reads sharedRow, and then userRow. Users with equal tags have equal arguments.
func newPersonalQuery(userRow, tag int) application.Call {
	return application.Call{Operation: application.Personal, Table: 1, Row: sharedRow, User: userRow, Tag: tag}
}

func newRowCopy(sourceRow, destinationRow int) application.Call {
	return application.Call{Operation: application.Copy, Table: 1, Row: destinationRow, OtherTable: 1, OtherRow: sourceRow}
}

// runLongOutageWithLocks keeps a region without a majority for two minutes, with a read lock and write locks in doubt in
// healthy regions. Server 1 has cached the locked row, and server 0 starts during the outage.
func runLongOutageWithLocks(w *world) {
	const outageDuration, lockReaderCount = 2 * time.Minute, 300 // more than may block in one flow
	_, _, loseMajority := w.prepareMajorityLoss()
	w.commitCall(newRowCopy(healthyRow, sharedRow))
	var affected, bystanders []*subscription
	subscribeUsers := func(s *server) {
		for tag := range lockReaderCount {
			affected = append(affected, w.subscribe(s, newPersonalQuery(writeLockedRow, tag)))
		}
		affected = append(affected, w.subscribe(s, newPersonalQuery(lostRow, 0)))
		bystanders = append(bystanders, w.subscribe(s, newPersonalQuery(healthyRow, 0)))
		w.sleep(history.MaxPushDelay)
	}
	subscribeUsers(w.servers[1])

	endOutage := w.beginOutage(history.Outage{Span: new(application.GetTableSpan(1))})
	// The replica that survives would otherwise tell recovery that the transactions are prepared.
	restoreSurvivor := w.isolateReplica(w.findRegion(application.GetRowKey(1, lostRow)).Region.Id, w.nodes[0])
	restoreOutcomes := w.dropMessages(messageFilter{kind: joinKinds("outcomes", resolves, recoveryQueries)})
	w.commitOn(w.servers[1], w.newRequest(newRowCopy(lostRow, writeLockedRow)))
	w.commitOn(w.servers[1], w.newRequest(newRowCopy(readLockedRow, otherLostRow)))
	heal := loseMajority()
	w.emptyCache(w.servers[0])
	restoreOutcomes()
	restoreSurvivor()
	endOutage()
	subscribeUsers(w.servers[0])
	for _, u := range affected {
		if len(u.record.StaleTimes) == 0 {
			w.fail("%s did not tell %+v that it is stale", u.record.Server, u.record.Calls)
		}
	}

	w.startSubscribers()
	var blocked []*request
	for endTime := w.Now() + outageDuration; w.Now() < endTime; w.sleepBetween(time.Second, 5*time.Second) {
		r := w.newRequest(choose(w, newRowCopy(writeLockedRow, writeLockedRow), newRowCopy(readLockedRow, readLockedRow), newRowCopy(lostRow, healthyRow)))
		blocked = append(blocked, r)
		w.startAttempt(r, w.chooseServer(), 10*time.Second)
		w.requireServiceBesideLocks(bystanders)
	}
	heal()
	for _, r := range blocked {
		w.commitOn(w.chooseServer(), r)
	}
	w.requireProgress(application.GetTableSpan(1))
	subscriptions := slices.Concat(affected, bystanders)
	w.requirePushes(subscriptions, w.commitCall(newRowCopy(healthyRow, sharedRow)).Timestamp)
	for _, u := range subscriptions {
		u.close()
	}
}

// requireServiceBesideLocks requires the usual bounds of a commit in each table, of its pushes, and of a new subscription.
func (w *world) requireServiceBesideLocks(bystanders []*subscription) {
	otherTableCall := w.drawCall(application.Mutations)
	otherTableCall.Table, otherTableCall.OtherTable = 0, 0
	w.commitCall(otherTableCall) // the history checks the bounds outside table 1
	startTime := w.Now()
	reply := w.commitCall(newRowCopy(readLockedRow, sharedRow))
	if delay := w.Now() - startTime; delay > history.MaxMutationDelay {
		w.fail("a mutation that needs no locked key took %v; the limit is %v", delay, history.MaxMutationDelay)
	}
	added := w.subscribe(w.chooseServer(), newPersonalQuery(readLockedRow, 0))
	defer added.close()
	w.requirePushes(append([]*subscription{added}, bystanders...), reply.Timestamp)
}

// requirePushes requires that all subscriptions reach label within the bound on push delays.
func (w *world) requirePushes(subscriptions []*subscription, label kv.Timestamp) {
	isBehind := func(u *subscription) bool {
		return len(u.record.Pushes) == 0 || u.record.Pushes[len(u.record.Pushes)-1].Label < label
	}
	if !w.pollUntil(history.MaxPushDelay, func() bool { return !slices.ContainsFunc(subscriptions, isBehind) }) {
		late := subscriptions[slices.IndexFunc(subscriptions, isBehind)].record
		w.fail("%s did not push commit %d for %+v within %v", late.Server, label, late.Calls, history.MaxPushDelay)
	}
}
