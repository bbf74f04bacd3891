package table

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

const testSchema = `{"tables":[
	{"name":"loads","primaryKey":["depot","id"],"fields":[
		{"name":"depot","validator":{"type":"string"}},
		{"name":"id","validator":{"type":"number"}},
		{"name":"rate","validator":{"type":"number"}},
		{"name":"truck","validator":{"type":"string"},"optional":true},
		{"name":"note","validator":{"type":"any"},"optional":true},
		{"name":"drop","optional":true,"validator":{"type":"object","fields":[
			{"name":"docks","validator":{"type":"array","element":{"type":"number"}},"optional":true},
			{"name":"zip","validator":{"type":"union","members":[{"type":"string"},{"type":"null"}]},"optional":true}]}},
		{"name":"tags","validator":{"type":"array","element":{"type":"string"}},"optional":true}],
	 "indexes":[{"name":"by_rate","fields":["depot","rate"]},{"name":"by_truck","fields":["truck"]},
		{"name":"by_zip","fields":["drop.zip"]},{"name":"by_tag","fields":["depot","tags","rate"]},
		{"name":"one_per_zip","fields":["truck","drop.zip"],"unique":true},{"name":"one_per_dock","fields":["drop.docks","rate"],"unique":true}]},
	{"name":"events","fields":[{"name":"text","validator":{"type":"string"}}]}]}`

// The column ids of the table "loads".
const (
	depotID = iota
	idID
	rateID
	truckID
	noteID
	dropID
	tagsID
	loadColumnCount
)

// fixture is a schema and a function.Snapshot that records its reads.
type fixture struct {
	t             require.TestingT
	loads, events *schema.Table
	pairs         map[string][]byte
	reads         []kv.Span
	prefetchSizes []int
	failure       error
	clock         function.Clock
}

func (f *fixture) GetClock() *function.Clock { return &f.clock }

func newFixture(t require.TestingT) *fixture {
	definition, err := schema.ParseDefinition([]byte(testSchema))
	require.NoError(t, err)
	tables := schema.Compile(schema.Layout{}.Evolve(definition), nil).Tables
	return &fixture{t: t, loads: tables[0], events: tables[1], pairs: map[string][]byte{}}
}

func (f *fixture) open(kind function.Kind) *Session {
	f.reads, f.prefetchSizes = nil, nil
	return Open(&function.Call{Snapshot: f, WallClock: time.Unix(1e9, 0), Identity: function.Identity{"sub": `"a"`}}, kind)
}

func (f *fixture) commit(session *Session) []kv.Pair {
	outcome, err := session.Finish([]byte("null"), nil)
	require.NoError(f.t, err)
	for _, write := range outcome.Writes {
		if f.pairs[string(write.Key)] = write.Value; write.Value == nil {
			delete(f.pairs, string(write.Key))
		}
	}
	return outcome.Writes
}

// insertLoads commits count loads at depot "a", whose rate is their id.
func (f *fixture) insertLoads(count int) {
	session := f.open(function.Mutation)
	for id := range count {
		require.NoError(f.t, session.Insert(f.loads, newLoad("a", id, id)))
	}
	f.commit(session)
}

func newLoad(depot string, id, rate int) []value.Value {
	return []value.Value{value.NewString(depot), value.NewNumber(float64(id)), value.NewNumber(float64(rate)), {}, {}, {}, {}}
}

// selectDepots returns the range of an index that starts with the depot.
func selectDepots(depots ...string) index.Range {
	condition := index.Condition{Operator: index.In}
	for _, depot := range depots {
		condition.Values = append(condition.Values, value.NewString(depot))
	}
	return index.Range{Conditions: []index.Condition{condition}}
}

// isRateEntryRead reports whether the reads cover the entry of a load in the index by_rate.
func (f *fixture) isRateEntryRead(depot string, id, rate int) bool {
	fields := newLoad(depot, id, rate)
	entries, err := f.loads.Indexes[0].Kind.AppendEntries(nil, fields, f.loads.Primary.AppendKey(nil, fields)[len(f.loads.Primary.Prefix):])
	require.NoError(f.t, err)
	return f.isRead(entries[0].Key)
}

func (f *fixture) decode(row value.Row) []value.Value {
	if row == nil {
		return nil
	}
	fields := make([]value.Value, loadColumnCount)
	require.NoError(f.t, row.Decode(fields))
	return fields
}

func (f *fixture) isRead(key []byte) bool {
	return slices.ContainsFunc(f.reads, func(span kv.Span) bool { return span.Contains(key) })
}

func (f *fixture) Get(key []byte) ([]byte, error) {
	f.reads = append(f.reads, kv.Span{Start: slices.Clone(key)})
	return f.pairs[string(key)], f.failure
}

func (f *fixture) GetBeforeWrite(key []byte) ([]byte, error) { return f.Get(key) }

func (f *fixture) Scan(span kv.Span, reverse bool, _ int, visit func(key, value []byte) bool) error {
	require.Less(f.t, string(span.Start), string(span.End))
	span = kv.Span{Start: slices.Clone(span.Start), End: slices.Clone(span.End)}
	var keys []string
	for key := range f.pairs {
		if key >= string(span.Start) && key < string(span.End) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	if reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if !visit([]byte(key), f.pairs[key]) {
			if reverse {
				span.Start = []byte(key)
			} else {
				span.End = kv.GetSuccessor([]byte(key))
			}
			break
		}
	}
	f.reads = append(f.reads, span)
	return f.failure
}

func (f *fixture) PrefetchRanges([]kv.Span, bool, int) error { return nil }
func (f *fixture) ReserveMemory(int) error                   { return nil }

func (f *fixture) Prefetch(keys [][]byte) error {
	f.prefetchSizes = append(f.prefetchSizes, len(keys))
	return f.failure
}
