// Package match measures the production interval index: one thread matches commits at a fixed rate
// while read sets change, and every answer is checked afterwards.
package match

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/interval"
)

const (
	// MaxIntervalCount keeps the largest shape within the address space of one index.
	MaxIntervalCount = 300_000_000
	// MaxCommitCount bounds the history that is kept for the check.
	MaxCommitCount = 50_000_000
	// subscriptionLifetime is the mean time after which a query's whole read set is replaced.
	subscriptionLifetime = 300 * time.Second
	batchLength          = 256
	queuedBatchCount     = 32
)

// Options configures a run.
type Options struct {
	Shape            string
	IntervalCount    int // before sharing, approximately
	CommitsPerSecond int
	Duration         time.Duration
	Seed             uint64
	// HasReruns adds to the churn one re-run per commit, which changes one interval of a read set.
	HasReruns bool
}

type operationKind int

const (
	commitOperation operationKind = iota
	rerunOperation
	churnOperation
	operationKindCount
)

type operation struct {
	kind    operationKind
	writes  []write
	queryID uint32
	readSet interval.ReadSet
}

type run struct {
	Options
	shape       shape
	commitCount int
	index       *interval.Index
	versions    []queryVersion
	history     history
}

// Run builds an index, drives it and checks its answers.
func Run(ctx context.Context, options Options) (Report, error) {
	r, err := newRun(options)
	if err != nil {
		return Report{}, err
	}
	report := Report{Shape: options.Shape, Seed: options.Seed}
	start := time.Now()
	r.build(ctx)
	report.BuildSeconds = time.Since(start).Seconds()
	r.drive(ctx, &report)
	if err := ctx.Err(); err != nil {
		return Report{}, err
	}
	report.ViolationCount = r.history.countViolations(r.shape, r.Seed)
	report.CheckedKeyCount = len(r.history.writes)
	r.history, r.versions = history{}, nil
	r.measureMemory(&report)
	return report, nil
}

func newRun(options Options) (*run, error) {
	if options.IntervalCount < intervalsPerQuery || options.IntervalCount > MaxIntervalCount {
		return nil, fmt.Errorf("interval count %d is outside [%d, %d]", options.IntervalCount, intervalsPerQuery, MaxIntervalCount)
	}
	commitCount := float64(options.CommitsPerSecond) * options.Duration.Seconds()
	if options.CommitsPerSecond < 1 || commitCount < 1 || commitCount > MaxCommitCount {
		return nil, fmt.Errorf("rate %d times duration %v is outside [1, %d] commits", options.CommitsPerSecond, options.Duration, MaxCommitCount)
	}
	queryCount := options.IntervalCount / intervalsPerQuery
	s := findShape(options.Shape, queryCount)
	if s == nil {
		return nil, fmt.Errorf("shape %q is not one of %s", options.Shape, strings.Join(ShapeNames, ", "))
	}
	return &run{Options: options, shape: s, commitCount: int(commitCount), index: interval.New(), versions: make([]queryVersion, queryCount)}, nil
}

func (r *run) fillReadSet(g *generator, query queryVersion, readSet *interval.ReadSet) {
	readSet.Reset()
	r.shape.emitReadSet(g, query, func(span kv.Span) { readSet.Add(span) })
}

// build registers the queries in random order, so that neighboring keys are not neighbors in memory.
func (r *run) build(ctx context.Context) {
	g := &generator{seed: r.Seed}
	var readSet interval.ReadSet
	r.history.readSets = make([]registration, len(r.versions))
	for _, queryID := range rand.New(rand.NewPCG(r.Seed, 0)).Perm(len(r.versions)) {
		if ctx.Err() != nil {
			return
		}
		query := queryVersion{id: uint32(queryID)}
		r.versions[queryID], r.history.readSets[queryID] = query, registration{query: query, end: math.MaxInt}
		r.fillReadSet(g, query, &readSet)
		r.index.Replace(query.id, &readSet)
	}
}

// produce fills batches with operations. As in a server, read sets are built on another thread than
// the one that holds the index.
func (r *run) produce(ctx context.Context, free <-chan []operation, filled chan<- []operation) {
	defer close(filled)
	g := &generator{seed: r.Seed, random: rand.New(rand.NewPCG(r.Seed, 1))}
	current := make([]int, len(r.versions)) // by query id, the position in history.readSets
	for queryID := range current {
		current[queryID] = queryID
	}
	batch := <-free
	addOperation := func(kind operationKind) *operation {
		if len(batch) == batchLength {
			filled <- batch
			batch = <-free
		}
		batch = batch[:len(batch)+1]
		batch[len(batch)-1].kind = kind
		return &batch[len(batch)-1]
	}
	register := func(kind operationKind, query queryVersion, start int) {
		r.history.readSets[current[query.id]].end = start
		r.versions[query.id], current[query.id] = query, len(r.history.readSets)
		r.history.readSets = append(r.history.readSets, registration{query, start, math.MaxInt})
		op := addOperation(kind)
		op.queryID = query.id
		r.fillReadSet(g, query, &op.readSet)
	}
	churnPerCommit := float64(len(r.versions)) / subscriptionLifetime.Seconds() / float64(r.CommitsPerSecond)
	churnCount := 0
	for commit := 0; commit < r.commitCount && ctx.Err() == nil; commit++ {
		first := len(r.history.writes)
		query := r.versions[r.shape.emitCommit(g, r.versions, func(key []byte) {
			r.history.writes = append(r.history.writes, write{bytes.Clone(key), commit})
		})]
		addOperation(commitOperation).writes = r.history.writes[first:]
		if r.HasReruns {
			query.revision++
			register(rerunOperation, query, commit+1)
		}
		for ; float64(churnCount) < churnPerCommit*float64(commit+1); churnCount++ {
			query = r.versions[g.random.IntN(len(r.versions))]
			query.generation++
			register(churnOperation, query, commit+1)
		}
	}
	filled <- batch
}

// drive applies the operations in an open loop: commit i is due at i / CommitsPerSecond.
func (r *run) drive(ctx context.Context, report *Report) {
	free, filled := make(chan []operation, queuedBatchCount), make(chan []operation, queuedBatchCount)
	for range queuedBatchCount {
		free <- make([]operation, 0, batchLength)
	}
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, int64(24*time.Hour), 3) }
	durations := [operationKindCount]*hdrhistogram.Histogram{newHistogram(), newHistogram(), newHistogram()}
	delays := newHistogram()
	checksums := make([]uint64, 0, 4*r.commitCount)
	var keys [][]byte
	var matchCount int

	r.history.writes = make([]write, 0, 4*r.commitCount) // growing it would stall the generator
	go r.produce(ctx, free, filled)
	var start time.Time
	var busyTime time.Duration
	for batch := range filled {
		if start.IsZero() {
			start = time.Now()
		}
		for position := range batch {
			op := &batch[position]
			began := time.Since(start)
			var due time.Duration
			if op.kind == commitOperation {
				due = time.Duration(op.writes[0].commit) * time.Second / time.Duration(r.CommitsPerSecond)
				for began < due && ctx.Err() == nil { // spin: a sleep overshoots by more than the commit period
					began = time.Since(start)
				}
				keys = keys[:0]
				for _, w := range op.writes {
					keys, checksums = append(keys, w.key), append(checksums, 0)
				}
				for keyIndex, queryIDs := range r.index.MatchKeys(keys) {
					var checksum uint64
					for _, queryID := range queryIDs {
						checksum += hashQueryID(queryID)
					}
					checksums[len(checksums)-len(keys)+keyIndex] = checksum
					matchCount += len(queryIDs)
				}
			} else {
				r.index.Replace(op.queryID, &op.readSet)
			}
			ended := time.Since(start)
			busyTime += ended - began
			_ = durations[op.kind].RecordValue(int64(ended - began)) // fails only above the histogram's 24 hours
			if op.kind == commitOperation {
				_ = delays.RecordValue(int64(ended - due))
			}
		}
		free <- batch[:0]
	}
	elapsed := time.Since(start).Seconds()
	r.history.checksums = checksums

	getMicroseconds := func(h *hdrhistogram.Histogram, percentile float64) float64 {
		return float64(h.ValueAtPercentile(percentile)) / 1000
	}
	report.CommitsPerSecond = float64(r.commitCount) / elapsed
	report.MatchesPerCommit = float64(matchCount) / float64(r.commitCount)
	report.BusyFraction = busyTime.Seconds() / elapsed
	report.CommitMatchP50Us = getMicroseconds(durations[commitOperation], 50)
	report.CommitMatchP99Us = getMicroseconds(durations[commitOperation], 99)
	report.CommitMatchP999Us = getMicroseconds(durations[commitOperation], 99.9)
	report.CommitMatchMaxUs = getMicroseconds(durations[commitOperation], 100)
	report.CommitDelayP99Us = getMicroseconds(delays, 99)
	report.RerunP50Us = getMicroseconds(durations[rerunOperation], 50)
	report.ChurnP50Us = getMicroseconds(durations[churnOperation], 50)
	report.ChurnP99Us = getMicroseconds(durations[churnOperation], 99)
}

// measureMemory drops the index, and attributes to it the fall of the live heap.
func (r *run) measureMemory(report *Report) {
	getLiveBytes := func() float64 {
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc)
	}
	getLiveBytes() // frees the history, so that the timed collection sees only the index
	start := time.Now()
	byteCount := getLiveBytes()
	report.CollectionMs = time.Since(start).Seconds() * 1000
	statistics := r.index.GetStatistics()
	r.index = nil
	byteCount -= getLiveBytes()
	report.IntervalCount, report.DistinctIntervalCount = statistics.IntervalCount, statistics.DistinctIntervalCount
	report.BytesPerInterval = byteCount / float64(statistics.DistinctIntervalCount)
	report.BytesPerRegisteredInterval = byteCount / float64(statistics.IntervalCount)
}
