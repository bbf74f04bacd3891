package demo

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/workload"
)

// The running demo is tested in a browser, by packages/readset/test/demo.test.ts.

func TestDemoRefusesInvalidOptions(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, "notes.txt")
	require.NoError(t, os.WriteFile(file, []byte("kept"), 0o600))
	for expected, options := range map[string]options{
		"must be a loopback host:port": {listenAddress: ":0", dataDirectory: directory},
		"is not empty":                 {listenAddress: "127.0.0.1:0", dataDirectory: directory},
	} {
		require.ErrorContains(t, runDemo(t.Context(), options, io.Discard, slog.New(slog.DiscardHandler)), expected)
	}
	require.FileExists(t, file)
}

func TestTrafficLeavesBookingsAndVisitorsTrucksAlone(t *testing.T) {
	loadIDs := map[string]bool{}
	for batch := range district.GenerateBatches() {
		for _, row := range batch.Rows {
			if load, ok := row.(workload.Load); ok {
				loadIDs[load.ID] = true
			}
		}
	}
	var elapsed time.Duration
	var claimCount, postingCount int
	for call := range generateCalls {
		require.NotEqual(t, workload.CompleteStop.GetFunction(), call.function)
		switch arguments := call.arguments.(type) {
		case workload.Posting:
			require.False(t, loadIDs[arguments.ID], "posting %s again would release its booking", arguments.ID)
			loadIDs[arguments.ID] = true
			postingCount++
		case workload.ClaimArguments:
			require.True(t, loadIDs[arguments.Load], "load %s does not exist", arguments.Load)
			require.GreaterOrEqual(t, arguments.Truck, district.GetTruckID(activeTruckCount))
			claimCount++
		}
		if elapsed += call.delay; elapsed > 10*time.Minute {
			break
		}
	}
	require.Greater(t, postingCount, postingsPerWeek)
	require.Greater(t, claimCount, postingCount)
}
