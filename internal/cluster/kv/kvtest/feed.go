package kvtest

import (
	"slices"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
)

// StalledHolder is what a Frontier of this package names as the holder of a stalled span.
const StalledHolder = "stalled region"

// feed is guarded by Store.mutex.
type feed struct {
	commits         []kv.Commit
	observers       []*observer
	answers         []delivery // to FetchValue
	areValuesPaused bool
	stalls          []*stall // copied on write, since frontiers share it
	stalledReads    []host.Signal
	deliveries      []delivery
	isPaused        bool
	isDelivering    bool
}

type stall struct {
	span      kv.Span
	timestamp kv.Timestamp
}

type observer struct {
	observe  func(*kv.FeedUpdate)
	frontier kv.Frontier // of its last update
}

type delivery struct {
	observer *observer
	update   *kv.FeedUpdate
}

func (f *feed) isStalled(span kv.Span) bool {
	return slices.ContainsFunc(f.stalls, func(s *stall) bool { return s.span.Overlaps(span) })
}

// clipRange ends a forward scan before the first stalled span after its start.
func (f *feed) clipRange(readRange kv.ReadRange) kv.ReadRange {
	for _, stalled := range f.stalls {
		if start := stalled.span.Start; !stalled.isIgnoredBy(readRange) && !readRange.Reverse && readRange.Span.Contains(start) && !slices.Equal(start, readRange.Span.Start) {
			readRange.Span.End = start
		}
	}
	return readRange
}

func (s *stall) isIgnoredBy(readRange kv.ReadRange) bool {
	return readRange.IgnoresLocks && s.span.IsPoint()
}

func (f *feed) blocksRead(readRange kv.ReadRange) bool {
	return slices.ContainsFunc(f.stalls, func(s *stall) bool { return !s.isIgnoredBy(readRange) && s.span.Overlaps(readRange.Span) })
}

// listIgnoredLocks returns the kv.ReadResult.LockedKeys of a read that has stopped at resumeKey.
func (f *feed) listIgnoredLocks(readRange kv.ReadRange, resumeKey []byte) (keys [][]byte) {
	for _, stalled := range f.stalls {
		key := stalled.span.Start
		if stalled.isIgnoredBy(readRange) && readRange.Span.Contains(key) && (resumeKey == nil || slices.Compare(key, resumeKey) >= 0 == readRange.Reverse) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, slices.Compare)
	return keys
}

// Follow implements kv.Store. The frontier advances with every stamp.
func (s *Store) Follow(from kv.Timestamp, observe func(*kv.FeedUpdate)) {
	observer := &observer{observe: observe}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update := &kv.FeedUpdate{Frontier: frontier{s.newest.Timestamp, s.feed.stalls}}
	for _, commit := range s.feed.commits {
		if commit.Stamp.Timestamp > from {
			update.Commits = append(update.Commits, commit)
		}
	}
	s.feed.observers = append(s.feed.observers, observer)
	s.feed.deliveries = append(s.feed.deliveries, delivery{observer, update})
	s.startDelivery()
}

// SetFeedFilter implements kv.Store. The Store skips nothing.
func (*Store) SetFeedFilter(kv.FeedFilter) {}

func (s *Store) fetchValue(requester *observer, intent kv.Intent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fetched := kv.FetchedValue{Intent: intent, Outcome: kv.IntentAborted}
	versions, _ := s.versions.Get(string(intent.Key))
	if index := slices.IndexFunc(versions, func(v version) bool { return v.timestamp == intent.Stamp.Timestamp }); index >= 0 {
		fetched.Outcome, fetched.Value = kv.IntentCommitted, versions[index].value
	}
	s.feed.answers = append(s.feed.answers, delivery{requester, &kv.FeedUpdate{Values: []kv.FetchedValue{fetched}}})
}

// WriteAbortedIntent publishes an intent on key that commits nothing.
func (s *Store) WriteAbortedIntent(key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.publishUpdate(&kv.FeedUpdate{Intents: []kv.Intent{{Stamp: s.issueStamp(), Key: key}}})
}

// PauseValues withholds the answers to FetchValue until resume is called.
func (s *Store) PauseValues() (resume func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feed.areValuesPaused = true
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.feed.areValuesPaused = false
		s.startDelivery()
	}
}

// StallSpan acts like a region without a majority until resume is called: the frontier of span
// stops, reads of it block and commits that touch it fail. Do not Write to it meanwhile.
func (s *Store) StallSpan(span kv.Span) (resume func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := &stall{span, s.newest.Timestamp}
	s.feed.stalls = append(slices.Clip(s.feed.stalls), added)
	s.issueStamp()
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.feed.stalls = slices.DeleteFunc(slices.Clone(s.feed.stalls), func(other *stall) bool { return other == added })
		for _, read := range s.feed.stalledReads {
			read.Notify()
		}
		s.feed.stalledReads = nil
		s.publishUpdate(&kv.FeedUpdate{})
	}
}

// PauseFeed queues feed updates until ResumeFeed or ResetFeed.
func (s *Store) PauseFeed() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feed.isPaused = true
}

// ResumeFeed delivers the queued updates.
func (s *Store) ResumeFeed() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feed.isPaused = false
	s.startDelivery()
}

// ResetFeed discards the queued updates, delivers a reset and resumes. Without spans, it resets all keys.
func (s *Store) ResetFeed(spans ...kv.Span) {
	if len(spans) == 0 {
		spans = []kv.Span{{Start: []byte{0}, End: kv.MaxKey}}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feed.deliveries, s.feed.isPaused = nil, false
	s.publishUpdate(&kv.FeedUpdate{Resets: spans})
}

func (s *Store) publishUpdate(update *kv.FeedUpdate) {
	update.Frontier = frontier{s.newest.Timestamp, s.feed.stalls}
	for _, observer := range s.feed.observers {
		s.feed.deliveries = append(s.feed.deliveries, delivery{observer, update})
	}
	s.startDelivery()
}

// getQueue returns the deliveries of which the first is next, or nil.
func (f *feed) getQueue() *[]delivery {
	switch {
	case !f.areValuesPaused && len(f.answers) > 0:
		return &f.answers
	case !f.isPaused && len(f.deliveries) > 0:
		return &f.deliveries
	}
	return nil
}

func (s *Store) startDelivery() {
	if s.feed.isDelivering || s.feed.getQueue() == nil {
		return
	}
	s.feed.isDelivering = true
	s.host.Go(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for queue := s.feed.getQueue(); queue != nil; queue = s.feed.getQueue() {
			next := (*queue)[0]
			*queue = (*queue)[1:]
			update := *next.update
			if update.Frontier == nil {
				update.Frontier = next.observer.frontier
			}
			next.observer.frontier = update.Frontier
			update.FetchValue = func(intent kv.Intent) { s.fetchValue(next.observer, intent) }
			s.mutex.Unlock()
			next.observer.observe(&update)
			s.mutex.Lock()
		}
		s.feed.isDelivering = false
	})
}

type frontier struct {
	timestamp kv.Timestamp
	stalls    []*stall
}

func (f frontier) Get(span kv.Span) kv.Timestamp {
	lowest := f.timestamp
	for _, stalled := range f.stalls {
		if stalled.span.Overlaps(span) {
			lowest = min(lowest, stalled.timestamp)
		}
	}
	return lowest
}

func (f frontier) IsResolved(span kv.Span, timestamp kv.Timestamp) bool {
	return f.Get(span) >= timestamp
}

func (f frontier) GetMinimum() kv.Timestamp { return f.Get(kv.Span{End: kv.MaxKey}) }

func (f frontier) DescribeHolder(span kv.Span) string {
	if f.Get(span) < f.timestamp {
		return StalledHolder
	}
	return "region 1"
}
