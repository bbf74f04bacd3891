package changelog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/region"
)

const (
	startTimestamp     = kv.Timestamp(1_800_000_000_000_000)
	intervalLength     = kv.Timestamp(holdInterval / time.Microsecond)
	maxProtectionCount = 256
)

// protectionTable applies protections to the state of a system region.
type protectionTable struct {
	*region.State
	requested []*wire.SnapshotProtection
}

func newProtectionTable() *protectionTable {
	system := &format.SystemState{Ceiling: startTimestamp, ActiveVersion: uint32(clusterversion.Latest)}
	return &protectionTable{State: region.New(&wire.Region{Id: wire.SystemRegionID}, system)}
}

func (p *protectionTable) SetSnapshotProtection(protection *wire.SnapshotProtection, _ time.Duration) error {
	request := &wire.SystemRequest{Change: &wire.SystemRequest_ProtectSnapshot{ProtectSnapshot: protection}}
	if p.ApplySystem(format.NewSystemChange(request)) != nil {
		return kv.ErrOverloaded
	}
	p.requested = append(p.requested, protection)
	return nil
}

// addHolds returns count holds at position, with new ids.
func (p *protectionTable) addHolds(t *testing.T, count int, position kv.Timestamp) (holds []*Hold) {
	for range count {
		hold := &Hold{Protector: p, ID: uint64(1 + len(p.requested)), Margin: time.Minute}
		require.NoError(t, hold.Advance(position, time.Second))
		holds = append(holds, hold)
	}
	return holds
}

func (p *protectionTable) coversProtection(held *wire.SnapshotProtection) bool {
	return slices.ContainsFunc(p.System.SnapshotProtections, func(protection *format.SnapshotProtection) bool {
		return protection.Timestamp <= held.Timestamp && protection.Expiry >= held.Expiry
	})
}

func TestHoldsOfEndedReadersStayButDoNotFillTheTable(t *testing.T) {
	table := newProtectionTable()
	for index := range kv.Timestamp(1000) {
		table.addHolds(t, 1, startTimestamp+index*intervalLength/20)
	}
	require.LessOrEqual(t, len(table.System.SnapshotProtections), maxProtectionCount+50)
	for _, held := range table.requested {
		require.True(t, table.coversProtection(held))
	}
}

func TestFullTableAcceptsHoldsAndBackups(t *testing.T) {
	table := newProtectionTable()
	holds := table.addHolds(t, maxProtectionCount+2, startTimestamp)
	backup := &wire.SnapshotProtection{Id: 5000, Timestamp: startTimestamp - 1, Expiry: startTimestamp + intervalLength}
	require.NoError(t, table.SetSnapshotProtection(backup, time.Second))
	expected := slices.Clone(table.requested)
	for _, hold := range holds[:maxProtectionCount+1] { // the last hold and the backup remain
		require.NoError(t, hold.Release(time.Second))
	}
	for _, held := range expected[maxProtectionCount+1:] {
		require.True(t, table.coversProtection(held))
	}
}

func TestMergedHoldsExpire(t *testing.T) {
	table := newProtectionTable()
	table.addHolds(t, 2*maxProtectionCount, startTimestamp)
	table.System.Ceiling = table.requested[0].Expiry + 1
	table.addHolds(t, 1, table.System.Ceiling)
	require.Len(t, table.System.SnapshotProtections, 1)
}

func TestMergedProtectionsAreBounded(t *testing.T) {
	table := newProtectionTable()
	for index := range kv.Timestamp(2 * maxProtectionCount) {
		table.addHolds(t, 1, startTimestamp+index*intervalLength)
	}
	hold := Hold{Protector: table, ID: 5000}
	require.ErrorIs(t, hold.Advance(startTimestamp+1000*intervalLength, time.Second), kv.ErrOverloaded)
}
