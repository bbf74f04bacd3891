// Package peer holds what a store knows about each other store: whether it is alive, whether its
// disk can be trusted, and which leaderships it has confirmed. Keeping this per pair of stores, and
// not per region, is why an idle region costs no messages.
package peer

import (
	"time"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	// TickInterval is the period of Peer.Tick. Silence is counted in the store's own ticks, so that
	// a store which was paused itself accuses nobody.
	TickInterval = 25 * time.Millisecond
	// HeartbeatTicks is the period of probes to an idle peer. It exceeds that of idle rounds, whose probes
	// then replace them.
	HeartbeatTicks = 5
	// A peer is suspected earlier than it is declared down, so that the first store to declare a
	// leader down finds the others ready to vote.
	suspectTicks = 10
	downTicks    = 16
)

// Confirmation identifies a probe: a peer that answered it was still in its terms when the
// sender's probe sequence had reached Sequence, and the oracle had issued Timestamp.
type Confirmation struct {
	Sequence  uint64
	Timestamp kv.Timestamp
}

// Peer is another store.
type Peer struct {
	StoreID    uint64
	Address    string
	IsDiskSlow bool
	// WallClock is its time of day in microseconds, as of its last probe reply.
	WallClock kv.Timestamp

	// Confirmed holds for every claim that the peer accepted in Generation, which rises whenever the
	// peer may have dropped one.
	Confirmed  Confirmation
	Generation uint64
	// HasUnacceptedClaims spares the search for claims to send while there are none.
	HasUnacceptedClaims bool

	// Epoch rises when a local replica leaves a term that it confirmed to this peer.
	Epoch uint64

	identity *Identity
	heard    *wire.HeardPosition
	boot     *wire.Boot // its current one, as far as known
	epoch    uint64     // its Epoch for this store
	// hasVouched means that during this boot the peer reported a position that the disk includes.
	// Until then the store tells it nothing that it could count as a vote or an acknowledgement.
	hasVouched   bool
	silentTicks  int // since any batch
	unheardTicks int // since a batch that showed the link to work in both directions

	outbox *wire.PeerBatch
}

// New returns a peer that counts as down until it is heard.
func New(identity *Identity, storeID uint64) *Peer {
	return &Peer{
		StoreID: storeID, identity: identity, heard: identity.getHeard(storeID),
		Generation: 1, HasUnacceptedClaims: true, silentTicks: downTicks, unheardTicks: downTicks,
	}
}

// IsLive reports whether messages recently passed in both directions.
func (p *Peer) IsLive() bool { return p.unheardTicks < downTicks }

// IsLate reports whether the peer is live, but has been unheard for the period of heartbeats.
func (p *Peer) IsLate() bool { return p.IsLive() && p.unheardTicks >= HeartbeatTicks }

// IsSuspect reports whether the peer is down or about to be declared so.
func (p *Peer) IsSuspect() bool { return p.unheardTicks >= suspectTicks }

// HasVouched reports whether the peer has confirmed that the local disk is not behind.
func (p *Peer) HasVouched() bool { return p.hasVouched }

// Tick reports whether the peer has just been declared down.
func (p *Peer) Tick() bool {
	p.silentTicks++
	p.unheardTicks++
	return p.unheardTicks == downTicks
}

// Header is what the header of a batch showed.
type Header struct {
	IsValid        bool // the contents may be used
	HasRestarted   bool // the peer has lost its leaderships
	HasNewPosition bool
	NeedsAnswer    bool // the peer awaits this store's header
}

// ReceiveHeader checks a batch from the peer. The error is ErrDiskBehind.
func (p *Peer) ReceiveHeader(batch *wire.PeerBatch) (Header, error) {
	if err := p.identity.checkHeard(batch.Heard, p.StoreID); err != nil {
		return Header{}, err
	}
	// A lower boot is a delayed batch, or an old disk, which the answer exposes if it lacks anything.
	if batch.Boot.GetId() != p.boot.GetId() && batch.Boot.GetNumber() <= p.boot.GetNumber() && p.silentTicks < downTicks {
		return Header{NeedsAnswer: true}, nil
	}
	var header Header
	if batch.Boot.GetId() != p.boot.GetId() {
		header.HasRestarted, header.NeedsAnswer = p.boot != nil, true
		p.boot, p.outbox, p.unheardTicks = batch.Boot, nil, downTicks
		p.startEpoch(0)
	}
	p.silentTicks = 0
	if batch.RecipientBootId != p.identity.GetBootID() {
		header.NeedsAnswer = true
		return header, nil
	}
	if !p.hasVouched {
		p.hasVouched, header.NeedsAnswer = true, true
	}
	if batch.Boot.GetSyncCount() == 0 {
		header.NeedsAnswer = true
		return header, nil
	}
	if old := p.heard.Boot; batch.Boot.Number > old.GetNumber() || batch.Boot.Id == old.GetId() && batch.Boot.SyncCount > old.GetSyncCount() {
		p.heard.Boot, header.HasNewPosition = batch.Boot, true
	}
	if batch.IsHearing {
		p.unheardTicks = 0
	}
	p.IsDiskSlow, header.IsValid = batch.IsDiskSlow, true
	return header, nil
}

func (p *Peer) startEpoch(epoch uint64) {
	p.epoch, p.Confirmed, p.HasUnacceptedClaims = epoch, Confirmation{}, true
	p.Generation++
}

// ReceiveProbeReply records a reply, and reports whether its accepted claims belong to Generation.
func (p *Peer) ReceiveProbeReply(reply *wire.ProbeReply) bool {
	if reply.Epoch < p.epoch {
		return false
	}
	if reply.Epoch > p.epoch {
		p.startEpoch(reply.Epoch)
	}
	if reply.Sequence >= p.Confirmed.Sequence {
		p.Confirmed, p.WallClock = Confirmation{reply.Sequence, reply.Timestamp}, reply.WallClockMicros
	}
	return true
}

// GetOutbox returns the batch that TakeOutbox will send.
func (p *Peer) GetOutbox() *wire.PeerBatch {
	if p.outbox == nil {
		p.outbox = &wire.PeerBatch{}
	}
	return p.outbox
}

// HasOutbox reports whether anything waits to be sent.
func (p *Peer) HasOutbox() bool { return p.outbox != nil }

// TakeOutbox completes the pending batch. It is only a header until the peer has vouched.
func (p *Peer) TakeOutbox(isDiskSlow bool) *wire.PeerBatch {
	batch, boot := p.GetOutbox(), p.identity.durable
	p.outbox = nil
	if !p.hasVouched {
		batch, boot = &wire.PeerBatch{}, &wire.Boot{Number: boot.Number, Id: boot.Id}
	}
	batch.FromStoreId, batch.ToStoreId, batch.Boot = p.identity.GetStoreID(), p.StoreID, boot
	batch.Heard, batch.RecipientBootId = p.heard.Boot, p.boot.GetId()
	batch.IsHearing, batch.IsDiskSlow = p.silentTicks < suspectTicks, isDiskSlow
	return batch
}
