package generator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// user is one connection and the recorder of what arrives on it.
type user struct {
	worker     *Worker
	identity   workload.Identity
	connection target.Connection
	mutator    target.Mutator

	// mutex guards the fields below, and all fields of the user's subscriptions and their records.
	mutex    sync.Mutex
	record   history.Connection
	open     map[*subscription]struct{}
	isFrozen bool // the records no longer change, so the checker may read them
}

type subscription struct {
	user      *user
	record    *history.Subscription
	isSampled bool
	isStale   bool
	value     []byte              // at the last label
	handle    target.Subscription // nil if the client has refused it
	onFirst   func()              // called once, at the first label or the end of the subscription
}

func (w *Worker) connectUser(system target.System, identity workload.Identity, affinityKey string) (*user, error) {
	u := &user{worker: w, identity: identity, open: map[*subscription]struct{}{}}
	var err error
	if u.connection, err = system.Connect(identity, affinityKey, u); err != nil {
		return nil, err
	}
	switch {
	case w.config.MutationTransport == HTTP:
		if u.mutator, err = system.NewHTTPMutator(identity, u); err != nil {
			return nil, err
		}
	case len(w.sharedSenders) > 0:
		u.mutator = w.sharedSenders[rand.N(len(w.sharedSenders))].connection
	default:
		u.mutator = u.connection
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.users = append(w.users, u)
	return u, nil
}

// HandleSocketLoss implements target.Listener.
func (u *user) HandleSocketLoss(isFailback bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isFrozen {
		return
	}
	u.worker.socketLossCount.Add(1)
	now := u.worker.getTime()
	u.record.LossTimes = append(u.record.LossTimes, now)
	if isFailback {
		u.record.FailbackTimes = append(u.record.FailbackTimes, now)
	} else {
		u.worker.departureCount.Add(1)
	}
}

// HandleProtocolViolation implements target.Listener.
func (u *user) HandleProtocolViolation(err error) {
	u.worker.reportViolation(checker.ProtocolViolation, "%s: %v", u.identity.Subject, err)
}

// ShouldGiveUp implements target.Listener.
func (u *user) ShouldGiveUp() bool { return u.worker.load.Load().GivesUpWhenRefused }

// subscribe opens a subscription and adds it to the history. onFirst may be nil.
func (u *user) subscribe(query workload.Query, onFirst func()) *subscription {
	w := u.worker
	s := &subscription{
		user: u, onFirst: onFirst, isSampled: rand.Float64() < w.config.SampleFraction,
		record: &history.Subscription{Query: query, Connection: &u.record, OpenedAt: w.getTime(), ClosedAt: history.Never},
	}
	w.recordSubscription(s.record)
	handle, err := u.connection.Subscribe(w.config.Fleet.GetQueryFunction(query), w.config.Fleet.GetQueryArguments(query, u.identity), s.handleUpdate)
	if err != nil {
		s.handleUpdate(target.Update{Kind: target.Ended, Err: err})
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	s.handle = handle
	u.open[s] = struct{}{}
	return s
}

// subscribeAndWait opens a subscription to each query, and waits for their first results.
func (u *user) subscribeAndWait(ctx context.Context, queries []workload.Query) ([]*subscription, error) {
	arrivals := make(chan struct{}, len(queries))
	subscriptions := make([]*subscription, len(queries))
	for index, query := range queries {
		subscriptions[index] = u.subscribe(query, func() { arrivals <- struct{}{} })
	}
	ctx, cancel := context.WithTimeout(ctx, firstResultTimeout)
	defer cancel()
	for count := range queries {
		select {
		case <-arrivals:
		case <-ctx.Done():
			return subscriptions, fmt.Errorf("%s got %d of %d first results, for %s and others: %w",
				u.identity.Subject, count, len(queries), queries[0], ctx.Err())
		}
	}
	return subscriptions, nil
}

func (s *subscription) handleUpdate(update target.Update) {
	s.user.mutex.Lock()
	defer s.user.mutex.Unlock()
	if s.user.isFrozen || s.record.ClosedAt != history.Never {
		return
	}
	now := s.user.worker.getTime()
	s.isStale = update.Kind == target.Stale
	switch update.Kind {
	case target.Labeled:
		push := history.Push{Label: update.Label, ReceivedAt: now}
		if s.isSampled || update.Value == nil {
			push.Digest = history.ComputeDigest(update.Value)
		}
		s.record.Pushes, s.value = append(s.record.Pushes, push), update.Value
	case target.Stale:
		s.record.StaleTimes = append(s.record.StaleTimes, now)
		return
	case target.Ended:
		s.user.worker.reportViolation(checker.UnexpectedError, "%s was ended: %v", s.record.Query, update.Err)
	}
	if s.onFirst != nil {
		s.onFirst()
		s.onFirst = nil
	}
}

// sampleLastValue makes every subscription's final result a checked one. The caller holds the mutex.
func (s *subscription) sampleLastValue() {
	if last := len(s.record.Pushes) - 1; last >= 0 && s.record.Pushes[last].Digest == history.NotSampled {
		s.record.Pushes[last].Digest = history.ComputeDigest(s.value)
	}
	s.value = nil
}

func (s *subscription) close(checksLastValue bool) {
	s.user.mutex.Lock()
	s.record.ClosedAt = s.user.worker.getTime()
	if checksLastValue {
		s.sampleLastValue()
	}
	delete(s.user.open, s)
	s.user.mutex.Unlock()
	if s.handle != nil {
		s.handle.Close()
	}
}

// isUpToDate reports whether each open subscription holds at least the label that its query requires,
// and is not stale.
func (u *user) isUpToDate(getRequiredLabel func(workload.Query) uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for s := range u.open {
		if pushes := s.record.Pushes; s.isStale || len(pushes) == 0 || pushes[len(pushes)-1].Label < getRequiredLabel(s.record.Query) {
			return false
		}
	}
	return true
}

// freeze ends the recording. Subscriptions that are open stay so in the history.
func (u *user) freeze() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isFrozen = true
	for s := range u.open {
		s.sampleLastValue()
	}
	clear(u.open)
}
