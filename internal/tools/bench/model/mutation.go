package model

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	routePeriodSeconds = 7 * 24 * 60 * 60
	pruneBatchSize     = 1000
)

// Effect is what a mutation returns and does.
type Effect struct {
	Reply     any
	HasThrown bool
	HasWrites bool
	// Touched lists, once each, the queries that read something which the mutation wrote. A
	// PersonalBoard is represented by its LoadBoard; see GetTouchKey.
	Touched []workload.Query
}

// GetTouchKey returns the query that stands for query in Effect.Touched.
func (m *Model) GetTouchKey(query workload.Query) workload.Query {
	if query.Kind == workload.PersonalBoard {
		return m.makeQuery(workload.LoadBoard, m.district.GetDepotID(0))
	}
	return query
}

// Apply runs the mutation whose arguments are given, as Fleet.GetMutationArguments returns them.
func (m *Model) Apply(arguments any) Effect {
	switch arguments := arguments.(type) {
	case workload.Checkpoint:
		return m.recordCheckpoint(arguments)
	case workload.PruneArguments:
		return m.pruneCheckpoints(arguments)
	case workload.StatusArguments:
		return m.setStatus(arguments)
	case workload.StopArguments:
		return m.completeStop(arguments)
	case workload.ClaimArguments:
		return m.claimLoad(arguments)
	case workload.Posting:
		return m.postLoad(arguments)
	case workload.QueueEntry:
		return m.joinQueue(arguments)
	case workload.LeaveArguments:
		return m.leaveQueue(arguments)
	case workload.NoticeArguments:
		depot := m.depots[arguments.Depot]
		previous := depot.Notice
		depot.Notice = arguments.Notice
		return makeWrite(previous, m.makeQuery(workload.LoadBoard, depot.ID))
	default:
		panic(fmt.Sprintf("arguments have the unknown type %T", arguments))
	}
}

func makeWrite(reply any, touched ...workload.Query) Effect {
	return Effect{Reply: reply, HasWrites: true, Touched: touched}
}

func (m *Model) makeQuery(kind workload.QueryKind, subject string) workload.Query {
	return workload.Query{Kind: kind, District: m.district.GetIndex(), Subject: subject}
}

func (m *Model) touch(effect *Effect, condition bool, kind workload.QueryKind, subjects ...string) {
	if condition {
		for _, subject := range subjects {
			effect.Touched = append(effect.Touched, m.makeQuery(kind, subject))
		}
	}
}

func (m *Model) recordCheckpoint(row workload.Checkpoint) Effect {
	truck := m.getTruck(row.Truck)
	if _, exists := slices.BinarySearch(truck.checkpointTimes, row.RecordedAt); exists {
		return Effect{HasThrown: true}
	}
	isNewest := insertSorted(&truck.checkpointTimes, row.RecordedAt, cmp.Compare) == len(truck.checkpointTimes)-1
	if isNewest {
		truck.position = &position{RecordedAt: row.RecordedAt, Latitude: row.Latitude, Longitude: row.Longitude, Speed: row.Speed}
	}
	m.scheduleExpiry(row)
	effect := makeWrite(nil)
	m.touch(&effect, isNewest, workload.RouteView, row.Truck)
	m.touch(&effect, row.RecordedAt >= workload.StartTime, workload.TruckHistory, row.Truck)
	return effect
}

func (m *Model) pruneCheckpoints(arguments workload.PruneArguments) Effect {
	truck := m.getTruck(arguments.Truck)
	count, _ := slices.BinarySearch(truck.checkpointTimes, arguments.Before)
	if count = min(count, pruneBatchSize); count == 0 {
		return Effect{Reply: 0}
	}
	effect := makeWrite(count)
	m.touch(&effect, truck.checkpointTimes[count-1] >= workload.StartTime, workload.TruckHistory, arguments.Truck)
	if truck.checkpointTimes = truck.checkpointTimes[count:]; len(truck.checkpointTimes) == 0 {
		truck.position = nil
		m.touch(&effect, true, workload.RouteView, arguments.Truck)
	}
	return effect
}

func (m *Model) setStatus(arguments workload.StatusArguments) Effect {
	truck := m.trucks[arguments.Truck]
	truck.Status = arguments.Status
	truck.StatusChangeCount++
	effect := makeWrite(truck.StatusChangeCount,
		m.makeQuery(workload.RouteView, truck.ID), m.makeQuery(workload.TruckHistory, truck.ID))
	m.touch(&effect, true, workload.FleetRoster, truck.teams...)
	return effect
}

func (m *Model) completeStop(arguments workload.StopArguments) Effect {
	truck := m.trucks[arguments.Truck]
	stop := truck.stops[0]
	stop.ArriveBy += routePeriodSeconds
	truck.stops = slices.Delete(truck.stops, 0, 1)
	insertSorted(&truck.stops, stop, compareStops)
	return makeWrite(stop.ID, m.makeQuery(workload.RouteView, truck.ID))
}

func (m *Model) claimLoad(arguments workload.ClaimArguments) Effect {
	load, truck := m.loads[arguments.Load], m.getTruck(arguments.Truck)
	if load == nil || load.State != "open" {
		return Effect{Reply: "unavailable"}
	}
	for _, booking := range truck.bookings {
		if max(booking.PickupAt, load.PickupAt) < min(booking.DeliverBy, load.DeliverBy) {
			return Effect{Reply: "truck_booked"}
		}
	}
	truck.bookings[load.ID] = workload.Booking{PickupAt: load.PickupAt, DeliverBy: load.DeliverBy}
	load.State, load.Truck = "claimed", arguments.Truck
	effect := makeWrite("claimed", m.makeQuery(workload.TruckHistory, arguments.Truck))
	m.touch(&effect, m.removeOpenLoad(load), workload.LoadBoard, load.Depot)
	m.touch(&effect, true, workload.DriverOffers, m.offeredDrivers[load.ID]...)
	return effect
}

// removeOpenLoad reports whether the load was on its board.
func (m *Model) removeOpenLoad(load *workload.Load) bool {
	index := removeFirst(&m.depots[load.Depot].openLoads, func(other *workload.Load) bool { return other == load })
	return index < workload.BoardLength
}

func (m *Model) postLoad(posting workload.Posting) Effect {
	effect := makeWrite(map[string]any{"releasedTruck": nil})
	wasOnBoard := false
	switch previous := m.loads[posting.ID]; {
	case previous == nil:
	case previous.State == "open":
		wasOnBoard = m.removeOpenLoad(previous)
	default:
		delete(m.trucks[previous.Truck].bookings, previous.ID)
		effect = makeWrite(map[string]any{"releasedTruck": previous.Truck}, m.makeQuery(workload.TruckHistory, previous.Truck))
	}
	load := &workload.Load{Posting: posting, State: "open"}
	m.loads[load.ID] = load
	isOnBoard := insertSorted(&m.depots[load.Depot].openLoads, load, compareLoads) < workload.BoardLength
	m.touch(&effect, wasOnBoard || isOnBoard, workload.LoadBoard, load.Depot)
	m.touch(&effect, true, workload.DriverOffers, m.offeredDrivers[load.ID]...)
	return effect
}

func (m *Model) joinQueue(entry workload.QueueEntry) Effect {
	if m.queuedAt[entry.Driver] != "" {
		return Effect{Reply: false}
	}
	m.queuedAt[entry.Driver] = entry.Depot
	index := insertSorted(&m.depots[entry.Depot].queue, entry, compareQueueEntries)
	effect := makeWrite(true)
	m.touch(&effect, index < workload.BoardLength, workload.DepotQueue, entry.Depot)
	return effect
}

func (m *Model) leaveQueue(arguments workload.LeaveArguments) Effect {
	depot := m.queuedAt[arguments.Driver]
	if depot == "" {
		return Effect{Reply: false}
	}
	delete(m.queuedAt, arguments.Driver)
	index := removeFirst(&m.depots[depot].queue, func(entry workload.QueueEntry) bool { return entry.Driver == arguments.Driver })
	effect := makeWrite(true)
	m.touch(&effect, index < workload.BoardLength, workload.DepotQueue, depot)
	return effect
}
