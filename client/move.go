package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// A client that is not on its first server dials it after a seventh to all of maxFailbackDelay, and returns once it has room.
// A restarted server would otherwise stay idle, and the next failure would move most clients.
const maxFailbackDelay = 70 * time.Second

// ErrFailback is the cause that Options.OnConnectionChange gets when the Client leaves a working server for
// the one that it prefers.
var ErrFailback = errors.New("the client is returning to its preferred server")

// ErrMoved is that cause when a server is late or has too many clients, and the Client has found a better one.
var ErrMoved = errors.New("the client is moving to a better server, as its own has asked")

var errNoBetterServer = errors.New("no other server is better")

func hasRoom(dialed *dialedSocket) bool {
	return !dialed.hello.IsAvoided && dialed.hello.DelayMillis == 0
}

// scheduleFailback does nothing on the first server, or if a failback is scheduled.
func (c *connection) scheduleFailback() {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.closeCause != nil || c.failbackTimer != nil || c.server.name == c.client.servers.getFirst().name {
		return
	}
	c.failbackTimer = time.AfterFunc(maxFailbackDelay-rand.N(maxFailbackDelay*6/7), func() {
		if first := c.client.servers.getFirst(); first.name != c.server.name {
			c.tryMove(dialRace{isAcceptable: hasRoom, isUnhedged: true}, []server{first}, ErrFailback, hedgeDelay)
		}
		c.client.mutex.Lock()
		c.failbackTimer = nil
		c.client.mutex.Unlock()
		c.scheduleFailback()
	})
}

// startMove looks for a server with a delay of at most maxDelayMillis, or with room if that is 0. It does nothing while the
// last race has steps left. After those it may be waiting for one hanging dial, and so would miss a server that has recovered.
func (c *connection) startMove(targetURLs []string, maxDelayMillis int64) {
	c.maxTargetDelayMillis.Store(maxDelayMillis)
	if c.moveRace != nil && c.moveRace.Err() == nil {
		return
	}
	moveRace, endRace := context.WithCancel(c.lifetime)
	c.moveRace = moveRace
	isBetter, drainTimeout := hasRoom, hedgeDelay
	if maxDelayMillis > 0 {
		isBetter, drainTimeout = func(dialed *dialedSocket) bool { return dialed.hello.DelayMillis <= c.maxTargetDelayMillis.Load() }, 0
	}
	candidates := c.client.servers.listCandidates(c.server, targetURLs, 0)
	if len(candidates) > 1 { // a single URL may be a load balancer
		candidates = slices.DeleteFunc(candidates, func(other server) bool { return other.name == c.server.name })
	}
	go func() {
		defer endRace()
		c.tryMove(dialRace{isAcceptable: isBetter, leavesLateServer: maxDelayMillis > 0, onLastStep: endRace}, candidates, ErrMoved, drainTimeout)
	}()
}

// tryMove ends the connection once it has another, to one of candidates that race accepts.
func (c *connection) tryMove(race dialRace, candidates []server, cause error, drainTimeout time.Duration) {
	if _, err := c.client.fetchToken(); err != nil {
		return // without a token, the client would lose a working connection
	}
	race.listCandidates, race.mayBeBalanced = func() []server { return candidates }, c.client.servers.hasSingleURL()
	successor, err := c.client.runRace(c.lifetime, race)
	if err == nil {
		c.adoptSuccessor(successor, cause, drainTimeout)
	}
}

// adoptSuccessor makes successor the next connection unless this one has ended, and ends this one within drainTimeout. New requests
// wait for that time too, and those that are still unanswered are sent again.
func (c *connection) adoptSuccessor(successor *dialedSocket, cause error, drainTimeout time.Duration) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.lifetime.Err() != nil || c.successor != nil {
		successor.discard()
		return
	}
	c.successor, c.drainCause = successor, cause
	if drainTimeout == 0 || !c.client.hasRequestInFlight() {
		c.close(cause)
		return
	}
	time.AfterFunc(drainTimeout, func() {
		c.client.mutex.Lock()
		defer c.client.mutex.Unlock()
		c.close(cause)
	})
}
