package workload

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"strings"
)

// QueryKind identifies a query function.
type QueryKind uint8

// The query functions. The subject of each is in its comment.
const (
	RouteView     QueryKind = iota // truck
	LoadBoard                      // depot
	DepotQueue                     // depot
	DriverOffers                   // driver
	FleetRoster                    // team
	PersonalBoard                  // driver; the depot is the district's first
	TruckHistory                   // truck; only audits call it
)

var queryFunctions = [...]string{
	RouteView:     "routes:routeView",
	LoadBoard:     "loads:loadBoard",
	DepotQueue:    "depots:depotQueue",
	DriverOffers:  "loads:driverOffers",
	FleetRoster:   "fleet:fleetRoster",
	PersonalBoard: "loads:personalBoard",
	TruckHistory:  "fleet:truckHistory",
}

// Query is a query function with its arguments.
type Query struct {
	Kind     QueryKind
	District int
	Subject  string // an id
	// IsComposed selects the variant of PersonalBoard that reads the board through a subquery.
	IsComposed bool
}

// GetFunction returns the name of the query's function.
func (q Query) GetFunction() string {
	if q.IsComposed {
		return "loads:composedBoard"
	}
	return queryFunctions[q.Kind]
}

func (q Query) String() string { return fmt.Sprintf("%s(%s)", q.GetFunction(), q.Subject) }

// IsComputed reports whether the result of query has a computed summary.
func (f Fleet) IsComputed(query Query) bool {
	return f.HasComputedQueries && query.Kind != TruckHistory && !query.IsComposed
}

// GetQueryFunction returns the name of the function that the fleet's users call for query.
func (f Fleet) GetQueryFunction(query Query) string {
	if !f.IsComputed(query) {
		return query.GetFunction()
	}
	_, export, _ := strings.Cut(query.GetFunction(), ":")
	return "computed:" + export
}

// GetQueryArguments returns the arguments with which caller subscribes to query.
func (f Fleet) GetQueryArguments(query Query, caller Identity) map[string]any {
	arguments := map[string]any{}
	switch query.Kind {
	case RouteView:
		arguments["truck"] = query.Subject
	case TruckHistory:
		arguments["truck"], arguments["since"] = query.Subject, StartTime
	case LoadBoard, DepotQueue:
		arguments["depot"] = query.Subject
	case FleetRoster:
		arguments["team"] = query.Subject
	case PersonalBoard:
		arguments["depot"] = f.GetDistrict(query.District).GetDepotID(0)
		fallthrough
	case DriverOffers:
		if caller.Subject != query.Subject {
			arguments["driver"] = query.Subject
		}
	}
	return arguments
}

// ListQueries returns every distinct query of the district but its personal boards. Together they
// read all rows that traffic changes.
func (d District) ListQueries() []Query {
	var queries []Query
	for depot := range d.GetDepotCount() {
		queries = append(queries, d.makeQuery(LoadBoard, depot), d.makeQuery(DepotQueue, depot))
	}
	if !d.IsHub() {
		for index := range TruckCount {
			for _, kind := range []QueryKind{RouteView, DriverOffers, FleetRoster, TruckHistory} {
				queries = append(queries, d.makeQuery(kind, index))
			}
		}
	}
	return queries
}

func (d District) makeQuery(kind QueryKind, index int) Query {
	query := Query{Kind: kind, District: d.index}
	switch kind {
	case RouteView, TruckHistory:
		query.Subject = d.GetTruckID(index)
	case LoadBoard, DepotQueue:
		query.Subject = d.GetDepotID(index)
	case DriverOffers, PersonalBoard:
		query.Subject = d.GetDriverID(index)
	case FleetRoster:
		query.Subject = d.getTeamID(index)
	}
	return query
}

// zipfBounds holds the cumulative weights of Zipf(1.0), which rand.Zipf cannot generate.
var zipfBounds = func() (bounds [DepotCount]float64) {
	sum := 0.0
	for rank := range bounds {
		sum += 1 / float64(rank+1)
		bounds[rank] = sum
	}
	return bounds
}()

func (d District) pickDepot(random *rand.Rand) int {
	bounds := zipfBounds[:d.GetDepotCount()]
	return sort.SearchFloat64s(bounds, random.Float64()*bounds[len(bounds)-1])
}
