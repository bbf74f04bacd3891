package region

import (
	"slices"

	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/format"
)

const replacedState = int32(wire.StoreRecord_REPLACED)

// ApplySystem applies a request to the system region.
func (s *State) ApplySystem(request *format.SystemChange) *wire.Failure {
	next := s.System.CloneVT()
	switch change := request.Change.(type) {
	case *format.SystemChange_RaiseCeiling:
		if request.OracleTermId != 0 {
			keptTerms := next.OracleTerms[max(0, len(next.OracleTerms)+1-wire.MaxOracleTermCount):]
			next.OracleTerms = append(keptTerms, &format.OracleTerm{Id: request.OracleTermId, Floor: next.Ceiling})
			next.Version++
		}
		next.Ceiling = max(next.Ceiling, change.RaiseCeiling)
	case *format.SystemChange_SkipToTimestamp:
		next.Ceiling = max(next.Ceiling, change.SkipToTimestamp)
		next.SkippedTo = max(next.SkippedTo, change.SkipToTimestamp)
	case *format.SystemChange_AllocateRegionIds:
		next.NextRegionId += uint64(change.AllocateRegionIds)
	case *format.SystemChange_ActivateCatalog:
		activation := change.ActivateCatalog
		if next.CatalogVersion != activation.GetExpectedVersion() && next.CatalogVersion != activation.GetVersion() {
			return wire.NewFailure(wire.Failure_CATALOG_CHANGED, "catalog version is %d, not %d", next.CatalogVersion, activation.GetExpectedVersion())
		}
		if next.RetainedTimestamp != activation.GetRetainedTimestamp() {
			next.Version++
		}
		next.CatalogVersion, next.RetainedTimestamp = activation.GetVersion(), activation.GetRetainedTimestamp()
	default:
		if failure := changeClusterInfo(next, request); failure != nil {
			return failure
		}
		if next.Version++; request.MaxLegacyRequestMillis != nil {
			s.Applied.MaxLegacyRequestMillis = min(s.Applied.MaxLegacyRequestMillis, *request.MaxLegacyRequestMillis)
		}
	}
	s.System = next
	return nil
}

// NewClusterInfo describes the cluster on behalf of the system region's leader.
func (s *State) NewClusterInfo(term uint64, leaderAddress string) *wire.ClusterInfo {
	system := s.System
	info := &format.ClusterInfo{
		ClusterId: system.ClusterId, SystemTerm: term, Version: s.GetClusterInfoVersion(), SystemLeaderAddress: leaderAddress,
		SystemRegion: format.NewRegion(s.Region), Stores: system.Stores, ReplicationFactor: system.ReplicationFactor,
		IsFormed: system.IsFormed, SnapshotProtections: listProtections(system), MaxLegacyRequestMillis: s.Applied.MaxLegacyRequestMillis,
		ActiveVersion: system.ActiveVersion, RequiredVersion: system.RequiredVersion, IsClockGuarded: system.IsClockGuarded,
		OracleTerms: system.OracleTerms,
	}
	return info.ToWire()
}

// GetClusterInfoVersion returns a number that rises with every change that NewClusterInfo shows.
func (s *State) GetClusterInfoVersion() uint64 { return s.System.Version + s.Region.Generation }

// FindAssignedState returns the last state of storeID other than REPLACED. isFound is false for an unknown store, and for one
// whose replacement an earlier release applied.
func (s *State) FindAssignedState(storeID uint64) (state int32, isFound bool) {
	for _, store := range s.System.Stores {
		switch {
		case store.Id != storeID:
		case store.State == replacedState:
			return store.GetStateBeforeReplacement(), store.StateBeforeReplacement != nil
		default:
			return store.State, true
		}
	}
	return 0, false
}

// changeClusterInfo applies the requests whose effect every process learns through wire.ClusterInfo.
func changeClusterInfo(system *format.SystemState, request *format.SystemChange) *wire.Failure {
	findStore := func(id uint64) int {
		return slices.IndexFunc(system.Stores, func(store *format.StoreRecord) bool { return store.Id == id })
	}
	switch change := request.Change.(type) {
	case *format.SystemChange_GuardClock:
		system.IsClockGuarded = true
	case *format.SystemChange_MarkFormed:
		system.IsFormed = true
	case *format.SystemChange_RequireVersion:
		system.RequiredVersion = max(system.RequiredVersion, change.RequireVersion)
	case *format.SystemChange_ActivateVersion:
		system.RequiredVersion = max(system.RequiredVersion, change.ActivateVersion) // an older binary may have skipped RequireVersion
		system.ActiveVersion = max(system.ActiveVersion, change.ActivateVersion)
	case *format.SystemChange_Join:
		joined := change.Join.CloneVT()
		for _, store := range system.Stores {
			if store.Id != joined.Id && store.Address == joined.Address && store.State != replacedState {
				previousState := store.State
				store.State, store.StateBeforeReplacement = replacedState, &previousState
			}
		}
		index := findStore(joined.Id)
		if index < 0 {
			system.Stores = append(system.Stores, joined)
			break
		}
		if state := system.Stores[index].State; state != replacedState {
			joined.State = state
		}
		system.Stores[index] = joined
	case *format.SystemChange_SetStoreState:
		index := findStore(change.SetStoreState.GetId())
		if index < 0 {
			return wire.NewFailure(wire.Failure_INVALID, "the cluster has no store %016x", change.SetStoreState.GetId())
		}
		system.Stores[index].State = change.SetStoreState.GetState()
	case *format.SystemChange_ProtectSnapshot:
		return setSnapshotProtection(system, change.ProtectSnapshot)
	default:
		return wire.NewFailure(wire.Failure_INVALID, "the system request names no change")
	}
	return nil
}
