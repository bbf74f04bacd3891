package job

import (
	"bytes"
	"sync"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/table"
)

// Watcher is a kv.Store whose change feed also tells a Runner of new jobs.
type Watcher struct {
	kv.Store
	span   kv.Span
	wakeUp chan struct{}

	mutex     sync.Mutex
	lowestKey []byte // at which a job may have appeared since the last takeLowestKey, or nil
}

// NewWatcher wraps store. Pass the Watcher to the component that calls Follow.
func NewWatcher(store kv.Store) *Watcher {
	return &Watcher{Store: store, span: table.GetJobSpan(), wakeUp: make(chan struct{}, 1)}
}

// Follow implements kv.Store.
func (w *Watcher) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	w.reportKey(w.span.Start) // for the jobs committed up to from
	w.Store.Follow(from, func(update *kv.FeedUpdate) {
		observer(update)
		for _, reset := range update.Resets {
			if reset.Overlaps(w.span) {
				w.reportKey(w.span.Start)
			}
		}
		for _, commit := range update.Commits {
			for _, write := range commit.Writes {
				if write.Key[0] == kv.CatalogPrefix && len(write.Value) > 0 && w.span.Contains(write.Key) {
					w.reportKey(write.Key)
				}
			}
		}
	})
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
