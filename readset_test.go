package readset_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/function"
)

type state string

type position struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
}

type stop struct {
	Truck    string     `json:"truck"`
	Sequence int        `json:"sequence"`
	State    state      `json:"state"`
	Facility *string    `json:"facility,omitempty"`
	Priority int8       `json:"priority,omitempty"`
	Route    []position `json:"route,omitempty"`
	Due      time.Time  `json:"due,omitzero"`
}

type facility struct {
	ID   string `json:"_id"`
	Name string `json:"name"`
}

// fixture runs a Go callback as the body of a mutation.
type fixture struct {
	*catalogtest.Node
	t          *testing.T
	stops      *readset.Table[stop]
	byFacility *readset.Index[stop]
	facilities *readset.Table[facility]
	body       func(*readset.MutationContext) (any, error)
}

func newFixture(t *testing.T) *fixture {
	app := readset.NewApp()
	app.Version = "1"
	f := &fixture{t: t, stops: readset.NewTable[stop](app, "stops", "truck", "sequence"), facilities: readset.NewTable[facility](app, "facilities")}
	f.byFacility = f.stops.NewIndex("by_facility", "facility")
	readset.Mutation(app, "test:run", func(ctx *readset.MutationContext, _ struct{}) (any, error) { return f.body(ctx) })
	readset.Query(app, "test:echo", func(_ *readset.QueryContext, arguments stop) (stop, error) { return arguments, nil })
	f.Node = catalogtest.StartApp(t, kvtest.NewStore(host.NewSystem()), app)
	return f
}

func (f *fixture) run(body func(*readset.MutationContext) (any, error)) (string, error) {
	f.WaitForFeed(f.t) // otherwise assertions in body would also run on a stale snapshot
	f.body = body
	return f.Call("test:run", "")
}

// check runs assertions inside a mutation.
func (f *fixture) check(body func(*readset.MutationContext)) {
	_, err := f.run(func(ctx *readset.MutationContext) (any, error) {
		body(ctx)
		return true, nil
	})
	require.NoError(f.t, err)
}

func (f *fixture) insertStops(count int) {
	f.check(func(ctx *readset.MutationContext) {
		for sequence := range count {
			require.NoError(f.t, f.stops.Insert(ctx, &stop{Truck: "t", Sequence: sequence, State: "open"}))
		}
	})
}

func TestRowsRoundTrip(t *testing.T) {
	f := newFixture(t)
	row := stop{
		Truck: "é\"", Sequence: -3, State: "open", Facility: new("f"), Priority: -128,
		Route: []position{{1.5, -2}}, Due: time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC),
	}
	f.check(func(ctx *readset.MutationContext) { require.NoError(t, f.stops.Insert(ctx, &row)) })
	f.check(func(ctx *readset.MutationContext) {
		requireStored := func(expected *stop) {
			stored, err := f.stops.Get(ctx, row.Truck, int64(-3))
			require.NoError(t, err)
			require.Equal(t, expected, stored)
		}
		requireStored(&row)
		require.NoError(t, f.stops.Patch(ctx, readset.Fields{"state": state("done"), "facility": nil, "route": []position{{}}}, row.Truck, -3))
		patched := row // row stays unchanged, since a mutation may run again
		patched.State, patched.Facility, patched.Route = "done", nil, []position{{}}
		requireStored(&patched)
		replacement := stop{Truck: row.Truck, Sequence: -3}
		require.NoError(t, f.stops.Replace(ctx, &replacement))
		requireStored(&replacement)
		require.NoError(t, f.stops.Delete(ctx, row.Truck, -3))
		requireStored(nil)
	})
}

func TestSelections(t *testing.T) {
	f := newFixture(t)
	f.insertStops(10)
	f.check(func(ctx *readset.MutationContext) {
		listSequences := func(rows []stop, err error) (sequences []int) {
			require.NoError(t, err)
			for _, row := range rows {
				sequences = append(sequences, row.Sequence)
			}
			return sequences
		}
		route := f.stops.Query(ctx).Eq("t")
		require.Equal(t, []int{3, 4, 5}, listSequences(route.Gt(2).Lte(5).Collect()))
		require.Equal(t, []int{4, 3}, listSequences(route.Gte(2).Lt(5).Desc().Take(2)))
		require.Empty(t, listSequences(route.Take(0)))
		isMultiple := func(divisor int) func(*stop) bool { return func(row *stop) bool { return row.Sequence%divisor == 0 } }
		require.Equal(t, []int{0, 6}, listSequences(route.Filter(isMultiple(2)).Filter(isMultiple(3)).Take(5)))
		require.Len(t, listSequences(f.byFacility.Query(ctx).Eq(nil).Collect()), 10)

		only, err := route.Eq(7).Unique()
		require.NoError(t, err)
		require.Equal(t, 7, only.Sequence)
		none, err := route.Gt(9).First()
		require.NoError(t, err)
		require.Nil(t, none)
		_, err = route.Unique()
		require.ErrorContains(t, err, "more than one row")

		first, err := route.Paginate(readset.PaginationOptions{NumItems: 7})
		require.NoError(t, err)
		second, err := route.Paginate(readset.PaginationOptions{NumItems: 7, Cursor: &first.ContinueCursor})
		require.Equal(t, []int{7, 8, 9}, listSequences(second.Rows, err))
		require.True(t, second.IsDone && !first.IsDone)
	})
}

func TestJoin(t *testing.T) {
	f := newFixture(t)
	f.insertStops(3)
	f.check(func(ctx *readset.MutationContext) {
		depot := facility{Name: "depot"}
		require.NoError(t, f.facilities.Insert(ctx, &depot))
		require.Len(t, depot.ID, 26)
		ids := []*string{&depot.ID, nil, new("missing")}
		facilities, err := readset.Join(ctx, f.facilities, ids, func(id **string) *string { return *id })
		require.NoError(t, err)
		require.Equal(t, []*facility{&depot, nil, nil}, facilities)
		stops, err := readset.Join(ctx, f.stops, []int{2, 3}, func(sequence *int) readset.Key { return readset.Key{"t", *sequence} })
		require.NoError(t, err)
		require.Equal(t, []*stop{{Truck: "t", Sequence: 2, State: "open"}, nil}, stops)
	})
}

func TestMisuseNamesTheCause(t *testing.T) {
	f := newFixture(t)
	f.insertStops(1)
	f.check(func(ctx *readset.MutationContext) {
		getError := func(_ any, err error) error { return err }
		require.NoError(t, getError(f.stops.Get(ctx, "t", 0))) // or else the first run assumes that the row is absent
		var loopError error
		for _, err := range f.stops.Query(ctx).Eq(1).All() {
			loopError = err
		}
		for expected, err := range map[string]error{
			`field "truck": expected a string`:             loopError,
			`"sequence": the integer is outside`:           f.stops.Insert(ctx, &stop{Sequence: 1 << 53}),
			`"priority": the value does not fit`:           f.stops.Patch(ctx, readset.Fields{"priority": 300}, "t", 0),
			`"due": the value does not fit`:                f.stops.Patch(ctx, readset.Fields{"due": "soon"}, "t", 0),
			`"stat": no such field`:                        f.stops.Patch(ctx, readset.Fields{"stat": ""}, "t", 0),
			`already has a row`:                            f.stops.Insert(ctx, &stop{Truck: "t"}),
			`has no row with this primary key`:             f.stops.Replace(ctx, &stop{Truck: "u"}),
			`expected a string, a number or a bool, got a`: getError(f.stops.Get(ctx, "t", position{})),
			`call Eq before`:                               getError(f.stops.Query(ctx).Gt("a").Eq(1).Collect()),
			`at most one lower`:                            getError(f.stops.Query(ctx).Gt("a").Gte("b").Collect()),
			`must not be negative`:                         getError(f.stops.Query(ctx).Take(-1)),
		} {
			require.ErrorContains(t, err, expected)
		}
	})
	for arguments, expected := range map[string]string{
		`{"truck":"t","sequence":1.5,"state":""}`:              `field "sequence": expected an integer`,
		`{"truck":"t","sequence":1,"state":"","priority":300}`: `invalid_arguments: args: field "priority"`,
		`{"truck":"t","sequence":1,"state":"","route":[{}]}`:   `field "route[0].latitude"`,
	} {
		_, err := f.Call("test:echo", arguments)
		require.ErrorContains(t, err, expected)
	}
}

func TestEncodingErrorsQuoteNoValue(t *testing.T) {
	const secret = "GB29NWBK"
	f := newFixture(t)
	for _, field := range []any{json.Number(secret), map[string]json.Number{secret: "1e-400"}} {
		_, err := f.run(func(ctx *readset.MutationContext) (any, error) {
			return nil, f.stops.Patch(ctx, readset.Fields{"route": field}, "t", 1)
		})
		failure := function.ToError(err)
		require.Contains(t, failure.Message, `table "stops": field "route"`)
		require.NotContains(t, failure.Message, secret)
		require.Contains(t, failure.Detail, secret)
	}
}

func TestOnlyApplicationErrorsReachTheCaller(t *testing.T) {
	f := newFixture(t)
	type cycle struct{ Next *cycle }
	var retained *readset.MutationContext
	f.check(func(ctx *readset.MutationContext) { retained = ctx })
	for name, fail := range map[string]func() (any, error){
		"error":    func() (any, error) { return nil, errors.New("secret") },
		"panic":    func() (any, error) { panic("secret") },
		"goexit":   func() (any, error) { runtime.Goexit(); return true, nil },
		"retained": func() (any, error) { return f.stops.Get(retained, "t", 0) },
		"cycle": func() (any, error) {
			node := &cycle{}
			node.Next = node
			return node, nil
		},
		"application": func() (any, error) { return nil, fmt.Errorf("secret: %w", readset.NewError("full", []int{1})) },
	} {
		_, err := f.run(func(ctx *readset.MutationContext) (any, error) {
			require.NoError(t, f.stops.Insert(ctx, &stop{}), "the earlier failures wrote nothing")
			return fail()
		})
		thrown, _ := errors.AsType[*function.Error](err)
		expected := function.Error{Code: errorcode.FunctionError, Message: "the function failed"}
		if name == "application" {
			expected.Message, expected.Data, expected.IsApplicationError = "full", []byte("[1]"), true
		}
		thrown.Detail = ""
		require.Equal(t, expected, *thrown, name)
	}
}

func TestLoopThatIgnoresErrorsTimesOut(t *testing.T) {
	t.Parallel()
	for name, callTable := range map[string]func(*fixture, *readset.MutationContext){
		"reads":  func(f *fixture, ctx *readset.MutationContext) { _, _ = f.stops.Get(ctx, "t", 0) },
		"writes": func(f *fixture, ctx *readset.MutationContext) { _ = f.facilities.Put(ctx, &facility{ID: "f"}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			_, err := f.run(func(ctx *readset.MutationContext) (any, error) {
				for {
					time.Sleep(time.Millisecond)
					callTable(f, ctx)
				}
			})
			require.ErrorContains(t, err, "function_timeout")
		})
	}
}

// With 32 goroutines on one processor, the run gets about 0.2 s of CPU in more than the limit of 5 s.
func TestWaitingForACPUIsNotRunningTime(t *testing.T) {
	f := newFixture(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	endTime := time.Now().Add(7 * time.Second)
	compute := func() {
		for time.Now().Before(endTime) {
			continue
		}
	}
	var competitors sync.WaitGroup
	defer competitors.Wait()
	_, err := f.run(func(ctx *readset.MutationContext) (any, error) {
		for range 31 {
			competitors.Go(compute)
		}
		compute()
		return f.stops.Get(ctx, "t", 0)
	})
	require.NoError(t, err)
}

func TestIdentity(t *testing.T) {
	f := newFixture(t)
	describeCaller := func(ctx *readset.MutationContext) (any, error) {
		var roles []string
		subject, _ := ctx.GetSubject()
		hasRoles, err := ctx.GetClaim("roles", &roles)
		return []any{ctx.IsAuthenticated(), subject, hasRoles, roles}, err
	}
	anonymous, err := f.run(describeCaller)
	require.NoError(t, err)
	require.Equal(t, `[false,"",false,[]]`, anonymous)
	f.Identity = function.Identity{function.AuthenticatedClaim: "true", "sub": `"ann"`, "roles": `["driver"]`}
	signedIn, err := f.run(describeCaller)
	require.NoError(t, err)
	require.Equal(t, `[true,"ann",true,["driver"]]`, signedIn)
}

func TestBuildReportsEveryBadDeclaration(t *testing.T) {
	app := readset.NewApp()
	readset.NewTable[string](app, "scalars")
	stops := readset.NewTable[stop](app, "stops", "due")
	stops.NewIndex("by_priority", "priority")
	readset.Query(app, "noModule", func(*readset.QueryContext, json.RawMessage) (int, error) { return 0, nil })
	readset.Query(app, "a:scalar", func(*readset.QueryContext, int) (int, error) { return 0, nil })
	readset.Query(app, "a:scalar", func(*readset.QueryContext, struct{ Done chan int }) (int, error) { return 0, nil })
	_, err := app.Build()
	for _, expected := range []string{
		`table "scalars": the row type string must be a struct`, `field "due" of type time.Time must be`,
		`field "priority" omits its zero value`, `"module:export"`, `must be a struct or a map`, `declared twice`,
		`field "Done": type chan int has no JSON form`,
	} {
		require.ErrorContains(t, err, expected)
	}
}

func TestKeyStandsForItsComponents(t *testing.T) {
	f := newFixture(t)
	f.insertStops(2)
	result, err := f.run(func(ctx *readset.MutationContext) (any, error) {
		key := readset.Key{"t", 1}
		patchErr := f.stops.Patch(ctx, readset.Fields{"state": "done"}, key)
		patched, getErr := f.stops.Get(ctx, key)
		deleteErr := f.stops.Delete(ctx, key)
		deleted, queryErr := f.stops.Query(ctx).Eq(key).First()
		return []*stop{patched, deleted}, errors.Join(patchErr, getErr, deleteErr, queryErr)
	})
	require.NoError(t, err)
	require.JSONEq(t, `[{"truck":"t","sequence":1,"state":"done"},null]`, result)
}

func TestScheduledArgumentsAreCheckedAgainstTheirGoTypes(t *testing.T) {
	app := readset.NewApp()
	app.Version = "1"
	var scheduled any
	readset.Mutation(app, "test:schedule", func(ctx *readset.MutationContext, _ struct {
		Priority *int8  `json:"priority"`
		ID       *int64 `json:"id,string"`
		Note     string `json:"note,omitempty"`
	},
	) (string, error) {
		return ctx.RunAfter(time.Hour, "test:schedule", scheduled)
	})
	node := catalogtest.StartApp(t, kvtest.NewStore(host.NewSystem()), app)
	for expected, arguments := range map[string]readset.Fields{`"priority"`: {"priority": 300}, "Go type": {"id": "x"}, "Unicode": {"note": "\xff"}} {
		scheduled = arguments
		_, err := node.Call("test:schedule", "")
		require.Error(t, err)
		require.Contains(t, err.Error()+function.ToError(err).Detail, expected)
	}
}
