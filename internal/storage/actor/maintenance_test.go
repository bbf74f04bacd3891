package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/history"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/replica"
)

func TestHistoryIsTrimmedBetweenTwoMaintenances(t *testing.T) {
	const maxHistoryBytes, commitBytes = 16 << 20, 1 << 20
	state := region.New(&wire.Region{Id: 2, Start: kv.KeySpace.Start, End: kv.KeySpace.End}, nil)
	table := &Table{Environment: &Environment{Clock: &oracleclient.Clock{}, Tuning: Tuning{MaxHistoryBytes: maxHistoryBytes}}}
	a := &actor{table: table, regionID: 2, replica: &replica.Replica{State: state}}
	writes := make([]byte, commitBytes)
	for timestamp := range kv.Timestamp(100) {
		state.History.Add(history.Commit{Stamp: kv.Stamp{Timestamp: timestamp + 1}, Writes: writes})
		a.trimGrownHistory()
		require.Less(t, state.History.GetByteCount(), maxHistoryBytes+2*(maxUncountedHistoryBytes+commitBytes))
	}
	require.Greater(t, state.History.GetByteCount(), maxHistoryBytes/4)
}

func TestSmallNodeKeepsFewerRecentWrites(t *testing.T) {
	const spareBytes = 512 << 20
	var small, large Tuning
	small.FitToMemory(spareBytes)
	small = small.WithDefaults()
	require.LessOrEqual(t, small.MaxHistoryBytes+2*small.CheckpointBytes, spareBytes/8)

	large.FitToMemory(8 * spareBytes)
	require.Equal(t, defaultMaxHistoryBytes, large.MaxHistoryBytes)
	require.Equal(t, defaultCheckpointBytes, large.CheckpointBytes)
}
