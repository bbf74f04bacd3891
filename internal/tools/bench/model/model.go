// Package model is the reference model of the dispatch app: one district in memory, changed by one
// mutation at a time. It shares no code with the database or with the app's functions.
package model

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/readset/readset/internal/tools/bench/workload"
)

// Model is the state of one district.
type Model struct {
	district workload.District

	depots     map[string]*depot
	trucks     map[string]*truck
	loads      map[string]*workload.Load
	shippers   map[string]workload.Shipper
	facilities map[string]workload.Facility
	drivers    map[string]workload.Driver
	teams      map[string]workload.Team
	offers     map[string][]workload.Offer // by driver, in load order
	queuedAt   map[string]string           // depot by driver

	offeredDrivers map[string][]string // by load
	expiries       []expiry            // of the checkpoints, ascending
	hasInitialRows bool
}

type depot struct {
	workload.Depot
	openLoads []*workload.Load      // in board order
	queue     []workload.QueueEntry // in order of arrival
}

type truck struct {
	workload.Truck
	teams           []string
	stops           []workload.Stop // in order of arrival
	bookings        map[string]workload.Booking
	checkpointTimes []int64 // ascending
	position        *position
}

// New returns the district with its initial rows.
func New(district workload.District) *Model {
	m := &Model{
		district: district,
		depots:   map[string]*depot{}, trucks: map[string]*truck{}, loads: map[string]*workload.Load{},
		shippers: map[string]workload.Shipper{}, facilities: map[string]workload.Facility{},
		drivers: map[string]workload.Driver{}, teams: map[string]workload.Team{},
		offers: map[string][]workload.Offer{}, queuedAt: map[string]string{}, offeredDrivers: map[string][]string{},
	}
	for batch := range district.GenerateBatches() {
		for _, row := range batch.Rows {
			m.insertRow(row)
		}
	}
	slices.SortFunc(m.expiries, compareExpiries)
	m.hasInitialRows = true
	return m
}

func (m *Model) insertRow(row any) {
	switch row := row.(type) {
	case workload.Depot:
		m.depots[row.ID] = &depot{Depot: row}
	case workload.Shipper:
		m.shippers[row.ID] = row
	case workload.Facility:
		m.facilities[row.ID] = row
	case workload.Driver:
		m.drivers[row.ID] = row
	case workload.Truck:
		m.getTruck(row.ID).Truck = row
	case workload.Team:
		m.teams[row.ID] = row
		for _, id := range row.Trucks {
			m.getTruck(id).teams = append(m.getTruck(id).teams, row.ID)
		}
	case workload.Load:
		m.loads[row.ID] = &row
		if row.State == "open" {
			insertSorted(&m.depots[row.Depot].openLoads, &row, compareLoads)
		}
	case workload.Booking:
		m.getTruck(row.Truck).bookings[row.Load] = row
	case workload.Stop:
		insertSorted(&m.getTruck(row.Truck).stops, row, compareStops)
	case workload.Offer:
		offers := m.offers[row.Driver]
		insertSorted(&offers, row, func(a, b workload.Offer) int { return strings.Compare(a.Load, b.Load) })
		m.offers[row.Driver] = offers
		m.offeredDrivers[row.Load] = append(m.offeredDrivers[row.Load], row.Driver)
	case workload.QueueEntry:
		m.joinQueue(row)
	case workload.Checkpoint:
		m.recordCheckpoint(row)
	default:
		panic(fmt.Sprintf("row has the unknown type %T", row))
	}
}

// getTruck creates an entry on first use, since a booking needs no row in the table trucks.
func (m *Model) getTruck(id string) *truck {
	if m.trucks[id] == nil {
		m.trucks[id] = &truck{bookings: map[string]workload.Booking{}}
	}
	return m.trucks[id]
}

// compareLoads is the order of a board: the index by_depot, which ends with the id, reversed.
func compareLoads(a, b *workload.Load) int {
	return cmp.Or(cmp.Compare(b.Rate, a.Rate), strings.Compare(b.ID, a.ID))
}

func compareStops(a, b workload.Stop) int {
	return cmp.Or(cmp.Compare(a.ArriveBy, b.ArriveBy), strings.Compare(a.ID, b.ID))
}

func compareQueueEntries(a, b workload.QueueEntry) int {
	return cmp.Or(cmp.Compare(a.ArrivedAt, b.ArrivedAt), strings.Compare(a.Driver, b.Driver))
}

// insertSorted returns the index at which it inserted element.
func insertSorted[T any](list *[]T, element T, compare func(a, b T) int) int {
	index, _ := slices.BinarySearchFunc(*list, element, compare)
	*list = slices.Insert(*list, index, element)
	return index
}

// removeFirst returns the index of the element that it removed, which must exist.
func removeFirst[T any](list *[]T, matches func(T) bool) int {
	index := slices.IndexFunc(*list, matches)
	*list = slices.Delete(*list, index, index+1)
	return index
}

func listSortedKeys[V any](entries map[string]V) []string {
	return append([]string{}, slices.Sorted(maps.Keys(entries))...)
}
