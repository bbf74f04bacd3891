package mutation

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/ratelimit"
)

// getRateLimit returns the limit that applies to the request, or nil.
func (i *invocation) getRateLimit() *function.RateLimit {
	if i.request.IsAdmin {
		return nil
	}
	return function.GetRateLimit(i.callee)
}

// runCallee charges the caller's rate limit, if there is one, and runs the function. The charge is then a write of every outcome.
func (i *invocation) runCallee(call *function.Call, at kv.Stamp) (function.Outcome, error) {
	limit := i.getRateLimit()
	i.isCharged = false
	if limit == nil {
		return i.measureRun(call, at)
	}
	charge, err := ratelimit.Charge(call.Snapshot, i.request.Function, limit, i.request.Caller)
	if err != nil {
		return function.Outcome{}, err
	}
	outcome, err := i.measureRun(call, at)
	if err == nil {
		err = i.checkReplySize(&outcome)
	}
	if refusal := findRefusal(err); refusal != nil && refusal.Code != errorcode.Internal {
		outcome, err = function.Outcome{Thrown: refusal, ClaimsRead: outcome.ClaimsRead}, nil // a refusal would commit no write
	}
	outcome.Writes, i.isCharged = append(outcome.Writes, charge), err == nil
	return outcome, err
}

func (i *invocation) checkReplySize(outcome *function.Outcome) error {
	_, err := (&record{value: outcome.Value, failure: outcome.Thrown}).encodeWithinLimit()
	return err
}

func (i *invocation) measureRun(call *function.Call, at kv.Stamp) (outcome function.Outcome, err error) {
	if i.skipFailure != nil {
		return function.Outcome{}, i.skipFailure
	}
	clock, meter := i.executor.transactor.host, i.executor.getClass(i.request.Function).meter
	call.Origin = function.Origin{Logger: meter.GetLogger(), Function: i.request.Function, RequestID: &i.request.ID}
	startTime := clock.Now()
	if i.request.Run != nil {
		outcome, err = i.request.Run(i.callee, call, at)
	} else {
		outcome, err = i.callee.Run(call)
	}
	endTime := clock.Now()
	if err != nil {
		err = i.executor.oversized.convertError(i.request.ID, err, endTime)
	}
	meter.Record(call, &outcome, err, endTime-startTime)
	return outcome, err
}
