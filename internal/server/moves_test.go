package server_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/membership"
	"github.com/readset/readset/internal/server/servertest"
)

// slowLinkStore holds back the lowest frontier of one server while isHeld, and reports a slow link to a storage node while isSlow.
type slowLinkStore struct {
	*kvtest.Store
	isHeld, isSlow atomic.Bool
}

type heldFrontier struct {
	kv.Frontier
	minimum kv.Timestamp
}

func (f heldFrontier) GetMinimum() kv.Timestamp { return f.minimum }

func (s *slowLinkStore) Follow(from kv.Timestamp, observe func(*kv.FeedUpdate)) {
	var minimum kv.Timestamp
	s.Store.Follow(from, func(update *kv.FeedUpdate) {
		held := *update
		if update.Frontier != nil && s.isHeld.Load() {
			held.Frontier = heldFrontier{update.Frontier, minimum}
		} else if update.Frontier != nil {
			minimum = update.Frontier.GetMinimum()
		}
		observe(&held)
	})
}

func (*slowLinkStore) IsInMinority() bool { return false }

func (*slowLinkStore) TakeQueueingDelay() time.Duration { return 0 }

func (s *slowLinkStore) GetLinkDelay() time.Duration {
	if s.isSlow.Load() {
		return time.Minute
	}
	return 0
}

func TestClientLeavesAServerWhoseFrontierWaitsForASlowLink(t *testing.T) {
	t.Parallel()
	slowConfig, otherConfig := newVersionConfig(t, "1"), newVersionConfig(t, "1")
	store := &slowLinkStore{Store: slowConfig.Store.(*kvtest.Store)}
	slowConfig.Store, otherConfig.Store = store, store.Store
	slow, other := servertest.Start(t, slowConfig), servertest.Start(t, otherConfig)
	var isConnected, hasMoved atomic.Bool
	connected, err := client.New(client.Options{
		URLs: []string{slow.GetURL()}, MaxStaleness: time.Hour,
		// The single URL is a load balancer, which sends only the first connection to the slow server.
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if isConnected.Load() {
				address = strings.TrimPrefix(other.GetURL(), "http://")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
		OnConnectionChange: func(_ string, err error) {
			isConnected.Store(isConnected.Load() || err == nil)
			hasMoved.Store(hasMoved.Load() || errors.Is(err, client.ErrMoved))
		},
	})
	require.NoError(t, err)
	defer connected.Close()
	require.Eventually(t, isConnected.Load, testTimeout, time.Millisecond)

	store.isHeld.Store(true)
	store.isSlow.Store(true)
	require.Eventually(t, hasMoved.Load, testTimeout, time.Millisecond)
}

// A region that is late for all servers, or a slow link that delays no push, is no reason to move.
func TestFeedIsLateOnlyWithBothALateFrontierAndASlowLink(t *testing.T) {
	t.Parallel()
	config := newVersionConfig(t, "1")
	store := &slowLinkStore{Store: config.Store.(*kvtest.Store)}
	config.Store = store
	running := servertest.Start(t, config)
	require.NoError(t, running.WaitUntilReady(t.Context()))
	store.isSlow.Store(true)
	require.Eventually(t, func() bool { return running.MeasureDelays().Feed < membership.LateDelay }, testTimeout, time.Millisecond)

	store.isSlow.Store(false)
	store.isHeld.Store(true)
	require.Eventually(t, func() bool {
		delays := running.MeasureDelays()
		return delays.Load >= membership.LateDelay && delays.Feed < delays.Load/2
	}, testTimeout, time.Millisecond)
}
