package oracleload

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/tools/bench/checker"
)

const (
	// maxPendingTime limits a generator to the commits that it offers in this time, as admission control limits a server.
	maxPendingTime = 50 * time.Millisecond
	// Two keys of keyBytes give an intent of about 50 bytes, like those of the dispatch workload.
	keyBytes = 20
)

// generator starts commits at a fixed rate, each on random stores among its own.
type generator struct {
	stores           []*process
	commitsPerSecond float64
	participantCount int
	newSpans         func() kv.PackedSpans // the keys of a commit
	// accepted has the newest timestamp that any store has accepted.
	accepted *oracleclient.Clock

	pendingCount atomic.Int64

	mutex          sync.Mutex
	timestamps     []kv.Timestamp // of the finished commits
	latency        checker.Distribution
	violationCount int
}

// commit is a transaction that waits for the grants of its participants.
type commit struct {
	startTime                time.Time
	newestAtStart, timestamp kv.Timestamp
	remainingCount           int
}

func (g *generator) run(ctx context.Context) {
	startTime, offeredCount := time.Now(), 0
	maxPendingCount := max(1, int64(g.commitsPerSecond*maxPendingTime.Seconds()))
	for ticks := time.Tick(time.Millisecond); ctx.Err() == nil; <-ticks {
		now := time.Now()
		dueCount := int(now.Sub(startTime).Seconds() * g.commitsPerSecond)
		for range min(int64(dueCount-offeredCount), maxPendingCount-g.pendingCount.Load()) {
			g.startCommit(now)
		}
		offeredCount = dueCount
		for _, store := range g.stores {
			store.flusher.Flush()
		}
	}
}

func (g *generator) startCommit(now time.Time) {
	g.pendingCount.Add(1)
	started := &commit{startTime: now, newestAtStart: g.accepted.GetTimestamp(), remainingCount: g.participantCount}
	id := &wire.TransactionID{SnapshotTimestamp: started.newestAtStart, Nonce: rand.Uint64()}
	spans := g.newSpans()
	onGrant := func(stamp kv.Stamp) { g.recordGrant(started, stamp.Timestamp) }
	for index := range g.participantCount {
		request := &wire.GrantRequest{Id: id, RegionId: uint64(index + 2), ParticipantCount: uint32(g.participantCount), WrittenSpans: spans}
		g.stores[rand.IntN(len(g.stores))].oracle.RequestGrant(request, onGrant)
		spans = nil // further participants hold only a request record
	}
}

func newRandomSpans() kv.PackedSpans {
	var key [keyBytes]byte
	binary.BigEndian.PutUint64(key[:], rand.Uint64())
	return make(kv.PackedSpans, 0, 2*keyBytes+4).Append(kv.Span{Start: key[:keyBytes-1]}).Append(kv.Span{Start: key[:]})
}

func (g *generator) recordGrant(granted *commit, timestamp kv.Timestamp) {
	g.accepted.ObserveTimestamp(timestamp)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if timestamp <= granted.newestAtStart {
		g.violationCount++
	}
	granted.timestamp = max(granted.timestamp, timestamp)
	granted.remainingCount--
	if granted.remainingCount == 0 {
		g.timestamps = append(g.timestamps, granted.timestamp)
		g.latency.Record(time.Since(granted.startTime))
		g.pendingCount.Add(-1)
	}
}

// takeFigures returns the number of all finished commits, and the latencies since the last call.
func (g *generator) takeFigures() (commitCount int, latency checker.Distribution) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	latency, g.latency = g.latency, checker.Distribution{}
	return len(g.timestamps), latency
}
