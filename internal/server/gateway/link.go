package gateway

import (
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/readset/readset/internal/base/fifo"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/membership"
)

// minPingedCount is the number of connections below which their delay says more about the clients than about the server.
const minPingedCount = 16

func (g *Gateway) pingClient(now time.Duration) sentPing {
	c := g.registry.pickForPing(now)
	if c == nil {
		return sentPing{time: now}
	}
	c.mutex.Lock()
	c.queueControlFrame(ws.NewPingFrame(nil))
	caller := getCallerKey(c.principal, c.clientAddress)
	c.flushAndUnlock()
	_, writtenCount := c.socket.countBytes()
	return sentPing{c, caller, now, writtenCount}
}

// pingLog measures the delay of the link to the clients, by one ping per membership.SampleInterval. The pings wait behind the pushes,
// in the kernel and in the network. TCP's acknowledgment counts as the answer, since a pong also waits for the client's process,
// and would do so on any server.
type pingLog struct {
	pings fifo.Queue[sentPing]
}

type sentPing struct {
	connection *connection // nil if it has answered, or none was pinged
	caller     budget.CallerKey
	time       time.Duration
	endOffset  int64 // in the bytes of the socket
}

func (p *sentPing) isAnswered() bool {
	if p.connection == nil {
		return true
	}
	acknowledgedCount, _ := p.connection.socket.countBytes()
	return acknowledgedCount >= p.endOffset
}

func (l *pingLog) add(ping sentPing) {
	if l.pings.Push(ping); l.pings.GetLength() > int(membership.MaxDelay/membership.SampleInterval) {
		l.pings.Pop()
	}
}

// measureDelay returns the age of the oldest unanswered ping from which on two thirds are unanswered. A minority of slow
// clients thus does not count. Neither does one caller with many sockets beside other callers: the unanswered pings must also
// be those of as many callers as two thirds of the pings, or of the server's callerCount if that is less.
func (l *pingLog) measureDelay(now time.Duration, callerCount int) (delay time.Duration) {
	pings, unansweredCount, lateCallers := l.pings.GetElements(), 0, map[budget.CallerKey]bool{}
	for index, ping := range slices.Backward(pings) {
		if ping.isAnswered() {
			pings[index].connection = nil
			continue
		}
		unansweredCount, lateCallers[ping.caller] = unansweredCount+1, true
		if pingCount := len(pings) - index; 3*unansweredCount >= 2*pingCount && 3*len(lateCallers) >= 2*min(pingCount, callerCount) {
			delay = now - ping.time
		}
	}
	return delay
}
