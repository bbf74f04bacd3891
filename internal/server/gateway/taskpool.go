package gateway

// maxIdleTaskCount bounds the goroutines that wait for a request. It covers one batch of commits.
const maxIdleTaskCount = 64

// taskPool runs each task concurrently, on an idle goroutine if there is one. A request needs a deep
// stack, which a new goroutine would have to grow and copy several times.
type taskPool struct {
	tasks     chan func()
	idleSlots chan struct{}
	closed    <-chan struct{}
}

func newTaskPool(closed <-chan struct{}) *taskPool {
	return &taskPool{tasks: make(chan func()), idleSlots: make(chan struct{}, maxIdleTaskCount), closed: closed}
}

func (p *taskPool) start(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *taskPool) runTasks(task func()) {
	for {
		task()
		select {
		case p.idleSlots <- struct{}{}:
		default:
			return
		}
		select {
		case task = <-p.tasks:
			<-p.idleSlots
		case <-p.closed:
			return
		}
	}
}
