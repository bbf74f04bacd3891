// Package etcd stores the dispatch app in etcd, follows it with a watch, and re-reads queries at the
// revision that the watch has reached. A position is a revision.
package etcd

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/readset/readset/bench/alternatives/app"
)

// cachedTables are those that queries read by id.
var cachedTables = []string{"depots", "shippers", "facilities", "drivers", "trucks", "teams", "loads"}

// cachedRow is the newest version of a row that the watch has delivered.
type cachedRow struct {
	row
	revision int64
}

// Store implements service.Store.
type Store struct {
	client        *clientv3.Client
	startRevision int64

	mutex    sync.RWMutex
	revision int64 // of the last event
	topics   []app.Topic
	cache    map[string]map[string]cachedRow // by table and id; empty if rows are not cached
}

// Open connects to one of the members at urls. That member has applied every revision that its watch
// has delivered, so it serves the re-reads without a round of Raft.
func Open(ctx context.Context, urls string, serviceIndex int, cachesRows bool) (*Store, error) {
	client, err := newClient(strings.Split(urls, ",")[serviceIndex%memberCount])
	if err != nil {
		return nil, err
	}
	s := &Store{client: client, cache: map[string]map[string]cachedRow{}}
	position, err := s.ReadMinimumPosition(ctx)
	if err != nil {
		return nil, err
	}
	s.startRevision, s.revision = int64(position), int64(position)
	for _, table := range cachedTables {
		if cachesRows {
			s.cache[table] = map[string]cachedRow{}
		}
	}
	return s, nil
}

// ReadMinimumPosition implements service.Store, by a linearizable read.
func (s *Store) ReadMinimumPosition(ctx context.Context) (uint64, error) {
	response, err := s.client.Get(ctx, "readiness")
	if err != nil {
		return 0, err
	}
	return uint64(response.Header.Revision), nil
}

// FollowChanges implements service.Store. etcd never divides a revision between two responses.
func (s *Store) FollowChanges(ctx context.Context) error {
	for response := range s.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(s.startRevision+1)) {
		if err := response.Err(); err != nil {
			return err
		}
		s.mutex.Lock()
		for _, event := range response.Events {
			s.applyEvent(event)
		}
		s.mutex.Unlock()
	}
	return errors.New("the watch has ended")
}

// applyEvent reads only the key, which is all that a deletion has. It starts with the id that invalidation needs.
func (s *Store) applyEvent(event *clientv3.Event) {
	s.revision = event.Kv.ModRevision
	table, rest, _ := strings.Cut(string(event.Kv.Key), separator)
	id, _, _ := strings.Cut(rest, separator)
	// No mutation deletes a row of a cached table.
	if rows := s.cache[table]; rows != nil {
		rows[id] = cachedRow{decodeRow(table, event.Kv.Value), s.revision}
	}
	switch table {
	case boardIndex:
		s.topics = append(s.topics, app.Topic{Kind: app.LoadBoard, ID: id})
	case queueIndex:
		s.topics = append(s.topics, app.Topic{Kind: app.DepotQueue, ID: id})
	case "loads":
		s.topics = append(s.topics, app.Topic{Kind: app.LoadRow, ID: id})
	case "queueEntries": // its index entry names the depot
	default:
		s.topics = app.AppendTopics(s.topics, table, func(string) string { return id })
	}
}

// TakeChanges implements service.Store.
func (s *Store) TakeChanges(context.Context) (position uint64, topics []app.Topic, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	topics, s.topics = slices.Clone(s.topics), s.topics[:0]
	return uint64(s.revision), topics, nil
}
