package job

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/jobstore"
)

// watcher follows the change feed, and tells a Runner of new jobs and of changes to the failed jobs.
type watcher struct {
	wakeUp                chan struct{}
	haveFailedJobsChanged atomic.Bool // perhaps

	mutex     sync.Mutex
	lowestKey []byte // at which a job may have appeared since the last takeLowestKey, or nil
}

// newWatcher gets updates once the cache has started the feed of store.
func newWatcher(store kv.Store) *watcher {
	w := &watcher{wakeUp: make(chan struct{}, 1)}
	w.reportUnknownChanges(kv.KeySpace)
	store.Follow(0, w.observeUpdate)
	return w
}

func (w *watcher) observeUpdate(update *kv.FeedUpdate) {
	for _, reset := range update.Resets {
		w.reportUnknownChanges(reset)
	}
	for _, intent := range update.Intents {
		if jobstore.QueueSpan.Contains(intent.Key) {
			update.FetchValue(intent) // reporting the deletions too would restart the scan after every run
		} else {
			w.reportWrite(intent.Key, true)
		}
	}
	for _, fetched := range update.Values {
		w.reportWrite(fetched.Key, len(fetched.Value) > 0 || fetched.Outcome == kv.IntentUnknown)
	}
	for _, commit := range update.Commits {
		for _, write := range commit.Writes {
			w.reportWrite(write.Key, len(write.Value) > 0)
		}
	}
}

func (w *watcher) reportWrite(key []byte, mayHaveValue bool) {
	switch {
	case key[0] != kv.CatalogPrefix:
	case mayHaveValue && jobstore.QueueSpan.Contains(key):
		w.reportKey(key)
	case jobstore.FailedSpan.Contains(key):
		w.haveFailedJobsChanged.Store(true)
	}
}

func (w *watcher) reportUnknownChanges(span kv.Span) {
	if span.Overlaps(jobstore.QueueSpan) {
		w.reportKey(jobstore.QueueSpan.Start)
	}
	if span.Overlaps(jobstore.FailedSpan) {
		w.haveFailedJobsChanged.Store(true)
	}
}

func (w *watcher) reportKey(key []byte) {
	w.mutex.Lock()
	w.lowestKey = findLowerKey(w.lowestKey, key)
	w.mutex.Unlock()
	select {
	case w.wakeUp <- struct{}{}:
	default:
	}
}

func (w *watcher) takeLowestKey() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := w.lowestKey
	w.lowestKey = nil
	return key
}

// findLowerKey treats nil as greater than every key.
func findLowerKey(a, b []byte) []byte {
	if a == nil || b != nil && bytes.Compare(b, a) < 0 {
		return b
	}
	return a
}
