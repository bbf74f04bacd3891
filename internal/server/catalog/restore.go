package catalog

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
)

// hasRestoredTarget reports whether the target of stored came with a backup. Nobody was told that its deploy had succeeded, and the
// restore may be meant to discard it.
func (c *Catalog) hasRestoredTarget(stored *record, at kv.Stamp) (bool, error) {
	if stored.Target == nil {
		return false, nil
	}
	restored, err := keyspace.ReadRestoreRecord(c.Store, at, storageTimeout)
	return stored.Target.ID <= restored.BackupTimestamp, err
}

// HasUnfinishedDeploy reports whether the newest catalog version has a target. It reports false if storage does not answer.
func HasUnfinishedDeploy(store kv.Store) bool {
	at, err := store.GetFreshStamp(storageTimeout)
	if err != nil {
		return false
	}
	stored, err := readRecord(store, at)
	return err == nil && stored.Target != nil
}
