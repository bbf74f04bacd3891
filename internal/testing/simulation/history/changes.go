package history

import (
	"bytes"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
)

// ChangeWindow is a complete changelog.Scan of all tables.
type ChangeWindow struct {
	Time     time.Duration
	From, To kv.Timestamp
	Versions []changelog.Version
}

// checkChanges checks that each window has exactly the writes of the commits in it.
func (h *History) checkChanges(m *model) error {
	for _, window := range h.ChangeWindows {
		for _, found := range window.Versions {
			expected := m.findVersion(found.Key, found.Timestamp)
			if found.Timestamp > window.To || expected.timestamp <= window.From || !bytes.Equal(expected.value, found.Value) || expected.timestamp != found.Timestamp {
				return newViolation("the change log (exact versions)", window.Time, "(%d, %d] has %q at %d, expected %q at %d",
					window.From, window.To, found.Pair, found.Timestamp, expected.value, expected.timestamp)
			}
		}
		for _, c := range m.listCommitsAbove(window.From) {
			for _, write := range c.writes {
				isFound := func(found changelog.Version) bool {
					return bytes.Equal(found.Key, write.Key) && found.Timestamp == c.Timestamp
				}
				if c.Timestamp <= window.To && !slices.ContainsFunc(window.Versions, isFound) {
					return newViolation("the change log (no gap)", window.Time, "(%d, %d] lacks the write of %q at %d", window.From, window.To, write.Key, c.Timestamp)
				}
			}
		}
	}
	return nil
}
