package job

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/jobstore"
)

// Watcher is a kv.Store whose change feed also tells a Runner of new jobs, and of changes to the failed ones.
type Watcher struct {
	kv.Store
	wakeUp                chan struct{}
	haveFailedJobsChanged atomic.Bool       // perhaps
	fetches               map[intentID]bool // in flight; only the observer of the feed uses it

	mutex     sync.Mutex
	lowestKey []byte // at which a job may have appeared since the last takeLowestKey, or nil
}

type intentID struct {
	key       string
	timestamp kv.Timestamp
}

// NewWatcher wraps store. Pass the Watcher to the component that calls Follow.
func NewWatcher(store kv.Store) *Watcher {
	return &Watcher{Store: store, wakeUp: make(chan struct{}, 1), fetches: map[intentID]bool{}}
}

// Follow implements kv.Store.
func (w *Watcher) Follow(from kv.Timestamp, observer func(*kv.FeedUpdate)) {
	w.reportUnknownChanges(kv.Span{End: kv.MaxKey}) // the commits up to from
	w.Store.Follow(from, func(update *kv.FeedUpdate) {
		forwarded := *update
		if len(w.fetches) > 0 {
			forwarded.Values = slices.DeleteFunc(slices.Clone(update.Values), w.takeValue)
		}
		observer(&forwarded)
		for _, reset := range update.Resets {
			w.reportUnknownChanges(reset)
		}
		for _, intent := range update.Intents {
			w.fetchValue(intent)
		}
		for _, commit := range update.Commits {
			for _, write := range commit.Writes {
				w.reportWrite(write.Key, len(write.Value) > 0)
			}
		}
	})
}

// fetchValue asks whether the intent adds a job. Reporting the deletions too would restart the scan after every run.
func (w *Watcher) fetchValue(intent kv.Intent) {
	if jobstore.QueueSpan.Contains(intent.Key) {
		w.fetches[intentID{string(intent.Key), intent.Stamp.Timestamp}] = true
		w.FetchValue(intent.Key, intent.Stamp)
	} else {
		w.reportWrite(intent.Key, true)
	}
}

// takeValue reports whether fetched answers a call of fetchValue. If the observer has asked too, it gets the second answer.
func (w *Watcher) takeValue(fetched kv.FetchedValue) bool {
	id := intentID{string(fetched.Key), fetched.Stamp.Timestamp}
	if !w.fetches[id] {
		return false
	}
	delete(w.fetches, id)
	w.reportWrite(fetched.Key, len(fetched.Value) > 0 || fetched.Outcome == kv.IntentUnknown)
	return true
}

func (w *Watcher) reportWrite(key []byte, mayHaveValue bool) {
	switch {
	case key[0] != kv.CatalogPrefix:
	case mayHaveValue && jobstore.QueueSpan.Contains(key):
		w.reportKey(key)
	case jobstore.FailedSpan.Contains(key):
		w.haveFailedJobsChanged.Store(true)
	}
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
