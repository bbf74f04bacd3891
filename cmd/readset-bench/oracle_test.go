package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/oracleload"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

// Run fails unless every started commit gets its grants, and every server reaches the end of the feed.
func TestOracleLoadSurvivesAKilledRelay(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	report, err := oracleload.Run(t.Context(), oracleload.Options{
		StoreCount: 12, ServerCount: 6, RelayCount: 2, ParticipantCount: 2, OfferedCommitsPerSecond: 1000, KillsRelay: true,
		Warmup: 300 * time.Millisecond, Duration: 500 * time.Millisecond, DataDirectory: t.TempDir(),
	}, []string{executable, testbed.StockNodeCommand})
	require.NoError(t, err)
	require.Zero(t, report.ViolationCount)
}
