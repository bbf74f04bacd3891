package scenario

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/procfs"

	"github.com/readset/readset/internal/tools/bench/workload"
)

// SoakOptions configures RunSoak.
type SoakOptions struct {
	Options
	Duration, Interval time.Duration
	// CheckpointLifetime, unless it is 0, makes checkpoints expire in place of their deletion.
	CheckpointLifetime time.Duration
	VersionRetention   time.Duration // 0 selects the storage nodes' default
}

// SoakReport shows whether memory, disk and latency stay flat.
type SoakReport struct {
	Setup
	Verdict
	Intervals []SoakInterval `json:"intervals"`
	Trends    []Trend        `json:"trends"`
}

// SoakInterval describes one interval. Sizes are those at its end, summed over a tier.
type SoakInterval struct {
	EndSecond        int64        `json:"endSecond"`
	CommitsPerSecond float64      `json:"commitsPerSecond"`
	DeliveryP99      Milliseconds `json:"deliveryP99Ms"`
	MaxPushDelay     Milliseconds `json:"maxPushDelayMs"`
	GeneratorLagP99  Milliseconds `json:"generatorLagP99Ms"`
	ServerCPUCores   float64      `json:"serverCpuCores"`
	// StolenCores is what the hypervisor withheld from the machine that coordinates the run.
	StolenCores    float64 `json:"stolenCores"`
	StorageMemory  int64   `json:"storageMemoryMiB"`
	ServerMemory   int64   `json:"subscriptionServerMemoryMiB"`
	Disk           int64   `json:"diskMiB"`
	RequestRecords int64   `json:"requestRecordsMiB"` // part of Disk
}

// RunSoak runs the workload for a long time, deleting checkpoints as fast as it records them.
func RunSoak(ctx context.Context, options SoakOptions) (*SoakReport, error) {
	if options.Interval < time.Second || options.Duration < options.Interval {
		return nil, fmt.Errorf("--interval is %s; it must be from 1s to --duration, which is %s", options.Interval, options.Duration)
	}
	if lifetime := options.CheckpointLifetime; lifetime < 0 || lifetime%time.Second != 0 || lifetime > 0 && len(options.URLs) > 0 {
		return nil, fmt.Errorf("--checkpoint-lifetime is %s; it must be whole seconds, and 0 with --urls", lifetime)
	}
	// With the default retention, request records would make the disk grow for a day.
	pruned := variant{
		traffic: workload.TrafficOptions{HasPruning: options.CheckpointLifetime == 0}, checkpointLifetime: options.CheckpointLifetime,
		storageArguments: []string{"--request-retention", "1h"},
	}
	if options.VersionRetention != 0 {
		pruned.storageArguments = append(pruned.storageArguments, "--version-retention", options.VersionRetention.String())
	}
	return withRun(ctx, options.Options, pruned, func(ctx context.Context, r *run) (*SoakReport, error) {
		periods := make([]period, options.Duration/options.Interval)
		intervals := make([]SoakInterval, len(periods))
		for index := range periods {
			stolenBefore, err := readStolenSeconds()
			if err != nil {
				return nil, err
			}
			if periods[index], err = r.measureSteadyPeriod(ctx, options.Interval); err != nil {
				return nil, err
			}
			stolenAfter, err := readStolenSeconds()
			if err != nil {
				return nil, err
			}
			intervals[index] = describeInterval(periods[index], periods[0])
			intervals[index].StolenCores = divide(stolenAfter-stolenBefore, periods[index].getSeconds())
			r.Logger.Info("soak", "interval", index+1, "storage_mib", intervals[index].StorageMemory,
				"servers_mib", intervals[index].ServerMemory, "disk_mib", intervals[index].Disk)
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		for index, period := range periods {
			statistics := &findings.Windows[period.windowIndex]
			intervals[index].CommitsPerSecond = divide(statistics.Commits, period.getSeconds())
			intervals[index].DeliveryP99 = summarize(statistics.MergeClasses(includeAll).Delivery).P99
			intervals[index].MaxPushDelay = Milliseconds(statistics.PushDelay.Max)
			intervals[index].GeneratorLagP99 = summarize(statistics.GeneratorLag).P99
		}
		report := &SoakReport{Setup: r.setup, Verdict: r.makeVerdict(findings), Intervals: intervals}
		report.checkTrends()
		return report, nil
	})
}

func readStolenSeconds() (float64, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	statistics, err := system.Stat()
	return statistics.CPUTotal.Steal, err
}

func describeInterval(current, first period) SoakInterval {
	after := current.end.usage
	return SoakInterval{
		EndSecond: int64((current.end.at - first.start.at).Seconds()), ServerCPUCores: divide(current.getCPUSeconds(), current.getSeconds()),
		StorageMemory: toMebibytes(after.Storage.ResidentBytes), ServerMemory: toMebibytes(after.Servers.ResidentBytes),
		Disk: toMebibytes(after.DiskBytes), RequestRecords: toMebibytes(after.RequestBytes),
	}
}

// WriteText implements Report.
func (r *SoakReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	const header = "second\tcommits/s\tdelivery p99 ms\tworst push delay ms\tgenerator lag p99 ms\tcores\tstolen\tstorage MiB\tservers MiB\tdisk MiB\trequests MiB"
	writeTable(output, header, func(table io.Writer) {
		for _, row := range r.Intervals {
			printLine(table, "%d\t%.0f\t%s\t%s\t%s\t%.2f\t%.2f\t%d\t%d\t%d\t%d", row.EndSecond, row.CommitsPerSecond, row.DeliveryP99, row.MaxPushDelay,
				row.GeneratorLagP99, row.ServerCPUCores, row.StolenCores, row.StorageMemory, row.ServerMemory, row.Disk, row.RequestRecords)
		}
	})
	printLine(output, "")
	for _, trend := range r.Trends {
		printLine(output, "%s", trend)
	}
	r.Verdict.writeText(output)
}
