package dispatch

import "github.com/readset/readset"

const (
	routeLength        = 24
	routePeriodSeconds = 7 * 24 * 60 * 60
	pruneBatchSize     = 1000
)

type truckArguments struct {
	Truck string `json:"truck"`
}

type route struct {
	Plate    string                `json:"plate"`
	Status   readset.Field[string] `json:"status"`
	Position *position             `json:"position"`
	Stops    []routeStop           `json:"stops"`
}

type routeStop struct {
	ID       string `json:"id"`
	ArriveBy int64  `json:"arriveBy"`
	Facility string `json:"facility"`
	City     string `json:"city"`
}

// getRouteView returns a truck, its newest position and its next stops.
func (db *database) getRouteView(ctx *readset.QueryContext, args truckArguments) (*route, error) {
	vehicle, err := requireRow(ctx, db.trucks, args.Truck)
	if err != nil {
		return nil, err
	}
	view := &route{Plate: vehicle.Plate, Status: vehicle.Status}
	newest, err := db.checkpoints.Query(ctx).Eq(args.Truck).Desc().First()
	if err != nil {
		return nil, err
	}
	if newest != nil {
		view.Position = &newest.position
	}
	stops, err := db.stopsByTruck.Query(ctx).Eq(args.Truck).Take(routeLength)
	if err != nil {
		return nil, err
	}
	view.Stops, err = joinRows(ctx, stops, db.facilities, func(s *stop) string { return s.Facility }, func(s *stop, f *facility) routeStop {
		return routeStop{ID: s.ID, ArriveBy: s.ArriveBy, Facility: f.Name, City: f.City}
	})
	return view, err
}

// recordCheckpoint stores a GPS reading.
func (db *database) recordCheckpoint(ctx *readset.MutationContext, row checkpoint) (any, error) {
	return nil, db.checkpoints.Insert(ctx, &row)
}

type pruneArguments struct {
	Truck  string `json:"truck"`
	Before int64  `json:"before"`
}

// pruneCheckpoints deletes a truck's oldest checkpoints that were recorded before a time, and returns their count.
func (db *database) pruneCheckpoints(ctx *readset.MutationContext, args pruneArguments) (int, error) {
	expired, err := db.checkpoints.Query(ctx).Eq(args.Truck).Lt(args.Before).Take(pruneBatchSize)
	if err != nil {
		return 0, err
	}
	for _, row := range expired {
		if err := db.checkpoints.Delete(ctx, args.Truck, row.RecordedAt.Get()); err != nil {
			return 0, err
		}
	}
	return len(expired), nil
}

type stopArguments struct {
	Truck string  `json:"truck"`
	Stop  *string `json:"stop,omitempty"`
}

// completeStop completes a truck's next stop and returns its id. Routes repeat weekly, so the stop moves to the end.
// If args.Stop is given and another is next, it changes nothing and returns nil.
func (db *database) completeStop(ctx *readset.MutationContext, args stopArguments) (*string, error) {
	next, err := db.stopsByTruck.Query(ctx).Eq(args.Truck).First()
	if err != nil || next == nil || (args.Stop != nil && *args.Stop != next.ID) {
		return nil, err
	}
	return &next.ID, db.stops.Patch(ctx, readset.Fields{"arriveBy": next.ArriveBy + routePeriodSeconds}, next.ID)
}
