// Package cache keeps the keys and ranges that functions read, absent keys included, current from
// the change feed. Re-runs read it instead of storage, so storage load follows the number of
// distinct uncached ranges and not the number of subscribers.
//
// The feed names the keys that are about to change. The cache fetches the value of each that it holds, and keeps that key's
// frontier back meanwhile, so no other process needs to know what it holds. An entry answers a snapshot at timestamp T if it
// is valid at T and the frontier of the keys read is at least T. Three orderings make that exact:
//
//  1. A feed update is applied to the entries before its frontier is published.
//  2. A reader loads the frontier before the entry.
//  3. A fill read at T is installed together with the logged writes above T, atomically with respect to feed updates. It is
//     valid only below the first logged intent that was skipped, and is not installed if the log no longer reaches back to T.
package cache

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keygroup"
)

// DefaultMaxBytes is the memory limit when Config.MaxBytes is 0.
const DefaultMaxBytes = 1 << 30

// Config holds the dependencies of a Cache. Registerer and Logger may be nil.
type Config struct {
	Host     host.Host
	Store    kv.Store
	MaxBytes int
	// RunMemoryBytes bounds the rows that the runs in progress have read or written, beside those of one run.
	RunMemoryBytes int
	Registerer     prometheus.Registerer
	Logger         *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct {
	host         host.Host
	store        kv.Store
	stoppedTime  function.StoppedTimeSource // store, or nil
	logger       *slog.Logger
	metrics      metrics
	hashSeed     uint64
	closeSignal  host.Signal
	isClosed     atomic.Bool
	frontier     atomic.Pointer[kv.Frontier]
	listener     atomic.Pointer[Listener]
	catalog      atomic.Pointer[Catalog]
	points       pointTable
	segments     *segmentTree
	log          *commitLog
	followed     followedSpans
	runMemory    runMemory
	appliedStamp atomic.Pointer[kv.Stamp] // of the last feed update that was applied

	removeFromProcess  func()
	samplerCloseSignal host.Signal
	earlierFrontier    atomic.Pointer[kv.Frontier] // nil for the first StallDelay

	// mutex serializes all changes of points, segments and log, and guards the fields below.
	mutex        sync.Mutex
	maxBytes     int // Config.MaxBytes, unless the process needs the memory
	flights      map[string]*flight
	gapStates    map[string]gapState // by the prefix of the index
	evictionHand clockHand
	draft        draft

	// frontierMutex serializes the publishing of frontiers, and guards the fields below.
	frontierMutex          sync.Mutex
	delivered              kv.Frontier // of the last feed update that was applied
	activeReset, nextReset *reset
	frontierWaiters        []host.Signal

	// Only the observer of the feed uses the fields below.
	fetches fetchTable
	intents []kv.Intent // scratch space
}

// New returns an empty cache, which starts to follow the feed of the store in the background.
func New(config Config) *Cache {
	c := &Cache{
		host:        config.Host,
		store:       config.Store,
		logger:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		maxBytes:    cmp.Or(config.MaxBytes, DefaultMaxBytes),
		runMemory:   runMemory{limitBytes: cmp.Or(config.RunMemoryBytes, DefaultRunMemoryBytes)},
		hashSeed:    config.Host.Uint64(),
		closeSignal: config.Host.NewSignal(),
		segments:    &segmentTree{},
		log:         newCommitLog(),
		delivered:   emptyFrontier{},
		flights:     map[string]*flight{},
		gapStates:   map[string]gapState{},
	}
	c.stoppedTime, _ = config.Store.(function.StoppedTimeSource)
	c.fetches.hashSeed = c.hashSeed
	c.appliedStamp.Store(&kv.Stamp{})
	c.metrics = newMetrics(config.Registerer, c)
	c.samplerCloseSignal = c.host.NewSignal()
	c.removeFromProcess = process.AddCache(c, c.maxBytes)
	c.host.Go(c.sampleFrontiers)
	c.host.Go(c.startFollowing)
	c.host.Go(c.sweepIdleEntries)
	return c
}

// Close ends the background tasks.
func (c *Cache) Close() {
	c.isClosed.Store(true)
	c.removeFromProcess()
	c.closeSignal.Notify()
	c.samplerCloseSignal.Notify()
}

// IsReady reports whether the feed has delivered its first update.
func (c *Cache) IsReady() bool { return c.frontier.Load() != nil }

// GetFrontier returns the frontier of the last feed update that was applied and reported to the
// Listener, but for the spans of unfinished resets.
func (c *Cache) GetFrontier() kv.Frontier {
	if frontier := c.frontier.Load(); frontier != nil {
		return *frontier
	}
	return emptyFrontier{}
}

// View calls read with a snapshot at the stamp. timeout bounds its waits for storage.
func (c *Cache) View(at kv.Stamp, timeout time.Duration, read func(function.Snapshot) error) error {
	snapshot := c.NewSnapshot()
	snapshot.Begin(Options{At: at, Timeout: timeout})
	defer snapshot.End()
	err := read(snapshot)
	return cmp.Or(snapshot.Err(), err)
}

// FindChange returns the newest delivered change of readSet above since, which the caller must
// already be following. Its Timestamp is 0 if there is none. If the log does not reach back to
// since, it reports a change without a key. A query reads only resolved spans, so it never sees
// the floor beforeFollowing.
func (c *Cache) FindChange(readSet ReadSet, since kv.Timestamp) (stamp kv.Stamp, key []byte) {
	if len(readSet) == 0 {
		return kv.Stamp{}, nil
	}
	search := c.log.beginSearch(since)
	var buffer [8]*loggedWrite
	for span := range readSet.Spans() {
		for _, write := range c.appendWrites(buffer[:0], &search, span) {
			if write.stamp.Timestamp > stamp.Timestamp {
				stamp, key = write.stamp, write.Key
			}
		}
	}
	if floor := c.log.getFloor(); floor.Timestamp > since && floor.Timestamp >= stamp.Timestamp {
		return floor, nil
	}
	return stamp, key
}

func (c *Cache) hashChains(key []byte) keyHashes {
	return keyHashes{keygroup.HashKey(key), c.hashKey(key)}
}

func (c *Cache) hashKey(key []byte) uint64 { return xxh3.HashSeed(key, c.hashSeed) }

// findPair returns an immutable copy of key with its cached value, or a nil Key on a miss. The value
// is exact if the frontier of key had reached at before the call.
func (c *Cache) findPair(key []byte, hash uint64, at kv.Timestamp, level usageLevel) kv.Pair {
	if found, e := c.points.findSlot(key, hash); found != nil && e.isValidAt(at) {
		found.usage.raise(level)
		index := e.findVersion(at)
		return kv.Pair{Key: e.getKey(index), Value: e.getValue(index)}
	}
	if found := c.segments.findSegment(key, false); found != nil {
		if e := found.entry.load(); e.isValidAt(at) {
			found.usage.raise(level)
			return e.findPair(key, at)
		}
	}
	return kv.Pair{}
}

type emptyFrontier struct{}

func (emptyFrontier) Get(kv.Span) kv.Timestamp                          { return 0 }
func (emptyFrontier) IsResolved(_ kv.Span, timestamp kv.Timestamp) bool { return timestamp == 0 }
func (emptyFrontier) GetMinimum() kv.Timestamp                          { return 0 }
func (emptyFrontier) DescribeHolder(kv.Span) string                     { return "the change feed has not started" }
