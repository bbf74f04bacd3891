package mutation

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/kv"
)

const (
	maxQueuedKeyCount = 16
	// holdTimeout is how long a queue waits for a holder that makes no progress.
	holdTimeout = 250 * time.Millisecond
)

// keyQueues lets one transaction at a time update a key from this server. Of n concurrent
// read-modify-write transactions on one key only one can commit, so without a queue they make
// n*n/2 attempts. The queues save work only: safety never depends on them.
type keyQueues struct {
	host  host.Host
	mutex sync.Mutex
	byKey map[string]*keyQueue // an entry exists while the key is held
}

type keyQueue struct {
	key      string
	holder   *ticket
	holdTime time.Duration
	waiters  []*ticket
	// stamp is the last holder's. An older snapshot would probably conflict.
	stamp kv.Stamp
}

// ticket is one transaction's membership in the queues.
type ticket struct {
	held   []*keyQueue
	signal host.Signal
	// stamp is the snapshot of the attempt, or a later commit on the held keys.
	stamp kv.Stamp
}

// findUpdatedKeys returns, in order, the first keys that are both written and read as points.
// reads is sorted.
func findUpdatedKeys(reads []kv.Span, writes []kv.Pair) [][]byte {
	var keys [][]byte
	for _, write := range writes {
		index, isRead := slices.BinarySearchFunc(reads, write.Key, func(span kv.Span, key []byte) int { return bytes.Compare(span.Start, key) })
		if isRead && reads[index].IsPoint() {
			keys = append(keys, write.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys[:min(len(keys), maxQueuedKeyCount)]
}

// acquire makes t hold exactly keys, as far as it can within timeout. It stops early if it raises
// t.stamp. Taking keys in order prevents deadlock.
func (q *keyQueues) acquire(t *ticket, keys [][]byte, timeout time.Duration) {
	keptCount := 0
	for keptCount < min(len(keys), len(t.held)) && t.held[keptCount].key == string(keys[keptCount]) {
		keptCount++
	}
	if q.releaseFrom(t, keptCount); keptCount == len(keys) {
		return
	}
	now := q.host.Now()
	deadline := now + timeout
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range keys[keptCount:] {
		queue := q.byKey[string(key)]
		if queue == nil {
			queue = &keyQueue{key: string(key), holder: t, holdTime: now}
			q.byKey[queue.key] = queue
		} else if !q.awaitTurn(queue, t, deadline) {
			return
		}
		t.held = append(t.held, queue)
		if queue.stamp.Timestamp > t.stamp.Timestamp {
			t.stamp = queue.stamp
			return
		}
	}
}

// awaitTurn reports whether t became the holder. It releases q.mutex while it waits.
func (q *keyQueues) awaitTurn(queue *keyQueue, t *ticket, deadline time.Duration) bool {
	if t.signal == nil {
		t.signal = q.host.NewSignal()
	}
	queue.waiters = append(queue.waiters, t)
	for queue.holder != t {
		timeout := min(deadline, queue.holdTime+holdTimeout) - q.host.Now()
		if timeout <= 0 {
			queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter *ticket) bool { return waiter == t })
			return false
		}
		q.mutex.Unlock()
		t.signal.Wait(timeout)
		q.mutex.Lock()
	}
	return true
}

func (q *keyQueues) release(t *ticket) { q.releaseFrom(t, 0) }

func (q *keyQueues) releaseFrom(t *ticket, index int) {
	if len(t.held) == index {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queue := range t.held[index:] {
		if len(queue.waiters) == 0 {
			delete(q.byKey, queue.key)
			continue
		}
		if t.stamp.Timestamp > queue.stamp.Timestamp {
			queue.stamp = t.stamp
		}
		queue.holder, queue.holdTime, queue.waiters = queue.waiters[0], q.host.Now(), queue.waiters[1:]
		queue.holder.signal.Notify()
	}
	t.held = t.held[:index]
}
