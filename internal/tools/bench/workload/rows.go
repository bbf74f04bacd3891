package workload

// The rows of the dispatch app, as its functions accept them in JSON.
type (
	// Depot is a row of the table depots.
	Depot struct {
		ID     string `json:"id"`
		Name   string `json:"name"`
		City   string `json:"city"`
		Notice string `json:"notice"`
		Notes  string `json:"notes"`
	}
	// Shipper is a row of the table shippers.
	Shipper struct {
		ID     string  `json:"id"`
		Name   string  `json:"name"`
		Rating float64 `json:"rating"`
		Notes  string  `json:"notes"`
	}
	// Facility is a row of the table facilities.
	Facility struct {
		ID    string `json:"id"`
		Name  string `json:"name"`
		City  string `json:"city"`
		Notes string `json:"notes"`
	}
	// Driver is a row of the table drivers.
	Driver struct {
		ID    string `json:"id"`
		Name  string `json:"name"`
		Phone string `json:"phone"`
		Truck string `json:"truck"`
		Notes string `json:"notes"`
	}
	// Truck is a row of the table trucks.
	Truck struct {
		ID                string `json:"id"`
		Plate             string `json:"plate"`
		Status            string `json:"status"`
		StatusChangeCount int    `json:"statusChangeCount"`
		Notes             string `json:"notes"`
	}
	// Team is a row of the table teams.
	Team struct {
		ID     string   `json:"id"`
		Name   string   `json:"name"`
		Trucks []string `json:"trucks"`
	}
	// Stop is a row of the table stops.
	Stop struct {
		ID       string `json:"id"`
		Truck    string `json:"truck"`
		Facility string `json:"facility"`
		ArriveBy int64  `json:"arriveBy"`
		Notes    string `json:"notes"`
	}
	// Checkpoint is a row of the table checkpoints, and the arguments of recordCheckpoint.
	Checkpoint struct {
		Truck      string  `json:"truck"`
		RecordedAt int64   `json:"recordedAt"`
		Latitude   float64 `json:"latitude"`
		Longitude  float64 `json:"longitude"`
		Speed      int     `json:"speed"`
		Telemetry  string  `json:"telemetry"`
	}
	// Posting is the arguments of postLoad.
	Posting struct {
		ID          string `json:"id"`
		Depot       string `json:"depot"`
		Shipper     string `json:"shipper"`
		Destination string `json:"destination"`
		Rate        int    `json:"rate"`
		PickupAt    int64  `json:"pickupAt"`
		DeliverBy   int64  `json:"deliverBy"`
		Notes       string `json:"notes"`
	}
	// Load is a row of the table loads.
	Load struct {
		Posting
		State string `json:"state"`
		Truck string `json:"truck,omitempty"`
	}
	// Booking is a row of the table bookings.
	Booking struct {
		Truck     string `json:"truck"`
		Load      string `json:"load"`
		PickupAt  int64  `json:"pickupAt"`
		DeliverBy int64  `json:"deliverBy"`
		Notes     string `json:"notes"`
	}
	// Offer is a row of the table offers.
	Offer struct {
		Driver string `json:"driver"`
		Load   string `json:"load"`
		Bonus  int    `json:"bonus"`
		Notes  string `json:"notes"`
	}
	// QueueEntry is a row of the table queueEntries, and the arguments of joinQueue.
	QueueEntry struct {
		Driver    string `json:"driver"`
		Depot     string `json:"depot"`
		ArrivedAt int64  `json:"arrivedAt"`
		Notes     string `json:"notes"`
	}
)

// Batch is rows of one table.
type Batch struct {
	Table string
	Rows  []any
}

// SeedFunction is the internal mutation that inserts a Batch.
const SeedFunction = "seed:insertRows"

// GetArguments returns the arguments of SeedFunction.
func (b Batch) GetArguments() any { return map[string][]any{b.Table: b.Rows} }
