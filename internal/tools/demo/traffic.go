package demo

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	// activeTruckCount is the number of trucks that the page offers. Only they have routes and report
	// positions, which keeps the start short and the load light.
	activeTruckCount = 100
	marketLoadCount  = 400
	seedConcurrency  = 4
	mutationTimeout  = 10 * time.Second
	// firstPostingNumber is above the numbers of the initial loads.
	firstPostingNumber = workload.LoadsPerDepot
	// postingsPerWeek moves the loads' schedules forward, since bookings stay and would fill a fixed week.
	postingsPerWeek = 1000
	weekSeconds     = 7 * 24 * 60 * 60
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
	group.Go(func() error {
		_, err := admin.Mutate(ctx, "market:postRandomLoads", map[string]int{"count": marketLoadCount})
		return err
	})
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

// subscribeToDepots simulates a dispatcher at each depot, so that the dashboard shows queries and
// pushes before a visitor opens the page. The subscriptions end with admin.
func subscribeToDepots(admin *client.Client) error {
	for _, query := range district.ListQueries() {
		if query.Kind == workload.LoadBoard || query.Kind == workload.DepotQueue {
			if _, err := admin.Subscribe(query.GetFunction(), map[string]string{"depot": query.Subject}, func(client.Update) {}); err != nil {
				return err
			}
		}
	}
	return nil
}

// simulateTraffic sends the mutations of calls until ctx ends. Each arrival waits for the one
// before, so a slow or unavailable cluster slows the traffic down and no backlog builds up.
func simulateTraffic(ctx context.Context, admin *client.Client, logger *slog.Logger, calls iter.Seq[simulatedCall]) {
	for call := range calls {
		time.Sleep(call.delay)
		callContext, cancel := context.WithTimeout(ctx, mutationTimeout)
		_, err := admin.Mutate(callContext, call.function, call.arguments)
		cancel()
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			logger.Warn("a simulated mutation failed", "function", call.function, "error", err)
		}
	}
}

type simulatedCall struct {
	delay     time.Duration // after the previous call
	function  string
	arguments any
}

func generateMarketCalls(yield func(simulatedCall) bool) {
	for isContinued := true; isContinued; {
		isContinued = yield(simulatedCall{delay: 300 * time.Millisecond, function: "market:simulateTurnover"})
	}
}

// generateCalls yields the workload's traffic, changed so that it never undoes a visitor's action or
// takes one for them. The active trucks are the visitors': they claim no loads and complete no stops.
// The workload also posts each claimed load again under its id, which would release the booking and
// turn a queued claim into one for another load. Here every posting has a new id.
func generateCalls(yield func(simulatedCall) bool) {
	traffic := workload.NewTraffic(district, workload.TrafficOptions{HasPruning: true})
	postedIDs := map[string]string{} // by the workload's id
	var postingCount int64
	var delay time.Duration
	for {
		gap, calls := traffic.GenerateArrival()
		delay += gap
		for _, call := range calls {
			mutation := call.Mutation
			switch mutation.Kind {
			case workload.CompleteStop:
				continue
			case workload.RecordCheckpoint, workload.PruneCheckpoints, workload.SetStatus:
				if mutation.Subject >= activeTruckCount {
					continue
				}
			case workload.ClaimLoad:
				mutation.Subject = activeTruckCount + mutation.Subject%(workload.TruckCount-activeTruckCount)
			default:
			}
			arguments := fleet.GetMutationArguments(mutation)
			switch typed := arguments.(type) {
			case workload.ClaimArguments:
				typed.Load = cmp.Or(postedIDs[typed.Load], typed.Load)
				arguments = typed
			case workload.Posting:
				id := fmt.Sprintf("%s-L%d", typed.Depot, firstPostingNumber+postingCount)
				postedIDs[typed.ID], typed.ID = id, id
				offset := postingCount / postingsPerWeek * weekSeconds
				typed.PickupAt, typed.DeliverBy = typed.PickupAt+offset, typed.DeliverBy+offset
				arguments = typed
				postingCount++
			}
			if !yield(simulatedCall{delay, mutation.Kind.GetFunction(), arguments}) {
				return
			}
			delay = 0
		}
	}
}
