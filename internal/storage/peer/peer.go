// Package peer holds what a store knows about each other store: whether it is alive, and whether its disk can be
// trusted. Keeping this per pair of stores, and not per region, is why an idle region costs no messages.
package peer

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// TickInterval is the period of Table.Tick. Silence is counted in the store's own ticks, so that
	// a store which was paused itself declares no peer down.
	TickInterval = 25 * time.Millisecond
	// heartbeatTicks is the longest time between two batches to a peer that is in use.
	heartbeatTicks = 4
	// A peer is suspected earlier than it is declared down, so that the first store to declare a
	// leader down finds the others ready to vote.
	suspectTicks = 10
	downTicks    = 16
	// retentionTicks is how long heartbeats continue after the last shared region has gone.
	retentionTicks = int(5 * time.Second / TickInterval)
)

// Peer is another store. Its methods are safe for concurrent use.
type Peer struct {
	StoreID uint64

	address      atomic.Pointer[string]
	unheardTicks atomic.Int64 // since a batch that showed the link to work in both directions
	isShedding   atomic.Bool
	isRecovering atomic.Bool
	// clockOffset is its time of day minus host.Host.Now, as of its last batch.
	clockOffset atomic.Int64
	measured    measuredClock
	useCount    atomic.Int64

	hasVerifiedDisk atomic.Bool
	isOutdated      atomic.Bool // its last known boot has sent wire.PeerBatch.IsOutdated

	// Table.mutex guards the fields below.
	heard *heardPosition
	boot  *wire.Boot // its current one, as far as known
	// isCopy means that its current boot has sent wire.PeerBatch.IsCopy, and needsAddresses that its last batch has.
	isCopy, needsAddresses bool

	silentTicks          int // since any batch
	sendTick             int
	usedUntilTick        int // by the replicas of this store
	neededUntilTick      int // by those of the peer
	roundTrips           roundTrips
	outbox               []*wire.PeerBatch
	outboxByteCount      int // of the last batch
	outgoing             outgoingStream
	incoming             incomingStream
	lastFragmentSequence uint64
	// isBacklogged means that its last batch was too late to be a sign of life.
	isBacklogged      bool
	followedRegionIDs []uint64 // for the next batch
}

// GetAddress returns where the peer was last heard, or is registered.
func (p *Peer) GetAddress() string { return *p.address.Load() }

func (p *Peer) setAddress(address string) {
	if current := p.address.Load(); current == nil || *current != address {
		p.address.Store(new(address))
	}
}

// IsLive reports whether messages recently passed in both directions.
func (p *Peer) IsLive() bool { return p.unheardTicks.Load() < downTicks }

// IsSuspect reports whether the peer is down or about to be declared so.
func (p *Peer) IsSuspect() bool { return p.unheardTicks.Load() >= suspectTicks }

// IsShedding reports whether the peer is giving up its leaderships.
func (p *Peer) IsShedding() bool { return p.isShedding.Load() }

// IsRecovering is the peer's Table.IsRecovering.
func (p *Peer) IsRecovering() bool { return p.isRecovering.Load() }

// HasVerifiedDisk reports whether, during this boot, the peer reported a position that the local disk includes.
// Until then the store tells it nothing that it could count as a vote or an acknowledgement.
func (p *Peer) HasVerifiedDisk() bool { return p.hasVerifiedDisk.Load() }

// EstimateWallClock returns the peer's time of day at now, in microseconds, or 0 if it is not live.
func (p *Peer) EstimateWallClock(now time.Duration) uint64 {
	if !p.IsLive() {
		return 0
	}
	return uint64(max(0, now.Microseconds()+p.clockOffset.Load()))
}

// Retain starts heartbeats with the peer, until as many calls of Release.
func (p *Peer) Retain() { p.useCount.Add(1) }

// Release ends the effect of one Retain.
func (p *Peer) Release() { p.useCount.Add(-1) }

// header is what the header of a batch showed.
type header struct {
	isValid      bool // the contents may be used
	hasRestarted bool // the peer has lost its leaderships
	needsAnswer  bool // the peer awaits this store's header
}

// receiveHeader takes a batch after Identity.checkHeard.
func (p *Peer) receiveHeader(identity *Identity, batch *wire.PeerBatch) (h header) {
	// A lower boot is a delayed batch, or an old disk, which the answer exposes if it lacks anything.
	if batch.Boot.GetId() != p.boot.GetId() && batch.Boot.GetNumber() <= p.boot.GetNumber() && p.silentTicks < downTicks {
		return header{needsAnswer: true}
	}
	if batch.Boot.GetId() != p.boot.GetId() {
		h.hasRestarted, h.needsAnswer, p.boot = p.boot != nil, true, batch.Boot
		for _, outdated := range p.outbox {
			outdated.Reset()
		}
		p.unheardTicks.Store(downTicks)
		p.roundTrips, p.isCopy, p.outgoing, p.incoming = roundTrips{}, false, outgoingStream{}, incomingStream{}
		p.isOutdated.Store(false)
	}
	p.isCopy, p.needsAddresses = p.isCopy || batch.IsCopy, batch.IsCopy
	p.isOutdated.CompareAndSwap(false, batch.IsOutdated)
	p.silentTicks = 0
	if batch.RecipientBootId != identity.GetBootID() {
		h.needsAnswer = true
		return h
	}
	if !p.hasVerifiedDisk.Swap(true) {
		h.needsAnswer = true
	}
	if batch.Boot.GetSyncCount() == 0 {
		h.needsAnswer = true
		return h
	}
	identity.recordHeard(p.heard, batch.Boot)
	p.isShedding.Store(batch.IsShedding)
	p.isRecovering.Store(batch.IsRecovering)
	h.isValid = true
	return h
}

// writeHeader completes a batch. It is only a header until the peer has verified the disk, or while isUnverifiedCopy: a peer
// that recorded the position of a copy would reject the original.
func (p *Peer) writeHeader(identity *Identity, batch *wire.PeerBatch, isUnverifiedCopy bool) {
	boot := identity.getDurable()
	if !p.HasVerifiedDisk() || isUnverifiedCopy {
		batch.Reset()
		boot = &wire.Boot{Number: boot.Number, Id: boot.Id}
	}
	batch.HasJointConsensus, batch.CanSplitPrepares = true, true
	batch.FromStoreId, batch.ToStoreId, batch.Boot = identity.GetStoreID(), p.StoreID, boot
	batch.Heard, batch.RecipientBootId, batch.IsHearing = p.heard.boot, p.boot.GetId(), p.silentTicks < suspectTicks
}
