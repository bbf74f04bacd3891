package scheduler

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

func TestDeployRunsAnUnchangedFunctionThatHasSubqueries(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		var childVersion atomic.Int64
		f.program["parent"] = &functiontest.Function{Body: func(*function.Call) (function.Outcome, error) {
			return function.Outcome{Value: fmt.Append(nil, childVersion.Load()), HasSubqueries: true}, nil
		}}
		r := f.subscribe(newRequest("parent", ""))
		childVersion.Store(1)
		f.deploy(1, f.program)
		r.requireEvents("0", "1")
	})
}
