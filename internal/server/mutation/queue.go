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
	// holdTimeout is how long a queue waits for one attempt of its holder, which may be stuck on a
	// region that the others do not use. It halves with each holder in a row that exceeds it.
	holdTimeout = 500 * time.Millisecond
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
	key          string
	holder       *ticket
	holdTime     time.Duration // when the holder began its last attempt
	timeoutCount int           // of consecutive holders
	waiters      []*ticket
	// stamp is the last holder's. An older snapshot would probably conflict.
	stamp kv.Stamp
}

// ticket is one transaction's membership in the queues.
type ticket struct {
	held    []*keyQueue
	signal  host.Signal
	onBlock func() // if set, it is called before the transaction waits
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
	if q.releaseFrom(t, keptCount); len(keys) == 0 {
		return
	}
	now := q.host.Now()
	deadline := now + timeout
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queue := range t.held {
		if queue.holder == t {
			queue.holdTime = now
		}
	}
	for _, key := range keys[keptCount:] {
		queue := q.byKey[string(key)]
		if queue == nil {
			queue = &keyQueue{key: string(key), holder: t, holdTime: q.host.Now()}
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
	if t.onBlock != nil {
		t.onBlock()
	}
	if t.signal == nil {
		t.signal = q.host.NewSignal()
	}
	queue.waiters = append(queue.waiters, t)
	for queue.holder != t {
		now, wakeTime := q.host.Now(), deadline
		index := slices.Index(queue.waiters, t)
		if index < 0 {
			return false // it became the holder, and timed out before it woke
		}
		if index == 0 {
			wakeTime = min(deadline, queue.holdTime+holdTimeout>>min(queue.timeoutCount, 10))
		}
		switch {
		case now >= deadline:
			queue.waiters = slices.Delete(queue.waiters, index, index+1)
			queue.notifyFirstWaiter()
			return false
		case now >= wakeTime:
			queue.timeoutCount++
			queue.passToFirstWaiter(now)
		default:
			q.mutex.Unlock()
			t.signal.Wait(wakeTime - now)
			q.mutex.Lock()
		}
	}
	return true
}

func (k *keyQueue) passToFirstWaiter(now time.Duration) {
	k.notifyFirstWaiter()
	k.holder, k.holdTime, k.waiters = k.waiters[0], now, k.waiters[1:]
	k.notifyFirstWaiter() // it watches the hold time from now on
}

func (k *keyQueue) notifyFirstWaiter() {
	if len(k.waiters) > 0 {
		k.waiters[0].signal.Notify()
	}
}

func (q *keyQueues) release(t *ticket) { q.releaseFrom(t, 0) }

func (q *keyQueues) releaseFrom(t *ticket, index int) {
	if len(t.held) == index {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queue := range t.held[index:] {
		if queue.holder != t {
			continue
		}
		if len(queue.waiters) == 0 {
			queue.holder = nil
			delete(q.byKey, queue.key)
			continue
		}
		if t.stamp.Timestamp > queue.stamp.Timestamp {
			queue.stamp = t.stamp
		}
		queue.timeoutCount = 0
		queue.passToFirstWaiter(q.host.Now())
	}
	t.held = t.held[:index]
}
