package workload

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
)

const (
	hour = 60 * 60
	week = 7 * 24 * hour

	batchRowCount = 500
	// Posted loads pay at least boardRate, and so do the first BoardLength loads of each depot. All
	// others pay less. The distribution of rates is therefore stationary from the first second.
	boardRate = 2000
)

var (
	cities = []string{
		"Atlanta, GA", "Boise, ID", "Charlotte, NC", "Chicago, IL", "Columbus, OH", "Dallas, TX", "Denver, CO",
		"Detroit, MI", "El Paso, TX", "Fresno, CA", "Houston, TX", "Kansas City, MO", "Laredo, TX", "Memphis, TN",
		"Newark, NJ", "Omaha, NE", "Phoenix, AZ", "Portland, OR", "Reno, NV", "Savannah, GA",
	}
	givenNames = []string{
		"Ada", "Ben", "Carla", "Dev", "Elena", "Femi", "Grace", "Hugo", "Iris", "Jamal", "Kim", "Luis", "Mei", "Noor",
	}
	familyNames = []string{
		"Alvarez", "Brooks", "Chen", "Dubois", "Eze", "Fischer", "Gupta", "Haddad", "Ito", "Jensen", "Kowalski",
	}
	industries    = []string{"Foods", "Steel", "Paper", "Produce", "Plastics", "Lumber", "Beverages", "Textiles"}
	facilityTypes = []string{"Warehouse", "Cross-dock", "Cold Store", "Plant", "Yard"}
	truckStatuses = []string{"available", "driving", "loading", "unloading", "resting", "in service"}
	noteWords     = strings.Fields("call ahead gate dock pallet sealed liftgate fragile chilled permit night " +
		"weekend appointment driver assist tarp straps hazmat scale ticket receipt north south entrance")
)

// A stream separates the random values of different kinds of row.
type stream uint64

const (
	depotStream stream = iota
	shipperStream
	facilityStream
	driverStream
	truckStream
	teamStream
	stopStream
	checkpointStream
	postingStream
	offerStream
	queueStream
	statusStream
	userStream
	trafficStream
)

// newRandom returns a generator that depends only on the seed, the district and its arguments.
func (d District) newRandom(stream stream, index int, sequence int64) *rand.Rand {
	const oddMultiplier = 0x9e3779b97f4a7c15
	high := d.fleet.Seed ^ (uint64(d.index)<<8|uint64(stream))*oddMultiplier
	return rand.New(rand.NewPCG(high, (uint64(index)<<40^uint64(sequence))*oddMultiplier))
}

func pickOne(random *rand.Rand, choices []string) string { return choices[random.IntN(len(choices))] }

// makeNotes returns free text of the given length, which brings a row to about 200 bytes.
func makeNotes(random *rand.Rand, length int) string {
	notes := make([]byte, 0, length+16)
	for len(notes) < length {
		notes = append(append(notes, pickOne(random, noteWords)...), ' ')
	}
	return string(notes[:length])
}

// GenerateBatches yields the initial rows of the district.
func (d District) GenerateBatches() iter.Seq[Batch] {
	type table struct {
		name     string
		rowCount int
		makeRow  func(index int) any
	}
	tables := []table{
		{"depots", d.GetDepotCount(), d.makeDepot},
		{"shippers", ShipperCount, d.makeShipper},
		{"loads", d.getLoadCount(), func(index int) any { return d.makeLoad(index) }},
		{"bookings", d.GetDepotCount() * ClaimedLoadsPerDepot, d.makeBooking},
	}
	if d.IsHub() {
		tables = append(tables, table{"drivers", d.fleet.HerdSize, d.makeDriver})
	} else {
		tables = append(tables,
			table{"facilities", FacilityCount, d.makeFacility},
			table{"drivers", TruckCount, d.makeDriver},
			table{"trucks", TruckCount, d.makeTruck},
			table{"teams", TruckCount, d.makeTeam},
			table{"queueEntries", DepotCount * QueueEntriesPerDepot, func(driver int) any {
				return d.makeQueueEntry(driver, driver/QueueEntriesPerDepot, int64(driver-TruckCount))
			}},
			table{"stops", TruckCount * StopsPerTruck, d.makeStop},
			table{"offers", TruckCount * OffersPerDriver, d.makeOffer},
			table{"checkpoints", TruckCount * d.fleet.CheckpointsPerTruck, func(index int) any {
				count := d.fleet.CheckpointsPerTruck
				return d.makeCheckpoint(index/count, int64(index%count-count))
			}},
		)
	}
	return func(yield func(Batch) bool) {
		for _, table := range tables {
			for start := 0; start < table.rowCount; start += batchRowCount {
				rows := make([]any, min(batchRowCount, table.rowCount-start))
				for offset := range rows {
					rows[offset] = table.makeRow(start + offset)
				}
				if !yield(Batch{Table: table.name, Rows: rows}) {
					return
				}
			}
		}
	}
}

func (d District) makeDepot(index int) any {
	random := d.newRandom(depotStream, index, 0)
	city := cities[index%len(cities)]
	name, _, _ := strings.Cut(city, ",")
	if d.IsHub() {
		name = "National Hub"
	}
	return Depot{ID: d.GetDepotID(index), Name: name + " Depot", City: city, Notes: makeNotes(random, 110)}
}

func (d District) makeShipper(index int) any {
	random := d.newRandom(shipperStream, index, 0)
	return Shipper{
		ID:     d.getShipperID(index),
		Name:   pickOne(random, familyNames) + " " + pickOne(random, industries),
		Rating: float64(30+random.IntN(21)) / 10,
		Notes:  makeNotes(random, 135),
	}
}

func (d District) makeFacility(index int) any {
	random := d.newRandom(facilityStream, index, 0)
	return Facility{
		ID:    d.getFacilityID(index),
		Name:  fmt.Sprintf("%s %s %d", pickOne(random, familyNames), pickOne(random, facilityTypes), index),
		City:  pickOne(random, cities),
		Notes: makeNotes(random, 120),
	}
}

func (d District) makeDriver(index int) any {
	random := d.newRandom(driverStream, index, 0)
	return Driver{
		ID:    d.GetDriverID(index),
		Name:  pickOne(random, givenNames) + " " + pickOne(random, familyNames),
		Phone: fmt.Sprintf("%03d-555-01%02d", 201+random.IntN(700), random.IntN(100)),
		Truck: d.GetTruckID(index),
		Notes: makeNotes(random, 100),
	}
}

func (d District) makeTruck(index int) any {
	random := d.newRandom(truckStream, index, 0)
	return Truck{
		ID:     d.GetTruckID(index),
		Plate:  fmt.Sprintf("%06X", random.IntN(1<<24)),
		Status: pickOne(random, truckStatuses),
		Notes:  makeNotes(random, 110),
	}
}

// pickDistinct returns the position-th of distinct values below limit, which depend on random.
// The count of positions must not exceed limit divided by maxStride.
func pickDistinct(random *rand.Rand, position, maxStride, limit int) int {
	return (random.IntN(limit) + position*(1+random.IntN(maxStride))) % limit
}

func (d District) makeTeam(index int) any {
	stride := 1 + d.newRandom(teamStream, index, 0).IntN(TruckCount/TrucksPerTeam-1)
	trucks := make([]string, TrucksPerTeam)
	for position := range trucks {
		trucks[position] = d.GetTruckID((index + position*stride) % TruckCount)
	}
	return Team{ID: d.getTeamID(index), Name: fmt.Sprintf("Team %d", index), Trucks: trucks}
}

func (d District) makeStop(index int) any {
	truck, position := index/StopsPerTruck, index%StopsPerTruck
	facility := pickDistinct(d.newRandom(stopStream, truck, -1), position, FacilityCount/StopsPerTruck, FacilityCount)
	return Stop{
		ID:       fmt.Sprintf("%s-S%02d", d.GetTruckID(truck), position),
		Truck:    d.GetTruckID(truck),
		Facility: d.getFacilityID(facility),
		ArriveBy: StartTime + int64(position)*week/StopsPerTruck,
		Notes:    makeNotes(d.newRandom(stopStream, truck, int64(position)), 100),
	}
}

func (d District) makeOffer(index int) any {
	driver, position := index/OffersPerDriver, index%OffersPerDriver
	loadCount := d.getLoadCount()
	load := pickDistinct(d.newRandom(offerStream, driver, -1), position, loadCount/OffersPerDriver, loadCount)
	random := d.newRandom(offerStream, driver, int64(position))
	return Offer{
		Driver: d.GetDriverID(driver), Load: d.getLoadID(load), Bonus: 25 * random.IntN(9), Notes: makeNotes(random, 130),
	}
}

// makeCheckpoint returns a truck's checkpoint. Preloaded ones have a negative sequence.
func (d District) makeCheckpoint(truck int, sequence int64) Checkpoint {
	random := d.newRandom(checkpointStream, truck, sequence)
	return Checkpoint{
		Truck:      d.GetTruckID(truck),
		RecordedAt: d.fleet.getCheckpointTime(sequence),
		Latitude:   float64(2_600_000+random.IntN(2_200_000)) / 1e5,
		Longitude:  float64(-12_300_000+random.IntN(5_000_000)) / 1e5,
		Speed:      random.IntN(75),
		Telemetry: fmt.Sprintf("%016x%016x%016x%016x%016x%016x",
			random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()),
	}
}

func (f Fleet) getCheckpointTime(sequence int64) int64 {
	if f.CheckpointLifetime > 0 {
		return f.PreloadMillis + sequence
	}
	return StartTime + 7*sequence
}

// makePosting returns a load as it is posted for the sequence-th time. Probe loads pay too little
// to be on a board, and all have the same schedule.
func (d District) makePosting(load int, sequence int64) Posting {
	random := d.newRandom(postingStream, load, sequence)
	pickupAt := StartTime + random.Int64N(week/hour)*hour
	posting := Posting{
		ID:          d.getLoadID(load),
		Depot:       d.GetDepotID(d.getLoadDepot(load)),
		Shipper:     d.getShipperID(random.IntN(ShipperCount)),
		Destination: pickOne(random, cities),
		Rate:        boardRate + random.IntN(2000),
		PickupAt:    pickupAt,
		DeliverBy:   pickupAt + (4+random.Int64N(44))*hour,
		Notes:       makeNotes(random, 40),
	}
	switch {
	case load >= d.getLoadCount():
		posting.Rate, posting.PickupAt, posting.DeliverBy = 1, StartTime, StartTime+hour
	case sequence == 0 && load%LoadsPerDepot >= BoardLength:
		posting.Rate = 500 + random.IntN(boardRate-500)
	}
	return posting
}

func (d District) makeLoad(index int) Load {
	load := Load{Posting: d.makePosting(index, 0), State: "open"}
	if index%LoadsPerDepot >= OpenLoadsPerDepot {
		load.State, load.Truck = "claimed", d.GetTruckID(index)
	}
	return load
}

func (d District) makeBooking(index int) any {
	load := d.makeLoad(index/ClaimedLoadsPerDepot*LoadsPerDepot + OpenLoadsPerDepot + index%ClaimedLoadsPerDepot)
	return Booking{Truck: load.Truck, Load: load.ID, PickupAt: load.PickupAt, DeliverBy: load.DeliverBy, Notes: load.Notes}
}

func (d District) makeQueueEntry(driver, depot int, sequence int64) QueueEntry {
	return QueueEntry{
		Driver:    d.GetDriverID(driver),
		Depot:     d.GetDepotID(depot),
		ArrivedAt: StartTime + sequence,
		Notes:     makeNotes(d.newRandom(queueStream, driver, sequence), 120),
	}
}
