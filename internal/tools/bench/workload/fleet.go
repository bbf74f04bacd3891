// Package workload defines the dispatch workload: its rows, users, queries and mutations. Everything
// but the dates of checkpoints that expire is a pure function of a seed, so separate processes agree on the data without exchanging it.
package workload

import (
	"fmt"
	"time"
)

// The size of one district.
const (
	TruckCount      = 3000 // each with one driver and one team that starts at it
	DispatcherCount = 400
	DepotCount      = 20
	FacilityCount   = 500
	ShipperCount    = 200

	OpenLoadsPerDepot    = 100
	ClaimedLoadsPerDepot = 5
	LoadsPerDepot        = OpenLoadsPerDepot + ClaimedLoadsPerDepot
	QueueEntriesPerDepot = 30
	StopsPerTruck        = 24
	OffersPerDriver      = 24
	TrucksPerTeam        = 50

	// BoardLength is the number of loads on a board and of drivers in a queue's result.
	BoardLength = 25
	// HubSubscriptionCount is the number of a district's drivers who watch the hub's board.
	HubSubscriptionCount = 2000
)

// StartTime is the app's time, in seconds, at which traffic starts. Preloaded checkpoints are older.
const StartTime = 1_800_000_000

// HubDistrict is the index of the district that holds only the hub depot, which all others watch.
const HubDistrict = -1

// Fleet determines all data of a run.
type Fleet struct {
	Seed uint64
	// IDPrefix starts every id, so that runs which share a cluster share no row.
	IDPrefix      string
	DistrictCount int
	// CheckpointsPerTruck is the length of each truck's preloaded history.
	CheckpointsPerTruck int
	// CheckpointLifetime, unless it is 0, makes checkpoints expire. They are then dated in milliseconds since the Unix epoch:
	// the preloaded ones just before PreloadMillis, and the others by the generator's clock.
	CheckpointLifetime time.Duration
	PreloadMillis      int64
	// HerdSize is the number of additional hub drivers, for subscribers of the hot write scenarios.
	HerdSize int
	// HasComputedQueries selects the queries that also compute with the fields that traffic changes.
	HasComputedQueries bool
}

// District generates the ids and rows of one district.
type District struct {
	fleet  Fleet
	index  int
	prefix string
}

// GetDistrict returns the district with the given index, which may be HubDistrict.
func (f Fleet) GetDistrict(index int) District {
	if index == HubDistrict {
		return District{fleet: f, index: index, prefix: f.IDPrefix + "hub-"}
	}
	return District{fleet: f, index: index, prefix: fmt.Sprintf("%s%03d-", f.IDPrefix, index)}
}

// ListDistricts returns every district in id order, which ends with the hub.
func (f Fleet) ListDistricts() []District {
	districts := make([]District, 0, f.DistrictCount+1)
	for index := range f.DistrictCount {
		districts = append(districts, f.GetDistrict(index))
	}
	return append(districts, f.GetDistrict(HubDistrict))
}

// GetFleet returns the fleet that d belongs to.
func (d District) GetFleet() Fleet { return d.fleet }

// IsHub reports whether d is the hub.
func (d District) IsHub() bool { return d.index == HubDistrict }

// GetIndex returns the argument of GetDistrict.
func (d District) GetIndex() int { return d.index }

// GetDepotCount returns the number of depots in d.
func (d District) GetDepotCount() int {
	if d.IsHub() {
		return 1
	}
	return DepotCount
}

// GetTruckID returns the id of the truck with the given index.
func (d District) GetTruckID(truck int) string { return fmt.Sprintf("%sT%04d", d.prefix, truck) }

// GetDriverID returns the id of the driver of the truck with the given index.
func (d District) GetDriverID(driver int) string { return fmt.Sprintf("%sU%06d", d.prefix, driver) }

// GetDepotID returns the id of a depot. Depot 0 is the busiest.
func (d District) GetDepotID(depot int) string { return fmt.Sprintf("%sD%02d", d.prefix, depot) }

func (d District) getTeamID(team int) string { return fmt.Sprintf("%sM%04d", d.prefix, team) }

func (d District) getFacilityID(facility int) string {
	return fmt.Sprintf("%sF%03d", d.prefix, facility)
}

func (d District) getShipperID(shipper int) string { return fmt.Sprintf("%sS%03d", d.prefix, shipper) }

// getLoadID returns the id of a load. An index past the district's loads names a probe load.
func (d District) getLoadID(load int) string {
	depot := d.getLoadDepot(load)
	return fmt.Sprintf("%s-L%03d", d.GetDepotID(depot), load-depot*LoadsPerDepot)
}

func (d District) getLoadDepot(load int) int { return min(load/LoadsPerDepot, d.getLastDepot()) }

func (d District) getLastDepot() int { return d.GetDepotCount() - 1 }

func (d District) getLoadCount() int { return d.GetDepotCount() * LoadsPerDepot }
