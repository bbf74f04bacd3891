package host

import "sync"

// Group runs tasks that its owner must outlive. It is safe for concurrent use.
type Group struct {
	host Host

	mutex     sync.Mutex
	taskCount int
	isClosed  bool
	ended     Signal
}

// NewGroup returns a Group without tasks.
func NewGroup(h Host) *Group { return &Group{host: h, ended: h.NewSignal()} }

// Go runs task concurrently, and reports whether it could: a closed group starts none.
func (g *Group) Go(task func()) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return false
	}
	g.taskCount++
	g.host.Go(func() {
		task()
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.taskCount--; g.isClosed {
			g.ended.Notify()
		}
	})
	return true
}

// Close returns when all tasks have ended.
func (g *Group) Close() {
	g.mutex.Lock()
	for g.isClosed = true; g.taskCount > 0; g.mutex.Lock() {
		g.mutex.Unlock()
		g.ended.Wait(Forever)
	}
	g.mutex.Unlock()
}
