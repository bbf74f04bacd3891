// Package fold moves the deltas of aggregate indexes into their totals, so that reading a total stays cheap. No result depends on
// when that happens, or on which server does it.
package fold

import (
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
	MinDeltaCount = 64
	maxDeltaCount = 2048
	maxBatchBytes = 256 << 10 // the totals of all prefixes have up to 17 times as much
	// backoffDelay is the least pause after a failure, or after another server has folded the same deltas. So one server does most of the work.
	backoffDelay   = time.Second
	storageTimeout = 10 * time.Second
)

// errSuperseded means that the deltas or the catalog version have changed since the deltas were listed.
var errSuperseded = errors.New("superseded")

// Config holds the dependencies of a Folder. Registerer may be nil.
type Config struct {
	Store      kv.Store
	Cache      *cache.Cache
	Transactor *mutation.Transactor
	GetSchema  func(at kv.Stamp) (*schema.Schema, error)
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Folder folds the aggregate indexes of the current schema, also those that are being backfilled.
type Folder struct {
	config      Config
	foldedCount prometheus.Counter
}

// New returns a Folder.
func New(config Config) *Folder {
	return &Folder{config, promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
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
	snapshot := f.config.Cache.NewSnapshot()
	for delay := rand.N(pollInterval); sleep(ctx, delay); {
		at := f.config.Store.GetNewestStamp()
		if at.CatalogVersion != catalogVersion {
			return
		}
		keys, hasMore, err := listDeltas(snapshot, at, kind)
		if err == nil && (hasMore || len(keys) >= MinDeltaCount) {
			err = f.foldDeltas(kind, keys, catalogVersion)
		}
		switch {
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

// listDeltas reads outside the transaction, which thus conflicts with no new delta. It also keeps the deltas in the cache, so that
// no query makes storage skip the deleted ones.
func listDeltas(snapshot *cache.Snapshot, at kv.Stamp, kind *aggregate.Kind) (keys [][]byte, hasMore bool, err error) {
	snapshot.Begin(cache.Options{At: at, Timeout: storageTimeout})
	defer snapshot.End()
	byteCount := 0
	err = snapshot.Scan(kind.GetDeltaSpan(), false, maxDeltaCount, func(key, delta []byte) bool {
		keys, byteCount = append(keys, key), byteCount+len(key)+len(delta)
		hasMore = len(keys) == maxDeltaCount || byteCount >= maxBatchBytes
		return !hasMore
	})
	return keys, hasMore, err
}

func (f *Folder) foldDeltas(kind *aggregate.Kind, keys [][]byte, catalogVersion uint64) error {
	_, err := f.config.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		if at.CatalogVersion != catalogVersion { // which may have dropped the index
			return nil, errSuperseded
		}
		return ListWrites(snapshot, kind, keys)
	})
	if err == nil {
		f.foldedCount.Add(float64(len(keys)))
	}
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
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
