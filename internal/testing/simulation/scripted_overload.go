package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

const (
	// storageCapacity is the number of mutations a second that runStorageOverload lets storage serve.
	storageCapacity = 800
	// minGoodputPercent of storageCapacity must commit during the overload.
	minGoodputPercent   = 85
	overloadSecondCount = 7
	// maxUnrefusedBacklog is the wait for admission, and the time of a commit.
	maxUnrefusedBacklog = batch.MaxWaitTime + 500*time.Millisecond
)

// runOverload slows functions until the server cannot keep up. It must refuse work explicitly, and
// keep its bounds again afterwards.
func runOverload(w *world) {
	endOutage, usualTime := w.beginOutage(history.Outage{}), w.config.maxComputeTime
	w.config.maxComputeTime = 40 * time.Millisecond
	// The workload's queries alone coalesce, and so never queue for long. These are all distinct.
	var distinct []*subscription
	stopSubscribing := w.startLoop(func() {
		distinct = append(distinct, w.subscribe(w.servers[0], application.Call{Operation: application.Counter, Tag: 1 + len(distinct)}))
		w.sleep(10 * time.Millisecond)
	})
	w.sleep(singleFaultDuration)
	w.waitUntil("the server refuses subscriptions", func() bool { return w.refusalCount > 0 })
	stopSubscribing()
	for _, u := range distinct {
		u.close()
	}
	w.config.maxComputeTime = usualTime
	endOutage()
	w.sleep(history.MaxPushDelay + time.Second)
}

// useSlowStorage keeps the servers and the disks far from their limits, and has no conflicts.
func useSlowStorage(w *world) {
	useBusyNodes(w)
	w.config.serverCount, w.config.maxComputeTime, w.config.hasShortTimeouts = 2, 0, false
	w.config.mutatorCount, w.config.maxThinkTime = 2, 200*time.Millisecond
	w.config.mutations, w.config.subscriberCount = []application.Operation{application.Overwrite}, 0
}

// runStorageOverload makes storage serve the bytes of all servers in one queue, and offers it 2 or 5 times its capacity.
// Goodput must hold, and existing subscriptions must stay current.
func runStorageOverload(w *world) {
	var existing []*subscription
	for _, s := range w.servers {
		for table := range application.TableCount {
			u := w.subscribeUntilPush(s, application.Call{Operation: application.Dump, Table: table})
			defer u.close()
			existing = append(existing, u)
		}
	}
	defer w.beginOutage(history.Outage{})() // a mutation that was admitted late may need several slow attempts
	var byteCount int
	var timePerByte, drainTime time.Duration
	removeRule := w.network.AddRule(func(packet network.Packet) network.Verdict {
		if packet.From != w.servers[0].address && packet.From != w.servers[1].address {
			return network.Verdict{}
		}
		size, now := packet.Envelope.SizeVT(), w.PeekTime()
		byteCount, drainTime = byteCount+size, max(drainTime, now)+time.Duration(size)*timePerByte
		return network.Verdict{Delay: drainTime - now}
	})
	load := &retryingLoad{world: w}
	load.offerForOneSecond(storageCapacity)
	timePerByte = time.Second / time.Duration(byteCount)
	rate, commitCount, secondCount := choose(w, 2, 5)*storageCapacity, 0, 0
	// Batches need fewer bytes for a commit, so the backlog at the lower rate may take longer to reach a refusal.
	for ; secondCount < overloadSecondCount || load.retryCount == 0 && secondCount < 2*overloadSecondCount; secondCount++ {
		goodput := load.offerForOneSecond(rate)
		w.logger.Info("storage overload", "offered", rate, "goodput", goodput, "retries", load.retryCount, "queue", drainTime-w.PeekTime())
		commitCount += goodput
		if backlog := time.Duration(load.pendingCount) * time.Second / time.Duration(rate); load.retryCount == 0 && backlog >= maxUnrefusedBacklog {
			w.fail("no mutation was refused at %d a second, with a backlog of %v", rate, backlog)
		}
	}
	if goodput := commitCount / secondCount; 100*goodput < minGoodputPercent*storageCapacity {
		w.fail("of %d mutations a second, %d committed; the capacity is %d", rate, goodput, storageCapacity)
	}
	if slices.ContainsFunc(existing, func(u *subscription) bool { return len(u.record.StaleTimes) > 0 }) {
		w.fail("an existing subscription became stale at %d mutations a second", rate)
	}
	if load.retryCount == 0 {
		w.fail("no mutation was refused at %d a second", rate)
	}
	load.isStopped = true
	w.waitUntil("every request of the overload has an outcome", func() bool { return load.pendingCount == 0 })
	removeRule()
}

// retryingLoad starts mutations at a fixed rate, whatever their latency. Each has its own client.
type retryingLoad struct {
	*world
	pendingCount, commitCount, retryCount int
	isStopped                             bool // clients give up once no attempt can commit any more
}

// offerForOneSecond returns the number of mutations that were acknowledged meanwhile.
func (l *retryingLoad) offerForOneSecond(rate int) int {
	startCount := l.commitCount
	for index := range rate {
		l.pendingCount++
		l.process.AfterFunc(time.Duration(index)*time.Second/time.Duration(rate), l.runClient)
	}
	l.sleep(time.Second)
	return l.commitCount - startCount
}

func (l *retryingLoad) runClient() {
	// It reads a row that nobody writes, so only the capacity of storage limits it, and no conflict.
	r := l.newRequest(application.Call{Operation: application.GetRow, Row: application.RowCount})
	for {
		l.startAttempt(r, l.chooseServer(), recoveryTimeout).Wait(recoveryTimeout)
		if r.isAcknowledged() {
			l.commitCount++
			break
		}
		if l.retryCount++; l.isStopped && r.doubtCount == 0 {
			break
		}
		l.sleepBetween(250*time.Millisecond, time.Second)
	}
	l.pendingCount--
}
