package dashboard

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/geo"
	"github.com/readset/readset/internal/server/index/search"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

const rowPageSize = 50

// BindFunctions returns the functions that the page calls, for catalog.Config.BindSystemFunctions.
func BindFunctions(tables *schema.Schema) map[string]function.Function {
	return map[string]function.Function{"_dashboard:listRows": listRowsQuery{tables}}
}

// listRowsQuery returns one page of any index. It is an ordinary query, so the table browser is
// live by the same means as any subscription.
type listRowsQuery struct {
	tables *schema.Schema
}

type listRowsArguments struct {
	Table, Index, Cursor, TargetCursor, Search string
	Equal                                      []value.Tree
	Descending                                 bool
}

var listRowsValidator = &schema.Validator{Type: schema.TypeObject, Fields: []schema.Field{
	{Name: "table", Validator: &schema.Validator{Type: schema.TypeString}},
	{Name: "index", Validator: &schema.Validator{Type: schema.TypeString}},
	{Name: "cursor", Validator: &schema.Validator{Type: schema.TypeString}},
	{Name: "targetCursor", Validator: &schema.Validator{Type: schema.TypeString}, IsOptional: true},
	{Name: "search", Validator: &schema.Validator{Type: schema.TypeString}, IsOptional: true}, // a text, or "latitude, longitude"
	{Name: "equal", Validator: &schema.Validator{Type: schema.TypeArray, Element: &schema.Validator{Type: schema.TypeAny}}},
	{Name: "descending", Validator: &schema.Validator{Type: schema.TypeBoolean}},
}}

func (listRowsQuery) Kind() function.Kind { return function.Query }
func (listRowsQuery) IsInternal() bool    { return true }
func (q listRowsQuery) Version() uint64   { return q.tables.Hash }

func (listRowsQuery) CanonicalizeArguments(arguments []byte) ([]byte, error) {
	return listRowsValidator.CanonicalizeArguments(arguments)
}

func (q listRowsQuery) Run(call *function.Call) (function.Outcome, error) {
	var arguments listRowsArguments
	if err := json.Unmarshal(call.Arguments, &arguments); err != nil {
		return function.Outcome{}, err
	}
	session := table.Open(call, function.Query)
	page, err := q.encodePage(session, arguments)
	if err == nil || session.Err() != nil {
		return session.Finish(page, nil)
	}
	return session.Finish(nil, function.NewError(errorcode.FunctionError, "%s", function.GetMessage(err)))
}

func (q listRowsQuery) encodePage(session *table.Session, arguments listRowsArguments) ([]byte, error) {
	source, err := q.tables.FindTable(arguments.Table)
	if err != nil {
		return nil, err
	}
	selection := table.Query{Descending: arguments.Descending}
	if selection.Index, err = source.FindIndex(arguments.Index); err != nil {
		return nil, err
	}
	for fieldIndex, tree := range arguments.Equal {
		condition := index.Condition{Value: value.ConvertTree(tree)}
		if fields := selection.Index.Fields; fieldIndex < len(fields) && fields[fieldIndex].IsArray {
			condition.Operator = index.Contains
		}
		selection.Conditions = append(selection.Conditions, condition)
	}
	switch selection.Index.Type {
	case index.Aggregate:
		return encodeTotals(session, &selection)
	case index.Search:
		selection.Selector = search.Text(arguments.Search)
	case index.Geo:
		if selection.Selector, err = parseArea(arguments.Search); err != nil {
			return nil, err
		}
	}
	page := []byte(`{"rows":[`)
	end, err := session.Paginate(&selection, table.PageRequest{ItemCount: rowPageSize, Cursor: arguments.Cursor}, func(row value.Row) (bool, error) {
		page, err = source.AppendRowJSON(page, row)
		page = append(page, ',')
		return true, err
	})
	if err != nil {
		return nil, err
	}
	if !end.IsDone { // a full page may be the last
		next := table.PageRequest{ItemCount: 1, Cursor: end.ContinueCursor}
		nextEnd, err := session.Paginate(&selection, next, func(value.Row) (bool, error) { return true, nil })
		if err != nil {
			return nil, err
		}
		end.IsDone = nextEnd.IsDone
	}
	hasGap := false
	if arguments.TargetCursor != "" {
		errFound := errors.New("found a row")
		gap := table.PageRequest{Cursor: end.ContinueCursor, EndCursor: arguments.TargetCursor}
		_, err := session.Paginate(&selection, gap, func(value.Row) (bool, error) { return false, errFound })
		hasGap = errors.Is(err, errFound) // any other error means that the page has passed the target, or voids the session
	}
	page = strconv.AppendBool(append(value.CloseList(page, ']'), `,"hasGap":`...), hasGap)
	page = value.AppendString(append(page, `,"continueCursor":`...), end.ContinueCursor)
	return append(strconv.AppendBool(append(page, `,"isDone":`...), end.IsDone), '}'), nil
}

// parseArea selects every position for an empty text.
func parseArea(text string) (any, error) {
	if strings.TrimSpace(text) == "" {
		return geo.Rectangle{South: -90, West: -180, North: 90, East: 180}, nil
	}
	circle := geo.Circle{MaxMeters: math.Inf(1)}
	if _, err := fmt.Sscanln(strings.Replace(text, ",", " ", 1), &circle.Center.Latitude, &circle.Center.Longitude); err != nil {
		return nil, errors.New("enter a latitude and a longitude in degrees, such as 41.88, -87.63")
	}
	return circle, nil
}

// encodeTotals returns a page with one row, which has the count and the sums of a range of an aggregate index.
func encodeTotals(session *table.Session, selection *table.Query) ([]byte, error) {
	count, err := session.Count(selection)
	if err != nil {
		return nil, err
	}
	totals := map[string]any{"count": count}
	for _, field := range selection.Index.ValueFields {
		if totals["sum of "+field.Name], err = session.Sum(selection, field.Name); err != nil {
			return nil, err
		}
	}
	return json.Marshal(map[string]any{"rows": []any{totals}, "hasGap": false, "continueCursor": "", "isDone": true})
}
