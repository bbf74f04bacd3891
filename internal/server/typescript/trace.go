package typescript

import (
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/typescript/quickjs"
	"github.com/readset/readset/internal/server/value"
)

// The fields of a traced row are lazy properties. JavaScript cannot depend on such a field without LoadValue, which marks its
// column as looked at. A field that reaches the result unloaded is a hole.

// maxTracedBytes bounds the stored rows that a run retains for its lazy fields.
const maxTracedBytes = 8 << 20

// fieldTrace is the state of the lazy fields of one run.
type fieldTrace struct {
	fields      []lazyField // by quickjs.LazyID, less 1
	tracedBytes int
	// holes belongs to the encoding of the result. During any other encoding, a copy counts as a look.
	holes            []hole
	isEncodingResult bool
}

// lazyField is a column of a row, or a member of the result of a subquery.
type lazyField struct {
	stored   value.Value
	row      patch.RowID
	columnID int32
	isMember bool          // its JSON is stored as a Composite, whatever its type
	object   quickjs.Value // of a Composite that was loaded
}

type hole struct {
	id         quickjs.LazyID
	start, end int
}

func (t *fieldTrace) reset() {
	clear(t.fields)
	*t = fieldTrace{fields: t.fields[:0], holes: t.holes[:0]}
}

// traceRow returns the id of the row that the session has just returned, or 0 if its fields must not be lazy.
func (i *instance) traceRow(row value.Row) patch.RowID {
	id := i.session.GetLastRow()
	i.trace.tracedBytes += len(row)
	if i.trace.tracedBytes > maxTracedBytes {
		i.call.Recorder.MarkRow(id)
		return 0
	}
	return id
}

func (t *fieldTrace) newLazyValue(row patch.RowID, columnID int, stored value.Value) quickjs.Value {
	t.fields = append(t.fields, lazyField{stored: stored, row: row, columnID: int32(columnID)})
	return quickjs.NewLazyValue(quickjs.LazyID(len(t.fields)))
}

func (t *fieldTrace) newLazyMember(row patch.RowID, index int, text string) quickjs.Value {
	lazy := t.newLazyValue(row, index, value.Value{Kind: value.Composite, Text: text})
	t.fields[len(t.fields)-1].isMember = true
	return lazy
}

// LoadValue implements quickjs.LazySource.
func (i *instance) LoadValue(id quickjs.LazyID) (quickjs.Value, error) {
	field := &i.trace.fields[id-1]
	i.call.Recorder.MarkColumn(field.row, int(field.columnID))
	if field.stored.Kind != value.Composite {
		return i.newValue(field.stored)
	}
	if field.object.Kind() != quickjs.KindObject {
		parsed, err := i.newValue(field.stored)
		if err != nil {
			return quickjs.Undefined, &refusal{function.NewLimitError("the stack is too deep to read a field with nested values")}
		}
		field.object = parsed
	}
	return field.object.Retain(), nil
}

// AppendCopy implements quickjs.LazySource.
func (i *instance) AppendCopy(buffer []byte, id quickjs.LazyID) ([]byte, bool) {
	field := &i.trace.fields[id-1]
	var extended []byte
	switch {
	case !i.trace.isEncodingResult || field.object.Kind() == quickjs.KindObject:
		return buffer, false
	case field.isMember:
		extended = append(buffer, field.stored.Text...)
	case field.stored.Kind == value.Composite:
		return buffer, false
	default:
		extended = field.stored.AppendJSON(buffer)
	}
	i.trace.holes = append(i.trace.holes, hole{id, len(buffer), len(extended)})
	return extended, true
}

// appendResultJSON is appendJSON for the result of the run, into an empty buffer. It records the holes. validator may be nil.
func (i *instance) appendResultJSON(buffer []byte, result quickjs.Value, validator *schema.Validator) ([]byte, error) {
	i.trace.isEncodingResult = true
	text, isPlain, err := i.appendPlainJSON(buffer, result)
	i.trace.isEncodingResult = false
	if err == nil && !isPlain {
		return i.appendGeneralJSON(buffer, result, false)
	}
	checkedKinds := findCheckedKinds(validator)
	for _, copied := range i.trace.holes {
		field := &i.trace.fields[copied.id-1]
		if checkedKinds&(1<<field.stored.Kind) != 0 || field.isMember && validator != nil {
			i.call.Recorder.MarkColumn(field.row, int(field.columnID))
		} else {
			i.call.Recorder.AddHole(field.row, int(field.columnID), copied.start, copied.end)
		}
	}
	return text, err
}

// findCheckedKinds returns one bit for each kind of scalar of which some part of validator accepts only certain values.
func findCheckedKinds(validator *schema.Validator) (kinds uint) {
	switch {
	case validator == nil:
		return 0
	case validator.Type == schema.TypeInteger:
		return 1 << value.Number
	case validator.Type == schema.TypeLiteral:
		return 1 << value.ConvertTree(validator.Value).Kind
	}
	for _, member := range validator.Members {
		kinds |= findCheckedKinds(member)
	}
	for _, field := range validator.Fields {
		kinds |= findCheckedKinds(field.Validator)
	}
	return kinds | findCheckedKinds(validator.Element)
}
