package service

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/bench/alternatives/app"
	"github.com/readset/readset/internal/protocol"
)

// subscriber is one subscription of a connection.
type subscriber struct {
	connection *connection
	id         uint64
}

// query is a distinct query with at least one subscriber.
type query struct {
	topic        app.Topic
	subscribers  map[subscriber]struct{}
	dependencies []app.Topic
	// value is nil until the first run ends. Only a run changes it, so a run reads it without the mutex.
	value              []byte
	position           uint64 // at which the last run started
	isDirty, isRunning bool
}

// queryTable maps topics to the queries that they invalidate.
type queryTable struct {
	mutex      sync.Mutex
	position   uint64 // all changes up to it have been applied
	queries    map[app.Topic]*query
	dependents map[app.Topic][]*query
	// changePositions holds the last change of each row topic. A first run learns its dependencies only
	// when it ends, and finds here the changes that it missed.
	changePositions map[app.Topic]uint64
	dirty           []*query
}

func newQueryTable() queryTable {
	return queryTable{queries: map[app.Topic]*query{}, dependents: map[app.Topic][]*query{}, changePositions: map[app.Topic]uint64{}}
}

func (t *queryTable) countTopics() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return float64(len(t.queries) + len(t.dependents))
}

func (t *queryTable) getPosition() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.position
}

// subscribe queues the query's last result, if it has one.
func (t *queryTable) subscribe(topic app.Topic, member subscriber) *query {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q := t.queries[topic]
	if q == nil {
		q = &query{topic: topic, subscribers: map[subscriber]struct{}{}}
		t.queries[topic] = q
		t.markDirty(q)
	}
	q.subscribers[member] = struct{}{}
	if q.value != nil {
		position := t.position
		if q.isDirty || q.isRunning {
			position = q.position
		}
		member.connection.queue(&protocol.Response{Type: protocol.TypeResult, ID: member.id, Timestamp: app.MakeLabel(position), Value: q.value})
	}
	return q
}

func (t *queryTable) unsubscribe(q *query, member subscriber) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(q.subscribers, member); len(q.subscribers) > 0 {
		return
	}
	delete(t.queries, q.topic)
	for _, topic := range q.dependencies {
		t.dependents[topic] = slices.DeleteFunc(t.dependents[topic], func(other *query) bool { return other == q })
	}
}

func (t *queryTable) markDirty(q *query) {
	if q != nil && !q.isDirty {
		q.isDirty, t.dirty = true, append(t.dirty, q)
	}
}

// startRuns applies changes, and returns by Kind the dirty queries that are not still running.
func (t *queryTable) startRuns(position uint64, topics []app.Topic) (started [app.QueryKindCount][]*query) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.position = position
	for _, topic := range topics {
		if topic.Kind < app.QueryKindCount {
			t.markDirty(t.queries[topic])
			continue
		}
		t.changePositions[topic] = position
		for _, q := range t.dependents[topic] {
			t.markDirty(q)
		}
	}
	t.dirty = slices.DeleteFunc(t.dirty, func(q *query) bool {
		if q.isRunning {
			return false
		}
		if len(q.subscribers) > 0 {
			q.isDirty, q.isRunning = false, true
			started[q.topic.Kind] = append(started[q.topic.Kind], q)
		}
		return true
	})
	return started
}

// finishRun queues update for each subscriber, and appends the connections that must be flushed.
func (t *queryTable) finishRun(q *query, position uint64, value []byte, dependencies []app.Topic, update protocol.Response, pending []*connection) []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if q.value == nil && len(q.subscribers) > 0 {
		q.dependencies = dependencies
		for _, topic := range dependencies {
			t.dependents[topic] = append(t.dependents[topic], q)
			if t.changePositions[topic] > position {
				t.markDirty(q)
			}
		}
	}
	q.value, q.position, q.isRunning = value, position, false
	// Most drivers join a queue beyond its visible part. The new label then waits for the next write to the socket.
	isUrgent := update.Type != protocol.TypeUnchanged || q.topic.Kind != app.DepotQueue
	for member := range q.subscribers {
		update.ID = member.id
		if member.connection.queue(&update); isUrgent {
			pending = append(pending, member.connection)
		}
	}
	return pending
}

// waitForEarlierCommits returns when every later run sees the commits acknowledged before the call. The
// change stream can lag a bulk load, and no rule invalidates a run that missed rows of a constant table.
func (s *service) waitForEarlierCommits(ctx context.Context) error {
	position, err := s.Store.ReadMinimumPosition(ctx)
	for ; err == nil && s.queries.getPosition() < position; err = ctx.Err() {
		time.Sleep(s.RoundInterval)
	}
	return err
}

func (s *service) newQueryRound() func() error {
	runs, ctx := errgroup.WithContext(s.ctx)
	runs.SetLimit(s.Concurrency)
	return func() error {
		if ctx.Err() != nil {
			return runs.Wait()
		}
		s.roundTime.Store(new(time.Now()))
		position, topics, err := s.Store.TakeChanges(ctx)
		if err != nil {
			return fmt.Errorf("take changes: %w", err)
		}
		for _, queries := range s.queries.startRuns(position, topics) {
			for batch := range slices.Chunk(queries, s.BatchSize) {
				runs.Go(func() error { return s.runQueries(position, batch) })
			}
		}
		return nil
	}
}

var resultBuffers = sync.Pool{New: func() any { return new([]app.Result) }}

func (s *service) runQueries(position uint64, queries []*query) error {
	buffer := resultBuffers.Get().(*[]app.Result)
	defer resultBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], len(queries))[:len(queries)]
	results := *buffer
	for index, q := range queries {
		results[index].Reset(q.topic, q.value == nil)
	}
	s.readCount.Inc()
	s.runCount.Add(float64(len(queries)))
	if err := s.Store.Evaluate(s.ctx, position, results); err != nil {
		return fmt.Errorf("evaluate %d queries at position %d: %w", len(queries), position, err)
	}
	var pending []*connection
	var splices []byte
	for index, q := range queries {
		value := results[index].AppendJSON(make([]byte, 0, len(q.value)+64))
		update := protocol.Response{Type: protocol.TypeUnchanged, Timestamp: app.MakeLabel(position)}
		if q.value == nil {
			s.firstRunCount.Inc()
			update.Type, update.Value = protocol.TypeResult, value
		} else if !bytes.Equal(value, q.value) {
			splices = protocol.AppendDelta(splices[:0], q.value, value)
			update.Type, update.Splices = protocol.TypeDelta, splices
		}
		pending = s.queries.finishRun(q, position, value, results[index].Dependencies, update, pending)
	}
	flushConnections(pending)
	return nil
}
