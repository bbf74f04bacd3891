package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	// maxRemovalCPUFraction bounds the CPU time that removes a row, against that which inserted it.
	maxRemovalCPUFraction = 0.1
	// expiryIdleDuration is that of the periods before and after the removal. The lower of their CPU uses is subtracted from that of the removal.
	expiryIdleDuration = 20 * time.Second
)

// ExpiryOptions configures RunExpiry.
type ExpiryOptions struct {
	Options
	Lifetime time.Duration // from the start of the run
	Duration time.Duration // of the removal
}

// ExpiryReport compares the CPU time of both tiers for inserting a row and for removing it.
type ExpiryReport struct {
	Setup
	Verdict
	RowCount                  int     `json:"rowCount"`
	InsertMicroseconds        float64 `json:"insertMicrosecondsPerRow"`
	StorageInsertMicroseconds float64 `json:"storageInsertMicrosecondsPerRow"` // part of InsertMicroseconds
	RemovalMicroseconds       float64 `json:"removalMicrosecondsPerRow"`
	DiskBefore                int64   `json:"diskBeforeMiB"` // of all rows, without the engine's log
	DiskAfter                 int64   `json:"diskAfterMiB"`
}

// RunExpiry preloads checkpoints in batches, which is the cheapest way to insert them, and lets them expire without traffic.
func RunExpiry(ctx context.Context, options ExpiryOptions) (*ExpiryReport, error) {
	if options.Lifetime <= expiryIdleDuration || options.Lifetime%time.Second != 0 || len(options.URLs) > 0 {
		return nil, fmt.Errorf("--lifetime is %s; it must be whole seconds above %s, and --urls is not supported", options.Lifetime, expiryIdleDuration)
	}
	idle := variant{startsIdle: true, hasNoSubscriptions: true, checkpointLifetime: options.Lifetime, storageArguments: []string{"--version-retention", "10s"}}
	return withRun(ctx, options.Options, idle, func(ctx context.Context, r *run) (*ExpiryReport, error) {
		inserted := r.monitor.ReadUsage(ctx)
		remaining := time.Until(time.UnixMilli(r.fleet.PreloadMillis).Add(options.Lifetime)) - expiryIdleDuration
		if remaining < 0 {
			return nil, fmt.Errorf("the insertion ended %s too late for --lifetime %s", -remaining.Round(time.Second), options.Lifetime)
		}
		waitErr := sleep(ctx, remaining)
		before, beforeErr := r.measureSteadyPeriod(ctx, expiryIdleDuration)
		removal, removalErr := r.measureProfiledPeriod(ctx, "removal", options.Duration)
		after, afterErr := r.measureSteadyPeriod(ctx, expiryIdleDuration)
		// finish needs traffic to stop.
		if err := errors.Join(waitErr, beforeErr, removalErr, afterErr, r.rampUp(ctx)); err != nil {
			return nil, err
		}
		findings, err := r.finish(ctx)
		if err != nil {
			return nil, err
		}
		rowCount := r.fleet.DistrictCount * workload.TruckCount * r.fleet.CheckpointsPerTruck
		convert := func(seconds float64) float64 { return divide(1e6*seconds, float64(rowCount)) }
		idleCores := min(before.getCPUSeconds()/before.getSeconds(), after.getCPUSeconds()/after.getSeconds()) // either may include compactions
		report := &ExpiryReport{
			Setup: r.setup, Verdict: r.makeVerdict(findings), RowCount: rowCount,
			InsertMicroseconds: convert(inserted.Storage.CPUSeconds + inserted.Servers.CPUSeconds), StorageInsertMicroseconds: convert(inserted.Storage.CPUSeconds),
			RemovalMicroseconds: convert(max(0, removal.getCPUSeconds()-idleCores*removal.getSeconds())),
			DiskBefore:          toMebibytes(removal.start.usage.RowBytes), DiskAfter: toMebibytes(removal.end.usage.RowBytes),
		}
		if report.RemovalMicroseconds > maxRemovalCPUFraction*report.InsertMicroseconds {
			report.MissedBounds = append(report.MissedBounds, fmt.Sprintf("the removal took over %.0f%% of the CPU time of the insertion", 100*maxRemovalCPUFraction))
		}
		if report.DiskAfter > report.DiskBefore/2 {
			report.MissedBounds = append(report.MissedBounds, "the removal freed less than half of the rows' disk space")
		}
		return report, nil
	})
}

// WriteText implements Report.
func (r *ExpiryReport) WriteText(output io.Writer) {
	r.Setup.writeText(output)
	printLine(output, "%d rows expire; all rows take %d MiB of disk before, and %d MiB after", r.RowCount, r.DiskBefore, r.DiskAfter)
	printLine(output, "CPU for each row: insertion %.1f us, of which %.1f us on storage; removal %.2f us, or %.1f%%",
		r.InsertMicroseconds, r.StorageInsertMicroseconds, r.RemovalMicroseconds, divide(100*r.RemovalMicroseconds, r.InsertMicroseconds))
	r.Verdict.writeText(output)
}
