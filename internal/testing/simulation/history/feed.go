package history

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// checkFeeds checks that no frontier falls, that each value is a committed write, that no committed write is reported as
// aborted, and that a frontier passes a write only after its event, or after a reset that covers it.
func (h *History) checkFeeds(m *model) error {
	groups := map[kv.Timestamp]CommitGroup{}
	for _, group := range h.CommitGroups {
		for timestamp := group.First; timestamp <= group.Last; timestamp++ {
			if group.Last > groups[timestamp].Last {
				groups[timestamp] = group
			}
		}
	}
	// A frontier may stop inside a group without its events, which is safe only if no snapshot lies there.
	for _, fresh := range h.Stamps {
		if group, isFound := groups[fresh.Stamp.Timestamp]; isFound {
			return newViolation("P6 (unique timestamps)", fresh.EndTime, "fresh stamp %d lies in %+v", fresh.Stamp.Timestamp, group)
		}
	}
	for _, feed := range h.Feeds {
		checker := feedChecker{history: h, model: m, feed: feed, groups: groups, keys: make([]feedKeyState, len(m.keys)), delivered: map[feedEvent]bool{}}
		for _, update := range feed.Updates {
			if err := checker.checkUpdate(update); err != nil {
				return err
			}
		}
	}
	return nil
}

// SkippedSpan has commits from First to Last that a server has chosen not to get.
type SkippedSpan struct {
	FeedName    string
	Span        kv.Span
	First, Last kv.Timestamp
}

type feedChecker struct {
	history   *History
	model     *model
	feed      *Feed
	groups    map[kv.Timestamp]CommitGroup // by the timestamp of each member
	keys      []feedKeyState               // parallel to model.keys
	delivered map[feedEvent]bool
}

type feedKeyState struct {
	frontier kv.Timestamp
	// resetBound is the lowest stamp requested after the last reset: only writes below it may be missed.
	resetBound kv.Timestamp
	// checkedCount is the number of the key's versions at or below frontier.
	checkedCount int
}

type feedEvent struct {
	key       string
	timestamp kv.Timestamp
}

// getEventRange returns the timestamps at which the feed may report a write of the mutation at timestamp. They differ only for
// a group in doubt.
func (c *feedChecker) getEventRange(timestamp kv.Timestamp) (first, last kv.Timestamp) {
	group := c.groups[timestamp]
	if last = max(timestamp, group.Last); group.IsInDoubt {
		return timestamp, last
	}
	return last, last
}

// findWrite returns the version of key that an event at timestamp stands for, if there is one.
func (c *feedChecker) findWrite(key []byte, timestamp kv.Timestamp) (version, bool) {
	found := c.model.findVersion(key, timestamp)
	first, last := c.getEventRange(found.timestamp)
	return found, first <= timestamp && timestamp <= last
}

func (c *feedChecker) checkValue(update FeedUpdate, write kv.Pair, timestamp kv.Timestamp) error {
	if found, isFound := c.findWrite(write.Key, timestamp); !isFound || !bytes.Equal(found.value, write.Value) {
		return newViolation("P2 (feed events)", update.Time, "%s got %q at %d, which no acknowledged mutation wrote", c.feed.Name, write, timestamp)
	}
	return nil
}

func (c *feedChecker) checkEvents(update FeedUpdate) error {
	for _, intent := range update.Intents {
		c.delivered[feedEvent{string(intent.Key), intent.Stamp.Timestamp}] = true
	}
	for _, commit := range update.Commits {
		for _, write := range commit.Writes {
			if err := c.checkValue(update, write, commit.Stamp.Timestamp); err != nil {
				return err
			}
			c.delivered[feedEvent{string(write.Key), commit.Stamp.Timestamp}] = true
		}
	}
	for _, fetched := range update.Values {
		timestamp := fetched.Stamp.Timestamp
		if _, isFound := c.findWrite(fetched.Key, timestamp); isFound && fetched.Outcome == kv.IntentAborted {
			return newViolation("P2 (feed events)", update.Time, "%s was told that the write of %q at %d aborted", c.feed.Name, fetched.Key, timestamp)
		}
		if fetched.Outcome == kv.IntentCommitted {
			if err := c.checkValue(update, kv.Pair{Key: fetched.Key, Value: fetched.Value}, timestamp); err != nil {
				return err
			}
		}
	}
	return nil
}

// isDelivered reports whether an event stands for the write of key at timestamp, or the server has skipped it.
func (c *feedChecker) isDelivered(key []byte, timestamp kv.Timestamp) bool {
	for first, last := c.getEventRange(timestamp); first <= last; first++ {
		isSkipped := func(skipped SkippedSpan) bool {
			return skipped.First <= first && first <= skipped.Last && skipped.FeedName == c.feed.Name && skipped.Span.Contains(key)
		}
		if c.delivered[feedEvent{string(key), first}] || slices.ContainsFunc(c.history.SkippedSpans, isSkipped) {
			return true
		}
	}
	return false
}

func (c *feedChecker) checkUpdate(update FeedUpdate) error {
	if err := c.checkEvents(update); err != nil {
		return err
	}
	var resetBound kv.Timestamp
	if len(update.Resets) > 0 {
		resetBound = c.history.findLowestStampAfter(update.Time)
	}
	for index, key := range c.model.keys {
		state := &c.keys[index]
		if slices.ContainsFunc(update.Resets, func(span kv.Span) bool { return span.Contains(key) }) {
			state.resetBound = resetBound
		}
		if err := c.advanceFrontier(key, state, update); err != nil {
			return err
		}
	}
	return nil
}

func (c *feedChecker) advanceFrontier(key []byte, state *feedKeyState, update FeedUpdate) error {
	frontier := update.Frontier.Get(kv.Span{Start: key})
	if frontier < state.frontier {
		return newViolation("P2 (frontier falls)", update.Time, "%s: the frontier of %q fell from %d to %d", c.feed.Name, key, state.frontier, frontier)
	}
	if minimum := update.Frontier.GetMinimum(); minimum > frontier {
		return newViolation("P2 (frontier minimum)", update.Time, "%s: the minimum %d exceeds the frontier %d of %q", c.feed.Name, minimum, frontier, key)
	}
	state.frontier = frontier
	versions := c.model.versions[string(key)]
	for ; state.checkedCount < len(versions); state.checkedCount++ {
		timestamp := versions[state.checkedCount].timestamp
		if _, last := c.getEventRange(timestamp); last > frontier {
			break
		}
		if timestamp > c.feed.From && timestamp >= state.resetBound && !c.isDelivered(key, timestamp) {
			return newViolation("P2 (missing event)", update.Time, "%s: the frontier of %q reached %d without the write at %d", c.feed.Name, key, frontier, timestamp)
		}
	}
	return nil
}

func (h *History) findLowestStampAfter(at time.Duration) kv.Timestamp {
	lowest := kv.Timestamp(math.MaxUint64)
	for _, fresh := range h.Stamps {
		if fresh.StartTime > at {
			lowest = min(lowest, fresh.Stamp.Timestamp)
		}
	}
	return lowest
}
