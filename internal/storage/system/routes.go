package system

import (
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// watcherTimeout is how long a store remembers a wire.WatchRoutes.
	watcherTimeout = 5 * time.Second
	// maxWatcherCount bounds the processes that are told of changes. Further ones learn of them when they ask again.
	maxWatcherCount = 1 << 12
)

// RoutePublisher tells other processes which regions its store leads. It is not safe for concurrent use.
type RoutePublisher struct {
	Send     func(address string, message *wire.Message)
	Routes   *wire.Routes // replaced, never modified
	watchers []*watcher
}

type watcher struct {
	address string
	expiry  time.Duration
	// isWaiting is false from an answer until the next request, so a burst of changes costs a few answers.
	isWaiting bool
}

// Update follows a change of the store's replicas.
func (p *RoutePublisher) Update(replicas []*ReplicaStatus) {
	var routes []*wire.Route
	for _, replica := range replicas {
		if replica.Route != nil {
			routes = append(routes, replica.Route)
		}
	}
	if slices.EqualFunc(routes, p.Routes.Routes, func(a, b *wire.Route) bool { return a.Region == b.Region && a.Term == b.Term }) {
		return
	}
	p.Routes = &wire.Routes{BootId: p.Routes.BootId, StoreId: p.Routes.StoreId, Version: p.Routes.Version + 1, Routes: routes}
	for _, w := range p.watchers {
		if w.isWaiting {
			p.answer(w)
		}
	}
}

// Watch answers a request at once if its sender is out of date, and otherwise at the next change.
func (p *RoutePublisher) Watch(address string, request *wire.WatchRoutes, now time.Duration) {
	w := &watcher{address: address}
	if index := slices.IndexFunc(p.watchers, func(w *watcher) bool { return w.address == address }); index >= 0 {
		w = p.watchers[index]
	} else if len(p.watchers) < maxWatcherCount {
		p.watchers = append(p.watchers, w)
	}
	if w.expiry, w.isWaiting = now+watcherTimeout, true; request.GetBootId() != p.Routes.BootId || request.GetVersion() != p.Routes.Version {
		p.answer(w)
	}
}

func (p *RoutePublisher) answer(w *watcher) {
	w.isWaiting = false
	p.Send(w.address, &wire.Message{Body: &wire.Message_Routes{Routes: p.Routes}})
}

// Broadcast sends a new description of the cluster to the watchers.
func (p *RoutePublisher) Broadcast(info *wire.ClusterInfo) {
	for _, w := range p.watchers {
		p.Send(w.address, &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: info}})
	}
}

// ExpireWatchers forgets the processes that have stopped asking.
func (p *RoutePublisher) ExpireWatchers(now time.Duration) {
	p.watchers = slices.DeleteFunc(p.watchers, func(w *watcher) bool { return w.expiry < now })
}
