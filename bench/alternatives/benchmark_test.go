package main

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/scenario"
)

// TestMain lets the test binary serve as the benchmark's child processes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == serviceCommand || os.Args[1] == scenario.WorkerCommand) {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestServiceAgreesWithModel(t *testing.T) {
	for name, program := range map[string]string{"postgresql": "initdb", "etcd": "etcd"} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
				t.Skipf("%s is not in PATH", program)
			}
			config := serviceConfig{System: name, RoundInterval: 10 * time.Millisecond, BatchSize: 128, Concurrency: 2, ProcessorCount: 2, CachesRows: true}
			measured, err := runBenchmark(t.Context(), config, scenario.DispatchOptions{
				Duration: 3 * time.Second, RateFactor: 0.5,
				Options: scenario.Options{
					Scale: 0.01, Functions: "go", Seed: 1, SocketCount: 100, CheckpointsPerTruck: 1, SettleTimeout: time.Minute,
					SampleFraction: systems[name].getDefaultSampleFraction(), Logger: slog.New(slog.DiscardHandler),
				},
			})
			require.NoError(t, err)
			delete(measured.Violations, checker.LateUpdate) // depends on the machine's speed
			require.Empty(t, measured.Violations)
			require.Greater(t, measured.CheckedResultCount, measured.SubscriptionCount)
			require.Positive(t, measured.CheckedReplyCount)
			require.Positive(t, measured.ClaimToBoard.Count)
			require.Positive(t, measured.StorageCPUCores)
			require.Positive(t, measured.SubscriptionServerCPUCores)
		})
	}
}
