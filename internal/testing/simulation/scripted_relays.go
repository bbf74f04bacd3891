package simulation

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

var (
	relayedStampRequests = messageKind{"relayed requests for timestamps", func(message *wire.Message) bool { return message.GetTimestampsRequest().GetIsRelayed() }}
	relayedIntentPolls   = messageKind{"relayed requests for intents", func(message *wire.Message) bool { return message.GetFollowIntents().GetIsRelayed() }}
)

// runRelayFaults hits relays that are in use, one at a time, so the bound on push delays holds throughout.
func runRelayFaults(w *world) {
	w.waitUntilReplicated()
	for _, f := range []fault[*node]{findFault(nodeFaults, "power-loss"), findFault(nodeFaults, "pause"), {"old-answers", repeatOldAnswers}} {
		_, address := w.requireMessage(messageFilter{kind: choose(w, relayedStampRequests, relayedIntentPolls)})
		relay := w.nodes[slices.Index(w.listNodeAddresses(), address)]
		w.applyNodeFault(f, relay, choose(w, w.drawFaultDuration(), singleFaultDuration))
		w.waitUntilRecovered()
	}
}

// repeatOldAnswers delivers the answers that relay sends and gets a second time, much later and perhaps after its restart.
func repeatOldAnswers(w *world, relay *node) (heal func()) {
	var deliveries []func()
	for _, kind := range []messageKind{stampReplies, intentFrames} {
		deliveries = append(deliveries, w.deferCopies(messageFilter{kind, relay.address, anyAddress}), w.deferCopies(messageFilter{kind, anyAddress, relay.address}))
	}
	return func() {
		if w.DrawBool(0.5) {
			relay.losePower()
			relay.start()
		}
		for _, deliver := range deliveries {
			w.waitForMessage(messageFilter{choose(w, relayedStampRequests, relayedIntentPolls), anyAddress, relay.address}, 300*time.Millisecond)
			deliver()
		}
	}
}
