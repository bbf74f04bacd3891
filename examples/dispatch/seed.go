package dispatch

import (
	"errors"

	"github.com/readset/readset"
)

type batch struct {
	Bookings     []booking    `json:"bookings,omitempty"`
	Checkpoints  []checkpoint `json:"checkpoints,omitempty"`
	Depots       []depot      `json:"depots,omitempty"`
	Drivers      []driver     `json:"drivers,omitempty"`
	Facilities   []facility   `json:"facilities,omitempty"`
	Loads        []load       `json:"loads,omitempty"`
	Offers       []offer      `json:"offers,omitempty"`
	QueueEntries []queueEntry `json:"queueEntries,omitempty"`
	Shippers     []shipper    `json:"shippers,omitempty"`
	Stops        []stop       `json:"stops,omitempty"`
	Teams        []team       `json:"teams,omitempty"`
	Trucks       []truck      `json:"trucks,omitempty"`
}

// insertRows inserts a batch of rows into any of the tables.
func (db *database) insertRows(ctx *readset.MutationContext, rows batch) (any, error) {
	return nil, errors.Join(
		insertAll(ctx, db.bookings, rows.Bookings, func(row *booking) readset.Key { return readset.Key{row.Truck, row.Load} }),
		insertAll(ctx, db.checkpoints, rows.Checkpoints, func(row *checkpoint) readset.Key { return readset.Key{row.Truck, row.RecordedAt} }),
		insertAll(ctx, db.depots, rows.Depots, func(row *depot) string { return row.ID }),
		insertAll(ctx, db.drivers, rows.Drivers, func(row *driver) string { return row.ID }),
		insertAll(ctx, db.facilities, rows.Facilities, func(row *facility) string { return row.ID }),
		insertAll(ctx, db.loads, rows.Loads, func(row *load) string { return row.ID }),
		insertAll(ctx, db.offers, rows.Offers, func(row *offer) readset.Key { return readset.Key{row.Driver, row.Load} }),
		insertAll(ctx, db.queueEntries, rows.QueueEntries, func(row *queueEntry) string { return row.Driver }),
		insertAll(ctx, db.shippers, rows.Shippers, func(row *shipper) string { return row.ID }),
		insertAll(ctx, db.stops, rows.Stops, func(row *stop) string { return row.ID }),
		insertAll(ctx, db.teams, rows.Teams, func(row *team) string { return row.ID }),
		insertAll(ctx, db.trucks, rows.Trucks, func(row *truck) string { return row.ID }),
	)
}

func insertAll[Row, Key any](ctx *readset.MutationContext, table *readset.Table[Row], rows []Row, getKey func(*Row) Key) error {
	// Each Insert checks that its key is free. Join reads all of them in one storage round trip.
	if _, err := readset.Join(ctx, table, rows, getKey); err != nil {
		return err
	}
	for index := range rows {
		if err := table.Insert(ctx, &rows[index]); err != nil {
			return err
		}
	}
	return nil
}
