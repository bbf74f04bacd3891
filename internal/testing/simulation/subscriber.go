package simulation

import (
	"fmt"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
	"github.com/readset/readset/internal/testing/simulation/machine"
)

// subscription records what a server delivers. It is a scheduler.Sink and a scheduler.GroupSink.
type subscription struct {
	world   *world
	record  *history.Subscription
	process *machine.Process
	// isFailing means that every run of the query fails, so that no result is expected.
	isFailing bool
	handle    interface {
		Close()
		Advance()
	}
}

func (w *world) stopSubscribers() {
	w.areSubscribersOn = false
	w.waitUntil("subscribers stop", func() bool { return w.subscriberCount == 0 })
}

// drawQuery leaves the arguments that a query ignores at zero, so that subscribers share queries.
func (w *world) drawQuery() application.Call {
	drawn := w.drawCall(application.Queries)
	call := application.Call{Operation: drawn.Operation, Table: drawn.Table, User: drawn.User}
	switch call.Operation {
	case application.List:
		call.Group, call.Limit, call.Reverse = drawn.Group, drawn.Limit, drawn.Reverse
	case application.GetRow:
		call.Row = drawn.Row
	case application.Personal:
		call.Row = application.RowCount - 1
	}
	return call
}

// runSubscriber holds one subscription at a time, and moves between queries and servers.
func (w *world) runSubscriber() {
	clientID := w.newClientID()
	for w.areSubscribersOn {
		calls := []application.Call{w.drawQuery()}
		for w.DrawBool(0.2) {
			calls = append(calls, w.drawQuery())
		}
		if w.DrawBool(0.1) {
			w.startQuery(clientID, w.chooseServer(), calls[0])
		}
		functionName := application.QueryName
		if len(calls) == 1 && w.DrawBool(0.03) {
			functionName = application.FailingQuery
		}
		u := w.subscribeAs(clientID, w.chooseServer(), functionName, calls...)
		endTime := w.Now() + choose(w, 5*time.Millisecond, 300*time.Millisecond, 3*time.Second, 10*time.Second)
		for w.areSubscribersOn && w.Now() < endTime && !u.isEnded() {
			w.sleepBetween(0, min(200*time.Millisecond, max(0, endTime-w.Now())))
		}
		u.close()
		w.sleepBetween(0, 50*time.Millisecond)
	}
	w.subscriberCount--
}

func newQueryRequest(functionName string, call application.Call, flow *batch.Flow) scheduler.Request {
	return scheduler.Request{Function: functionName, Arguments: call.EncodeArguments(), Identity: call.GetIdentity(), Flow: flow}
}

// startQuery records a query that succeeds as a subscription that ends with its first push.
func (w *world) startQuery(clientID int, s *server, call application.Call) {
	record, target := &history.Subscription{Server: s.address, Calls: []application.Call{call}, StartTime: w.Now()}, s.scheduler
	request := newQueryRequest(application.QueryName, call, s.getFlow(clientID))
	s.process.Go(func() {
		if result, label, err := target.Query(request, time.Second); err == nil {
			record.EndTime = w.Now()
			record.Pushes = []history.Push{{Time: record.EndTime, Label: label, Results: []application.Result{application.DecodeResult(result.Value, result.Thrown)}}}
			w.history.Subscriptions = append(w.history.Subscriptions, record)
		}
	})
}

// subscribe is subscribeAs for a new client and the usual query.
func (w *world) subscribe(s *server, calls ...application.Call) *subscription {
	return w.subscribeAs(w.newClientID(), s, application.QueryName, calls...)
}

func (w *world) subscribeAs(clientID int, s *server, functionName string, calls ...application.Call) *subscription {
	record := &history.Subscription{Server: s.address, Calls: calls, StartTime: w.Now()}
	u := &subscription{world: w, record: record, process: s.process, isFailing: functionName == application.FailingQuery}
	if !u.isFailing {
		w.history.Subscriptions = append(w.history.Subscriptions, record)
	}
	var requests []scheduler.Request
	for _, call := range calls {
		requests = append(requests, newQueryRequest(functionName, call, s.getFlow(clientID)))
	}
	target := s.scheduler
	s.process.Go(func() {
		if !u.isEnded() {
			u.open(target, requests)
		}
	})
	return u
}

func (u *subscription) open(target *scheduler.Scheduler, requests []scheduler.Request) {
	u.world.trace("%s subscribes %+v", u.record.Server, u.record.Calls)
	var err error
	if len(requests) == 1 {
		u.handle, err = target.Subscribe(requests[0], u)
	} else {
		u.handle, err = target.SubscribeGroup(requests, u)
	}
	if err != nil {
		u.world.trace("%s refuses %+v: %v", u.record.Server, u.record.Calls, err)
		u.handle = nil
		u.world.refusalCount++
		u.close()
	}
}

func (u *subscription) isEnded() bool { return u.record.EndTime != 0 || u.process.IsKilled() }

func (u *subscription) close() {
	if u.record.EndTime == 0 {
		u.record.EndTime = u.world.Now()
		if u.handle != nil {
			u.process.Go(u.handle.Close)
		}
	}
}

func (u *subscription) DeliverResult(result *scheduler.Result, label kv.Timestamp, timeLeft time.Duration) {
	u.DeliverResults([]*scheduler.Result{result}, label, timeLeft)
}

func (u *subscription) DeliverResults(results []*scheduler.Result, label kv.Timestamp, _ time.Duration) {
	if u.isFailing {
		u.world.Stop(fmt.Errorf("%s delivered a result of a query that timed out", u.record.Server))
	}
	if u.isEnded() {
		return
	}
	push := history.Push{Time: u.world.Now(), Label: label}
	for _, result := range results {
		push.Results = append(push.Results, application.DecodeResult(result.Value, result.Thrown))
	}
	u.world.trace("%s pushes %+v: %+v", u.record.Server, u.record.Calls, push)
	u.record.Pushes = append(u.record.Pushes, push)
	// A new label exposes a missed commit at once. Otherwise the next commit would soon hide it.
	if w := u.world; w.DrawBool(w.config.advanceProbability) {
		u.process.AfterFunc(w.DrawDuration(0, 5*time.Millisecond), u.handle.Advance)
	}
}

func (u *subscription) DeliverStale(holder string) {
	u.world.trace("%s reports %+v as stale: %s", u.record.Server, u.record.Calls, holder)
	u.record.StaleTimes = append(u.record.StaleTimes, u.world.Now())
}

func (u *subscription) DeliverError(failure *function.Error, isFinal bool) {
	u.world.trace("%s fails %+v: %v (%s)", u.record.Server, u.record.Calls, failure, failure.Detail)
	if !u.isFailing && !failure.Code.IsRetryable() {
		u.world.Stop(fmt.Errorf("%s failed the valid query %+v: %w (%s)", u.record.Server, u.record.Calls, failure, failure.Detail))
	}
	if isFinal {
		u.close()
	}
}

// requireQuery requires a result for call from s, which may refuse it at first.
func (w *world) requireQuery(s *server, call application.Call) {
	w.subscribeUntilPush(s, call).close()
}

// subscribeUntilPush returns an open subscription that has its first result.
func (w *world) subscribeUntilPush(s *server, call application.Call) (u *subscription) {
	w.waitUntil(fmt.Sprintf("%s answers %+v", s.address, call), func() bool {
		if u == nil || u.isEnded() {
			u = w.subscribe(s, call)
		}
		return len(u.record.Pushes) > 0
	})
	return u
}

// beginOutage suspends the bound on push delays for what scope selects, until end is called.
func (w *world) beginOutage(scope history.Outage) (end func()) {
	index := len(w.history.Outages)
	scope.StartTime, scope.EndTime = w.Now(), host.Forever
	w.history.Outages = append(w.history.Outages, scope)
	return func() { w.history.Outages[index].EndTime = w.Now() }
}
