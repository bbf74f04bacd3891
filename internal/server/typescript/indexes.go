package typescript

import (
	"math"
	"slices"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/index/geo"
	"github.com/readset/readset/internal/server/index/search"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// addRankedCondition is addCondition for a geospatial or search index, whose conditions may come in any order.
func (i *instance) addRankedCondition(query *table.Query, operator, field string, operand quickjs.Value) error {
	switch operator {
	case "near", "within", "search":
		if query.Selector != nil {
			return function.NewUsageError("%s() can be called only once per query", operator)
		}
		return i.setSelector(query, operator, field, operand)
	case "eq", "in":
		return i.addFilterCondition(query, operator, field, operand)
	}
	return function.NewUsageError("%s(%.200q): a filter field takes only eq() or in()", operator, field)
}

func (i *instance) addFilterCondition(query *table.Query, operator, field string, operand quickjs.Value) (err error) {
	fieldIndex := slices.IndexFunc(query.Index.Fields, func(candidate index.Field) bool { return candidate.Name == field })
	if fieldIndex < 0 {
		return function.NewUsageError("%s(%.200q): the field is not one of filterFields", operator, field)
	}
	for len(query.Conditions) <= fieldIndex {
		query.Conditions = append(query.Conditions, index.Condition{Operator: index.Any})
	}
	switch condition := &query.Conditions[fieldIndex]; {
	case condition.Operator != index.Any:
		err = function.NewUsageError("%s(%q) repeats a filter field", operator, field)
	case operator == "in":
		*condition, err = i.readSet(operand)
	default:
		condition.Operator = index.Equal
		condition.Value, err = i.readKeyValue(operand)
	}
	return err
}

// setSelector takes the text of search(), or the numbers that near() or within() has listed.
func (i *instance) setSelector(query *table.Query, operator, field string, operand quickjs.Value) error {
	if (operator == "search") != (query.Index.Type == index.Search) {
		return function.NewUsageError("%s() does not apply to %s", operator, query.Index.Type.Describe())
	}
	if operator == "search" {
		if expected := query.Index.ValueFields[0].Name; field != expected {
			return function.NewUsageError("search(%.200q): the searchField is %q", field, expected)
		}
		text, err := i.readString(operand, "the text of search()")
		query.Selector = search.Text(text)
		return err
	}
	elements, _ := operand.GetElements()
	var numbers [4]float64
	for numberIndex := range numbers {
		numbers[numberIndex] = math.NaN() // which the index refuses
		if numberIndex < len(elements) && elements[numberIndex].Kind() == quickjs.KindNumber {
			numbers[numberIndex] = elements[numberIndex].GetNumber()
		}
	}
	query.Selector = geo.Rectangle{South: numbers[0], West: numbers[1], North: numbers[2], East: numbers[3]}
	if operator == "near" {
		query.Selector = geo.Circle{Center: geo.Point{Latitude: numbers[0], Longitude: numbers[1]}, MaxMeters: numbers[2]}
	}
	return nil
}

func (i *instance) countRows(rows *selection, _ []quickjs.Value) (quickjs.Value, error) {
	count, err := i.session.Count(&rows.query)
	return quickjs.NewNumber(float64(count)), err
}

func (i *instance) sumField(rows *selection, arguments []quickjs.Value) (quickjs.Value, error) {
	name, err := i.readString(arguments[0], "the argument of sum()")
	if err != nil {
		return quickjs.Undefined, err
	}
	sum, err := i.session.Sum(&rows.query, name)
	return quickjs.NewNumber(sum), err
}
