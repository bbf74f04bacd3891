package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/network"
)

func runFailureDuringCatchUp(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{})()
	defer w.interceptMessages(messageFilter{changeReplies, l.b.address, anyAddress}, deferVerdict)()
	w.moveRegion(l.rowRegionID, l.b, l.a, l.c)
	restoreFrames := w.dropMessages(messageFilter{kind: intentFrames})
	w.sleep(500 * time.Millisecond)
	w.moveRegion(wire.SystemRegionID, l.a, l.b, l.c)
	restoreFrames() // servers then ask every leader for the commits that they have missed
	w.sleep(300 * time.Millisecond)
	l.b.losePower()
	w.sleep(time.Second)
	l.b.start()
}

// runLeadershipAfterSnapshot makes a replica lead that has no history, for a server that is behind.
func runLeadershipAfterSnapshot(w *world) {
	l := w.arrangeRegions()
	defer w.beginOutage(history.Outage{Server: w.servers[0].address})()
	defer w.interceptMessages(messageFilter{feedMessages, anyAddress, w.servers[0].address}, dropVerdict)()
	heal := w.isolate(l.b.address, dropVerdict)
	w.sleep(3 * time.Second)
	heal()
	w.moveRegion(l.rowRegionID, l.b, l.a, l.c)
}

// runLaggingServer has subscribers arrive with labels that the server's feed has not reached.
func runLaggingServer(w *world) {
	defer w.beginOutage(history.Outage{Server: w.servers[0].address})()
	defer w.interceptMessages(messageFilter{feedMessages, anyAddress, w.servers[0].address}, network.Verdict{Delay: w.DrawDuration(0, time.Second)})()
	w.sleep(singleFaultDuration)
}

// runCongestedFeed limits one server's feed to half the rate at which another receives it, and then to 1.5
// times that. The second limit is at least the mean of the first, since mutators that wait for the server can
// nearly stop the feed. The link loses packets while its queue is long. Repairs must not keep the server from
// catching up.
func runCongestedFeed(w *world) {
	s := w.servers[0]
	defer w.beginOutage(history.Outage{Server: s.address})()
	var referenceByteCount int
	var timePerByte, drainTime time.Duration
	defer w.network.AddRule(func(packet network.Packet) network.Verdict {
		isFeedOf := func(recipient *server) bool {
			return messageFilter{feedMessages, anyAddress, recipient.address}.matches(packet)
		}
		if isFeedOf(w.servers[1]) {
			referenceByteCount += packet.Envelope.SizeVT()
		}
		if !isFeedOf(s) {
			return network.Verdict{}
		}
		now := w.PeekTime()
		drainTime = max(drainTime, now) + time.Duration(packet.Envelope.SizeVT())*timePerByte
		return network.Verdict{Delay: drainTime - now, IsDropped: drainTime-now > 300*time.Millisecond && w.DrawBool(0.01)}
	})()
	isCongested, congestedByteCount, congestedSecondCount := true, 0, 0
	defer w.startLoop(func() {
		referenceByteCount = 1
		w.sleep(time.Second)
		if isCongested {
			congestedByteCount, congestedSecondCount = congestedByteCount+referenceByteCount, congestedSecondCount+1
			timePerByte = 2 * time.Second / time.Duration(referenceByteCount)
		} else {
			timePerByte = 2 * time.Second / time.Duration(max(3*referenceByteCount, congestedByteCount/congestedSecondCount))
		}
	})()
	w.sleep(time.Second + singleFaultDuration)
	isCongested = false
	w.waitUntil("the frontier of "+s.address+" lags by under 500 ms", func() bool {
		stamp, err := w.admin.GetFreshStamp(adminTimeout)
		return err == nil && s.cache.GetFrontier().GetMinimum()+500_000 > stamp.Timestamp
	})
}

func runConsumerBehindCollection(w *world) {
	w.runServerFault(findFault(serverFaults, "server-partition"), w.servers[0], w.config.tuning.VersionRetention+8*time.Second)
}

func runReconnectStorm(w *world) {
	w.runServerFault(findFault(serverFaults, "server-kill"), w.servers[0], 500*time.Millisecond)
	w.sleep(history.MaxPushDelay + time.Second)
}

func useManyRegions(w *world) { w.config.splitCount = 40 }

// runSubscriptionsDuringGrowth opens subscriptions while two nodes join, and requires a first result for each.
// The servers do not have the new nodes among their seeds, and no commit hides a lost wake-up.
func runSubscriptionsDuringGrowth(w *world) {
	var pending []*subscription
	areAllAnswered := func() bool {
		pending = slices.DeleteFunc(pending, func(u *subscription) bool {
			if len(u.record.Pushes) > 0 {
				u.close()
			}
			return u.isEnded()
		})
		return len(pending) == 0
	}
	w.stopSubscribers()
	w.stopMutators()
	stopSubscribing := w.startLoop(func() {
		areAllAnswered()
		pending = append(pending, w.subscribe(w.chooseServer(), w.drawQuery()))
		w.sleepBetween(0, 40*time.Millisecond)
	})
	for range 2 {
		added := &node{world: w, address: fmt.Sprintf("node%d:1", len(w.nodes)), zone: choose(w, w.config.zones...)}
		w.nodes = append(w.nodes, added)
		added.start()
	}
	choose(w, w.runOverlappingFaults, w.runFaultsDuringChanges)()
	stopSubscribing()
	w.waitUntil("every subscription has a first result", areAllAnswered)
}
