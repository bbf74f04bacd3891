package fold

import (
	"context"
	"errors"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/schema"
)

// FoldBacklog returns once each aggregate among indexes has no more deltas than one transaction folds. A bulk job calls it between
// its batches, since they run in parallel and would outpace the folds. It folds the deltas itself, and gives up after
// storageTimeout or at an error, which the next batch then meets too. indexes are from catalogVersion.
func (f *Folder) FoldBacklog(indexes []*schema.Index, catalogVersion uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), storageTimeout)
	defer cancel()
	for _, candidate := range indexes {
		kind, isAggregate := candidate.Kind.(*aggregate.Kind)
		if !isAggregate || !f.hasBacklog(kind) {
			continue
		}
		task := f.getTask(kind, catalogVersion)
		for hasMore := true; hasMore && ctx.Err() == nil; {
			var err error
			hasMore, err = task.maintainSlots(ctx, func() (kv.Stamp, error) { return f.config.Store.GetFreshStamp(storageTimeout) })
			hasMore = hasMore || errors.Is(err, errSuperseded)
		}
	}
}

// hasBacklog does not wait for a fold in progress. Under steady writes there always is one.
func (f *Folder) hasBacklog(kind *aggregate.Kind) bool {
	reader := indexTask{kind: kind, snapshot: f.config.Cache.NewSnapshot()}
	for slotIndex := range aggregate.SlotCount {
		if _, _, hasMore, _ := reader.listDeltas(f.config.Store.GetNewestStamp(), slotIndex); hasMore {
			return true
		}
	}
	return false
}

// getTask returns the task of an index, which maintainIndex and FoldBacklog share.
func (f *Folder) getTask(kind *aggregate.Kind, catalogVersion uint64) *indexTask {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if catalogVersion > f.tasksVersion {
		f.tasks, f.tasksVersion = map[string]*indexTask{}, catalogVersion
	}
	task := f.tasks[string(kind.Prefix)]
	if task == nil || task.catalogVersion != catalogVersion {
		task = &indexTask{Folder: f, kind: kind, catalogVersion: catalogVersion, snapshot: f.config.Cache.NewSnapshot(), semaphore: make(chan struct{}, 1)}
	}
	if catalogVersion == f.tasksVersion {
		f.tasks[string(kind.Prefix)] = task
	}
	return task
}
