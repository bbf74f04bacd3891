package membership

import (
	"math"
	"slices"
	"time"
)

// waitingMoveShare of a server's clients may leave it in a second because they are waiting.
const waitingMoveShare = 0.25

// waitingShedder moves the clients that wait long for a retry or for a first result, while most other servers would serve them at once.
// They lose nothing by a move, and the server's delays need not show them: refused calls wait in their clients, and a few sockets
// with many subscriptions take turns quickly. See journal/bugs/clients-wait-beside-idle-servers.md.
type waitingShedder struct {
	// Some clients have been waiting since startTime, and count as waiting until endTime. A sample finds them only by chance.
	startTime, endTime time.Duration
	maxCount           int     // of connections since startTime
	moveFraction       float64 // that earlier samples have left
}

func (s *waitingShedder) hasWaitingClients(now time.Duration) bool { return now < s.endTime }

// planMoves returns how many waiting clients to ask for the time elapsed, and their targets. Those are nil unless it sheds.
func (s *waitingShedder) planMoves(now, elapsed time.Duration, sample Sample, view *View) (count int, targets []Lease) {
	if sample.HasWaitingClients {
		if !s.hasWaitingClients(now) {
			s.startTime, s.maxCount = now, 0
		}
		s.endTime, s.maxCount = now+leaseDuration, max(s.maxCount, sample.ConnectionCount)
	}
	if !s.hasWaitingClients(now) || view.ReadTime < s.startTime+renewalInterval+LateDelay { // older leases cannot show a common cause
		return 0, nil
	}
	targets = slices.DeleteFunc(view.listReceivers(), func(lease Lease) bool { return lease.WasOverloaded || lease.HasWaitingClients })
	if len(targets) == 0 || 2*len(targets) < len(view.Leases) {
		return 0, nil
	}
	whole, fraction := math.Modf(s.moveFraction + max(1, waitingMoveShare*float64(s.maxCount))*elapsed.Seconds())
	s.moveFraction = fraction
	return int(whole), targets
}
