package system

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/wire"
)

func TestWatcherGetsOneAnswerPerRequestAsSoonAsItIsOutOfDate(t *testing.T) {
	var sent outbox
	p, region := &RoutePublisher{Send: sent.send, Routes: &wire.Routes{BootId: 7}}, newRegion(2, 1, 1)
	lead := func(term uint64) { p.Update([]*ReplicaStatus{{}, {Route: &wire.Route{Region: region, Term: term}}}) }
	takeVersions := func() (versions []uint64) {
		answers, _ := take(&sent, (*wire.Message).GetRoutes)
		for _, routes := range answers {
			versions = append(versions, routes.Version)
		}
		return versions
	}
	lead(1)
	p.Watch("server", &wire.WatchRoutes{BootId: 6, Version: 1}, 0)
	require.Equal(t, []uint64{1}, takeVersions(), "another boot")
	p.Watch("server", &wire.WatchRoutes{BootId: 7, Version: 1}, 0)
	lead(1)
	require.Empty(t, takeVersions())
	lead(2)
	lead(3)
	require.Equal(t, []uint64{2}, takeVersions())
	p.Watch("server", &wire.WatchRoutes{BootId: 7, Version: 2}, 0)
	require.Equal(t, []uint64{3}, takeVersions())
	p.Watch("server", &wire.WatchRoutes{BootId: 7, Version: 3}, 0)
	p.Update(nil)
	require.Empty(t, sent[0].GetRoutes().Routes)
}

func TestWatchersAreBoundedAndExpire(t *testing.T) {
	var sent outbox
	p := &RoutePublisher{Send: sent.send, Routes: &wire.Routes{BootId: 7}}
	countWatchers := func() int {
		p.Broadcast(newInfo(3))
		infos, _ := take(&sent, (*wire.Message).GetClusterInfo)
		return len(infos)
	}
	for index := range maxWatcherCount + 1 {
		p.Watch(fmt.Sprint(index), &wire.WatchRoutes{}, 0)
	}
	require.Len(t, sent, maxWatcherCount+1)
	require.Equal(t, maxWatcherCount, countWatchers())
	p.Watch("0", &wire.WatchRoutes{}, watcherTimeout)
	p.ExpireWatchers(watcherTimeout + 1)
	require.Equal(t, 1, countWatchers())
}
