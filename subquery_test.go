package readset_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/server/function"
)

func TestParentsShareASubqueryUnlessItReadsAClaimInWhichTheyDiffer(t *testing.T) {
	const callerCount = 200
	a := newLiveApp(t)
	var runCount atomic.Int64
	readset.InternalQuery(a.App, "meters:label", func(ctx *readset.QueryContext, args struct{ Site string }) (string, error) {
		runCount.Add(1)
		var role string
		_, _ = ctx.GetClaim("role", &role)
		row, err := a.meters.Get(ctx, args.Site, 0)
		if err != nil {
			return "", err
		}
		return role + " " + row.Label.Get(), nil
	})
	var results sync.Map // by subject; subscribe would run the subquery at a stamp of its own
	readset.Query(a.App, "meters:personal", func(ctx *readset.QueryContext, _ struct{}) (string, error) {
		subject, _ := ctx.GetSubject()
		label, err := readset.RunQuery[string](ctx, "meters:label", map[string]string{"Site": "a"})
		results.Store(subject, label)
		return label, err
	})
	a.start(1)
	a.mutate("meters:put", newMeter("first", 1))
	roles := []string{"driver", "dispatcher"}
	for index := range callerCount {
		request := newCall("meters:personal", "{}")
		request.Identity = function.Identity{"sub": fmt.Sprintf(`"%d"`, index), "role": strconv.Quote(roles[index%2])}
		a.subscribe(request)
	}
	for _, label := range []string{"second", "third"} { // the second write hits read sets that were copied
		runCount.Store(0)
		a.mutate("meters:put", newMeter(label, 1))
		for index := range callerCount {
			require.Eventually(t, func() bool {
				result, _ := results.Load(strconv.Itoa(index))
				return result == roles[index%2]+" "+label
			}, time.Minute, time.Millisecond)
		}
		require.Less(t, runCount.Load(), int64(callerCount))
	}
}

func TestParentDependsOnTheClaimsOfItsSubquery(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "users:subject", func(ctx *readset.QueryContext, _ struct{}) (string, error) {
		subject, _ := ctx.GetSubject()
		return subject, nil
	})
	readset.Query(a.App, "users:wrapped", func(ctx *readset.QueryContext, _ struct{}) ([]readset.RawResult, error) {
		result, err := readset.RunQuery[readset.RawResult](ctx, "users:subject", nil)
		return []readset.RawResult{result, {}}, err
	})
	a.start(1)
	for _, subject := range []string{`"ann"`, `"bob"`} {
		request := newCall("users:wrapped", "{}")
		request.Identity = function.Identity{"sub": subject}
		require.Equal(t, "["+subject+",null]", a.subscribe(request)())
	}
}

func TestSubqueryOfAMutationSeesItsWrites(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "meters:list", func(ctx *readset.QueryContext, _ struct{}) ([]meter, error) { return a.byZone.Query(ctx).Collect() })
	readset.Mutation(a.App, "meters:add", func(ctx *readset.MutationContext, _ struct{}) (int, error) {
		if err := a.meters.Insert(ctx, new(newMeter("new", 1))); err != nil {
			return 0, err
		}
		rows, err := readset.RunQuery[[]meter](ctx, "meters:list", nil)
		return len(rows), err
	})
	a.start(1)
	require.Equal(t, "1", a.node.MustCall(t, "meters:add", "{}"))
}

func TestErrorsOfSubqueries(t *testing.T) {
	a := newLiveApp(t)
	type step struct{ Count, Step int }
	readset.Query(a.App, "calls:recurse", func(ctx *readset.QueryContext, args step) (string, error) {
		if args.Count > 0 {
			_, _ = readset.RunQuery[string](ctx, "calls:recurse", step{args.Count - args.Step, args.Step})
		}
		return "done", nil
	})
	readset.Query(a.App, "calls:refuse", func(*readset.QueryContext, struct{}) (any, error) { return nil, readset.NewError("refused", []int{7}) })
	readset.Query(a.App, "calls:panic", func(*readset.QueryContext, struct{}) (any, error) { panic("secret") })
	readset.Query(a.App, "calls:catch", func(ctx *readset.QueryContext, args struct{ Name string }) (any, error) {
		_, err := readset.RunQuery[any](ctx, args.Name, nil)
		if refusal, isRefusal := errors.AsType[*readset.Error](err); isRefusal {
			return []any{refusal.Message, refusal.Data}, nil
		}
		return nil, err
	})
	a.start(1)
	for _, scenario := range [][3]string{
		{"calls:recurse", `{"Count":8,"Step":1}`, `"done"`},
		{"calls:recurse", `{"Count":9,"Step":1}`, "subqueries are nested deeper than the limit of 8: calls:recurse -> "},
		{"calls:recurse", `{"Count":1,"Step":0}`, "in a cycle, with the same arguments: calls:recurse -> calls:recurse"},
		{"calls:catch", `{"Name":"calls:refuse"}`, `["refused",[7]]`},
		{"calls:catch", `{"Name":"calls:panic"}`, "the function failed"},
		{"calls:catch", `{"Name":"calls:missing"}`, `cannot run "calls:missing": there is no such query`},
		{"calls:catch", `{"Name":"meters:put"}`, `cannot run "meters:put": there is no such query`},
		{"calls:catch", `{"Name":"calls:recurse"}`, `cannot run "calls:recurse": args`},
	} {
		require.Contains(t, a.subscribe(newCall(scenario[0], scenario[1]))(), scenario[2])
	}
}
