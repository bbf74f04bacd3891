package job

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/jobstore"
)

// Watcher is a kv.Store whose change feed also tells a Runner of new jobs, and of changes to the failed ones.
type Watcher struct {
	kv.Store
	wakeUp                chan struct{}
	haveFailedJobsChanged atomic.Bool // perhaps

	mutex     sync.Mutex
	lowestKey []byte // at which a job may have appeared since the last takeLowestKey, or nil
}

// NewWatcher wraps store. Pass the Watcher to the component that calls Follow.
func NewWatcher(store kv.Store) *Watcher {
	return &Watcher{Store: store, wakeUp: make(chan struct{}, 1)}
}

// Follow implements kv.Store.
func (w *Watcher) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	w.reportUnknownChanges(kv.Span{End: kv.MaxKey}) // the commits up to from
	w.Store.Follow(from, func(update *kv.FeedUpdate) {
		observer(update)
		for _, reset := range update.Resets {
			w.reportUnknownChanges(reset)
		}
		for _, commit := range update.Commits {
			for _, write := range commit.Writes {
				switch {
				case write.Key[0] != kv.CatalogPrefix:
				case len(write.Value) > 0 && jobstore.QueueSpan.Contains(write.Key):
					w.reportKey(write.Key)
				case jobstore.FailedSpan.Contains(write.Key):
					w.haveFailedJobsChanged.Store(true)
				}
			}
		}
	})
}

func (w *Watcher) reportUnknownChanges(span kv.Span) {
	if span.Overlaps(jobstore.QueueSpan) {
		w.reportKey(jobstore.QueueSpan.Start)
	}
	if span.Overlaps(jobstore.FailedSpan) {
		w.haveFailedJobsChanged.Store(true)
	}
}

func (w *Watcher) reportKey(key []byte) {
	w.mutex.Lock()
	w.lowestKey = findLowerKey(w.lowestKey, key)
	w.mutex.Unlock()
	select {
	case w.wakeUp <- struct{}{}:
	default:
	}
}

func (w *Watcher) takeLowestKey() []byte {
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
