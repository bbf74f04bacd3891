package simulation

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/readset/readset/internal/cluster/kv"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/testing/simulation/application"
	"github.com/readset/readset/internal/testing/simulation/history"
)

// workload is the state of the clients.
type workload struct {
	requests         []*request
	expiredCount     int // of the repeated requests that were refused as too old
	areMutatorsOn    bool
	mutatorCount     int // still running
	areSubscribersOn bool
	subscriberCount  int
	refusalCount     int // of subscriptions
	lastClientID     int
	onAcknowledged   func(kv.Timestamp) // may be nil
}

// newClientID returns the key of a client's flow on each server.
func (w *workload) newClientID() int {
	w.lastClientID++
	return w.lastClientID
}

// request is a mutation and what its client knows about it.
type request struct {
	mutation.Request
	clientID int
	record   *history.Mutation
	// doubtCount is the number of attempts that may have committed, or may yet.
	doubtCount int
}

func (r *request) isAcknowledged() bool { return len(r.record.Replies) > 0 }

func (w *world) startWorkload() {
	w.startMutators()
	w.startSubscribers()
}

func (w *world) startSubscribers() {
	w.areSubscribersOn = true
	for range w.config.subscriberCount {
		w.subscriberCount++
		w.process.Go(w.runSubscriber)
	}
}

func (w *world) startMutators() {
	w.areMutatorsOn = true
	for ; w.mutatorCount < w.config.mutatorCount; w.mutatorCount++ {
		w.process.Go(w.runMutator)
	}
}

// stopMutators returns when the outcome of every request is known.
func (w *world) stopMutators() {
	w.areMutatorsOn = false
	w.waitUntil("every mutation has an outcome", func() bool { return w.mutatorCount == 0 })
}

func (w *world) drawCall(operations []application.Operation) application.Call {
	call := application.Call{
		Operation: choose(w, operations...), Table: w.Random.IntN(application.TableCount),
		Row: w.Random.IntN(application.RowCount), Group: w.Random.IntN(application.GroupCount),
		OtherTable: w.Random.IntN(application.TableCount), OtherRow: w.Random.IntN(application.RowCount),
		Limit: w.Random.IntN(3), Reverse: w.DrawBool(0.5), User: w.Random.IntN(3),
	}
	if w.config.areTablesIndependent {
		call.OtherTable = call.Table
	}
	return call
}

func (w *world) runMutator() {
	// With one table per client, an outage of the other table does not stop its writes.
	table, clientID := w.Random.IntN(application.TableCount), w.newClientID()
	for ; w.areMutatorsOn; w.sleepBetween(0, w.config.maxThinkTime) {
		call := w.drawCall(w.config.mutations)
		if w.config.areTablesIndependent {
			call.Table, call.OtherTable = table, table
		}
		if call.Operation == application.PutExpiring || call.Operation == application.PutInTime {
			call.Deadline = w.drawDeadline()
		}
		r := w.newRequest(call)
		r.clientID = clientID
		w.completeRequest(r)
		if old := choose(w, w.requests...); old.isAcknowledged() && w.DrawBool(0.05) {
			w.startAttempt(old, w.chooseServer(), time.Second)
		}
	}
	w.mutatorCount--
}

// drawDeadline returns a timestamp that often passes during a commit.
func (w *world) drawDeadline() kv.Timestamp {
	var newest history.FreshStamp
	if count := len(w.history.Stamps); count > 0 {
		newest = w.history.Stamps[count-1]
	}
	lead := w.DrawDuration(0, choose(w, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second))
	return newest.Stamp.Timestamp + kv.Timestamp((w.Now() - newest.StartTime + lead).Microseconds())
}

// newRequest returns the request of a new client.
func (w *world) newRequest(call application.Call) *request {
	call.Tag = len(w.requests)
	r := &request{clientID: w.newClientID(), record: &history.Mutation{Call: call, StartTime: w.Now()}}
	r.Function, r.Arguments, r.Identity = application.MutationName, call.EncodeArguments(), call.GetIdentity()
	const uuidVersion7 = 0x7000
	binary.BigEndian.PutUint64(r.ID[:], uint64(w.process.WallClock().UnixMilli())<<16|uuidVersion7)
	binary.BigEndian.PutUint64(r.ID[8:], 1<<63|w.Random.Uint64()>>2)
	// A plain id, the right home, a wrong home, and a home without a row.
	rowKey := application.GetRowKey(call.Table, call.Row)
	r.Home = choose(w, nil, nil, rowKey, rowKey, rowKey, application.GetRowKey(call.OtherTable, call.OtherRow), application.GetTableSpan(call.Table).Start)
	w.requests, w.history.Mutations = append(w.requests, r), append(w.history.Mutations, r.record)
	return r
}

// completeRequest retries until the request is acknowledged. It may also give up, once no attempt
// can commit any more.
func (w *world) completeRequest(r *request) {
	for {
		timeout := history.MaxMutationDelay + time.Second
		if w.config.hasShortTimeouts {
			timeout = choose(w, 20*time.Millisecond, 500*time.Millisecond, timeout, timeout)
		}
		if w.DrawBool(0.05) {
			w.startAttempt(r, w.chooseServer(), timeout) // races with the next
		}
		w.startAttempt(r, w.chooseServer(), timeout).Wait(min(timeout, time.Second) + 100*time.Millisecond)
		if r.isAcknowledged() || r.doubtCount == 0 && w.DrawBool(0.5) {
			return
		}
		w.sleepBetween(0, 100*time.Millisecond)
	}
}

// startAttempt returns a signal that is notified if the attempt ends.
func (w *world) startAttempt(r *request, s *server, timeout time.Duration) host.Signal {
	done, executor, address := w.process.NewSignal(), s.executor, s.address
	sent := r.Request
	sent.Flow = s.getFlow(r.clientID)
	r.doubtCount++
	s.process.Go(func() {
		defer done.Notify()
		w.trace("%s executes %+v", address, r.record.Call)
		startTime := w.Now()
		reply, err := executor.Execute(sent, timeout)
		r.record.Attempts = append(r.record.Attempts, history.Attempt{Server: address, StartTime: startTime, EndTime: w.Now()})
		w.trace("%s answers %+v with %d %s %v", address, r.record.Call, reply.Timestamp, reply.Value, err)
		failure, isFailure := errors.AsType[*function.Error](err)
		switch {
		case !isFailure:
			result := application.DecodeResult(reply.Value, reply.Thrown)
			r.record.Replies = append(r.record.Replies, history.Reply{Time: w.Now(), Timestamp: reply.Timestamp, Result: result})
			if w.onAcknowledged != nil {
				w.onAcknowledged(reply.Timestamp)
			}
		case failure.Code == errorcode.RequestExpired && r.isAcknowledged():
			w.expiredCount++
		case !failure.Code.IsRetryable():
			w.fail("%s failed the valid mutation %+v: %w (%s)", address, r.record.Call, failure, failure.Detail)
		case failure.Code != errorcode.OutcomeUnknown:
			r.doubtCount--
		}
	})
	return done
}
