package feed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/readset/readset/internal/batching"
	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

// Publisher collects changes into the next frame, and sends each frame to every follower. Commits
// and the stamp that covers them travel in one ordered stream, so progress cannot overtake events.
type Publisher struct {
	bootID    uint64
	send      func(address string, frame *wire.FeedFrame)
	followers []*follower
	backlog   backlog

	// The state as of the last frame plus next.
	announcements map[uint64]*wire.Announcement // by region id
	holds         map[uint64]*wire.Hold
	lastID        uint64

	next     *wire.FeedFrame
	sequence uint64
	stamp    kv.Stamp
}

// NewPublisher returns a Publisher without followers.
func NewPublisher(bootID uint64, send func(address string, frame *wire.FeedFrame)) *Publisher {
	return &Publisher{
		bootID: bootID, send: send, next: &wire.FeedFrame{},
		announcements: map[uint64]*wire.Announcement{}, holds: map[uint64]*wire.Hold{},
	}
}

// GetFollowerAddresses returns the processes that follow the feed.
func (p *Publisher) GetFollowerAddresses() []string {
	addresses := make([]string, len(p.followers))
	for index, f := range p.followers {
		addresses[index] = f.address
	}
	return addresses
}

// CountFollowers returns the number of processes that follow the feed.
func (p *Publisher) CountFollowers() int { return len(p.followers) }

// GetStamp returns the stamp of the last frame.
func (p *Publisher) GetStamp() kv.Stamp { return p.stamp }

// Announce adds a region to the feed and returns the announcement's id. Like Hold, it is called only
// just before Publish, so that one frame never both starts and ends something.
func (p *Publisher) Announce(region *wire.Region, term uint64) uint64 {
	p.lastID++
	announcement := &wire.Announcement{Id: p.lastID, Region: region, Term: term}
	p.announcements[region.Id] = announcement
	p.next.Announcements = append(p.next.Announcements, announcement)
	return p.lastID
}

// Withdraw removes an announced region from the feed.
func (p *Publisher) Withdraw(regionID uint64) {
	delete(p.announcements, regionID)
	p.next.WithdrawnRegionIds = append(p.next.WithdrawnRegionIds, regionID)
}

// AddCommit queues a commit of an announced region.
func (p *Publisher) AddCommit(commit *wire.Commit) {
	p.next.Commits = append(p.next.Commits, commit)
}

// AddPrepareNotice queues the notice of an applied prepare.
func (p *Publisher) AddPrepareNotice(notice *wire.PrepareNotice) {
	p.next.PrepareNotices = append(p.next.PrepareNotices, notice)
}

// Hold publishes a hold and returns its id.
func (p *Publisher) Hold(hold *wire.Hold) uint64 {
	p.lastID++
	hold.Id = p.lastID
	p.holds[hold.Id] = hold
	p.next.Holds = append(p.next.Holds, hold)
	return hold.Id
}

// Release ends the hold *id and zeroes *id. It reports false if *id was already 0.
func (p *Publisher) Release(id *uint64) bool {
	if *id == 0 {
		return false
	}
	delete(p.holds, *id)
	p.next.ReleasedHoldIds = append(p.next.ReleasedHoldIds, *id)
	*id = 0
	return true
}

// GetHolds returns the current holds, oldest first.
func (p *Publisher) GetHolds() []*wire.Hold {
	return slices.SortedFunc(maps.Values(p.holds), func(a, b *wire.Hold) int { return cmp.Compare(a.Id, b.Id) })
}

// Publish sends the next frame. Every announced key must be resolved at stamp, or held. batches
// is nil unless the node commits in batches.
func (p *Publisher) Publish(stamp kv.Stamp, batches *batching.Schedule, now time.Duration) {
	p.sequence++
	p.stamp = stamp
	frame := p.next
	frame.BootId, frame.Sequence, frame.Stamp = p.bootID, p.sequence, wire.NewStamp(stamp)
	if batches != nil {
		frame.BatchIntervalMicros, frame.OracleClockMicros = uint32(batches.Interval.Microseconds()), batches.ReadClock(now)
	}
	p.next = &wire.FeedFrame{}
	p.followers = slices.DeleteFunc(p.followers, func(f *follower) bool { return f.expiry < now })
	p.backlog.appendFrame(frame, now)
	acknowledgedSequence := p.sequence
	for _, f := range p.followers {
		if p.sendFrames(f); f.needsInitial {
			p.sendInitialFrame(f)
		}
		acknowledgedSequence = min(acknowledgedSequence, f.acknowledgedSequence)
	}
	p.backlog.discardFrames(acknowledgedSequence, now)
}

func (p *Publisher) sendInitialFrame(f *follower) {
	f.needsInitial, f.initialSequence, f.acknowledgedSequence, f.sentSequence = false, p.sequence, p.sequence, p.sequence
	p.send(f.address, &wire.FeedFrame{
		BootId: p.bootID, Sequence: p.sequence, IsInitial: true, Stamp: wire.NewStamp(p.stamp), Holds: p.GetHolds(),
		Announcements: slices.SortedFunc(maps.Values(p.announcements), func(a, b *wire.Announcement) int { return cmp.Compare(a.Id, b.Id) }),
	})
}
