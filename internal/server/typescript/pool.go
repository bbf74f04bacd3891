package typescript

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxIdleBytes is the memory of idle VMs that the modules of a program share evenly. A run keeps its VM while it waits for
// storage, so an outage leaves many, and the Go collector does not see their heaps.
const maxIdleBytes = 256 << 20

// instancePool holds the idle VMs of a module. It is safe for concurrent use.
type instancePool struct {
	limitBytes int64
	idleBytes  *atomic.Int64
	// idle returns the VM that is most likely in this processor's cache, and drops those that stay idle.
	idle sync.Pool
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
	}
	return taken
}

// release closes a VM that cannot be reused, or that exceeds both the limit and one for each processor.
func (p *instancePool) release(released *instance) {
	if released.idleShare == nil {
		released.idleShare = &idleShare{total: p.idleBytes}
		runtime.AddCleanup(released, func(share *idleShare) { share.set(0) }, released.idleShare)
	}
	if vm := released.vm; vm.IsReusable() {
		byteCount := int64(vm.GetResidentBytes())
		if total := released.idleShare.set(byteCount); total <= p.limitBytes || total <= byteCount*int64(runtime.GOMAXPROCS(0)) {
			p.idle.Put(released)
			return
		}
	}
	released.idleShare.set(0)
	released.vm.Close()
}
