package typescript

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxIdleBytes is the memory of idle VMs that the modules of a program share evenly. A run keeps its VM while it waits for
	// storage, so an outage leaves many, and the Go collector does not see their heaps.
	maxIdleBytes = 256 << 20
	// surplusCheckInterval is the time for which a VM beyond that limit may stay unused. On a cold cache, hundreds of runs end at each
	// answer of storage, and as many start. A new VM costs as much as ten runs.
	surplusCheckInterval = 500 * time.Millisecond
	// maxSharedCount exceeds the concurrent runs of a module that keeps about one processor busy.
	maxSharedCount = 4
)

// instancePool holds the idle VMs of a module. It is safe for concurrent use.
type instancePool struct {
	limitBytes int64
	idleBytes  *atomic.Int64
	// idle returns the VM that is most likely in this processor's cache, and drops those that stay idle.
	idle sync.Pool

	mutex sync.Mutex
	// shared has the idle VMs that any processor finds and no collection drops, newest last. With idle alone, a module with few
	// runs would create a VM for each processor, and again after every other collection.
	shared  []*instance
	surplus []*instance // the idle VMs beyond limitBytes, newest last
	// unusedCount is the number of the first VMs of surplus that have been idle since the last check.
	unusedCount    int
	isCheckPending bool
}

// idleShare is what one VM adds to instancePool.idleBytes.
type idleShare struct {
	total     *atomic.Int64
	byteCount atomic.Int64
}

func (s *idleShare) set(byteCount int64) (totalBytes int64) {
	return s.total.Add(byteCount - s.byteCount.Swap(byteCount))
}

func newInstancePool(limitBytes int64) *instancePool {
	return &instancePool{limitBytes: limitBytes, idleBytes: new(atomic.Int64)}
}

// take returns nil if no VM is idle.
func (p *instancePool) take() *instance {
	taken, _ := p.idle.Get().(*instance)
	if taken != nil {
		taken.idleShare.set(0)
		return taken
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.shared) - 1; last >= 0 {
		taken, p.shared[last] = p.shared[last], nil
		p.shared = p.shared[:last]
		taken.idleShare.set(0)
	} else if last := len(p.surplus) - 1; last >= 0 {
		taken, p.surplus[last] = p.surplus[last], nil
		p.surplus, p.unusedCount = p.surplus[:last], min(p.unusedCount, last)
	}
	return taken
}

// release closes a VM that cannot be reused. A VM that exceeds both the limit and one for each processor becomes surplus.
func (p *instancePool) release(released *instance) {
	if !released.vm.IsReusable() {
		released.vm.Close()
		return
	}
	if released.idleShare == nil {
		released.idleShare = &idleShare{total: p.idleBytes}
		runtime.AddCleanup(released, func(share *idleShare) { share.set(0) }, released.idleShare)
	}
	byteCount := int64(released.vm.GetResidentBytes())
	totalBytes := released.idleShare.set(byteCount)
	if totalBytes <= p.limitBytes && p.tryShare(released) {
		return
	}
	if totalBytes <= p.limitBytes || totalBytes <= byteCount*int64(runtime.GOMAXPROCS(0)) {
		p.idle.Put(released)
		return
	}
	released.idleShare.set(0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.surplus = append(p.surplus, released)
	p.armCheck()
}

func (p *instancePool) tryShare(released *instance) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasCapacity := len(p.shared) < maxSharedCount
	if hasCapacity {
		p.shared = append(p.shared, released)
	}
	return hasCapacity
}

func (p *instancePool) armCheck() {
	if !p.isCheckPending && len(p.surplus) > 0 {
		p.isCheckPending = true
		time.AfterFunc(surplusCheckInterval, func() {
			p.closeUnused()
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.isCheckPending = false
			p.armCheck()
		})
	}
}

// closeUnused closes the surplus VMs that no run has taken since the last call.
func (p *instancePool) closeUnused() {
	p.mutex.Lock()
	unused := p.surplus[:p.unusedCount]
	p.surplus = slices.Clone(p.surplus[p.unusedCount:])
	p.unusedCount = len(p.surplus)
	p.mutex.Unlock()
	for _, closed := range unused {
		closed.vm.Close()
	}
}
