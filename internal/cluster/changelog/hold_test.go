package changelog

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// protectionTable has the protections by id.
type protectionTable map[uint64]*wire.SnapshotProtection

func (p protectionTable) SetSnapshotProtection(protection *wire.SnapshotProtection, _ time.Duration) error {
	if p[protection.Id] = protection; protection.Expiry == 0 {
		delete(p, protection.Id)
	}
	return nil
}

func TestHoldsOfEndedReadersStayButDoNotFillTheTable(t *testing.T) {
	const start = kv.Timestamp(1_800_000_000_000_000)
	backup := &wire.SnapshotProtection{Id: 5000, Timestamp: start, Expiry: start + 1}
	table := protectionTable{backup.Id: backup}
	var expected []*wire.SnapshotProtection
	for id := range uint64(1000) {
		hold := Hold{Protector: table, ID: 1 + id, Margin: time.Minute}
		require.NoError(t, hold.CompactHolds(slices.Collect(maps.Values(table)), time.Second))
		require.NoError(t, hold.Advance(start+id*kv.Timestamp(3*time.Second.Microseconds()), time.Second))
		require.LessOrEqual(t, len(table), compactionCount)
		expected = append(expected, table[hold.ID])
	}
	require.Same(t, backup, table[backup.Id])
	for _, held := range expected {
		require.True(t, slices.ContainsFunc(slices.Collect(maps.Values(table)), func(protection *wire.SnapshotProtection) bool {
			return protection.Timestamp <= held.Timestamp && protection.Expiry >= held.Expiry
		}))
	}
}
