package typescript

import (
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/typescript/quickjs"
	"github.com/readset/readset/internal/server/value"
)

// The states of a field in the key of a shape.
const (
	fieldAbsent byte = iota
	fieldLoaded
	fieldLazy
)

// rowBuilder is the memory with which newRow builds objects.
type rowBuilder struct {
	// shapes is keyed by the table's key prefix and the state of each stored field.
	shapes     map[string]quickjs.Shape
	shapeKey   []byte
	properties []quickjs.Value
}

// newRow returns the row that the session has just read as a plain object, or null if row is nil.
func (i *instance) newRow(source *schema.Table, row value.Row) (quickjs.Value, error) {
	if row == nil {
		return quickjs.Null, nil
	}
	if err := row.CheckVersion(); err != nil {
		return quickjs.Undefined, i.session.AbortCorrupt(err)
	}
	b, rowID := &i.rows, i.traceRow(row)
	b.shapeKey, b.properties = append(b.shapeKey[:0], source.Primary.Prefix...), b.properties[:0]
	for id, offset := 0, value.FirstFieldOffset; offset < len(row); id++ {
		if id == len(source.Columns) {
			return quickjs.Undefined, i.session.AbortCorrupt(value.ErrCorruptRow)
		}
		var field value.Value
		text, next := row.ReadShortString(offset)
		isShortString := next != 0
		if isShortString {
			field, offset = value.NewString(text), next
		} else {
			offset = row.ReadField(offset, &field)
		}
		switch {
		case offset == 0:
			return quickjs.Undefined, i.session.AbortCorrupt(value.ErrCorruptRow)
		case field.Kind == value.Absent:
			b.shapeKey = append(b.shapeKey, fieldAbsent)
		case rowID != 0 && field.Kind != value.Null:
			b.addField(fieldLazy, i.trace.newLazyValue(rowID, id, field))
		case isShortString:
			b.addField(fieldLoaded, i.vm.NewASCIIString(text))
		default:
			property, err := i.newValue(field)
			if err != nil {
				return quickjs.Undefined, err
			}
			b.addField(fieldLoaded, property)
		}
	}
	return i.vm.NewObject(i.getRowShape(source), b.properties), nil
}

func (b *rowBuilder) addField(state byte, property quickjs.Value) {
	b.shapeKey, b.properties = append(b.shapeKey, state), append(b.properties, property)
}

func (i *instance) getRowShape(source *schema.Table) quickjs.Shape {
	b := &i.rows
	shape, exists := b.shapes[string(b.shapeKey)]
	if exists {
		return shape
	}
	var names []quickjs.Atom
	for id, state := range b.shapeKey[len(source.Primary.Prefix):] {
		if state != fieldAbsent {
			names = append(names, i.vm.NewAtom(source.Columns[id].Name))
		}
	}
	if b.shapes == nil {
		b.shapes = map[string]quickjs.Shape{}
	}
	shape = i.vm.NewLazyShape(names, b.properties)
	b.shapes[string(b.shapeKey)] = shape
	return shape
}

func (i *instance) newValue(field value.Value) (quickjs.Value, error) {
	switch field.Kind {
	case value.String:
		return i.vm.NewString(field.Text), nil
	case value.Number:
		return quickjs.NewNumber(field.Number), nil
	case value.Boolean:
		return quickjs.NewBoolean(field.Number != 0), nil
	case value.Composite:
		return i.vm.ParseJSON(field.Text)
	case value.Null:
		return quickjs.Null, nil
	}
	return quickjs.Undefined, nil
}

// newKey returns the primary key of a row as functions write it: one value, or an array of several.
func (i *instance) newKey(primary *schema.Index, fields []value.Value) quickjs.Value {
	components := make([]quickjs.Value, len(primary.Columns))
	for position, column := range primary.Columns {
		components[position], _ = i.newValue(fields[column.ID]) // only a Composite can fail
	}
	if len(components) == 1 {
		return components[0]
	}
	return i.vm.NewArray(components)
}

// appendJSON appends v as JSON. isStored applies the stricter rules of a write.
func (i *instance) appendJSON(buffer []byte, v quickjs.Value, isStored bool) ([]byte, error) {
	text, isPlain, err := i.appendPlainJSON(buffer, v)
	if err != nil || isPlain {
		return text, err
	}
	return i.appendGeneralJSON(buffer, v, isStored)
}

// appendPlainJSON runs no JavaScript. It returns false if v needs appendGeneralJSON.
func (i *instance) appendPlainJSON(buffer []byte, v quickjs.Value) (text []byte, isPlain bool, err error) {
	text, isPlain = i.vm.AppendPlainJSON(buffer, v, table.MaxResultBytes)
	if len(text) > table.MaxResultBytes {
		return nil, false, function.NewLimitError("the JSON form of a value exceeds the limit of %d bytes", table.MaxResultBytes)
	}
	return text, isPlain, nil
}

func (i *instance) appendGeneralJSON(buffer []byte, v quickjs.Value, isStored bool) ([]byte, error) {
	result, err := i.callRuntime("stringify", v, quickjs.NewBoolean(isStored))
	if err != nil {
		return nil, err
	}
	general, err := i.readString(result, "the result of JSON.stringify")
	i.vm.Release(result)
	return append(buffer, general...), err
}

// readString returns the text of v. Its error calls v by name.
func (i *instance) readString(v quickjs.Value, name string) (string, error) {
	if v.Kind() != quickjs.KindString {
		return "", function.NewUsageError("%s must be a string", name)
	}
	if length := i.vm.GetStringLength(v); length > table.MaxResultBytes { // a server may have no memory for its copy
		return "", function.NewLimitError("%s has %d characters, which exceeds the limit of %d bytes", name, length, table.MaxResultBytes)
	}
	text, isWellFormed := i.vm.GetString(v)
	if !isWellFormed {
		return "", function.NewUsageError("%s is not valid Unicode: it has an unpaired surrogate", name)
	}
	return text, nil
}

// readKeyValue converts a component of a key or of a range. It refuses a string that no key can hold, since the VM may have one copy of
// a string that a list repeats many times.
func (i *instance) readKeyValue(v quickjs.Value) (value.Value, error) {
	component, err := i.readScalar(v)
	if len(component.Text) > table.MaxKeyBytes {
		return value.Value{}, function.NewLimitError("a string of %d bytes exceeds the limit of %d for a key", len(component.Text), table.MaxKeyBytes)
	}
	return component, err
}

// readScalar converts an object to an empty Composite, which the session refuses.
func (i *instance) readScalar(v quickjs.Value) (value.Value, error) {
	switch v.Kind() {
	case quickjs.KindString:
		text, err := i.readString(v, "a string")
		return value.NewString(text), err
	case quickjs.KindNumber:
		return value.NewNumber(v.GetNumber()), nil
	case quickjs.KindBoolean:
		return value.NewBoolean(v.IsTrue()), nil
	case quickjs.KindNull:
		return value.Value{Kind: value.Null}, nil
	case quickjs.KindUndefined:
		return value.Value{}, nil
	case quickjs.KindObject:
		return value.Value{Kind: value.Composite}, nil
	}
	return value.Value{}, function.NewUsageError("a bigint or a symbol cannot be stored")
}

// normalizeKey copies an object that GetElements cannot read, such as a frozen array or a proxy. That may run JavaScript.
func (i *instance) normalizeKey(v quickjs.Value) (quickjs.Value, error) {
	if _, isDense := v.GetElements(); isDense || v.Kind() != quickjs.KindObject {
		return v, nil
	}
	return i.callRuntime("copyKey", v)
}

// appendKey appends the components of a normalized primary key, given as one value or as an array.
func (i *instance) appendKey(key []value.Value, v quickjs.Value) ([]value.Value, error) {
	components, isArray := v.GetElements()
	if !isArray {
		components = []quickjs.Value{v}
	}
	if len(components) > schema.MaxKeyFieldCount {
		return key, function.NewUsageError("a primary key has at most %d fields, got %d values", schema.MaxKeyFieldCount, len(components))
	}
	for _, component := range components {
		converted, err := i.readKeyValue(component)
		if err != nil {
			return key, err
		}
		key = append(key, converted)
	}
	return key, nil
}

// readAssignments converts the properties of an object. An undefined one is Absent.
func (i *instance) readAssignments(target *schema.Table, object quickjs.Value) (assignments []table.Assignment, err error) {
	if object.Kind() != quickjs.KindObject {
		return nil, function.NewUsageError("table %q: the fields of a row must be an object", target.Name)
	}
	if !i.vm.IsPlainObject(object) {
		names := make([]quickjs.Value, len(target.Columns))
		for id, column := range target.Columns {
			names[id] = i.vm.NewString(column.Name)
		}
		if object, err = i.callRuntime("copyFields", object, i.vm.NewArray(names)); err != nil {
			return nil, err
		}
		if !i.vm.IsPlainObject(object) {
			return nil, function.NewUsageError("table %q: a field cannot be named toJSON or by a number", target.Name)
		}
	}
	// Converting a value may run JavaScript, so the properties are collected first.
	properties := make([]quickjs.Value, 0, 16)
	assignments = make([]table.Assignment, 0, len(target.Columns))
	for name, property := range i.vm.ListProperties(object) {
		text, _ := i.vm.GetString(name)
		if column := target.FindColumn(text); column != nil {
			assignments = append(assignments, table.Assignment{ColumnID: column.ID})
			properties = append(properties, property.Retain())
		} else if property != quickjs.Undefined {
			return nil, function.NewUsageError("table %q has no field %q", target.Name, schema.RedactName(text))
		}
	}
	textBytes := 0
	for position, property := range properties {
		assignment := &assignments[position]
		if assignment.Value, err = i.readFieldValue(property); err != nil {
			return nil, prefixError(err, "table %q: field %q: ", target.Name, target.Columns[assignment.ColumnID].Name)
		}
		textBytes += len(assignment.Value.Text)
		if textBytes > maxQueuedBytes { // the session refuses a smaller row, and names its largest field
			return nil, function.NewLimitError("table %q: the row exceeds the limit of %d bytes; its fields up to %q have %d",
				target.Name, table.MaxRowBytes, target.Columns[assignment.ColumnID].Name, textBytes)
		}
	}
	return assignments, nil
}

func (i *instance) readFieldValue(v quickjs.Value) (value.Value, error) {
	if v.Kind() != quickjs.KindObject {
		return i.readScalar(v)
	}
	text, err := i.appendJSON(nil, v, true)
	if err != nil {
		return value.Value{}, err
	}
	if text[0] == '[' || text[0] == '{' {
		return value.Value{Kind: value.Composite, Text: string(text)}, nil
	}
	// A toJSON method, such as that of a Date, gave a scalar.
	tree, err := value.ParseTree(text)
	if err != nil {
		return value.Value{}, function.NewUsageError("%v", err)
	}
	return value.ConvertTree(tree), nil
}
