package dispatch

import "github.com/readset/readset"

const queueLength = 25

type queuedDriver struct {
	Driver    string `json:"driver"`
	Name      string `json:"name"`
	Phone     string `json:"phone"`
	ArrivedAt int64  `json:"arrivedAt"`
}

// getDepotQueue returns the drivers who have waited longest at a depot.
func (db *database) getDepotQueue(ctx *readset.QueryContext, args depotArguments) ([]queuedDriver, error) {
	entries, err := db.queueByDepot.Query(ctx).Eq(args.Depot).Take(queueLength)
	if err != nil {
		return nil, err
	}
	return joinRows(ctx, entries, db.drivers, func(e *queueEntry) string { return e.Driver }, func(e *queueEntry, d *driver) queuedDriver {
		return queuedDriver{Driver: d.ID, Name: d.Name, Phone: d.Phone, ArrivedAt: e.ArrivedAt}
	})
}

// joinQueue adds a driver to a depot's queue. It returns false if the driver already waits at any depot.
func (db *database) joinQueue(ctx *readset.MutationContext, entry queueEntry) (bool, error) {
	if existing, err := db.queueEntries.Get(ctx, entry.Driver); err != nil || existing != nil {
		return false, err
	}
	return true, db.queueEntries.Insert(ctx, &entry)
}

type leaveArguments struct {
	Driver string `json:"driver"`
}

// leaveQueue removes a driver from the queue. It returns false if the driver was not waiting.
func (db *database) leaveQueue(ctx *readset.MutationContext, args leaveArguments) (bool, error) {
	if existing, err := db.queueEntries.Get(ctx, args.Driver); err != nil || existing == nil {
		return false, err
	}
	return true, db.queueEntries.Delete(ctx, args.Driver)
}

type noticeArguments struct {
	Depot  string `json:"depot"`
	Notice string `json:"notice"`
}

// setNotice sets the notice on a depot's load board and returns the previous one.
func (db *database) setNotice(ctx *readset.MutationContext, args noticeArguments) (string, error) {
	row, err := requireRow(ctx, db.depots, args.Depot)
	if err != nil {
		return "", err
	}
	return row.Notice.Get(), db.depots.Patch(ctx, readset.Fields{"notice": args.Notice}, args.Depot)
}
