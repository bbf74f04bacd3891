package main

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/largedata"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

// Run fails unless the exports and the indexes equal the generated rows, also after the restore.
func TestLargeDataJobsKeepEveryRow(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	report, err := largedata.Run(t.Context(), largedata.Options{
		Command: []string{executable, testbed.StockNodeCommand}, RowCount: 3000, Order: "time", Jobs: []string{"index", "check", "export", "backup", "loss", "restore"},
		ClaimsPerSecond: 5, Duration: 200 * time.Millisecond, StorageNodeCount: 1, ServerCount: 1, RestoreNodeCounts: []int{3},
		BlockCacheBytes: 64 << 20, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.Len(t, report.Measurements, 9)
	require.NotNil(t, report.Loss)
}
