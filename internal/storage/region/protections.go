package region

import (
	"math"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

const (
	// maxSnapshotProtectionCount bounds the protections that keep their own id. As many merged protections may follow them.
	maxSnapshotProtectionCount = 256
	// mergedProtectionInterval is the range of timestamps that one merged protection covers.
	mergedProtectionInterval = kv.Timestamp(time.Minute / time.Microsecond)
)

// setSnapshotProtection replaces the protection with the id of protection.
//
// A change stream leaves its protection behind for an hour, so ended streams can fill the table. Further protections are then merged by
// their timestamps, which only keeps versions longer: the owner of a merged protection cannot end it before its expiry.
func setSnapshotProtection(system *format.SystemState, protection *format.SnapshotProtection) *wire.Failure {
	table := slices.DeleteFunc(system.SnapshotProtections, func(other *format.SnapshotProtection) bool {
		return other.Id == protection.GetId() || other.Expiry < system.Ceiling
	})
	switch {
	case len(table) < maxSnapshotProtectionCount:
		table = append(table, protection)
	case clusterversion.Decode(system.ActiveVersion) < clusterversion.SearchTerms:
		return newProtectionLimitFailure(maxSnapshotProtectionCount)
	case protection.GetExpiry() >= system.Ceiling:
		timestamp := protection.Timestamp - protection.Timestamp%mergedProtectionInterval
		merged := &format.SnapshotProtection{Id: ^timestamp, Timestamp: timestamp, Expiry: protection.Expiry}
		if index := slices.IndexFunc(table, func(other *format.SnapshotProtection) bool { return other.Id == merged.Id }); index >= 0 {
			merged.Expiry = max(merged.Expiry, table[index].Expiry)
			table = slices.Delete(table, index, index+1)
		}
		if table = append(table, merged); len(table) > 2*maxSnapshotProtectionCount {
			return newProtectionLimitFailure(2 * maxSnapshotProtectionCount)
		}
	}
	system.SnapshotProtections = table
	return nil
}

// listProtections returns the stored protections, and one without an expiry for the timestamp that the catalog version retains.
func listProtections(system *format.SystemState) []*format.SnapshotProtection {
	if system.RetainedTimestamp == 0 {
		return system.SnapshotProtections
	}
	return append(slices.Clip(system.SnapshotProtections), &format.SnapshotProtection{Timestamp: system.RetainedTimestamp, Expiry: math.MaxUint64})
}

func newProtectionLimitFailure(limit int) *wire.Failure {
	return wire.NewFailure(wire.Failure_OVERLOADED, "the limit of %d protected snapshots is reached", limit)
}
