// Package fold moves the deltas of aggregate indexes into their totals, so that reading a total stays cheap. No result depends on
// when that happens, or on which server does it.
package fold

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/schema"
)

const (
	pollInterval = 50 * time.Millisecond
	// MinDeltaCount is the number of deltas in an index that is worth a transaction. Fewer stay.
	MinDeltaCount         = 64
	maxDeltaCount         = 2048
	maxBatchBytes         = 256 << 10 // the totals of all prefixes have up to 17 times as much
	defaultGenerationSize = 16_384
	// backoffDelay is the least pause after a failure, or after another server has folded the same deltas. So one server does most of the work.
	backoffDelay   = time.Second
	storageTimeout = 10 * time.Second
)

// errSuperseded means that the deltas or their slot have changed since the deltas were listed.
var errSuperseded = errors.New("superseded")

// errCatalogReplaced ends a task, whose index may have been dropped. The transactor would retry kv.ErrCatalogChanged.
var errCatalogReplaced = errors.New("the catalog version has been replaced")

// Config holds the dependencies of a Folder. Registerer may be nil.
type Config struct {
	Store      kv.Store
	Cache      *cache.Cache
	Transactor *mutation.Transactor
	GetSchema  func(at kv.Stamp) (*schema.Schema, error)
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// GenerationSize is the number of folded deltas that is worth a new generation, which runs every subscriber of the index again.
	// 0 selects the default.
	GenerationSize int
}

// Folder folds the aggregate indexes of the current schema, also those that are being backfilled.
type Folder struct {
	config      Config
	foldedCount prometheus.Counter

	mutex        sync.Mutex
	tasks        map[string]*indexTask // by the prefix of the index
	tasksVersion uint64                // the catalog version of tasks
}

// New returns a Folder.
func New(config Config) *Folder {
	return &Folder{config: config, foldedCount: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "readset_aggregate_deltas_folded_total", Help: "Deltas of aggregate indexes that this server has moved into totals.",
	})}
}

// Run returns when ctx ends. Each index has its own task, so an unavailable region delays only the indexes in it.
func (f *Folder) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for startedVersion := uint64(0); sleep(ctx, 4*pollInterval); {
		at := f.config.Store.GetNewestStamp()
		if at.CatalogVersion == startedVersion {
			continue
		}
		tables, err := f.config.GetSchema(at)
		if err != nil {
			continue // the calls of clients report it
		}
		startedVersion = at.CatalogVersion
		for _, kind := range tables.ListAggregates() {
			tasks.Go(func() { f.maintainIndex(ctx, kind, at.CatalogVersion) })
		}
	}
}

// maintainIndex returns when ctx or catalogVersion ends.
func (f *Folder) maintainIndex(ctx context.Context, kind *aggregate.Kind, catalogVersion uint64) {
	task := f.getTask(kind, catalogVersion)
	for delay := rand.N(pollInterval); sleep(ctx, delay); {
		switch hasMore, err := task.maintainSlots(ctx, func() (kv.Stamp, error) { return f.config.Store.GetNewestStamp(), nil }); {
		case errors.Is(err, errCatalogReplaced):
			return
		case err != nil:
			f.config.Logger.Debug("deltas were not folded", "index", kind.String(), "error", err)
			delay = backoffDelay + rand.N(backoffDelay)
		case hasMore:
			delay = 0
		default:
			delay = pollInterval
		}
	}
}

// indexTask is the state of the folds of one index.
type indexTask struct {
	*Folder
	kind           *aggregate.Kind
	catalogVersion uint64
	// semaphore guards the fields below. A wait for a mutex would stop the virtual clock of a test.
	semaphore chan struct{}
	snapshot  *cache.Snapshot
	// foldedCounts has the deltas of each slot's generation that this server has folded.
	foldedCounts [aggregate.SlotCount]int
	generations  [aggregate.SlotCount]uint32
}

// maintainSlots calls maintainSlot for each slot. It calls getStamp once no other caller is folding.
func (t *indexTask) maintainSlots(ctx context.Context, getStamp func() (kv.Stamp, error)) (hasMore bool, _ error) {
	select {
	case t.semaphore <- struct{}{}:
		defer func() { <-t.semaphore }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	at, err := getStamp()
	if err != nil {
		return false, err
	}
	if at.CatalogVersion != t.catalogVersion {
		return false, errCatalogReplaced
	}
	for slotIndex := range aggregate.SlotCount {
		slotHasMore, err := t.maintainSlot(at, slotIndex)
		if err != nil {
			return false, err
		}
		hasMore = hasMore || slotHasMore
	}
	return hasMore, nil
}

// maintainSlot folds some deltas of a slot, or advances it.
func (t *indexTask) maintainSlot(at kv.Stamp, slotIndex int) (hasMore bool, _ error) {
	slot, keys, hasMore, err := t.listDeltas(at, slotIndex)
	if err != nil {
		return false, err
	}
	if t.generations[slotIndex] != slot.Generation {
		t.generations[slotIndex], t.foldedCounts[slotIndex] = slot.Generation, 0
	}
	switch {
	case hasMore || len(keys) >= MinDeltaCount || slot.IsDraining && len(keys) > 0:
		err = t.transact(func(snapshot function.Snapshot) ([]kv.Pair, error) { return ListWrites(snapshot, t.kind, keys) })
		if err == nil {
			t.foldedCount.Add(float64(len(keys)))
			t.foldedCounts[slotIndex] += len(keys)
		}
	case aggregate.IsSlotIdle(slotIndex, at.Timestamp) && (slot.IsDraining || t.foldedCounts[slotIndex] >= cmp.Or(t.config.GenerationSize, defaultGenerationSize)):
		// A draining generation that is empty at one stamp stays empty, so the transaction need not read it.
		err = t.transact(func(snapshot function.Snapshot) ([]kv.Pair, error) {
			stored, err := t.kind.ReadSlot(snapshot.Get, slotIndex)
			if err == nil && stored != slot {
				err = errSuperseded
			}
			return []kv.Pair{{Key: t.kind.GetSlotKey(slotIndex), Value: slot.Advance().Encode()}}, err
		})
	}
	return hasMore, err
}

// listDeltas returns a slot and the first keys of its deltas. It reads outside the transaction, which thus conflicts with no new
// delta. It also keeps the deltas in the cache.
func (t *indexTask) listDeltas(at kv.Stamp, slotIndex int) (slot aggregate.Slot, keys [][]byte, hasMore bool, err error) {
	t.snapshot.Begin(cache.Options{At: at, Timeout: storageTimeout})
	defer t.snapshot.End()
	slot, err = t.kind.ReadSlot(t.snapshot.Get, slotIndex)
	byteCount := 0
	for _, generation := range slot.AppendGenerations(nil) {
		if err != nil || hasMore {
			break
		}
		err = t.snapshot.Scan(t.kind.GetDeltaSpan(generation), false, maxDeltaCount, func(key, delta []byte) bool {
			keys, byteCount = append(keys, key), byteCount+len(key)+len(delta)
			hasMore = len(keys) == maxDeltaCount || byteCount >= maxBatchBytes
			return !hasMore
		})
	}
	return slot, keys, hasMore, err
}

func (t *indexTask) transact(body func(function.Snapshot) ([]kv.Pair, error)) error {
	_, err := t.config.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		if at.CatalogVersion != t.catalogVersion {
			return nil, errCatalogReplaced
		}
		return body(snapshot)
	})
	return err
}

// ListWrites returns the writes of a transaction that folds the deltas with keys. It deletes the total of a prefix that has no rows left.
func ListWrites(snapshot function.Snapshot, kind *aggregate.Kind, keys [][]byte) ([]kv.Pair, error) {
	changes := aggregate.Changes{}
	writes, err := mapValues(snapshot, keys, func(key, delta []byte) ([]byte, error) {
		if delta == nil {
			return nil, errSuperseded
		}
		return nil, kind.AddDelta(changes, kv.Pair{Key: key, Value: delta})
	})
	if err != nil {
		return nil, err
	}
	var totalKeys [][]byte
	for key, change := range changes {
		if change.Encode() != nil {
			totalKeys = append(totalKeys, []byte(key))
		}
	}
	totals, err := mapValues(snapshot, totalKeys, func(key, stored []byte) ([]byte, error) {
		total := changes[string(key)]
		err := total.AddEncoded(stored)
		return total.Encode(), err
	})
	return slices.Concat(totals, writes), err
}

// mapValues returns the writes that replace the value of each key by its result of convert.
func mapValues(snapshot function.Snapshot, keys [][]byte, convert func(key, stored []byte) ([]byte, error)) ([]kv.Pair, error) {
	if err := snapshot.Prefetch(keys); err != nil {
		return nil, err
	}
	writes := make([]kv.Pair, len(keys))
	for keyIndex, key := range keys {
		stored, err := snapshot.Get(key)
		if err == nil {
			stored, err = convert(key, stored)
		}
		if err != nil {
			return nil, err
		}
		writes[keyIndex] = kv.Pair{Key: key, Value: stored}
	}
	return writes, nil
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(max(duration, time.Nanosecond)): // see journal/bugs/race-detector-crashes-on-due-timers.md
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
