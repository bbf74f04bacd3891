package simulation

import (
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

// cacheLogLifetime is longer than a server keeps the intents and commits that it checks fills against.
const cacheLogLifetime = 3500 * time.Millisecond

// rowQuery reads the row of newRowRequest.
var rowQuery = application.Call{Operation: application.GetRow, Table: 1, Row: application.RowCount - 1}

// useNoHistory makes leaders forget each commit within a second, but keeps old snapshots readable.
func useNoHistory(w *world) {
	useLongHistory(w)
	w.config.tuning.HistoryRetention = time.Millisecond
}

func useLongHistory(w *world) {
	useScriptedCommits(w)
	w.config.tuning.HistoryRetention, w.config.tuning.MaxHistoryBytes, w.config.tuning.VersionRetention = 0, 0, 0
}

func (w *world) emptyCache(s *server) {
	w.runServerFault(findFault(serverFaults, "server-kill"), s, 0)
	w.sleep(time.Second)
}

// runLateFill delays server 0's first read of a row until changeRow has returned. The cache must not take the old value for the newest.
func (w *world) runLateFill(changeRow func(*world, layout)) {
	l, s := w.stopWorkloadOnSeparateRegions(), w.servers[0]
	defer w.beginOutage(history.Outage{})()
	w.emptyCache(s)
	// A server caches no late fill of an index whose intents it was skipping, whatever its log holds.
	w.requireQuery(s, application.Call{Operation: application.GetRow, Table: rowQuery.Table})
	release := w.interceptMessages(messageFilter{readReplies, anyAddress, s.address}, deferVerdict)
	r := w.newRequest(application.Call{Operation: application.Copy, OtherTable: 1, OtherRow: rowQuery.Row})
	w.startAttempt(r, s, recoveryTimeout)
	w.requireMessage(messageFilter{reads, s.address, l.d.address})
	w.sleep(100 * time.Millisecond)
	changeRow(w, l)
	release()
	w.sleep(100 * time.Millisecond)
	w.requireQuery(s, rowQuery)
	w.commitOn(s, r)
}

// changeRowLongAgo returns once server 0 has dropped the row's intent from its log.
func changeRowLongAgo(w *world, _ layout) {
	w.commitOn(w.servers[1], w.newRowRequest())
	w.sleep(cacheLogLifetime)
	w.commitOn(w.servers[1], w.newRequest(application.Call{Operation: application.Increment}))
	w.sleep(100 * time.Millisecond)
}

// changeRowInGap loses the row's intent with the oracle, so that server 0 gets the commit, or a reset, from the row's leader.
func changeRowInGap(w *world, l layout) {
	restoreFrames := w.dropMessages(messageFilter{intentFrames, anyAddress, w.servers[0].address})
	w.commitOn(w.servers[1], w.newRowRequest())
	w.sleep(1500 * time.Millisecond)
	w.moveRegion(wire.SystemRegionID, l.b, l.a, l.c)
	restoreFrames()
	w.sleep(700 * time.Millisecond)
}

// runLateValue has server 0 get the value of a cached row's first intent, while that of the second is late.
func runLateValue(w *world) {
	s := w.servers[0]
	w.stopWorkloadOnSeparateRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.subscribeUntilPush(s, rowQuery).close()
	isDeferringFirst := true
	releaseFirst := w.addRule(deferVerdict, func(packet network.Packet) bool {
		return isDeferringFirst && messageFilter{changeReplies, anyAddress, s.address}.matches(packet)
	})
	w.commitOn(w.servers[1], w.newRowRequest())
	w.sleep(100 * time.Millisecond)
	isDeferringFirst = false
	defer w.dropMessages(messageFilter{changeRequests, s.address, anyAddress})()
	w.commitOn(w.servers[1], w.newRowRequest())
	w.sleep(100 * time.Millisecond)
	releaseFirst()
	w.sleep(100 * time.Millisecond)
	defer w.subscribe(s, rowQuery).close()
	w.sleep(500 * time.Millisecond)
}

// runLockInGap gives server 0 a gap in which the rows have a commit, and a transaction that stays in doubt until after the first answer.
func runLockInGap(w *world) {
	l, s := w.stopWorkloadOnSeparateRegions(), w.servers[0]
	defer w.beginOutage(history.Outage{})()
	defer w.subscribeUntilPush(s, rowQuery).close()
	restoreFrames := w.dropMessages(messageFilter{intentFrames, anyAddress, s.address})
	w.commitOn(w.servers[1], w.newRowRequest())
	w.sleep(100 * time.Millisecond)
	defer w.dropMessages(messageFilter{resolves, anyAddress, l.d.address})()
	defer w.dropMessages(messageFilter{recoveryQueries, l.d.address, anyAddress})()
	w.commitOn(w.servers[1], w.newRowRequest())
	w.moveRegion(wire.SystemRegionID, l.b, l.a, l.c)
	restoreFrames()
	w.sleep(time.Second)
}
