package region

import (
	"slices"

	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/wire"
)

// maxGarbageHoldCount bounds the backups and exports that run at once.
const maxGarbageHoldCount = 256

// ApplySystem applies a request to the system region, and returns the value of its wire.Done.
func (s *State) ApplySystem(request *wire.SystemRequest) (uint64, *wire.Failure) {
	next := s.System.CloneVT()
	var value uint64
	switch change := request.Change.(type) {
	case *wire.SystemRequest_RaiseCeiling:
		next.Ceiling = max(next.Ceiling, change.RaiseCeiling)
	case *wire.SystemRequest_SkipToTimestamp:
		next.Ceiling = max(next.Ceiling, change.SkipToTimestamp)
		next.SkippedTo = max(next.SkippedTo, change.SkipToTimestamp)
	case *wire.SystemRequest_AllocateRegionIds:
		value = next.NextRegionId
		next.NextRegionId += uint64(change.AllocateRegionIds)
	case *wire.SystemRequest_ActivateCatalog:
		activation := change.ActivateCatalog
		if next.CatalogVersion != activation.GetExpectedVersion() && next.CatalogVersion != activation.GetVersion() {
			return 0, wire.NewFailure(wire.Failure_CATALOG_CHANGED, "catalog version is %d, not %d", next.CatalogVersion, activation.GetExpectedVersion())
		}
		next.CatalogVersion = activation.GetVersion()
	default:
		if failure := changeClusterInfo(next, request); failure != nil {
			return 0, failure
		}
		next.Version++
	}
	s.saveSystem(next)
	return value, nil
}

func (s *State) saveSystem(system *wire.SystemState) {
	s.System = system
	s.disk.Put(keys.GetState(s.Region.Id, keys.SystemState), system)
}

// changeClusterInfo applies the requests whose effect every process learns through wire.ClusterInfo.
func changeClusterInfo(system *wire.SystemState, request *wire.SystemRequest) *wire.Failure {
	findStore := func(id uint64) int {
		return slices.IndexFunc(system.Stores, func(store *wire.StoreRecord) bool { return store.Id == id })
	}
	switch change := request.Change.(type) {
	case *wire.SystemRequest_MarkFormed:
		system.IsFormed = true
	case *wire.SystemRequest_Join:
		joined := change.Join.CloneVT()
		for _, store := range system.Stores {
			if store.Id != joined.Id && store.Address == joined.Address {
				store.State = wire.StoreRecord_REPLACED
			}
		}
		index := findStore(joined.Id)
		if index < 0 {
			system.Stores = append(system.Stores, joined)
			break
		}
		if state := system.Stores[index].State; state != wire.StoreRecord_REPLACED {
			joined.State = state
		}
		system.Stores[index] = joined
	case *wire.SystemRequest_SetStoreState:
		index := findStore(change.SetStoreState.GetId())
		if index < 0 {
			return wire.NewFailure(wire.Failure_INVALID, "the cluster has no store %016x", change.SetStoreState.GetId())
		}
		system.Stores[index].State = change.SetStoreState.GetState()
	case *wire.SystemRequest_HoldGarbage:
		system.GarbageHolds = slices.DeleteFunc(system.GarbageHolds, func(hold *wire.GarbageHold) bool {
			return hold.Id == change.HoldGarbage.GetId() || hold.Expiry < system.Ceiling
		})
		if len(system.GarbageHolds) >= maxGarbageHoldCount {
			return wire.NewFailure(wire.Failure_OVERLOADED, "the limit of %d garbage holds is reached", maxGarbageHoldCount)
		}
		system.GarbageHolds = append(system.GarbageHolds, change.HoldGarbage)
	default:
		return wire.NewFailure(wire.Failure_INVALID, "the system request names no change")
	}
	return nil
}
