package mutation

import (
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// A run cannot be interrupted, but its caller is answered at the deadline. The run then commits no write. If it ends with a final
// error, that error is recorded. A retry may take as long, so it looks for that record shortly before its own deadline.

// maxRecordLookupTime is how long before the deadline a run in progress looks for the record of its request.
const maxRecordLookupTime = time.Second

// runWatch answers the caller of one run that is still in progress at the deadline. It has copies of what it needs.
type runWatch struct {
	execution   *execution
	request     kv.Request
	fingerprint [16]byte
	deadline    time.Duration
	err         error
	hasEnded    atomic.Bool // set by the end of the run, or by the answer
}

// runBody implements operation. A member of a group is answered by its groupTimer instead.
func (e *execution) runBody(snapshot function.Snapshot, at kv.Stamp, blocker *timedBlocker) ([]kv.Pair, []byte, error) {
	if err := e.resolveFunction(at); err != nil {
		return nil, nil, err
	}
	h := e.executor.transactor.host
	startTime := h.Now()
	if e.groupTimer == nil {
		watch := &runWatch{execution: e, request: e.member.request, fingerprint: e.record.fingerprint, deadline: e.member.deadline, err: kv.ErrUnavailable}
		if e.member.isOutcomeUnknown {
			watch.err = kv.ErrOutcomeUnknown
		}
		remaining := max(e.member.deadline-startTime, 0)
		defer h.AfterFunc(remaining-min(remaining/2, maxRecordLookupTime), watch.answerAtDeadline).Stop()
		defer watch.hasEnded.Store(true)
	}
	if native, isNative := e.callee.(function.Native); isNative {
		defer e.endNativeRun(e.beginNativeRun(native, blocker))
	}
	writes, reply, err := e.runResolved(snapshot, at, blocker.worker)
	if err == nil {
		runTime := h.Now() - startTime
		e.executor.getClass(e.request.Function).collisions.observeRun(writes, runTime)
		e.checkPrediction(writes, runTime)
	}
	return writes, reply, err
}

func (w *runWatch) answerAtDeadline() {
	e := w.execution
	t, deadline := e.executor.transactor, w.deadline
	if w.hasEnded.Load() {
		return
	}
	if committed, _ := t.store.FindRequest(w.request, max(deadline-t.host.Now(), 0)); committed != nil {
		e.sendAnswer(e.decodeDuplicate(*committed, w.fingerprint))
		return
	}
	host.Sleep(t.host, max(deadline-t.host.Now(), 0))
	// A run that ends from now on is past its deadline, so admitAttempt refuses its writes.
	if !w.hasEnded.Swap(true) {
		e.sendAnswer(Reply{}, w.err)
	}
}
