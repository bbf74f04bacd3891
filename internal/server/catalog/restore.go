package catalog

import (
	"github.com/readset/readset/internal/cluster/kv"
)

// HasUnfinishedDeploy reports whether the newest catalog version has a target. It reports false if storage does not answer.
func HasUnfinishedDeploy(store kv.Store) bool {
	at, err := store.GetFreshStamp(storageTimeout)
	if err != nil {
		return false
	}
	stored, err := readRecord(store, at)
	return err == nil && stored.Target != nil
}
