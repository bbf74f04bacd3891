package job

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// gate is a semaphore that lets about one job per processor compute, the earliest due first. A job that reads
// storage does not hold it. Without the gate, a burst of long jobs would all finish at its very end,
// on stale snapshots, and every other goroutine would wait behind all of them.
type gate struct {
	mutex     sync.Mutex
	freeCount int
	waiters   []*pass // sorted by key
}

// getGateCapacity leaves a processor to clients. With a capacity of 1, a loop would delay every other job.
func getGateCapacity() int { return max(2, runtime.GOMAXPROCS(0)-1) }

// pass is one transaction's use of a gate. It cannot enter after the transaction's timeout.
type pass struct {
	gate     *gate
	key      []byte
	ctx      context.Context
	close    func()
	wakeUp   chan struct{}
	snapshot function.Snapshot
	// busyTime is the duration of the last run, with its waits for the gate but without its reads.
	busyTime time.Duration

	isHolding bool // guarded by gate.mutex
}

func (g *gate) newPass(ctx context.Context, key []byte, timeout time.Duration) *pass {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	p := &pass{gate: g, key: key, ctx: ctx, wakeUp: make(chan struct{}, 1)}
	revocation := time.AfterFunc(2*timeout, p.release) // a Go function may never return
	p.close = func() {
		revocation.Stop()
		cancel()
	}
	return p
}

func (p *pass) acquire() error {
	g := p.gate
	g.mutex.Lock()
	switch {
	case p.ctx.Err() != nil:
		g.mutex.Unlock()
	case g.freeCount > 0:
		g.freeCount--
		p.isHolding = true
		g.mutex.Unlock()
	default:
		index, _ := slices.BinarySearchFunc(g.waiters, p.key, func(waiter *pass, key []byte) int { return bytes.Compare(waiter.key, key) })
		g.waiters = slices.Insert(g.waiters, index, p)
		g.mutex.Unlock()
		select {
		case <-p.wakeUp:
		case <-p.ctx.Done():
		}
	}
	if err := p.ctx.Err(); err != nil {
		p.release()
		return fmt.Errorf("wait for a CPU: %w", err)
	}
	return nil
}

// release leaves the gate or its queue, if p is in either.
func (p *pass) release() {
	g := p.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case !p.isHolding:
		g.waiters = slices.DeleteFunc(g.waiters, func(waiter *pass) bool { return waiter == p })
	case len(g.waiters) == 0:
		g.freeCount++
	default:
		g.waiters[0].isHolding = true
		g.waiters[0].wakeUp <- struct{}{}
		g.waiters = slices.Delete(g.waiters, 0, 1)
	}
	p.isHolding = false
}

// runFunction sets the clock of call once the gate has let it in, and runs callee.
func (p *pass) runFunction(callee function.Function, call *function.Call, getTime func() time.Time) (function.Outcome, error) {
	p.snapshot, call.Snapshot, p.busyTime = call.Snapshot, p, 0
	defer func(startTime time.Time) { p.busyTime += time.Since(startTime) }(time.Now())
	defer p.release()
	if err := p.acquire(); err != nil {
		return function.Outcome{}, err
	}
	call.WallClock = getTime()
	return callee.Run(call)
}

// read calls readSnapshot outside the gate.
func (p *pass) read(readSnapshot func() error) error {
	p.release()
	startTime := time.Now()
	err := readSnapshot()
	if p.busyTime -= time.Since(startTime); err != nil {
		return err
	}
	return p.acquire()
}

func (p *pass) Get(key []byte) (stored []byte, err error) {
	err = p.read(func() error { stored, err = p.snapshot.Get(key); return err })
	return stored, err
}

func (p *pass) GetBeforeWrite(key []byte) (stored []byte, err error) {
	err = p.read(func() error { stored, err = p.snapshot.GetBeforeWrite(key); return err })
	return stored, err
}

func (p *pass) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error {
	return p.read(func() error { return p.snapshot.Scan(span, reverse, expectedCount, visit) })
}

func (p *pass) PrefetchRanges(spans []kv.Span, reverse bool, expectedCount int) error {
	return p.read(func() error { return p.snapshot.PrefetchRanges(spans, reverse, expectedCount) })
}

func (p *pass) Prefetch(keys [][]byte) error {
	return p.read(func() error { return p.snapshot.Prefetch(keys) })
}

func (p *pass) GetClock() *function.Clock { return p.snapshot.GetClock() }
