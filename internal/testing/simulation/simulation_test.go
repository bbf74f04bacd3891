package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	scenarioPattern = flag.String("scenario", "", "run only the scenarios that match this regular expression")
	firstSeed       = flag.Uint64("seed", 1, "the first seed")
	seedCount       = flag.Int("seeds", 0, "the number of seeds; 0 runs the quick set")
	workerCount     = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of concurrent runs")
	maxFailureCount = flag.Int("failures", 20, "start no more runs after this many have failed")
	runTimeout      = flag.Duration("run-timeout", 2*time.Minute, "end a run that loops or blocks on a mutex; one takes about a second")
	replayDetail    = flag.String("replay", "", "run -scenario with -seed once, and print its `detail`: result, log or trace")
)

func TestMain(m *testing.M) {
	if flag.Parse(); *replayDetail == "" {
		os.Exit(m.Run())
	}
	runtime.GOMAXPROCS(1) // it sizes the queue of mutations, and so changes a run
	options := Options{Scenario: *scenarioPattern, Seed: *firstSeed, IsTracing: *replayDetail == "trace"}
	if *replayDetail != "result" {
		options.Log = os.Stderr
	}
	result, err := Run(options)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runInProcess gives each run its own process, which frees its tasks and contains its crashes.
func runInProcess(ctx context.Context, scenario string, seed uint64, detail string) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, *runTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-scenario", scenario, "-seed", strconv.FormatUint(seed, 10), "-replay", detail)
	var errorOutput bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "GOGC=400"), &errorOutput
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) } // prints the stacks
	output, err := command.Output()
	if err != nil {
		return result, fmt.Errorf("go test ./internal/testing/simulation -scenario %s -seed %d -replay log: %w\n%.4000s", scenario, seed, err, &errorOutput)
	}
	return result, json.Unmarshal(output, &result)
}

// listRuns returns the scenario of each consecutive seed. The random scenarios get most of a long run.
func listRuns() (scenarios []string) {
	pattern := regexp.MustCompile(*scenarioPattern)
	cycle := ListScenarios()
	if *seedCount > 0 {
		var interleaved []string
		for _, name := range cycle {
			interleaved = append(interleaved, name, MinorityFaults, OverlappingFaults, FaultsDuringChanges)
		}
		cycle = interleaved
	} else {
		cycle = append(cycle, slices.Repeat([]string{MinorityFaults, OverlappingFaults, FaultsDuringChanges}, 6)...)
	}
	cycle = slices.DeleteFunc(cycle, func(name string) bool { return !pattern.MatchString(name) })
	if *seedCount == 0 || len(cycle) == 0 {
		return cycle
	}
	return slices.Repeat(cycle, *seedCount/len(cycle)+1)[:*seedCount]
}

func TestScenarios(t *testing.T) {
	scenarios := listRuns()
	require.NotEmpty(t, scenarios, "no scenario matches -scenario")
	var mutex sync.Mutex
	results, failureCount := map[string][]Result{}, 0
	var group errgroup.Group
	group.SetLimit(*workerCount)
	for index, scenario := range scenarios {
		group.Go(func() error {
			result, err := runInProcess(t.Context(), scenario, *firstSeed+uint64(index), "result")
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failureCount++
				t.Error(err)
			} else {
				results[scenario] = append(results[scenario], result)
			}
			return nil
		})
		mutex.Lock()
		shouldStop := failureCount >= *maxFailureCount
		mutex.Unlock()
		if shouldStop {
			break
		}
	}
	require.NoError(t, group.Wait())
	logSummary(t, results, failureCount)
}

func logSummary(t *testing.T, resultsByScenario map[string][]Result, failureCount int) {
	passedCount := 0
	for _, scenario := range ListScenarios() {
		results := resultsByScenario[scenario]
		if len(results) == 0 {
			continue
		}
		var total Result
		for _, result := range results {
			total.Duration += result.Duration
			total.CommitCount += result.CommitCount
			total.PushCount += result.PushCount
		}
		worstPush := slices.MaxFunc(results, func(a, b Result) int { return cmp.Compare(a.MaxPushDelay, b.MaxPushDelay) })
		worstMutation := slices.MaxFunc(results, func(a, b Result) int { return cmp.Compare(a.MaxMutationDelay, b.MaxMutationDelay) })
		t.Logf("%-31s %5d runs %7.0f s %8d commits %8d pushes; worst push %4d ms (seed %d), mutation %4d ms (seed %d)",
			scenario, len(results), total.Duration.Seconds(), total.CommitCount, total.PushCount,
			worstPush.MaxPushDelay.Milliseconds(), worstPush.Seed, worstMutation.MaxMutationDelay.Milliseconds(), worstMutation.Seed)
		require.Positive(t, total.CommitCount, scenario)
		passedCount += len(results)
	}
	t.Logf("%d runs passed, %d failed", passedCount, failureCount)
}

// TestReplayIsExact also shows that logging does not change a run.
func TestReplayIsExact(t *testing.T) {
	for index, scenario := range []string{MinorityFaults, OverlappingFaults, FaultsDuringChanges} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			first, err := runInProcess(t.Context(), scenario, *firstSeed+uint64(index), "result")
			require.NoError(t, err)
			second, err := runInProcess(t.Context(), scenario, *firstSeed+uint64(index), "log")
			require.NoError(t, err)
			require.Equal(t, first, second)
		})
	}
}
