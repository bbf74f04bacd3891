package demo

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/bench/workload"
)

const (
	// activeTruckCount is the number of trucks that the page offers. Only they have routes and report
	// positions, which keeps the start short and the load light.
	activeTruckCount = 100
	seedConcurrency  = 4
	mutationTimeout  = 10 * time.Second
)

var (
	fleet    = workload.Fleet{Seed: 1, DistrictCount: 1, CheckpointsPerTruck: 1}
	district = fleet.GetDistrict(0)
)

// isActive reports whether a batch has rows that the demo needs. Batches are in order of truck.
func isActive(batch workload.Batch) bool {
	switch row := batch.Rows[0].(type) {
	case workload.Stop:
		return row.Truck < district.GetTruckID(activeTruckCount)
	case workload.Checkpoint:
		return row.Truck < district.GetTruckID(activeTruckCount)
	case workload.Offer:
		return row.Driver < district.GetDriverID(activeTruckCount)
	default:
		return true
	}
}

func seedData(ctx context.Context, admin *client.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(seedConcurrency)
	for batch := range district.GenerateBatches() {
		if isActive(batch) {
			group.Go(func() error {
				if _, err := admin.Mutate(ctx, workload.SeedFunction, batch.GetArguments()); err != nil {
					return fmt.Errorf("insert %d rows into %s: %w", len(batch.Rows), batch.Table, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// simulateTraffic sends the workload's mutations until ctx ends. Each arrival waits for the one
// before, so a slow or unavailable cluster slows the traffic down and no backlog builds up.
func simulateTraffic(ctx context.Context, admin *client.Client, logger *slog.Logger) {
	traffic := workload.NewTraffic(district, workload.TrafficOptions{HasPruning: true})
	var delay time.Duration
	for ctx.Err() == nil {
		gap, calls := traffic.GenerateArrival()
		delay += gap
		for _, call := range calls {
			switch call.Mutation.Kind {
			case workload.RecordCheckpoint, workload.PruneCheckpoints, workload.SetStatus, workload.CompleteStop:
				if call.Mutation.Subject >= activeTruckCount {
					continue
				}
			default:
			}
			time.Sleep(delay)
			delay = 0
			function := call.Mutation.Kind.GetFunction()
			callContext, cancel := context.WithTimeout(ctx, mutationTimeout)
			_, err := admin.Mutate(callContext, function, fleet.GetMutationArguments(call.Mutation))
			cancel()
			if err != nil && ctx.Err() == nil {
				logger.Warn("a simulated mutation failed", "function", function, "error", err)
			}
		}
	}
}
