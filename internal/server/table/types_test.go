package table

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/fold"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/aggregate"
	"github.com/readset/readset/internal/server/index/geo"
	"github.com/readset/readset/internal/server/index/search"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

const offersSchema = `{"tables":[{"name":"offers","primaryKey":["id"],"fields":[
	{"name":"id","validator":{"type":"number"}},{"name":"state","validator":{"type":"string"}},{"name":"depot","validator":{"type":"number"}},
	{"name":"rate","validator":{"type":"number"},"optional":true},{"name":"lat","validator":{"type":"number"},"optional":true},
	{"name":"lng","validator":{"type":"number"}},{"name":"text","validator":{"type":"string"}}],
	"indexes":[{"name":"totals","type":"aggregate","fields":["state","depot"],"valueFields":["rate","id"]},
		{"name":"by_position","type":"geo","fields":["state"],"valueFields":["lat","lng"]},
		{"name":"by_text","type":"search","fields":["state","depot"],"valueFields":["text"]}]}]}`

// offer is a row of the reference model.
type offer struct {
	id, depot   float64
	state, text string
	rate        value.Value
	position    *geo.Point
}

func (o offer) listFields() []value.Value {
	fields := []value.Value{value.NewNumber(o.id), value.NewString(o.state), value.NewNumber(o.depot), o.rate, {}, value.NewNumber(0), value.NewString(o.text)}
	if o.position != nil {
		fields[4], fields[5] = value.NewNumber(o.position.Latitude), value.NewNumber(o.position.Longitude)
	}
	return fields
}

// offerFixture has the table with its indexes, and also as a schema change that adds them sees it.
type offerFixture struct {
	*fixture
	offers, unindexed, changing *schema.Table
	rows                        map[float64]offer
}

func newOfferFixture(t require.TestingT) *offerFixture {
	definition, err := schema.ParseDefinition([]byte(offersSchema))
	require.NoError(t, err)
	plain := schema.Definition{Tables: slices.Clone(definition.Tables)}
	plain.Tables[0].Indexes = nil
	before := schema.Layout{}.Evolve(plain)
	after := before.Evolve(definition)
	return &offerFixture{
		fixture: newFixture(t), rows: map[float64]offer{}, offers: schema.Compile(after, nil).Tables[0],
		unindexed: schema.Compile(before, nil).Tables[0], changing: schema.Compile(before, &schema.Target{Layout: after}).Tables[0],
	}
}

var (
	stateGenerator = rapid.SampledFrom([]string{"open", "open", "done", ""})
	depotGenerator = rapid.SampledFrom([]float64{1, -2, 3})
	wordGenerator  = rapid.SampledFrom([]string{"a", "a", "a", "ab", "abc", "b", "ba", "c", "zed"})
	rateGenerator  = rapid.OneOf(rapid.Float64Range(-1e6, 1e6), rapid.SampledFrom([]float64{0.1, -0.1, 1e300, -1e300, 5e-324, 1 << 53, 1, math.MaxFloat64}))
	// Points cluster at several scales around the poles, the date line, and an edge and a corner of the cube of S2.
	pointGenerator = rapid.Custom(func(t *rapid.T) geo.Point {
		point := rapid.SampledFrom([][2]float64{{90, 10}, {-90, 0}, {0, 180}, {20, -180}, {0, 45}, {35.264389682754654, 45}, {0, 0}, {41.88, -87.63}}).Draw(t, "anchor")
		scale := rapid.SampledFrom([]float64{0, 1e-9, 1e-4, 0.1, 0.1, 30}).Draw(t, "scale")
		return geo.Point{
			Latitude:  max(-90, min(90, point[0]+scale*float64(rapid.IntRange(-4, 4).Draw(t, "north")))),
			Longitude: math.Remainder(point[1]+scale*float64(rapid.IntRange(-4, 4).Draw(t, "east")), 360),
		}
	})
)

func (f *offerFixture) writeOffer(t *rapid.T, session *Session, target *schema.Table) {
	row := offer{id: float64(rapid.IntRange(0, 99).Draw(t, "id")), state: stateGenerator.Draw(t, "state"), depot: depotGenerator.Draw(t, "depot")}
	shape := rapid.IntRange(0, 9).Draw(t, "shape")
	if shape == 9 {
		_, err := session.Delete(target, row.listFields()[:1])
		require.NoError(t, err)
		delete(f.rows, row.id)
		return
	}
	if shape != 8 {
		row.rate, row.position = value.NewNumber(rateGenerator.Draw(t, "rate")), new(pointGenerator.Draw(t, "position"))
	}
	row.text = strings.Join(rapid.SliceOfN(wordGenerator, 0, 4).Draw(t, "words"), " ")
	if shape == 7 { // too long for a signature
		row.text += " dd ee ff gg hh ii jj kk ll mm nn oo pp qq rr ss tt uu vv ww xx yy 00 11 22 33 44 55 66 77 88 99"
	}
	require.NoError(t, session.Put(target, row.listFields()))
	f.rows[row.id] = row
}

func (f *offerFixture) commitOffers(t *rapid.T, target *schema.Table, count int) []kv.Pair {
	session := f.open(function.Mutation)
	for range count {
		f.writeOffer(t, session, target)
	}
	return f.commit(session)
}

func (f *offerFixture) applyWrites(writes []kv.Pair, err error) {
	require.NoError(f.t, err)
	session := f.open(function.Mutation)
	require.NoError(f.t, session.write(writes...))
	f.commit(session)
}

func (f *offerFixture) listKeys(span kv.Span) (keys [][]byte) {
	require.NoError(f.t, f.Scan(span, false, 0, func(key, _ []byte) bool { keys = append(keys, key); return true }))
	return keys
}

// foldDeltas also passes the turn to the other slot, and advances a slot as the folder does.
func (f *offerFixture) foldDeltas(isFolded func() bool) {
	kind, _ := f.offers.Indexes[0].Kind.(*aggregate.Kind)
	for slotIndex := range aggregate.SlotCount {
		slot, err := kind.ReadSlot(f.Get, slotIndex)
		require.NoError(f.t, err)
		for _, generation := range slot.AppendGenerations(nil) {
			f.applyWrites(fold.ListWrites(f, kind, slices.DeleteFunc(f.listKeys(kind.GetDeltaSpan(generation)), func([]byte) bool { return !isFolded() })))
		}
		if isFolded() && (!slot.IsDraining || len(f.listKeys(kind.GetDeltaSpan(slot.AppendGenerations(nil)[0]))) == 0) {
			f.applyWrites([]kv.Pair{{Key: kind.GetSlotKey(slotIndex), Value: slot.Advance().Encode()}}, nil)
		}
	}
	f.clock.Timestamp += kv.Timestamp(aggregate.SlotPeriod.Microseconds())
}

// backfill indexes the rows in batches, some of them twice, between writes and folds.
func (f *offerFixture) backfill(t *rapid.T) {
	for keys := range slices.Chunk(f.listKeys(f.offers.Primary.GetSpan()), 16) {
		for range rapid.IntRange(1, 2).Draw(t, "repeatCount") {
			f.commitOffers(t, f.changing, 3)
			batch := Backfill{Table: f.changing}
			for _, key := range keys {
				if row := f.pairs[string(key)]; row != nil {
					require.NoError(t, batch.AddRow(kv.Pair{Key: key, Value: row}))
				}
			}
			f.applyWrites(batch.Finish(f))
		}
		f.foldDeltas(func() bool { return rapid.Bool().Draw(t, "isFolded") })
	}
}

// drawConditions returns a query of an index and the rows that its conditions select, by primary key.
func (f *offerFixture) drawConditions(t *rapid.T, indexPosition int) (*Query, []offer) {
	query := &Query{Index: f.offers.Indexes[indexPosition]}
	rows := slices.SortedFunc(maps.Values(f.rows), func(a, b offer) int { return cmp.Compare(a.id, b.id) })
	generators := []*rapid.Generator[value.Value]{rapid.Map(stateGenerator, value.NewString), rapid.Map(depotGenerator, value.NewNumber)}
	for fieldIndex := range rapid.IntRange(0, len(query.Index.Fields)).Draw(t, "conditionCount") {
		values := rapid.SliceOfN(generators[fieldIndex], 0, 3).Draw(t, "values")
		condition := index.Condition{Operator: index.In, Values: values}
		if len(values) == 1 {
			condition = index.Condition{Value: values[0]}
		}
		if len(values) == 0 && query.Index.Type != index.Aggregate {
			condition.Operator = index.Any
		} else {
			rows = slices.DeleteFunc(rows, func(row offer) bool { return !slices.Contains(values, row.listFields()[1+fieldIndex]) })
		}
		query.Conditions = append(query.Conditions, condition)
	}
	if fieldIndex := len(query.Conditions); query.Index.Type == index.Aggregate && fieldIndex < 2 {
		for sign, bound := range []*index.Bound{&query.Lower, &query.Upper} {
			*bound = index.Bound{Kind: index.BoundKind(rapid.IntRange(0, 2).Draw(t, "bound")), Value: generators[fieldIndex].Draw(t, "value")}
			rows = slices.DeleteFunc(rows, func(row offer) bool {
				order := compareValues(row.listFields()[1+fieldIndex], bound.Value) * (1 - 2*sign)
				return bound.Kind != index.Unbounded && (order < 0 || order == 0 && bound.Kind == index.Exclusive)
			})
		}
	}
	return query, rows
}

func (f *offerFixture) checkTotals(t *rapid.T, session *Session) {
	query, rows := f.drawConditions(t, 0)
	count, err := session.Count(query)
	require.NoError(t, err)
	require.EqualValues(t, len(rows), count)
	var exact big.Rat
	for _, row := range rows {
		exact.Add(&exact, new(big.Rat).SetFloat64(row.rate.Number))
	}
	expected, _ := exact.Float64()
	sum, err := session.Sum(query, "rate")
	if math.IsInf(expected, 0) {
		require.ErrorContains(t, err, "the range of a number")
		return
	}
	require.NoError(t, err)
	require.Equal(t, math.Float64bits(expected), math.Float64bits(sum), "expected %g, got %g", expected, sum)
}

// readIDs reads up to count rows, in pages or through one iterator.
func readIDs(t *rapid.T, session *Session, query *Query, count int) []float64 {
	ids := []float64{}
	appendID := func(row value.Row) (bool, error) {
		id, err := row.Get(0)
		ids = append(ids, id.Number)
		return true, err
	}
	if rapid.Bool().Draw(t, "isPaged") {
		for end := (PageEnd{}); !end.IsDone && len(ids) < count; {
			request, start := PageRequest{ItemCount: min(7, count-len(ids)), Cursor: end.ContinueCursor}, len(ids)
			var err error
			end, err = session.Paginate(query, request, appendID)
			require.NoError(t, err)
			unpinned := slices.Clone(ids)
			ids, request.EndCursor = ids[:start], end.ContinueCursor
			_, err = session.Paginate(query, request, appendID)
			require.NoError(t, err)
			require.Equal(t, unpinned, ids)
		}
		return ids
	}
	iterator, err := session.Scan(query, rapid.SampledFrom([]int{count, 0, 1}).Draw(t, "expectedCount"))
	require.NoError(t, err)
	defer iterator.Close()
	for len(ids) < count {
		row, err := iterator.Next()
		if require.NoError(t, err); row == nil {
			break
		}
		_, _ = appendID(row)
	}
	return ids
}

// measureMeters uses the formula of Vincenty, which is precise at every distance.
func measureMeters(a, b geo.Point) float64 {
	sinA, cosA := math.Sincos(a.Latitude * math.Pi / 180)
	sinB, cosB := math.Sincos(b.Latitude * math.Pi / 180)
	sinDelta, cosDelta := math.Sincos((b.Longitude - a.Longitude) * math.Pi / 180)
	return geo.EarthRadiusMeters * math.Atan2(math.Hypot(cosB*sinDelta, cosA*sinB-sinA*cosB*cosDelta), sinA*sinB+cosA*cosB*cosDelta)
}

func (f *offerFixture) checkNearest(t *rapid.T, session *Session) {
	query, rows := f.drawConditions(t, 1)
	circle := geo.Circle{Center: pointGenerator.Draw(t, "center"), MaxMeters: rapid.SampledFrom([]float64{math.Inf(1), math.Inf(1), 0.0017, 17, 31e3, 19e6}).Draw(t, "maxMeters")}
	query.Selector = circle
	var expected []float64
	for _, row := range rows {
		if row.position != nil && measureMeters(circle.Center, *row.position) <= circle.MaxMeters {
			expected = append(expected, measureMeters(circle.Center, *row.position))
		}
	}
	slices.Sort(expected)
	count := rapid.SampledFrom([]int{1, 3, 10, 1000}).Draw(t, "count")
	ids := readIDs(t, session, query, count)
	require.Len(t, ids, min(count, len(expected)))
	require.Equal(t, readIDs(t, session, query, 1000)[:len(ids)], ids, "ties are broken alike")
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), len(ids))
	for position, id := range ids {
		require.Contains(t, rows, f.rows[id])
		tolerance := 1e-7 + expected[position]*1e-7 // a chord is least precise at the antipode
		require.InDelta(t, expected[position], measureMeters(circle.Center, *f.rows[id].position), tolerance)
	}
}

func (f *offerFixture) checkRectangle(t *rapid.T, session *Session) {
	query, rows := f.drawConditions(t, 1)
	a, b := pointGenerator.Draw(t, "corner"), pointGenerator.Draw(t, "corner")
	area := geo.Rectangle{South: min(a.Latitude, b.Latitude), West: a.Longitude, North: max(a.Latitude, b.Latitude), East: b.Longitude}
	query.Selector = area
	isBetween := func(longitude float64) bool {
		return area.West <= longitude && longitude <= area.East || area.West > area.East && (area.West <= longitude || longitude <= area.East)
	}
	var expected []float64
	for _, row := range rows {
		p := row.position
		if p != nil && area.South <= p.Latitude && p.Latitude <= area.North &&
			(isBetween(p.Longitude) || math.Abs(p.Longitude) == 180 && isBetween(-p.Longitude) || math.Abs(p.Latitude) == 90) {
			expected = append(expected, row.id)
		}
	}
	ids := readIDs(t, session, query, 1000)
	require.ElementsMatch(t, expected, ids)
	require.Equal(t, ids[:min(3, len(ids))], readIDs(t, session, query, 3))
}

func (f *offerFixture) checkSearch(t *rapid.T, session *Session) {
	query, rows := f.drawConditions(t, 2)
	words := rapid.SliceOfN(wordGenerator, 1, 3).Draw(t, "words")
	query.Selector = search.Text(strings.ToUpper(strings.Join(words, ", ")))
	// getRank returns "" for a row that does not match.
	getRank := func(row offer) string {
		terms := slices.Compact(slices.Sorted(strings.FieldsSeq(row.text)))
		termIndex := slices.IndexFunc(terms, func(term string) bool { return strings.HasPrefix(term, words[len(words)-1]) })
		if termIndex < 0 || slices.ContainsFunc(words[:len(words)-1], func(word string) bool { return !slices.Contains(terms, word) }) {
			return ""
		}
		return fmt.Sprintf("%s %03d", terms[termIndex], len(terms))
	}
	slices.SortStableFunc(rows, func(a, b offer) int { return cmp.Compare(getRank(a), getRank(b)) })
	expected, count := []float64{}, rapid.SampledFrom([]int{1, 3, 1000}).Draw(t, "count")
	for _, row := range rows {
		if getRank(row) != "" && len(expected) < count {
			expected = append(expected, row.id)
		}
	}
	require.Equal(t, expected, readIDs(t, session, query, count))
}

// No other parallel test may use the generators, which are not safe for concurrent use.
func TestIndexTypesMatchAFullScan(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newOfferFixture(t)
		f.commitOffers(t, f.unindexed, 50)
		f.backfill(t)
		session := f.open(function.Mutation)
		t.Repeat(map[string]func(*rapid.T){
			"write":     func(t *rapid.T) { f.writeOffer(t, session, f.offers) },
			"total":     func(t *rapid.T) { f.checkTotals(t, session) },
			"nearest":   func(t *rapid.T) { f.checkNearest(t, session) },
			"rectangle": func(t *rapid.T) { f.checkRectangle(t, session) },
			"search":    func(t *rapid.T) { f.checkSearch(t, session) },
			"commit": func(t *rapid.T) {
				f.commit(session)
				f.foldDeltas(func() bool { return rapid.Bool().Draw(t, "isFolded") })
				session = f.open(function.Mutation)
			},
		})
		for _, row := range f.rows {
			_, err := session.Delete(f.offers, row.listFields()[:1])
			require.NoError(t, err)
		}
		f.commit(session)
		f.foldDeltas(func() bool { return true }) // which stores both slots
		markers := f.listKeys(f.offers.Indexes[0].Kind.(*aggregate.Kind).GetMarkerSpan())
		require.Len(t, f.pairs, len(markers)+aggregate.SlotCount, "an emptied table leaves no entry, delta or total")
	})
}

func TestWriteThatChangesResultOfAnIndexTypeTouchesReadSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newOfferFixture(t)
		f.commitOffers(t, f.offers, 40)
		for indexPosition := range 12 {
			query, _ := f.drawConditions(t, indexPosition%3)
			query.Selector = []any{nil, geo.Circle{Center: pointGenerator.Draw(t, "center"), MaxMeters: math.Inf(1)}, search.Text("b a")}[indexPosition%3]
			readResult := func() string {
				if query.Selector == nil {
					return fmt.Sprint(f.open(function.Query).Sum(query, "id"))
				}
				return fmt.Sprint(takeRows(f.fixture, query, 3))
			}
			before := readResult()
			recorded := fixture{reads: f.reads}
			if !slices.ContainsFunc(f.commitOffers(t, f.offers, 1), func(write kv.Pair) bool { return recorded.isRead(write.Key) }) {
				require.Equal(t, before, readResult())
			}
		}
	})
}

func (f *offerFixture) insertOffers(count int, newOffer func(id float64) offer) {
	session := f.open(function.Mutation)
	for id := range count {
		require.NoError(f.t, session.Put(f.offers, newOffer(float64(id)).listFields()))
	}
	f.commit(session)
}

// countReadKeys returns the ids of the first count rows of a query, and the number of stored keys in its read set.
func (f *offerFixture) countReadKeys(indexPosition int, selector any, count int) (ids []float64, keyCount int) {
	for _, row := range takeRows(f.fixture, &Query{Index: f.offers.Indexes[indexPosition], Range: index.Range{Selector: selector}}, count) {
		ids = append(ids, row[0].Number)
	}
	for key := range f.pairs {
		if f.isRead([]byte(key)) {
			keyCount++
		}
	}
	return ids, keyCount
}

func TestRankedQueriesReadFewKeys(t *testing.T) {
	t.Parallel()
	f := newOfferFixture(t)
	f.insertOffers(4000, func(id float64) offer {
		row := offer{id: id, text: fmt.Sprint("freight LD-", id), position: &geo.Point{Latitude: -33, Longitude: 151}}
		if id >= 2000 { // a dense grid
			row.position = &geo.Point{Latitude: 41 + math.Floor(id/50)/1000, Longitude: -87 + math.Mod(id, 50)/1000}
		}
		return row
	})
	ids, _ := f.countReadKeys(1, geo.Circle{Center: geo.Point{Latitude: -33.1, Longitude: 151}, MaxMeters: math.Inf(1)}, 3)
	require.Equal(t, []float64{0, 1, 2}, ids, "rows at one point are ordered by primary key")
	for _, testCase := range []struct {
		indexPosition int
		selector      any
		expectedID    float64
	}{
		{1, geo.Circle{Center: geo.Point{Latitude: 41.06, Longitude: -86.975}, MaxMeters: math.Inf(1)}, 3025},
		{1, geo.Circle{Center: geo.Point{Latitude: 40.9, Longitude: -87.1}, MaxMeters: math.Inf(1)}, 2000},
		{2, search.Text("fr"), 0},
		{2, search.Text("freight 3999"), 3999},
		{2, search.Text("3999 f"), 3999},
	} {
		ids, keyCount := f.countReadKeys(testCase.indexPosition, testCase.selector, 5)
		require.InDelta(t, testCase.expectedID, ids[0], 0)
		require.Less(t, keyCount, 400, "%v", testCase.selector)
	}
}

func TestWritersOfOneGroupShareNoKey(t *testing.T) {
	f := newOfferFixture(t)
	var sessions []*Session
	for id := range 2 {
		session := f.open(function.Mutation)
		require.NoError(t, session.Insert(f.offers, offer{id: float64(id)}.listFields()))
		require.Len(t, f.reads, 2, "only the row and a slot are read, and no writer changes a slot")
		sessions = append(sessions, session)
	}
	f.commit(sessions[0])
	f.commit(sessions[1])
	count, err := f.open(function.Query).Count(&Query{Index: f.offers.Indexes[0]})
	require.NoError(t, err)
	require.EqualValues(t, 2, count)
}

func TestRankedLoopSkipsRowsThatItHasChanged(t *testing.T) {
	f := newOfferFixture(t)
	f.insertOffers(4, func(id float64) offer { return offer{id: id, text: "acme steel"} })
	session := f.open(function.Mutation)
	iterator, err := session.Scan(&Query{Index: f.offers.Indexes[2], Range: index.Range{Selector: search.Text("acme st")}}, LoopBatchSize)
	require.NoError(t, err)
	for _, expectedID := range []float64{0, 3} {
		row, err := iterator.Next()
		require.NoError(t, err)
		require.Equal(t, value.NewNumber(expectedID), f.decode(row)[0])
		require.NoError(t, session.Put(f.offers, offer{id: 1, text: "bolt steel"}.listFields()))
		_, err = session.Delete(f.offers, []value.Value{value.NewNumber(2)})
		require.NoError(t, err)
	}
}

func TestRankedLoopOverItsOwnRowsReadsEachOnce(t *testing.T) {
	const rowCount = 500
	f := newOfferFixture(t)
	session := f.open(function.Mutation)
	putOffer := func(id int, text string) {
		require.NoError(t, session.Put(f.offers, offer{id: float64(id), text: text, position: &geo.Point{Latitude: float64(id) / 1000}}.listFields()))
	}
	for id := range rowCount {
		putOffer(id, "open")
	}
	iterator, err := session.Scan(&Query{Index: f.offers.Indexes[1], Range: index.Range{Selector: geo.Circle{MaxMeters: math.Inf(1)}}}, LoopBatchSize)
	require.NoError(t, err)
	for id := 0; id < rowCount; id++ {
		row, err := iterator.Next()
		require.NoError(t, err)
		require.Equal(t, value.NewNumber(float64(id)), f.decode(row)[0])
		putOffer(id, "claimed")
		if id == 10 { // the next row, which the session had written before the batch too, leaves the index
			id++
			require.NoError(t, session.Put(f.offers, offer{id: float64(id)}.listFields()))
		}
	}
	require.Less(t, session.usage.readCount, 20*rowCount)
}

func TestEachStepOfARankedLoopSeesEveryWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newOfferFixture(t)
		f.commitOffers(t, f.offers, 40)
		session := f.open(function.Mutation)
		selectorIndex := rapid.IntRange(0, 3).Draw(t, "selectorIndex")
		query, _ := f.drawConditions(t, 1+selectorIndex/2)
		query.Selector = []any{
			geo.Circle{MaxMeters: math.Inf(1)}, geo.Rectangle{South: -50, West: -100, North: 50, East: 50}, search.Text("a"), search.Text("a b"),
		}[selectorIndex]
		iterator, err := session.Scan(query, rapid.SampledFrom([]int{0, 1, 4}).Draw(t, "expectedCount"))
		require.NoError(t, err)
		for range 40 {
			for range rapid.IntRange(0, 3).Draw(t, "writeCount") {
				f.writeOffer(t, session, f.offers)
			}
			reference, err := session.Scan(query, 1)
			require.NoError(t, err)
			reference.ranking.narrowToPage(iterator.ranking.lastRank, nil, false)
			expected, err := reference.Next()
			require.NoError(t, err)
			actual, err := iterator.Next()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestRankedLoopThatMovesEachRowReadsLinearly(t *testing.T) {
	const rowCount = 500
	f := newOfferFixture(t)
	f.insertOffers(rowCount, func(id float64) offer { return offer{id: id, text: "acme steel works"} })
	session := f.open(function.Mutation)
	iterator, err := session.Scan(&Query{Index: f.offers.Indexes[2], Range: index.Range{Selector: search.Text("acme")}}, LoopBatchSize)
	require.NoError(t, err)
	for id := range rowCount {
		row, err := iterator.Next()
		require.NoError(t, err)
		require.Equal(t, value.NewNumber(float64(id)), f.decode(row)[0])
		require.NoError(t, session.Put(f.offers, offer{id: float64(id), text: "acme"}.listFields()))
	}
	require.Less(t, session.usage.readCount, 20*rowCount)
}
