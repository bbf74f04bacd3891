package table

import (
	"bytes"
	"cmp"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/schema"
)

// MaxSubqueryDepth limits the nesting of subqueries.
const MaxSubqueryDepth = 8

// RunQuery returns the JSON result of the query called name in program, which may be internal. The query has the session's
// snapshot, writes and caller, and the session depends on all that it reads. What it throws is returned as the error.
func (s *Session) RunQuery(program function.Program, name string, arguments []byte) (*patch.Subresult, error) {
	if s.err != nil {
		return nil, s.err
	}
	s.hasSubqueries = true
	callee, err := program.FindFunction(name)
	if err != nil && function.ToError(err).Code.IsRetryable() {
		return nil, s.Abort(err)
	}
	if err != nil || !callee.Kind().Has(function.Pure) {
		return nil, function.NewUsageError("cannot run %.200q: there is no such query", name)
	}
	arguments, err = callee.CanonicalizeArguments(arguments)
	if err != nil {
		return nil, schema.NewRedactedError(err, "cannot run %q: args", name)
	}
	subquery := &function.Subquery{Name: name, Arguments: arguments, Version: callee.Version(), Parent: s.call.Subquery, Depth: 1, Writes: s.writes}
	subquery.Native, _ = callee.(function.Native)
	if subquery.Parent != nil {
		subquery.Depth += subquery.Parent.Depth
	}
	s.nestingError = cmp.Or(s.nestingError, checkNesting(subquery))
	if s.nestingError != nil {
		return nil, s.nestingError
	}
	outcome, err := s.runSubquery(callee, subquery)
	for _, claim := range outcome.ClaimsRead {
		s.GetClaim(claim)
	}
	s.nestingError = subquery.NestingError
	switch {
	case err != nil:
		return nil, s.Abort(err)
	case outcome.Thrown != nil:
		return nil, outcome.Thrown
	case subquery.Result == nil:
		subquery.Result = &patch.Subresult{Text: outcome.Value}
	}
	return subquery.Result, s.chargeRead(len(outcome.Value))
}

func (s *Session) runSubquery(callee function.Function, subquery *function.Subquery) (function.Outcome, error) {
	parent := s.call
	run := func(recorder *patch.Recorder) (function.Outcome, error) {
		return callee.Run(&function.Call{
			Arguments: subquery.Arguments, Identity: parent.Identity, Snapshot: parent.Snapshot, ClaimObserver: parent.ClaimObserver,
			Recorder: recorder, Origin: function.Origin{Logger: parent.Origin.Logger, Function: subquery.Name, RequestID: parent.Origin.RequestID, OnLog: parent.Origin.OnLog},
			Subquery: subquery, SubqueryCache: parent.SubqueryCache,
		})
	}
	if parent.SubqueryCache == nil {
		return run(nil)
	}
	return parent.SubqueryCache.LoadOrRun(subquery, parent.Identity, run)
}

// checkNesting returns an error if subquery repeats one of its parents, or has too many.
func checkNesting(subquery *function.Subquery) *function.Error {
	for parent := subquery.Parent; parent != nil; parent = parent.Parent {
		if parent.Name == subquery.Name && bytes.Equal(parent.Arguments, subquery.Arguments) {
			return function.NewUsageError("subqueries call each other in a cycle, with the same arguments: %s", formatChain(subquery, parent.Parent))
		}
	}
	if subquery.Depth > MaxSubqueryDepth {
		return function.NewLimitError("subqueries are nested deeper than the limit of %d: %s", MaxSubqueryDepth, formatChain(subquery, nil))
	}
	return nil
}

// formatChain lists the calls below ancestor that lead to subquery.
func formatChain(subquery, ancestor *function.Subquery) string {
	if subquery.Parent == ancestor {
		return subquery.Name
	}
	return formatChain(subquery.Parent, ancestor) + " -> " + subquery.Name
}
