package dispatch

import (
	"fmt"

	"github.com/readset/readset"
)

// Every id starts with its district, so the rows of a district are stored together. Times are
// seconds since the Unix epoch. The fields that change most often are a readset.Field, so that
// servers patch the results that copy them.

type depot struct {
	ID     string                `json:"id"`
	Name   string                `json:"name"`
	City   string                `json:"city"`
	Notice readset.Field[string] `json:"notice"`
	Notes  string                `json:"notes"`
}

type shipper struct {
	ID     string  `json:"id"`
	Name   string  `json:"name"`
	Rating float64 `json:"rating"`
	Notes  string  `json:"notes"`
}

type facility struct {
	ID    string `json:"id"`
	Name  string `json:"name"`
	City  string `json:"city"`
	Notes string `json:"notes"`
}

type driver struct {
	ID    string `json:"id"`
	Name  string `json:"name"`
	Phone string `json:"phone"`
	Truck string `json:"truck"`
	Notes string `json:"notes"`
}

type truck struct {
	ID                string                `json:"id"`
	Plate             string                `json:"plate"`
	Status            readset.Field[string] `json:"status"`
	StatusChangeCount readset.Field[int64]  `json:"statusChangeCount"`
	Notes             string                `json:"notes"`
}

type team struct {
	ID     string   `json:"id"`
	Name   string   `json:"name"`
	Trucks []string `json:"trucks"`
}

type stop struct {
	ID       string `json:"id"`
	Truck    string `json:"truck"`
	Facility string `json:"facility"`
	ArriveBy int64  `json:"arriveBy"`
	Notes    string `json:"notes"`
}

type position struct {
	RecordedAt readset.Field[int64]   `json:"recordedAt"`
	Latitude   readset.Field[float64] `json:"latitude"`
	Longitude  readset.Field[float64] `json:"longitude"`
	Speed      readset.Field[float64] `json:"speed"`
}

type checkpoint struct {
	Truck string `json:"truck"`
	position
	Telemetry readset.Field[string] `json:"telemetry"`
}

// posting is the fields of a load that its shipper sets.
type posting struct {
	ID          string  `json:"id"`
	Depot       string  `json:"depot"`
	Shipper     string  `json:"shipper"`
	Destination string  `json:"destination"`
	Rate        float64 `json:"rate"`
	PickupAt    int64   `json:"pickupAt"`
	DeliverBy   int64   `json:"deliverBy"`
	Notes       string  `json:"notes"`
}

type load struct {
	posting
	State string  `json:"state"`           // "open" or "claimed"
	Truck *string `json:"truck,omitempty"` // of a claimed load
}

type booking struct {
	Truck     string `json:"truck"`
	Load      string `json:"load"`
	PickupAt  int64  `json:"pickupAt"`
	DeliverBy int64  `json:"deliverBy"`
	Notes     string `json:"notes"`
}

type offer struct {
	Driver string  `json:"driver"`
	Load   string  `json:"load"`
	Bonus  float64 `json:"bonus"`
	Notes  string  `json:"notes"`
}

type queueEntry struct {
	Driver    string `json:"driver"`
	Depot     string `json:"depot"`
	ArrivedAt int64  `json:"arrivedAt"`
	Notes     string `json:"notes"`
}

// database holds the tables and indexes. Its methods are the app's functions.
type database struct {
	bookings     *readset.Table[booking]
	checkpoints  *readset.Table[checkpoint]
	depots       *readset.Table[depot]
	drivers      *readset.Table[driver]
	facilities   *readset.Table[facility]
	loads        *readset.Table[load]
	offers       *readset.Table[offer]
	queueEntries *readset.Table[queueEntry]
	shippers     *readset.Table[shipper]
	stops        *readset.Table[stop]
	teams        *readset.Table[team]
	trucks       *readset.Table[truck]

	loadsByDepot *readset.Index[load]
	queueByDepot *readset.Index[queueEntry]
	stopsByTruck *readset.Index[stop]
}

func newDatabase(app *readset.App) *database {
	db := &database{
		bookings:     readset.NewTable[booking](app, "bookings", "truck", "load"),
		checkpoints:  readset.NewTable[checkpoint](app, "checkpoints", "truck", "recordedAt"),
		depots:       readset.NewTable[depot](app, "depots", "id"),
		drivers:      readset.NewTable[driver](app, "drivers", "id"),
		facilities:   readset.NewTable[facility](app, "facilities", "id"),
		loads:        readset.NewTable[load](app, "loads", "id"),
		offers:       readset.NewTable[offer](app, "offers", "driver", "load"),
		queueEntries: readset.NewTable[queueEntry](app, "queueEntries", "driver"),
		shippers:     readset.NewTable[shipper](app, "shippers", "id"),
		stops:        readset.NewTable[stop](app, "stops", "id"),
		teams:        readset.NewTable[team](app, "teams", "id"),
		trucks:       readset.NewTable[truck](app, "trucks", "id"),
	}
	db.loadsByDepot = db.loads.NewIndex("by_depot", "depot", "state", "rate")
	db.queueByDepot = db.queueEntries.NewIndex("by_depot", "depot", "arrivedAt")
	db.stopsByTruck = db.stops.NewIndex("by_truck", "truck", "arriveBy")
	return db
}

// requireRow returns the row with the given id, which must exist.
func requireRow[Row any](ctx readset.Context, table *readset.Table[Row], id string) (*Row, error) {
	row, err := table.Get(ctx, id)
	if err == nil && row == nil {
		err = fmt.Errorf("there is no %T %q", *new(Row), id)
	}
	return row, err
}

// joinRows returns combine(source, row) for each source and the row that it refers to, which must exist.
func joinRows[Source, Row, Result any](
	ctx readset.Context, sources []Source, table *readset.Table[Row], getID func(*Source) string, combine func(*Source, *Row) Result,
) ([]Result, error) {
	rows, err := readset.Join(ctx, table, sources, getID)
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(rows))
	for index, row := range rows {
		if row == nil {
			return nil, fmt.Errorf("there is no %T %q", *new(Row), getID(&sources[index]))
		}
		results[index] = combine(&sources[index], row)
	}
	return results, nil
}
