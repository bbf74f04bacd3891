package scheduler

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

const (
	maxAdmissionCount   = 1 << 17
	admissionRetryDelay = 50 * time.Millisecond
	// joinChunkSize subscriptions hold Scheduler.mutex for about 400 µs. During a mass resume, the task that joins them waits for a
	// batch of registrations, and then for a processor, each time that it takes the mutex.
	joinChunkSize = 256
	// maxAdmissionDelay exceeds the wait of a mutation, so that overload refuses mutations first.
	maxAdmissionDelay = batch.MaxWaitTime + time.Second
)

// stampQueue holds the subscriptions that need a fresh stamp. One oracle request serves them all.
type stampQueue struct {
	signal host.Signal
	// mutex guards the three lists. The jobs of connections take it, and so do not wait for registrations under Scheduler.mutex.
	mutex      sync.Mutex
	admissions []*Subscription
	serving    []*Subscription // the admissions whose stamp is being requested
	advances   []*Subscription // at most one entry per subscription
	// earlyAdvance is the newest stamp that was required of a subscription before it had a query. Scheduler.mutex guards it.
	earlyAdvance kv.Stamp
}

func (s *Scheduler) enqueueSubscriptions(subscriptions ...*Subscription) error {
	now := s.host.Now()
	for _, u := range subscriptions {
		u.request.Flow, u.startTime = cmp.Or(u.request.Flow, &s.defaultCaller), now
	}
	isResumed := subscriptions[0].request.IsResumed
	if !isResumed {
		if delay := s.getFirstRunDelay(subscriptions); delay > maxAdmissionDelay {
			return function.NewError(errorcode.Overloaded, "new work waits %v to start; a subscription is refused above %v", delay.Round(time.Millisecond), maxAdmissionDelay)
		}
	}
	queue := &s.stampRequests
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !isResumed && len(queue.admissions) >= maxAdmissionCount {
		return function.NewError(errorcode.Overloaded, "server has its limit of %d subscriptions waiting to start", maxAdmissionCount)
	}
	s.subscriptionCount.Add(int64(len(subscriptions)))
	queue.admissions = append(queue.admissions, subscriptions...)
	queue.signal.Notify()
	return nil
}

// getFirstRunDelay returns the longest delay of the queues that the first runs of one caller's subscriptions would wait in,
// and of the re-runs that they would add to.
func (s *Scheduler) getFirstRunDelay(subscriptions []*Subscription) time.Duration {
	route := batch.Route{Class: batch.FirstRun, Caller: subscriptions[0].request.Flow} // where large arguments are validated
	delay := max(s.pool.GetDelay(), s.pool.GetRouteDelay(route))
	for _, u := range subscriptions {
		if known := s.findProfile(u.request.Function); known != nil {
			route.Cause = &known.flow
			delay = max(delay, s.pool.GetRouteDelay(route))
		}
	}
	return delay
}

func (s *Scheduler) enqueueAdvance(u *Subscription) {
	s.stampRequests.mutex.Lock()
	defer s.stampRequests.mutex.Unlock()
	if !u.isAdvancing {
		u.isAdvancing = true
		s.stampRequests.advances = append(s.stampRequests.advances, u)
		s.stampRequests.signal.Notify()
	}
}

func (s *Scheduler) serveStampRequests() {
	queue := &s.stampRequests
	for queue.signal.Wait(host.Forever) && !s.isClosed.Load() {
		queue.mutex.Lock()
		admissions, advances := queue.admissions, queue.advances
		queue.admissions, queue.serving, queue.advances = nil, admissions, nil
		for _, u := range advances {
			u.isAdvancing = false
		}
		queue.mutex.Unlock()
		if len(admissions)+len(advances) == 0 {
			continue
		}
		if err := s.serveBatch(admissions, advances); err != nil {
			s.retryBatch(admissions, advances, err)
		}
		queue.mutex.Lock()
		queue.serving = nil
		queue.mutex.Unlock()
	}
}

// serveBatch fails only before it has served any subscription.
func (s *Scheduler) serveBatch(admissions, advances []*Subscription) error {
	stamp, err := s.store.GetFreshStamp(staleDelay)
	if err != nil {
		return err
	}
	program, err := s.catalog.GetProgram(stamp)
	var failure *function.Error
	if err != nil && (!errors.As(err, &failure) || failure.Code.IsRetryable()) {
		return err
	}
	for chunk := range slices.Chunk(admissions, joinChunkSize) {
		joins := make([]validatedJoin, 0, len(chunk))
		for _, u := range chunk {
			switch {
			case failure != nil:
				u.closeWithError(failure)
			case len(u.request.Arguments) > maxSmallArgumentBytes:
				s.queueJoin(u, program, stamp)
			default:
				joins = s.appendJoin(joins, u, program, stamp)
			}
		}
		s.joinQueries(joins, stamp)
	}
	for _, u := range advances {
		if u.member != nil {
			u.member.group.requireLabel(stamp)
		} else {
			s.requireLabel(u, stamp, batch.Update)
		}
	}
	return nil
}

func (s *Scheduler) retryBatch(admissions, advances []*Subscription, err error) {
	admissions = slices.DeleteFunc(slices.Clone(admissions), func(u *Subscription) bool { return u.isClosed.Load() })
	for _, u := range admissions {
		u.deliverStale(nil, 0, "timestamp or catalog: "+err.Error())
	}
	for _, u := range advances {
		if !u.isClosed.Load() {
			s.enqueueAdvance(u)
		}
	}
	s.stampRequests.mutex.Lock()
	s.stampRequests.admissions = append(admissions, s.stampRequests.admissions...)
	s.stampRequests.mutex.Unlock()
	host.Sleep(s.host, admissionRetryDelay)
	s.stampRequests.signal.Notify()
}

// validatedJoin is a new subscription with the invocation of its query, which still lacks the profile.
type validatedJoin struct {
	subscription *Subscription
	called       invocation
}

// appendJoin validates u, whose lowest label is stamp. It ends an invalid subscription instead.
func (s *Scheduler) appendJoin(joins []validatedJoin, u *Subscription, program function.Program, stamp kv.Stamp) []validatedJoin {
	arguments := u.request.Arguments
	u.request.Arguments = nil
	if u.isClosed.Load() {
		return joins
	}
	callee, err := function.FindCallable(program, u.request.Function, function.Query, u.request.IsAdmin)
	if err == nil {
		arguments, err = callee.CanonicalizeArguments(arguments)
	}
	if err != nil {
		u.closeWithError(function.ToError(err))
		return joins
	}
	u.mutex.Lock()
	u.lastLabel = stamp.Timestamp - 1
	u.mutex.Unlock()
	s.metrics.joinSeconds.Observe((s.host.Now() - u.startTime).Seconds())
	return append(joins, validatedJoin{u, invocation{nil, arguments, getArgumentsKey(arguments), callee.Version(), u.request.IsAdmin, u.request.MinInterval}})
}

// joinQueries adds each subscription to a query.
func (s *Scheduler) joinQueries(joins []validatedJoin, stamp kv.Stamp) {
	jobs := make([]batch.RoutedJob, 0, len(joins))
	s.mutex.Lock()
	for _, join := range joins {
		u, called := join.subscription, join.called
		if u.isClosed.Load() {
			continue
		}
		called.profile = s.getProfile(u.request.Function)
		if u.member != nil {
			u.member.invocation = called
		}
		jobs = s.addMember(jobs, s.findQuery(called, u.request.Identity), u, chooseNewer(stamp, s.stampRequests.earlyAdvance), u.getFirstRunClass())
	}
	s.mutex.Unlock()
	s.pool.AddAll(jobs)
}

func (u *Subscription) getFirstRunClass() batch.Class {
	if u.request.IsResumed {
		return batch.Resume
	}
	return batch.FirstRun
}

// requireLabel makes the subscription receive a label at or above stamp.
func (s *Scheduler) requireLabel(u *Subscription, stamp kv.Stamp, class batch.Class) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if q := u.query; q != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		u.awaitLabel(stamp)
		s.raiseTarget(q, stamp, class)
	} else {
		s.stampRequests.earlyAdvance = chooseNewer(s.stampRequests.earlyAdvance, stamp)
	}
}
