package typescript

import (
	"math"
	"slices"
	"strings"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/typescript/quickjs"
	"github.com/readset/readset/internal/server/value"
)

// selection is the Selection of runtime/host.ts.
type selection struct {
	query  table.Query
	filter quickjs.Value // a function, or undefined
}

// newScanner returns a host function that takes a Selection and returns a settled promise. It
// passes the remaining arguments to read.
func (i *instance) newScanner(read func(*selection, []quickjs.Value) (quickjs.Value, error)) quickjs.HostFunction {
	return func(arguments []quickjs.Value) (quickjs.Value, error) {
		if err := i.flushWrites(); err != nil {
			return quickjs.Undefined, err
		}
		var result quickjs.Value
		rows, err := i.readSelection(arguments[0])
		if err == nil {
			result, err = read(rows, arguments[1:])
		}
		promise := i.vm.NewPromise()
		err = i.settle(promise, result, err, nil)
		i.vm.Recycle(i.lastScanPromise)
		i.lastScanPromise = promise
		return promise, err
	}
}

func (i *instance) readSelection(v quickjs.Value) (*selection, error) {
	parts, _ := v.GetElements()
	if len(parts) != 5 {
		return nil, function.NewUsageError("a query method was called on something that is not a query")
	}
	source, err := i.findTable(parts[0])
	if err != nil {
		return nil, err
	}
	indexName, err := i.readString(parts[1], "the name of an index")
	if err != nil {
		return nil, err
	}
	rows := &selection{query: table.Query{Descending: parts[3].IsTrue()}, filter: parts[4].Retain()}
	if rows.query.Index, err = source.FindIndex(indexName); err != nil {
		return nil, err
	}
	if err := i.addConditions(&rows.query, parts[2], 0); err != nil {
		return nil, prefixError(err, "index %q of table %q: ", indexName, source.Name)
	}
	return rows, nil
}

// addConditions narrows query by a Conditions of runtime/host.ts, which laterCount others follow.
func (i *instance) addConditions(query *table.Query, list quickjs.Value, laterCount int) error {
	const maxConditionCount = 256 // more than any index accepts
	last, _ := list.GetElements()
	if len(last) != 4 {
		return nil
	}
	if laterCount == maxConditionCount {
		return function.NewUsageError("the range has more than %d conditions", maxConditionCount)
	}
	if err := i.addConditions(query, last[0], laterCount+1); err != nil {
		return err
	}
	return i.addCondition(query, last[1], last[2], last[3], laterCount)
}

// addCondition narrows query by one call of a RangeBuilder.
func (i *instance) addCondition(query *table.Query, operatorValue, fieldValue, operandValue quickjs.Value, laterCount int) error {
	operator, _ := i.vm.GetString(operatorValue)
	field, _ := i.vm.GetString(fieldValue)
	if _, isRanker := query.Index.Kind.(index.Ranker); isRanker {
		return i.addRankedCondition(query, operator, field, operandValue)
	}
	if operator == "near" || operator == "within" || operator == "search" {
		return function.NewUsageError("%s() does not apply to %s", operator, query.Index.Type.Describe())
	}
	fields := query.Index.Fields
	if len(query.Conditions) == len(fields) {
		return function.NewUsageError("%s(%.200q) follows an equality on every field", operator, field)
	}
	if expected := fields[len(query.Conditions)].Name; field != expected {
		return function.NewUsageError("%s(%.200q) is out of order: the next field is %q", operator, field, expected)
	}
	operand, err := i.readKeyValue(operandValue)
	if err != nil {
		return err
	}
	bound, kind := &query.Lower, index.Exclusive
	switch operator {
	case "eq", "contains", "in":
		if query.Lower.Kind != index.Unbounded || query.Upper.Kind != index.Unbounded {
			return function.NewUsageError("%s(%q) cannot follow a bound", operator, field)
		}
		condition := index.Condition{Value: operand}
		switch operator {
		case "contains":
			condition.Operator = index.Contains
		case "in":
			condition, err = i.readSet(operandValue)
		}
		query.Conditions = append(slices.Grow(query.Conditions, 1+laterCount), condition)
		return err
	case "gte":
		kind = index.Inclusive
	case "lt":
		bound = &query.Upper
	case "lte":
		bound, kind = &query.Upper, index.Inclusive
	}
	if bound.Kind != index.Unbounded {
		return function.NewUsageError("%s(%q) repeats a bound", operator, field)
	}
	*bound = index.Bound{Kind: kind, Value: operand}
	return nil
}

// checkFieldPath takes a table and the argument of FilterBuilder.field. A misspelled path would match no row.
func (i *instance) checkFieldPath(arguments []quickjs.Value) (quickjs.Value, error) {
	source, err := i.findTable(arguments[0])
	if err != nil {
		return quickjs.Undefined, err
	}
	path, _ := i.vm.GetString(arguments[1])
	names := strings.Split(path, ".")
	if hasPath(source, names) {
		return quickjs.Undefined, nil
	}
	for index, name := range names {
		names[index] = schema.RedactName(name)
	}
	return quickjs.Undefined, i.refuse(function.NewUsageError("filter: table %q has no field %.200q; a path leads through objects, "+
		"so use filter((row) => ...) for the elements of an array", source.Name, strings.Join(names, ".")))
}

func hasPath(source *schema.Table, names []string) bool {
	column := source.FindColumn(names[0])
	return column != nil && canHavePath(column.Validator, names[1:])
}

// canHavePath reports whether some value of validator is a nest of objects with these names.
func canHavePath(validator *schema.Validator, names []string) bool {
	switch {
	case len(names) == 0 || validator.Type == schema.TypeAny:
		return true
	case validator.Type == schema.TypeRecord:
		return canHavePath(validator.Element, names[1:])
	}
	return slices.ContainsFunc(validator.Members, func(member *schema.Validator) bool { return canHavePath(member, names) }) ||
		slices.ContainsFunc(validator.Fields, func(field schema.Field) bool {
			return field.Name == names[0] && canHavePath(field.Validator, names[1:])
		})
}

// readSet converts the array that RangeConditions.in has copied.
func (i *instance) readSet(list quickjs.Value) (index.Condition, error) {
	elements, isDense := list.GetElements()
	if !isDense {
		return index.Condition{}, function.NewUsageError("in() takes an array of values")
	}
	return index.NewSetCondition(len(elements), func(valueIndex int) (value.Value, error) { return i.readKeyValue(elements[valueIndex]) })
}

// filterRow returns row as an object, or undefined if the filter rejects it or there is an error.
func (i *instance) filterRow(rows *selection, row value.Row) (quickjs.Value, error) {
	object, err := i.newRow(rows.query.Index.Table, row)
	if err != nil || rows.filter == quickjs.Undefined {
		return object, err
	}
	isAccepted, err := i.vm.Call(rows.filter, object)
	if err == nil {
		err = i.flushWrites() // of the filter, which the rest of the scan must see
	}
	if err != nil || !isAccepted.IsTrue() {
		i.vm.Recycle(object)
		return quickjs.Undefined, err
	}
	return object, nil
}

// appendIfAccepted appends row as an object, unless the filter rejects it.
func (i *instance) appendIfAccepted(objects []quickjs.Value, rows *selection, row value.Row) ([]quickjs.Value, error) {
	object, err := i.filterRow(rows, row)
	if object != quickjs.Undefined {
		objects = append(objects, object)
	}
	return objects, err
}

// scanRows returns the first maxCount rows that the filter accepts.
func (i *instance) scanRows(rows *selection, maxCount int) ([]quickjs.Value, error) {
	expectedCount := maxCount
	if maxCount > table.MaxReadCount {
		expectedCount = 0
	}
	iterator, err := i.session.Scan(&rows.query, expectedCount)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	objects := make([]quickjs.Value, 0, min(maxCount, 32))
	for err == nil && len(objects) < maxCount {
		var row value.Row
		if row, err = iterator.Next(); err != nil || row == nil {
			break
		}
		objects, err = i.appendIfAccepted(objects, rows, row)
	}
	return objects, err
}

// readCount accepts a whole number or Infinity, and reduces it to what a run could read.
func readCount(v quickjs.Value, name string) (int, error) {
	count := v.GetNumber()
	if count < 0 || count != math.Trunc(count) {
		return 0, function.NewUsageError("%s must be a whole number that is not negative", name)
	}
	return int(min(count, table.MaxReadCount+1)), nil
}

func (i *instance) takeRows(rows *selection, arguments []quickjs.Value) (quickjs.Value, error) {
	count, err := readCount(arguments[0], "the argument of take()")
	if err != nil {
		return quickjs.Undefined, err
	}
	objects, err := i.scanRows(rows, count)
	return i.newRowArray(objects), err
}

// newRowArray takes over the caller's references to objects.
func (i *instance) newRowArray(objects []quickjs.Value) quickjs.Value {
	array := i.vm.NewArray(objects)
	i.vm.Recycle(objects...)
	return array
}

func (i *instance) takeFirstRow(rows *selection, _ []quickjs.Value) (quickjs.Value, error) {
	objects, err := i.scanRows(rows, 1)
	if len(objects) == 0 {
		return quickjs.Null, err
	}
	return objects[0], err
}

func (i *instance) takeUniqueRow(rows *selection, _ []quickjs.Value) (quickjs.Value, error) {
	objects, err := i.scanRows(rows, 2)
	switch len(objects) {
	case 0:
		return quickjs.Null, err
	case 1:
		return objects[0], err
	}
	return quickjs.Undefined, function.NewUsageError("unique() found more than one row in table %q", rows.query.Index.Table.Name)
}

func (i *instance) takePage(rows *selection, arguments []quickjs.Value) (quickjs.Value, error) {
	var request table.PageRequest
	var err error
	if request.ItemCount, err = readCount(arguments[0], "numItems"); err == nil {
		if request.Cursor, err = i.readCursor(arguments[1], "cursor"); err == nil {
			request.EndCursor, err = i.readCursor(arguments[2], "endCursor")
		}
	}
	if err != nil {
		return quickjs.Undefined, err
	}
	var objects []quickjs.Value
	end, err := i.session.Paginate(&rows.query, request, func(row value.Row) (isAccepted bool, err error) {
		previousCount := len(objects)
		objects, err = i.appendIfAccepted(objects, rows, row)
		return len(objects) > previousCount, err
	})
	shape := i.vm.NewShape([]quickjs.Atom{i.vm.NewAtom("page"), i.vm.NewAtom("isDone"), i.vm.NewAtom("continueCursor")})
	fields := []quickjs.Value{i.newRowArray(objects), quickjs.NewBoolean(end.IsDone), i.vm.NewString(end.ContinueCursor)}
	return i.vm.NewObject(shape, fields), err
}

func (i *instance) readCursor(v quickjs.Value, name string) (string, error) {
	if v == quickjs.Null || v == quickjs.Undefined {
		return "", nil
	}
	return i.readString(v, name)
}
