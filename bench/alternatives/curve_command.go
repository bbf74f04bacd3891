package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/bench/alternatives/curve"
	"github.com/readset/readset/internal/tools/bench/affinity"
	"github.com/readset/readset/internal/tools/bench/plot"
	"github.com/readset/readset/internal/tools/bench/scenario"
)

// serviceParameters are the settings of a service that change its claim p99.
var serviceParameters = []curve.Parameter{
	{Flag: "--commit-interval", Values: []string{"1ms", "2ms", "5ms", "10ms", "25ms", "50ms"}, InitialIndex: 3},
	{Flag: "--round-interval", Values: []string{"250us", "1ms", "2ms", "5ms", "10ms", "25ms", "50ms"}, InitialIndex: 2},
	{Flag: "--concurrency", Values: []string{"2", "4", "8", "16"}, InitialIndex: 2},
	{Flag: "--service-processors", Values: []string{"2", "4", "8"}, InitialIndex: 1},
	{Flag: "--batch-size", Values: []string{"32", "128", "512"}, InitialIndex: 1},
}

// trialRunner starts a process for each run, and keeps its report and log.
type trialRunner struct {
	pinning          affinity.Pinning
	warmup, duration time.Duration
	outputDirectory  string
	logger           *slog.Logger
}

func newCurveCommand() *cobra.Command {
	var runner trialRunner
	var options curve.Options
	var scales []float64
	var printsJSON bool
	command := &cobra.Command{
		Use:   "curve [SYSTEM...]",
		Short: "Draw claim p99 against load on fixed CPUs, and find each system's capacity",
		Long: "Draw claim p99 against load on fixed CPUs, and find each system's capacity.\n\n" +
			"A SYSTEM is postgresql, etcd, readset or the path of a readset-bench executable, followed by its flags in the\n" +
			"same argument. Ratios are to the last. The default is \"readset --storage-nodes 3\" and postgresql.",
		RunE: func(command *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = []string{"readset --storage-nodes 3", "postgresql"}
			}
			runner.logger, options.Execute = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)), runner.executeTrial
			report, err := runner.measureCurve(command.Context(), options, names, scales)
			if err != nil {
				return err
			}
			return scenario.PrintReport(command.OutOrStdout(), report, printsJSON)
		},
	}
	flags := command.Flags()
	runner.pinning.AddFlags(flags)
	flags.BoolVar(&printsJSON, "json", false, "print the report as one JSON object")
	flags.Float64SliceVar(&scales, "scales", []float64{0.01, 0.05, 0.1, 0.2}, "loads at which every system runs")
	flags.IntVar(&options.RunCount, "runs", 3, "measured runs of each system at each load")
	flags.BoolVar(&options.FindsCapacity, "find-capacity", true, "add loads until each system's capacity is known")
	flags.DurationVar(&runner.warmup, "warmup", 20*time.Second, "traffic before measuring")
	flags.DurationVar(&runner.duration, "duration", 20*time.Second, "measured time of each run")
	flags.StringVar(&runner.outputDirectory, "output-dir", "bin/curve", "directory for curve.json, curve.svg and each run's report; tuning runs found there are reused")
	command.MarkFlagsOneRequired("server-cpus", "generator-cpus")
	return command
}

func (r *trialRunner) measureCurve(ctx context.Context, options curve.Options, names []string, scales []float64) (*curve.Report, error) {
	for _, scale := range slices.Compact(slices.Sorted(slices.Values(scales))) {
		districtCount, err := scenario.CountDistricts(scale)
		if err != nil {
			return nil, err
		}
		options.DistrictCounts = append(options.DistrictCounts, districtCount)
	}
	if options.RunCount < 1 || len(scales) == 0 {
		return nil, errors.New("--runs must be positive, and --scales must not be empty")
	}
	for _, name := range names {
		commandLine, isService, err := resolveSystem(name)
		if err != nil {
			return nil, err
		}
		system := curve.System{Name: name}
		for _, parameter := range serviceParameters {
			if isService && !slices.ContainsFunc(commandLine, func(word string) bool { return strings.HasPrefix(word, parameter.Flag) }) {
				system.Parameters = append(system.Parameters, parameter)
			}
		}
		options.Systems = append(options.Systems, system)
	}
	if err := errors.Join(r.pinning.ApplyDefaults(), os.MkdirAll(r.outputDirectory, 0o750)); err != nil {
		return nil, err
	}
	report, err := curve.Measure(ctx, options)
	if err != nil {
		return nil, err
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	chart := report.MakeChart(fmt.Sprintf("Dispatch workload on %d cores", len(r.pinning.Servers)))
	return report, errors.Join(err,
		os.WriteFile(filepath.Join(r.outputDirectory, "curve.json"), encoded, 0o644), plot.WriteSVG(filepath.Join(r.outputDirectory, "curve.svg"), chart))
}

// resolveSystem returns the command line that runs the dispatch workload against a SYSTEM.
func resolveSystem(name string) (commandLine []string, isService bool, err error) {
	words := strings.Fields(name)
	if len(words) == 0 {
		return nil, false, errors.New("a SYSTEM is empty")
	}
	if _, isService = systems[words[0]]; isService {
		executable, err := os.Executable()
		return append([]string{executable}, words...), true, err
	}
	if words[0] == "readset" {
		words[0] = "readset-bench"
	}
	words[0], err = exec.LookPath(words[0])
	return slices.Insert(words, 1, "dispatch"), false, err
}

var fileNameSeparators = regexp.MustCompile(`[^a-zA-Z0-9.]+`)

func (r *trialRunner) executeTrial(ctx context.Context, trial curve.Trial) (run curve.Run, err error) {
	commandLine, _, err := resolveSystem(trial.System)
	if err != nil {
		return run, err
	}
	scale := scenario.ConvertToScale(trial.DistrictCount)
	directory := filepath.Join(r.outputDirectory, fileNameSeparators.ReplaceAllString(fmt.Sprint(trial.System, " on ", len(r.pinning.Servers), " cpus"), "-"))
	path := filepath.Join(directory, fileNameSeparators.ReplaceAllString(fmt.Sprint("scale ", scale, trial.Settings, "run ", trial.RunNumber), "-"))
	if saved, err := os.ReadFile(path + ".json"); err == nil && trial.RunNumber == 0 {
		return run, json.Unmarshal(saved, &run)
	}
	command := exec.CommandContext(ctx, commandLine[0], slices.Concat(commandLine[1:], trial.Settings, []string{
		"--json", fmt.Sprint("--scale=", scale), fmt.Sprint("--warmup=", r.warmup), fmt.Sprint("--duration=", r.duration),
		fmt.Sprint("--server-cpus=", r.pinning.Servers), fmt.Sprint("--generator-cpus=", r.pinning.Generator),
	})...)
	var log bytes.Buffer
	command.Stderr, command.Cancel = &log, func() error { return command.Process.Signal(syscall.SIGTERM) }
	output, exitErr := command.Output()
	if ctx.Err() != nil {
		return run, ctx.Err()
	}
	failure := ""
	if exitErr != nil {
		lines := strings.Split(strings.TrimSpace(log.String()), "\n")
		failure = fmt.Sprintf("%v: %s", exitErr, lines[len(lines)-1])
	}
	if err := errors.Join(os.MkdirAll(directory, 0o750), os.WriteFile(path+".log", log.Bytes(), 0o644)); err != nil {
		return run, err
	}
	// A system may be too slow to finish its setup at a high load. At the lowest, something else is wrong.
	fields := map[string]any{}
	if json.Unmarshal(output, &fields) != nil {
		if r.logger.Warn("run failed", "system", trial.System, "scale", scale, "error", failure); trial.DistrictCount == 1 {
			return run, fmt.Errorf("%s failed; see %s.log", trial.System, path)
		}
		return curve.MakeFailedRun(failure), nil
	}
	fields["failure"] = failure
	if output, err = json.Marshal(fields); err != nil {
		return run, err
	}
	err = errors.Join(json.Unmarshal(output, &run), os.WriteFile(path+".json", output, 0o644))
	r.logger.Info("run", "system", trial.System, "scale", scale, "settings", trial.Settings, "number", trial.RunNumber, "claim_p99_ms", run.ClaimToBoard.P99)
	return run, err
}
