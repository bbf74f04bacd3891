package history

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/kv"
)

// checkFeeds checks that no frontier falls, that each event is a committed write, and that a
// frontier passes a write only after its event, or after a reset that covers it.
func (h *History) checkFeeds(m *model) error {
	for _, feed := range h.Feeds {
		checker := feedChecker{history: h, model: m, feed: feed, keys: make([]feedKeyState, len(m.keys)), delivered: map[feedEvent]bool{}}
		for _, update := range feed.Updates {
			if err := checker.checkUpdate(update); err != nil {
				return err
			}
		}
	}
	return nil
}

type feedChecker struct {
	history   *History
	model     *model
	feed      *Feed
	keys      []feedKeyState // parallel to model.keys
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

func (c *feedChecker) checkUpdate(update FeedUpdate) error {
	for _, commit := range update.Commits {
		for _, write := range commit.Writes {
			timestamp := commit.Stamp.Timestamp
			if v := c.model.findVersion(write.Key, timestamp); v.timestamp != timestamp || !bytes.Equal(v.value, write.Value) {
				return newViolation("P2 (feed events)", update.Time, "%s got %q at %d, which no acknowledged mutation wrote", c.feed.Name, write, timestamp)
			}
			c.delivered[feedEvent{string(write.Key), timestamp}] = true
		}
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
	for ; state.checkedCount < len(versions) && versions[state.checkedCount].timestamp <= frontier; state.checkedCount++ {
		timestamp := versions[state.checkedCount].timestamp
		if timestamp > c.feed.From && timestamp >= state.resetBound && !c.delivered[feedEvent{string(key), timestamp}] {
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
