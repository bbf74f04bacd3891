package workload

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// KeyRange is the entries of one index whose leading id is in [Start, End).
type KeyRange struct {
	Index      string // "table" for the primary index, or "table.index"
	Start, End string
}

// afterEveryID is greater than every id, and than every suffix of one.
const afterEveryID = "~"

// SplitIndexName returns the table and the index of r. The index is empty for the primary one.
func (r KeyRange) SplitIndexName() (table, index string) {
	table, index, _ = strings.Cut(r.Index, ".")
	return table, index
}

func makePrefixRange(index, prefix string) KeyRange {
	return KeyRange{Index: index, Start: prefix, End: prefix + afterEveryID}
}

// ListPartitions returns the ranges that each start as one region: 80 for each district, and one
// for each index that holds rows of the hub. The ranges of an index are adjacent.
func (f Fleet) ListPartitions() []KeyRange {
	layout := []struct {
		index                string
		regionCount, idCount int
		getID                func(District, int) string
		hasHubRows           bool
	}{
		{"checkpoints", 40, TruckCount, District.GetTruckID, false},
		{"stops", 8, TruckCount, District.GetTruckID, false},
		{"stops.by_truck", 4, TruckCount, District.GetTruckID, false},
		{"offers", 8, TruckCount, District.GetDriverID, false},
		{"trucks", 4, TruckCount, District.GetTruckID, false},
		{"teams", 2, TruckCount, District.getTeamID, false},
		{"drivers", 2, TruckCount, District.GetDriverID, true},
		{"loads", 4, DepotCount, District.GetDepotID, true},
		{"loads.by_depot", 2, DepotCount, District.GetDepotID, true},
		{"bookings", 1, TruckCount, District.GetTruckID, true},
		{"queueEntries", 1, TruckCount, District.GetDriverID, false},
		{"queueEntries.by_depot", 1, DepotCount, District.GetDepotID, false},
		{"depots", 1, DepotCount, District.GetDepotID, true},
		{"facilities", 1, FacilityCount, District.getFacilityID, false},
		{"shippers", 1, ShipperCount, District.getShipperID, true},
	}
	var partitions []KeyRange
	for _, entry := range layout {
		var starts []string
		for _, district := range f.ListDistricts() {
			if !district.IsHub() || entry.hasHubRows {
				starts = append(starts, district.prefix)
			}
			for region := 1; region < entry.regionCount && !district.IsHub(); region++ {
				starts = append(starts, entry.getID(district, region*entry.idCount/entry.regionCount))
			}
		}
		ends := append(slices.Clone(starts[1:]), f.IDPrefix+afterEveryID)
		for position, start := range starts {
			partitions = append(partitions, KeyRange{Index: entry.index, Start: start, End: ends[position]})
		}
	}
	return partitions
}

// ListReadRanges returns ranges that cover whatever query may read in any state of the data.
func (f Fleet) ListReadRanges(query Query) []KeyRange {
	district := f.GetDistrict(query.District)
	own := func(index string) KeyRange { return makePrefixRange(index, query.Subject) }
	all := func(index string) KeyRange { return makePrefixRange(index, district.prefix) }
	switch query.Kind {
	case RouteView:
		return []KeyRange{own("trucks"), own("checkpoints"), own("stops"), own("stops.by_truck"), all("facilities")}
	case LoadBoard:
		return []KeyRange{own("depots"), own("loads"), own("loads.by_depot"), all("shippers")}
	case PersonalBoard:
		return append(f.ListReadRanges(district.makeQuery(LoadBoard, 0)), own("drivers"))
	case DepotQueue:
		return []KeyRange{own("queueEntries.by_depot"), all("queueEntries"), all("drivers")}
	case DriverOffers:
		return []KeyRange{own("offers"), all("loads"), all("shippers")}
	case FleetRoster:
		return []KeyRange{own("teams"), all("trucks")}
	default:
		return []KeyRange{own("trucks"), own("checkpoints"), own("bookings")}
	}
}

// ListWriteRanges returns ranges that cover whatever mutation may write in any state of the data.
func (f Fleet) ListWriteRanges(mutation Mutation) []KeyRange {
	d := f.GetDistrict(int(mutation.District))
	subject, object := int(mutation.Subject), int(mutation.Object)
	switch mutation.Kind {
	case SetStatus:
		return []KeyRange{makePrefixRange("trucks", d.GetTruckID(subject))}
	case CompleteStop:
		return []KeyRange{makePrefixRange("stops", d.GetTruckID(subject)), makePrefixRange("stops.by_truck", d.GetTruckID(subject))}
	case ClaimLoad, PostLoad:
		return []KeyRange{
			makePrefixRange("loads", d.getLoadID(object)),
			makePrefixRange("loads.by_depot", d.GetDepotID(d.getLoadDepot(object))),
			makePrefixRange("bookings", d.prefix),
		}
	case JoinQueue, LeaveQueue:
		return []KeyRange{makePrefixRange("queueEntries", d.GetDriverID(subject)), makePrefixRange("queueEntries.by_depot", d.prefix)}
	case SetNotice:
		return []KeyRange{makePrefixRange("depots", d.GetDepotID(object))}
	default:
		return []KeyRange{makePrefixRange("checkpoints", d.GetTruckID(subject))}
	}
}

// KeyRangeSet is a union of ranges, sorted and disjoint.
type KeyRangeSet []KeyRange

// NewKeyRangeSet returns the union of ranges. It reorders its argument.
func NewKeyRangeSet(ranges []KeyRange) KeyRangeSet {
	slices.SortFunc(ranges, func(a, b KeyRange) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Start, b.Start))
	})
	var set KeyRangeSet
	for _, next := range ranges {
		if last := len(set) - 1; last >= 0 && set[last].Index == next.Index && next.Start <= set[last].End {
			set[last].End = max(set[last].End, next.End)
		} else {
			set = append(set, next)
		}
	}
	return set
}

// Overlaps reports whether the set shares a key with r.
func (s KeyRangeSet) Overlaps(r KeyRange) bool {
	position := sort.Search(len(s), func(index int) bool {
		return s[index].Index > r.Index || s[index].Index == r.Index && s[index].End > r.Start
	})
	return position < len(s) && s[position].Index == r.Index && s[position].Start < r.End
}
