package scheduler

import (
	"sync"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/memory"
)

const (
	// patchBatchSize is the number of queries that one job patches, in about 300 µs.
	patchBatchSize = 32
	// patchPassTime is the time within which a patchQueue tries to end. On all processors a large herd would end a little sooner, but
	// its pushes would fill the links and any shared cores, and delay every other push. See journal/herd-passes.md.
	patchPassTime = 350 * time.Millisecond
)

// patchQueue holds the queued queries of a herdPass that have a trace. It has one job in the pool, and more while it is behind
// its schedule. A job takes several queries, since the pool's lock costs more than a patch when many workers contend for it. A patch
// runs no code of the app and does not block, so it is charged to no caller.
type patchQueue struct {
	scheduler *Scheduler
	route     batch.Route
	startTime time.Duration

	mutex      sync.Mutex
	queries    []*query // that no job has taken
	totalCount int
	jobCount   int // queued or running
}

func (p *patchQueue) addQueries(queries []*query) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queries, p.totalCount = append(p.queries, queries...), p.totalCount+len(queries)
	if p.jobCount == 0 && len(p.queries) > 0 {
		p.addJob()
	}
}

func (p *patchQueue) addJob() {
	p.jobCount++
	p.scheduler.pool.AddTo(p.route, p)
}

// takeBatch also adds a job if the queue is behind its schedule.
func (p *patchQueue) takeBatch() []*query {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := p.queries[:min(len(p.queries), patchBatchSize)]
	p.queries = p.queries[len(taken):]
	if p.isBehind() {
		p.addJob()
	}
	return taken
}

func (p *patchQueue) endJob() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.jobCount--
	if len(p.queries) > 0 && p.jobCount == 0 || p.isBehind() {
		p.addJob()
	}
}

// isBehind reports whether the share of the queries that is left exceeds the share of patchPassTime.
func (p *patchQueue) isBehind() bool {
	timeLeft := p.startTime + patchPassTime - p.scheduler.host.Now()
	return len(p.queries) > 0 && time.Duration(len(p.queries))*patchPassTime > time.Duration(p.totalCount)*timeLeft
}

// RunJob implements batch.Job. After a patch has failed, the other queries probably need runs too, and get jobs of their own.
func (p *patchQueue) RunJob(owner *batch.Worker) {
	defer p.endJob()
	s, queries := p.scheduler, p.takeBatch()
	w, isPatching := s.getWorker(owner), true
	for index, q := range queries {
		memory.Prefetch(queries[min(index+1, len(queries)-1)])
		if isPatching {
			isPatching = s.refreshQuery(q, w, false)
			continue
		}
		q.mutex.Lock()
		if q.state == queued {
			s.enqueueQuery(q)
		}
		q.mutex.Unlock()
	}
}
