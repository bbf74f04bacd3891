package model

import (
	"fmt"
	"slices"

	"github.com/readset/readset/internal/tools/bench/workload"
)

// The results of the queries, as they are encoded in JSON.
type (
	route struct {
		Plate    string      `json:"plate"`
		Status   string      `json:"status"`
		Position *position   `json:"position"`
		Stops    []routeStop `json:"stops"`
	}
	position struct {
		RecordedAt int64   `json:"recordedAt"`
		Latitude   float64 `json:"latitude"`
		Longitude  float64 `json:"longitude"`
		Speed      int     `json:"speed"`
	}
	routeStop struct {
		ID       string `json:"id"`
		ArriveBy int64  `json:"arriveBy"`
		Facility string `json:"facility"`
		City     string `json:"city"`
	}
	board struct {
		Name   string      `json:"name"`
		City   string      `json:"city"`
		Notice string      `json:"notice"`
		Loads  []boardLoad `json:"loads"`
	}
	boardLoad struct {
		ID            string  `json:"id"`
		Destination   string  `json:"destination"`
		Rate          int     `json:"rate"`
		PickupAt      int64   `json:"pickupAt"`
		DeliverBy     int64   `json:"deliverBy"`
		Shipper       string  `json:"shipper"`
		ShipperRating float64 `json:"shipperRating"`
	}
	queuedDriver struct {
		Driver    string `json:"driver"`
		Name      string `json:"name"`
		Phone     string `json:"phone"`
		ArrivedAt int64  `json:"arrivedAt"`
	}
	offeredLoad struct {
		Load        string `json:"load"`
		State       string `json:"state"`
		Destination string `json:"destination"`
		Pay         int    `json:"pay"`
		Shipper     string `json:"shipper"`
	}
	personalBoard struct {
		Driver string `json:"driver"`
		Truck  string `json:"truck"`
		Board  board  `json:"board"`
	}
	roster struct {
		Name   string        `json:"name"`
		Trucks []rosterTruck `json:"trucks"`
	}
	rosterTruck struct {
		ID     string `json:"id"`
		Status string `json:"status"`
	}
)

// Evaluate returns the result of query in the current state, for encoding as JSON, and the number
// of key intervals that the query reads: one for each range, and one for each row fetched by key.
func (m *Model) Evaluate(query workload.Query) (result any, intervalCount int) {
	result, intervalCount = m.evaluateCopied(query)
	if m.district.GetFleet().IsComputed(query) {
		result = addSummary(result)
	}
	return result, intervalCount
}

func (m *Model) evaluateCopied(query workload.Query) (result any, intervalCount int) {
	switch query.Kind {
	case workload.RouteView:
		return m.evaluateRoute(query.Subject)
	case workload.LoadBoard:
		return m.evaluateBoard(query.Subject)
	case workload.PersonalBoard:
		driver := m.drivers[query.Subject]
		board, intervalCount := m.evaluateBoard(m.district.GetDepotID(0))
		return personalBoard{Driver: driver.Name, Truck: driver.Truck, Board: board}, intervalCount + 1
	case workload.DepotQueue:
		return m.evaluateQueue(query.Subject)
	case workload.DriverOffers:
		return m.evaluateOffers(query.Subject)
	case workload.FleetRoster:
		team := m.teams[query.Subject]
		trucks := mapEach(team.Trucks, func(id string) rosterTruck { return rosterTruck{ID: id, Status: m.trucks[id].Status} })
		return roster{Name: team.Name, Trucks: trucks}, 1 + len(trucks)
	case workload.TruckHistory:
		truck := m.trucks[query.Subject]
		first, _ := slices.BinarySearch(truck.checkpointTimes, workload.StartTime)
		return map[string]any{
			"statusChangeCount": truck.StatusChangeCount,
			"bookedLoads":       listSortedKeys(truck.bookings),
			"checkpointTimes":   append([]int64{}, truck.checkpointTimes[first:]...),
		}, 3
	default:
		panic(fmt.Sprintf("query has the unknown kind %d", query.Kind))
	}
}

func (m *Model) evaluateRoute(id string) (route, int) {
	truck := m.trucks[id]
	stops := mapEach(truck.stops, func(stop workload.Stop) routeStop {
		facility := m.facilities[stop.Facility]
		return routeStop{ID: stop.ID, ArriveBy: stop.ArriveBy, Facility: facility.Name, City: facility.City}
	})
	return route{Plate: truck.Plate, Status: truck.Status, Position: truck.position, Stops: stops}, 3 + 2*len(stops)
}

func (m *Model) evaluateBoard(id string) (board, int) {
	depot := m.depots[id]
	shippers := map[string]bool{}
	loads := mapEach(takeBoardLength(depot.openLoads), func(load *workload.Load) boardLoad {
		shipper := m.shippers[load.Shipper]
		shippers[shipper.ID] = true
		return boardLoad{
			ID: load.ID, Destination: load.Destination, Rate: load.Rate, PickupAt: load.PickupAt, DeliverBy: load.DeliverBy,
			Shipper: shipper.Name, ShipperRating: shipper.Rating,
		}
	})
	return board{Name: depot.Name, City: depot.City, Notice: depot.Notice, Loads: loads}, 2 + len(loads) + len(shippers)
}

func (m *Model) evaluateQueue(id string) ([]queuedDriver, int) {
	drivers := mapEach(takeBoardLength(m.depots[id].queue), func(entry workload.QueueEntry) queuedDriver {
		driver := m.drivers[entry.Driver]
		return queuedDriver{Driver: driver.ID, Name: driver.Name, Phone: driver.Phone, ArrivedAt: entry.ArrivedAt}
	})
	return drivers, 1 + 2*len(drivers)
}

func (m *Model) evaluateOffers(driver string) ([]offeredLoad, int) {
	shippers := map[string]bool{}
	loads := mapEach(m.offers[driver], func(offer workload.Offer) offeredLoad {
		load := m.loads[offer.Load]
		shippers[load.Shipper] = true
		return offeredLoad{
			Load: load.ID, State: load.State, Destination: load.Destination, Pay: load.Rate + offer.Bonus,
			Shipper: m.shippers[load.Shipper].Name,
		}
	})
	return loads, 1 + len(loads) + len(shippers)
}

func takeBoardLength[T any](list []T) []T { return list[:min(len(list), workload.BoardLength)] }

// mapEach never returns nil, so an empty result is encoded as [].
func mapEach[T, R any](list []T, convert func(T) R) []R {
	converted := make([]R, len(list))
	for index, element := range list {
		converted[index] = convert(element)
	}
	return converted
}
