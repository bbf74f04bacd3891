package catalog

import (
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// exactHistory says from when each mutation has its versions at its own timestamp. Below clusterversion.GroupVersions a group has them
// all at its last, so a read at a timestamp inside it would omit acknowledged mutations.
//
// Servers learn of that cluster version at different times, so an upgraded cluster takes two catalog versions. The first sets
// HasGroupVersions. The second is proposed once the first is active, and so no such group has a timestamp above it.
type exactHistory struct {
	// HasGroupVersions keeps a server from using the record until it knows of clusterversion.GroupVersions.
	HasGroupVersions bool         `json:"hasGroupVersions,omitzero"`
	ExactStartTime   kv.Timestamp `json:"exactStartTime,omitzero"` // 0 while there is none
}

// advanceHistory returns the exactHistory of version, which succeeds base.
func (c *Catalog) advanceHistory(base *program, version uint64) exactHistory {
	next := base.record.exactHistory
	switch {
	case next.ExactStartTime != 0 || c.Store.GetClusterVersion() < clusterversion.GroupVersions:
	case next.HasGroupVersions:
		next.ExactStartTime = version
	case base.version == 0: // no table has existed
		next = exactHistory{HasGroupVersions: true, ExactStartTime: 1}
	default:
		next.HasGroupVersions = true
	}
	return next
}

func (h exactHistory) checkClusterVersion(current clusterversion.Version) error {
	if h.HasGroupVersions && current < clusterversion.GroupVersions {
		return function.NewError(errorcode.Unavailable, "the catalog needs cluster version %d, and this server knows only of version %d", clusterversion.GroupVersions, current)
	}
	return nil
}

// ReadExactStartTime returns the timestamp from which reads of the past are exact. It fails unless the fresh stamp at is above that.
func ReadExactStartTime(store kv.Store, at kv.Stamp) (kv.Timestamp, error) {
	if current := store.GetClusterVersion(); current < clusterversion.GroupVersions {
		return 0, newRefusal("reading past versions needs cluster version %d, and the cluster has version %d; finish its upgrade first", clusterversion.GroupVersions, current)
	}
	stored, err := readRecord(store, at)
	if err != nil {
		return 0, err
	}
	if stored.ExactStartTime == 0 && at.CatalogVersion != 0 {
		return 0, function.NewError(errorcode.Unavailable, "past versions cannot be read until a server has recorded the upgrade of the catalog, which takes it a few seconds")
	}
	return stored.ExactStartTime, nil
}
