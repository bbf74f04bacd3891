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

// limitedTable has the protections by id, and merges none, like storage below clusterversion.SearchTerms.
type limitedTable map[uint64]*wire.SnapshotProtection

func (p limitedTable) SetSnapshotProtection(protection *wire.SnapshotProtection, _ time.Duration) error {
	if p[protection.Id] == nil && len(p) >= maxProtectionCount {
		return kv.ErrOverloaded
	}
	if p[protection.Id] = protection; protection.Expiry == 0 {
		delete(p, protection.Id)
	}
	return nil
}

// addHolds returns count holds at position, with the next free ids, and their protections.
func (p limitedTable) addHolds(t *testing.T, count int, position kv.Timestamp) (holds []*Hold, protections []*wire.SnapshotProtection) {
	for range count {
		hold := &Hold{Protector: p, ID: uint64(1 + len(p)), Margin: time.Minute}
		require.NoError(t, hold.Advance(position, time.Second))
		holds, protections = append(holds, hold), append(protections, p[hold.ID])
	}
	return holds, protections
}

func (p limitedTable) coversProtection(held *wire.SnapshotProtection) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p)), func(protection *wire.SnapshotProtection) bool {
		return protection.Timestamp <= held.Timestamp && protection.Expiry >= held.Expiry
	})
}

func TestCompactionKeepsHoldsOfEndedReadersFromFillingTheTable(t *testing.T) {
	backup := &wire.SnapshotProtection{Id: 5000, Timestamp: startTimestamp, Expiry: startTimestamp + 1}
	table := limitedTable{backup.Id: backup}
	var expected []*wire.SnapshotProtection
	for id := range uint64(1000) {
		hold := Hold{Protector: table, ID: 1 + id, Margin: time.Minute}
		now := startTimestamp + id*kv.Timestamp(3*time.Second.Microseconds())
		require.NoError(t, hold.CompactHolds(slices.Collect(maps.Values(table)), now, time.Second))
		require.NoError(t, hold.Advance(now, time.Second))
		require.LessOrEqual(t, len(table), compactionCount)
		expected = append(expected, table[hold.ID])
	}
	require.Same(t, backup, table[backup.Id])
	for _, held := range expected {
		require.True(t, table.coversProtection(held))
	}
}

func TestCompactionCoversAHoldThatAdvancedAfterTheListing(t *testing.T) {
	const now = startTimestamp + 50*intervalLength
	table := limitedTable{}
	holds, listed := table.addHolds(t, compactionCount, startTimestamp)
	require.NoError(t, holds[0].Advance(now, time.Second))
	advanced := table[holds[0].ID]
	require.NoError(t, holds[1].CompactHolds(listed, now, time.Second))
	require.True(t, table.coversProtection(advanced))
}

func TestCompactionDoesNotRenewExpiredHolds(t *testing.T) {
	table := limitedTable{}
	holds, listed := table.addHolds(t, compactionCount, startTimestamp)
	require.NoError(t, holds[0].CompactHolds(listed, listed[0].Expiry+1, time.Second))
	require.False(t, table.coversProtection(&wire.SnapshotProtection{Timestamp: startTimestamp, Expiry: listed[0].Expiry + 1}))
}

func TestCompactionOfAFullTableUsesItsSharedIDs(t *testing.T) {
	const now = startTimestamp + intervalLength
	table := limitedTable{}
	holds, listed := table.addHolds(t, 1, startTimestamp)
	table[now] = holds[0].newProtection(now, now)
	_, later := table.addHolds(t, maxProtectionCount-len(table), now)
	require.NoError(t, holds[0].CompactHolds(append(listed, later...), now, time.Second))
	require.Len(t, table, 2)
	require.True(t, table.coversProtection(listed[0]))
}
