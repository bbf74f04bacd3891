package match

import "github.com/readset/readset/internal/cluster/kv"

// The indexes of the dispatch app.
const (
	trucks = iota
	checkpoints
	stops
	stopsByTruck
	facilities
	offers
	loads
	loadsByDepot
	shippers
	teams
	bookings
	drivers
)

const (
	queriesPerDistrict = 10_000
	truckCount         = 3000
	depotCount         = 20
	loadsPerDepot      = 100
	facilityCount      = 1000
	shipperCount       = 500
	hubDistrict        = 1<<20 - 1
)

// dispatchShape has the read sets and the mutation mix of the dispatch workload. Equal subscriptions
// share a query before they reach the index, so a district has one route view, offer list and roster
// per truck and one board per depot. Its other queries are personalized boards of the hub, which
// all share the hub's intervals.
type dispatchShape struct{ queryCount int }

func makeID(district, number uint64) uint64 { return district<<20 | number }

func (dispatchShape) emitReadSet(g *generator, query queryVersion, emit func(kv.Span)) {
	district, number := uint64(query.id/queriesPerDistrict), uint64(query.id%queriesPerDistrict)
	emitRow := func(index byte, number uint64) { emit(g.makePoint(g.makeKey(index, makeID(district, number)))) }
	// A new subscription reads other rows than the one that it replaces.
	draw := func(row uint64) uint64 { return g.hash(uint64(query.id)<<32|uint64(query.generation), row) }
	subject, revision := makeID(district, number/3), uint64(query.revision)
	var suffix [16]byte
	switch {
	case number >= 3*truckCount:
		depot := number - 3*truckCount
		if depot >= depotCount {
			emitRow(drivers, depot)
			district, depot, revision = hubDistrict, 0, 0
		}
		emit(g.makeRange(g.makeKey(loadsByDepot, makeID(district, depot)), appendNumber(suffix[:0], revision), nil))
		for row := range uint64(24) {
			load := depot*loadsPerDepot + (revision+row)%loadsPerDepot
			emitRow(loads, load)
			emitRow(shippers, load%shipperCount)
		}
	case number%3 == 0:
		emitRow(trucks, number/3)
		emit(g.makeRange(g.makeKey(checkpoints, subject), appendNumber(suffix[:0], revision), nil))
		emit(g.makeRange(g.makeKey(stopsByTruck, subject), nil, appendNumber(suffix[:0], 24)))
		for row := range uint64(24) {
			emitRow(stops, number/3*256+(uint64(query.generation)*24+row)%256)
			emitRow(facilities, draw(row)%facilityCount)
		}
	case number%3 == 1:
		emit(g.makeRange(g.makeKey(offers, subject), nil, nil))
		for row := range uint64(24) {
			load := draw(row) % (depotCount * loadsPerDepot)
			emitRow(loads, load)
			emitRow(shippers, load%shipperCount)
		}
	default:
		emitRow(teams, number/3)
		for row := range uint64(50) {
			emitRow(trucks, draw(row)%truckCount)
		}
	}
}

func (s dispatchShape) emitCommit(g *generator, versions []queryVersion, emit func(key []byte)) uint32 {
	queryID := g.random.IntN(s.queryCount)
	district := uint64(queryID / queriesPerDistrict)
	truck := uint64(queryID % queriesPerDistrict % (3 * truckCount) / 3)
	routeView := versions[district*queriesPerDistrict+3*truck]
	subject := makeID(district, truck)
	switch choice := g.random.IntN(500); {
	case choice < 450: // recordCheckpoint
		emit(appendNumber(g.makeKey(checkpoints, subject), uint64(routeView.revision)+1))
	case choice < 480: // setStatus
		emit(g.makeKey(trucks, subject))
	case choice < 492: // completeStop
		emit(g.makeKey(stops, makeID(district, truck*256+uint64(routeView.generation)*24%256)))
		emit(appendNumber(g.makeKey(stopsByTruck, subject), 0))
		emit(appendNumber(g.makeKey(stopsByTruck, subject), 25))
	default: // a claim or a post; one in 250,000 commits is on the hub
		depot := uint64(g.pickSkewed(depotCount))
		if g.random.IntN(4000) == 0 {
			district, depot = hubDistrict, 0
		}
		load := makeID(district, depot*loadsPerDepot+g.random.Uint64N(24))
		emit(g.makeKey(loads, load))
		emit(appendID(appendNumber(g.makeKey(loadsByDepot, makeID(district, depot)), 1<<40), load))
		emit(appendID(g.makeKey(bookings, subject), load))
	}
	return routeView.id
}
