package mutation

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

const (
	indexedSchema = `{"tables":[{"name":"rows","primaryKey":["id"],"fields":[
		{"name":"id","validator":{"type":"number"}},{"name":"tag","validator":{"type":"string"}}],
		"indexes":[{"name":"by_tag","fields":["tag"]}]}]}`
	// The stored rows have every idStride-th id. They are too many for reading ahead.
	storedRowCount = 4000
	idStride       = 10
)

var errDryRun = errors.New("dry run")

// exactSnapshot assumes nothing.
type exactSnapshot struct{ function.Snapshot }

func (s exactSnapshot) GetBeforeWrite(key []byte) ([]byte, error) { return s.Get(key) }

// programTrace is everything that a run observed and wrote.
type programTrace struct {
	observations []string
	writes       []kv.Pair
}

func newTaggedRow(id int, tag string) []value.Value {
	return []value.Value{value.NewNumber(float64(id)), value.NewString(tag)}
}

// runRandomProgram catches every error of the table API, and keeps an index scan open across its writes.
func runRandomProgram(seed uint64, rows *schema.Table, snapshot function.Snapshot) (trace programTrace, err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	session := table.Open(&function.Call{Snapshot: snapshot}, function.Mutation)
	recordResults := func(results ...any) { trace.observations = append(trace.observations, fmt.Sprint(results...)) }
	iterator, err := session.Scan(&table.Query{Index: rows.Indexes[0]}, 2)
	if err != nil {
		return trace, err
	}
	var id int
	for range []int{80, 8}[seed%2] { // a long program nearly always makes a wrong assumption
		switch random.IntN(8) {
		case 0, 1: // the previous id
		case 2:
			id = random.IntN(30) * idStride / 2 // near the scan
		default:
			id = random.IntN(storedRowCount * idStride)
		}
		row := newTaggedRow(id, []string{"a", "m", "z", strings.Repeat("x", table.MaxKeyBytes)}[random.IntN(4)])
		switch random.IntN(8) {
		case 0:
			recordResults(session.Get(rows, row[:1]))
		case 1:
			recordResults(session.Delete(rows, row[:1]))
		case 2:
			recordResults(iterator.Next())
		case 3, 4:
			recordResults(session.Put(rows, row))
		default:
			recordResults(session.Insert(rows, row))
		}
	}
	outcome, err := session.Finish(nil, nil)
	trace.writes = outcome.Writes
	return trace, err
}

func TestAssumedAbsenceChangesNoResultAndNoWrite(t *testing.T) {
	const seedCount = 120
	definition, err := schema.ParseDefinition([]byte(indexedSchema))
	require.NoError(t, err)
	rows := schema.Compile(schema.Layout{}.Evolve(definition), nil).Tables[0]
	var stored []kv.Pair
	for index := range storedRowCount {
		fields := newTaggedRow(index*idStride, "m")
		row := kv.Pair{Key: rows.Primary.AppendKey(nil, fields), Value: value.AppendRow(nil, fields)}
		stored = append(stored, row, kv.Pair{Key: rows.Indexes[0].AppendKey(nil, fields), Value: []byte{byte(len(row.Key) - len(rows.Primary.Prefix))}})
	}
	runCount := 0
	for seed := range uint64(seedCount) {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.store.Write(stored...)
			synctest.Wait()
			var actual, expected programTrace
			_, err := f.transactor.Transact(testTimeout, func(snapshot function.Snapshot, _ kv.Stamp) (_ []kv.Pair, err error) {
				runCount++
				actual, err = runRandomProgram(seed, rows, snapshot)
				return nil, cmp.Or(err, errDryRun)
			})
			require.ErrorIs(t, err, errDryRun, "seed %d", seed)
			_, err = f.transactor.Transact(testTimeout, func(snapshot function.Snapshot, _ kv.Stamp) (_ []kv.Pair, err error) {
				expected, err = runRandomProgram(seed, rows, exactSnapshot{snapshot})
				return nil, cmp.Or(err, errDryRun)
			})
			require.ErrorIs(t, err, errDryRun, "seed %d", seed)
			require.Equal(t, expected, actual, "seed %d", seed)
		})
	}
	require.Greater(t, runCount, seedCount, "no seed made a wrong assumption")
	require.Less(t, runCount, 2*seedCount, "every seed made a wrong assumption")
}

func TestRowsAfterAWrongAssumptionDoNotCountAgainstTheReadLimit(t *testing.T) {
	const absentCount, keyCount = 20, 300 // 560 MiB exist
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "row%03d", index) }
	runFixture(t, func(t *testing.T, f *fixture) {
		f.store.PauseFeed() // keeps the cache from copying the rows
		row := make([]byte, table.MaxRowBytes)
		for index := absentCount; index < keyCount; index++ {
			f.store.Write(kv.Pair{Key: formatKey(index), Value: row})
		}
		var writes []kv.Pair
		_, err := f.transactor.Transact(testTimeout, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
			writes = nil
			for index := range keyCount {
				if existing, err := snapshot.GetBeforeWrite(formatKey(index)); err != nil || existing != nil {
					return writes, err
				}
				writes = append(writes, kv.Pair{Key: formatKey(index), Value: []byte("new")})
			}
			return writes, nil
		})
		require.NoError(t, err)
		require.Len(t, writes, absentCount)
	})
}
