package dispatch

import "github.com/readset/readset"

type teamArguments struct {
	Team string `json:"team"`
}

type roster struct {
	Name   string        `json:"name"`
	Trucks []rosterTruck `json:"trucks"`
}

type rosterTruck struct {
	ID     string                `json:"id"`
	Status readset.Field[string] `json:"status"`
}

// getFleetRoster returns the status of every truck of a team.
func (db *database) getFleetRoster(ctx *readset.QueryContext, args teamArguments) (*roster, error) {
	row, err := requireRow(ctx, db.teams, args.Team)
	if err != nil {
		return nil, err
	}
	trucks, err := joinRows(ctx, row.Trucks, db.trucks, func(id *string) string { return *id }, func(_ *string, t *truck) rosterTruck {
		return rosterTruck{ID: t.ID, Status: t.Status}
	})
	return &roster{Name: row.Name, Trucks: trucks}, err
}

type statusArguments struct {
	Truck  string `json:"truck"`
	Status string `json:"status"`
}

// setStatus sets a truck's status and returns how many times it has been set.
func (db *database) setStatus(ctx *readset.MutationContext, args statusArguments) (int64, error) {
	row, err := requireRow(ctx, db.trucks, args.Truck)
	if err != nil {
		return 0, err
	}
	changeCount := row.StatusChangeCount.Get() + 1
	row.Status, row.StatusChangeCount = readset.NewField(args.Status), readset.NewField(changeCount)
	return changeCount, db.trucks.Replace(ctx, row)
}

type historyArguments struct {
	Truck string `json:"truck"`
	Since int64  `json:"since"`
}

type truckHistory struct {
	StatusChangeCount int64    `json:"statusChangeCount"`
	BookedLoads       []string `json:"bookedLoads"`
	CheckpointTimes   []int64  `json:"checkpointTimes"`
}

// getTruckHistory returns a truck's bookings, and the times of its checkpoints from a time on.
func (db *database) getTruckHistory(ctx *readset.QueryContext, args historyArguments) (*truckHistory, error) {
	row, err := requireRow(ctx, db.trucks, args.Truck)
	if err != nil {
		return nil, err
	}
	history := &truckHistory{StatusChangeCount: row.StatusChangeCount.Get(), BookedLoads: []string{}, CheckpointTimes: []int64{}}
	bookings, err := db.bookings.Query(ctx).Eq(args.Truck).Collect()
	if err != nil {
		return nil, err
	}
	for _, booked := range bookings {
		history.BookedLoads = append(history.BookedLoads, booked.Load)
	}
	checkpoints, err := db.checkpoints.Query(ctx).Eq(args.Truck).Gte(args.Since).Collect()
	for _, recorded := range checkpoints {
		history.CheckpointTimes = append(history.CheckpointTimes, recorded.RecordedAt.Get())
	}
	return history, err
}
