package dispatch

import (
	"errors"
	"slices"

	"github.com/readset/readset"
)

const boardLength = 25

type depotArguments struct {
	Depot string `json:"depot"`
}

type board struct {
	Name   string                `json:"name"`
	City   string                `json:"city"`
	Notice readset.Field[string] `json:"notice"`
	Loads  []boardLoad           `json:"loads"`
}

type boardLoad struct {
	ID            string  `json:"id"`
	Destination   string  `json:"destination"`
	Rate          float64 `json:"rate"`
	PickupAt      int64   `json:"pickupAt"`
	DeliverBy     int64   `json:"deliverBy"`
	Shipper       string  `json:"shipper"`
	ShipperRating float64 `json:"shipperRating"`
}

// getLoadBoard returns the best paying open loads of a depot. Everyone who watches a depot shares one run.
func (db *database) getLoadBoard(ctx *readset.QueryContext, args depotArguments) (*board, error) {
	depotRow, err := requireRow(ctx, db.depots, args.Depot)
	if err != nil {
		return nil, err
	}
	openLoads, err := db.loadsByDepot.Query(ctx).Eq(args.Depot, "open").Desc().Take(boardLength)
	if err != nil {
		return nil, err
	}
	loads, err := joinRows(ctx, openLoads, db.shippers, func(l *load) string { return l.Shipper }, func(l *load, s *shipper) boardLoad {
		return boardLoad{
			ID: l.ID, Destination: l.Destination, Rate: l.Rate, PickupAt: l.PickupAt, DeliverBy: l.DeliverBy,
			Shipper: s.Name, ShipperRating: s.Rating,
		}
	})
	return &board{Name: depotRow.Name, City: depotRow.City, Notice: depotRow.Notice, Loads: loads}, err
}

type driverArguments struct {
	Driver *string `json:"driver"`
}

// resolveDriver returns the caller's own driver id. Only a dispatcher may name a driver instead.
func (a driverArguments) resolveDriver(ctx readset.Context) (string, error) {
	if a.Driver == nil {
		subject, isAuthenticated := ctx.GetSubject()
		if !isAuthenticated {
			return "", errors.New("the caller is not signed in")
		}
		return subject, nil
	}
	var role string
	if _, err := ctx.GetClaim("role", &role); err != nil || role != "dispatcher" {
		return "", errors.Join(errors.New(`the argument "driver" requires the role "dispatcher"`), err)
	}
	return *a.Driver, nil
}

type personalBoardArguments struct {
	depotArguments
	driverArguments
}

type personalBoard[Board any] struct {
	Driver string `json:"driver"`
	Truck  string `json:"truck"`
	Board  Board  `json:"board"`
}

// getPersonalBoard adds the driver's own row to the load board, so every driver gets a different result.
func (db *database) getPersonalBoard(ctx *readset.QueryContext, args personalBoardArguments) (*personalBoard[*board], error) {
	return personalizeBoard(ctx, db, args, db.getLoadBoard)
}

// getComposedBoard has the same result as getPersonalBoard. Its subscribers share the run of getLoadBoard.
func (db *database) getComposedBoard(ctx *readset.QueryContext, args personalBoardArguments) (*personalBoard[readset.RawResult], error) {
	return personalizeBoard(ctx, db, args, func(ctx *readset.QueryContext, args depotArguments) (readset.RawResult, error) {
		return readset.RunQuery[readset.RawResult](ctx, "loads:loadBoard", args)
	})
}

func personalizeBoard[Board any](
	ctx *readset.QueryContext, db *database, args personalBoardArguments, getBoard func(*readset.QueryContext, depotArguments) (Board, error),
) (*personalBoard[Board], error) {
	id, err := args.resolveDriver(ctx)
	if err != nil {
		return nil, err
	}
	caller, err := requireRow(ctx, db.drivers, id)
	if err != nil {
		return nil, err
	}
	shared, err := getBoard(ctx, args.depotArguments)
	return &personalBoard[Board]{Driver: caller.Name, Truck: caller.Truck, Board: shared}, err
}

type offeredLoad struct {
	Load        string  `json:"load"`
	State       string  `json:"state"`
	Destination string  `json:"destination"`
	Pay         float64 `json:"pay"`
	Shipper     string  `json:"shipper"`
}

// getDriverOffers returns the loads that were offered to the driver.
func (db *database) getDriverOffers(ctx *readset.QueryContext, args driverArguments) ([]offeredLoad, error) {
	id, err := args.resolveDriver(ctx)
	if err != nil {
		return nil, err
	}
	offers, err := db.offers.Query(ctx).Eq(id).Collect()
	if err != nil {
		return nil, err
	}
	loads, err := joinRows(ctx, offers, db.loads, func(o *offer) string { return o.Load }, func(o *offer, l *load) offeredLoad {
		return offeredLoad{Load: l.ID, State: l.State, Destination: l.Destination, Pay: l.Rate + o.Bonus, Shipper: l.Shipper}
	})
	if err != nil {
		return nil, err
	}
	return joinRows(ctx, loads, db.shippers, func(l *offeredLoad) string { return l.Shipper }, func(l *offeredLoad, s *shipper) offeredLoad {
		l.Shipper = s.Name
		return *l
	})
}

type claimArguments struct {
	Load  string `json:"load"`
	Truck string `json:"truck"`
}

// claimLoad books an open load for a truck that is free from the load's pickup to its delivery. It
// returns "claimed", "unavailable" or "truck_booked".
func (db *database) claimLoad(ctx *readset.MutationContext, args claimArguments) (string, error) {
	claimed, err := db.loads.Get(ctx, args.Load)
	if err != nil || claimed == nil || claimed.State != "open" {
		return "unavailable", err
	}

	// This range read alone prevents double booking: a concurrent claim of another load for the
	// same truck inserts into the range, and so conflicts with this one.
	bookings, err := db.bookings.Query(ctx).Eq(args.Truck).Collect()
	overlaps := func(b booking) bool { return b.PickupAt < claimed.DeliverBy && claimed.PickupAt < b.DeliverBy }
	if err != nil || slices.ContainsFunc(bookings, overlaps) {
		return "truck_booked", err
	}

	row := booking{Truck: args.Truck, Load: args.Load, PickupAt: claimed.PickupAt, DeliverBy: claimed.DeliverBy, Notes: claimed.Notes}
	if err := db.bookings.Insert(ctx, &row); err != nil {
		return "", err
	}
	return "claimed", db.loads.Patch(ctx, readset.Fields{"state": "claimed", "truck": args.Truck}, args.Load)
}

type postingReply struct {
	ReleasedTruck *string `json:"releasedTruck"`
}

// postLoad opens a load. Posting an existing id replaces that load and releases its booking.
func (db *database) postLoad(ctx *readset.MutationContext, args posting) (reply postingReply, err error) {
	previous, err := db.loads.Get(ctx, args.ID)
	if err != nil {
		return reply, err
	}
	if previous != nil && previous.Truck != nil {
		reply.ReleasedTruck = previous.Truck
		if err := db.bookings.Delete(ctx, *previous.Truck, previous.ID); err != nil {
			return reply, err
		}
	}
	return reply, db.loads.Put(ctx, &load{posting: args, State: "open"})
}
