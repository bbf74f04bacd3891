package integration

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/tools/localcluster"
)

// counterLoad increments counters that have a copy in each of two regions, and follows the feed.
// A lost, repeated or partial commit leaves a counter different from its acknowledged increments.
type counterLoad struct {
	cluster     *testCluster
	follower    *kvclient.Client
	writers     sync.WaitGroup
	isStopped   atomic.Bool
	commitCount atomic.Int64

	mutex                 sync.Mutex
	history               []counterCommit // acknowledged, in order for each name
	values                map[feedEvent]string
	isFetching, isUnknown map[feedEvent]bool
	wasReset              bool
	unresolved            []counterCommit // the part of history that the frontier has not passed
}

type counterCommit struct {
	name, value string
	timestamp   kv.Timestamp
}

type feedEvent struct {
	name      string
	timestamp kv.Timestamp
}

func newFeedEvent(key []byte, stamp kv.Stamp) feedEvent {
	return feedEvent{string(key[1:]), stamp.Timestamp}
}

func startCounterLoad(c *testCluster) *counterLoad {
	c.splitRegions("counter/a", "counter/b", "counter/b/2")
	load := &counterLoad{cluster: c, follower: c.newClient(), values: map[feedEvent]string{}, isFetching: map[feedEvent]bool{}, isUnknown: map[feedEvent]bool{}}
	stamp, err := c.client.GetFreshStamp(testTimeout)
	require.NoError(c.t, err)
	load.follower.Follow(stamp.Timestamp, load.observeUpdate)
	for index := range 4 {
		load.writers.Go(func() { load.runWriter(fmt.Sprint("counter/a/", index), fmt.Sprint("counter/b/", index)) })
	}
	c.t.Cleanup(func() {
		load.isStopped.Store(true)
		c.client.Close()
		load.writers.Wait()
	})
	load.waitForCommits()
	return load
}

func (l *counterLoad) runWriter(names ...string) {
	for expected := 1; !l.isStopped.Load(); expected++ {
		reply, timestamp, err := runTransaction(l.cluster.client, func(attempt *transaction) string {
			previous, _ := strconv.Atoi(attempt.get(names[expected%2]))
			for _, name := range names {
				attempt.put(name, strconv.Itoa(previous+1))
			}
			return strconv.Itoa(previous + 1)
		})
		if !assert.NoError(l.cluster.t, err) || !assert.Equal(l.cluster.t, strconv.Itoa(expected), reply) {
			return
		}
		l.mutex.Lock()
		for _, name := range names {
			commit := counterCommit{name, reply, timestamp}
			l.history, l.unresolved = append(l.history, commit), append(l.unresolved, commit)
		}
		l.mutex.Unlock()
		l.commitCount.Add(1)
	}
}

func (l *counterLoad) observeUpdate(update *kv.FeedUpdate) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.wasReset = l.wasReset || len(update.Resets) > 0
	for _, intent := range update.Intents {
		l.isFetching[newFeedEvent(intent.Key, intent.Stamp)] = true
		update.FetchValue(intent)
	}
	for _, commit := range update.Commits {
		for _, write := range commit.Writes {
			l.values[newFeedEvent(write.Key, commit.Stamp)] = string(write.Value)
		}
	}
	for _, fetched := range update.Values {
		event := newFeedEvent(fetched.Key, fetched.Stamp)
		if delete(l.isFetching, event); fetched.Outcome == kv.IntentCommitted {
			l.values[event] = string(fetched.Value)
		}
		l.isUnknown[event] = fetched.Outcome == kv.IntentUnknown
	}
	// Every acknowledged commit, or else its intent, must have arrived before the frontier passes it.
	l.unresolved = slices.DeleteFunc(l.unresolved, func(commit counterCommit) bool {
		event := feedEvent{commit.name, commit.timestamp}
		isResolved := update.Frontier.Get(kv.Span{Start: getKey(commit.name)}) >= commit.timestamp && !l.isFetching[event]
		if isResolved && !l.wasReset && !l.isUnknown[event] {
			assert.Equal(l.cluster.t, commit.value, l.values[event], "%s at %d", commit.name, commit.timestamp)
		}
		return isResolved
	})
}

// waitForCommits returns after more commits than there are writers have been acknowledged.
func (l *counterLoad) waitForCommits() {
	l.cluster.t.Helper()
	target := l.commitCount.Load() + 100
	waitUntil(l.cluster.t, "commits are acknowledged", func() bool { return l.commitCount.Load() >= target || l.cluster.t.Failed() })
}

// getValuesAt replays the history. The writers must have stopped.
func (l *counterLoad) getValuesAt(timestamp kv.Timestamp) map[string]string {
	values := map[string]string{}
	for _, commit := range l.history {
		if commit.timestamp <= timestamp {
			values[commit.name] = commit.value
		}
	}
	return values
}

func (l *counterLoad) stopAndVerify() {
	t := l.cluster.t
	l.waitForCommits()
	l.isStopped.Store(true)
	l.writers.Wait()
	waitUntil(t, "the frontier has passed every commit", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return len(l.unresolved) == 0
	})
	require.Equal(t, l.getValuesAt(math.MaxUint64), readValues(t, l.cluster.newClient(), "counter/"))
}

func (c *testCluster) startNode(node *localcluster.Node) {
	require.NoError(c.t, node.Start())
	require.NoError(c.t, node.WaitUntilReady(c.t.Context()))
}

func TestKillingAllNodesKeepsAcknowledgedCommits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	load := startCounterLoad(c)
	for range 2 {
		for _, node := range c.StorageNodes {
			node.Kill()
		}
		for _, node := range c.StorageNodes {
			c.startNode(node)
		}
		load.waitForCommits()
	}
	load.stopAndVerify()
}

func TestCommitsContinueWithAnyOneNodeDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{HasNodeTLS: true})
	load := startCounterLoad(c)
	for _, node := range c.StorageNodes {
		node.Pause()
		load.waitForCommits()
		node.Resume()
		node.Kill()
		load.waitForCommits()
		c.startNode(node)
	}
	load.stopAndVerify()
}

func TestNodeRejoinsWithAnOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	load := startCounterLoad(c)
	node, image := c.StorageNodes[0], filepath.Join(t.TempDir(), "image")
	restartAsNewStore := func(changeDisk func()) {
		oldStoreID := c.getHealth().findNode(node.Address).StoreID
		node.Kill()
		changeDisk()
		c.startNode(node)
		waitUntil(t, "a new store has all replicas", func() bool {
			health := c.getHealth()
			return health.Healthy && len(health.Nodes) == 3 && health.findNode(node.Address).StoreID != oldStoreID
		})
		load.waitForCommits()
	}

	node.Kill()
	require.NoError(t, os.CopyFS(image, os.DirFS(node.DataDirectory)))
	c.startNode(node)
	waitUntil(t, "the node is back", func() bool { return c.getHealth().findNode(node.Address).LeaderCount > 0 })
	load.waitForCommits()
	restartAsNewStore(func() {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(image, node.DataDirectory))
	})
	kept, err := filepath.Glob(filepath.Join(node.DataDirectory, "store.behind-*"))
	require.NoError(t, err)
	require.Len(t, kept, 1)

	restartAsNewStore(func() { require.NoError(t, os.RemoveAll(node.DataDirectory)) })
	c.StorageNodes[1].Kill() // the new store must now be part of every majority
	load.stopAndVerify()
}
