package scheduler

import (
	"bytes"
	"sync"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/interval"
)

const (
	// maxRegistrationCount bounds the queue, and with it the time that one batch holds the index.
	maxRegistrationCount = 128
	// maxRetainedIntervalCount bounds the buffers of a registration that is reused.
	maxRetainedIntervalCount = 1 << 12
)

// registration is a changed read set on its way into the index. Its query has been delivered at
// label, and stays in the state running until the registration is done.
type registration struct {
	query     *query
	label     kv.Stamp
	added     cache.ReadSet // includes the spans that the index does not hold for the query yet
	intervals interval.ReadSet
}

// registrar combines registrations: a worker that finds another one updating the index leaves its
// registration to that one. Handing the index's lock from worker to worker costs several times
// more than the update (journal/rerun-scheduling.md).
type registrar struct {
	unused sync.Pool // of *registration
	// indexMutex precedes Scheduler.mutex, so that the feed waits for one batch, and not for that of every worker.
	indexMutex sync.Mutex

	mutex         sync.Mutex
	queue, spare  []*registration
	combinerCount int
}

func (r *registrar) newRegistration(q *query, label kv.Stamp, readSet, added cache.ReadSet) *registration {
	created, ok := r.unused.Get().(*registration)
	if !ok {
		created = &registration{}
	}
	created.query, created.label = q, label
	created.added = append(created.added[:0], added...)
	created.intervals.Reset()
	for span := range readSet.Spans() {
		created.intervals.Add(span)
	}
	return created
}

// registerReadSet registers a read set, checks it for missed commits and ends its query's refresh.
func (s *Scheduler) registerReadSet(pending *registration) {
	r := &s.registrar
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = append(r.queue, pending)
	if r.combinerCount > 0 && len(r.queue) < maxRegistrationCount {
		return
	}
	r.combinerCount++
	for len(r.queue) > 0 {
		batch := r.queue
		r.queue, r.spare = r.spare, nil
		r.mutex.Unlock()
		s.registerBatch(batch)
		clear(batch)
		r.mutex.Lock()
		if r.spare = batch[:0]; r.combinerCount > 1 {
			break
		}
	}
	r.combinerCount--
}

func (s *Scheduler) replaceIntervals(batch []*registration) {
	s.registrar.indexMutex.Lock()
	s.mutex.Lock()
	for _, pending := range batch {
		if q := pending.query; !q.isRemoved.Load() {
			s.index.Replace(q.id, &pending.intervals)
			q.mutex.Lock()
			s.resizeQuery(q, q.memberCount, pending.intervals.Len())
			q.mutex.Unlock()
		}
	}
	s.mutex.Unlock()
	s.registrar.indexMutex.Unlock()
}

func (s *Scheduler) registerBatch(batch []*registration) {
	s.replaceIntervals(batch)
	var missed change
	for index, pending := range batch {
		// The other spans were registered all along, so none of their commits was missed. The queries of a herd add the same spans.
		if index == 0 || pending.label != batch[index-1].label || !bytes.Equal(pending.added, batch[index-1].added) {
			missed.stamp, missed.key = s.cache.FindChange(pending.added, pending.label.Timestamp)
		}
		s.endRefresh(pending.query, pending.label, missed)
	}
	for _, pending := range batch {
		if pending.intervals.Len() <= maxRetainedIntervalCount {
			pending.query = nil
			s.registrar.unused.Put(pending)
		}
	}
}
