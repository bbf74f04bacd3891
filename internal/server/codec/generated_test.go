package codec

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// state has a decoder that validates and normalizes, and no encoder.
type state string

func (s *state) UnmarshalText(text []byte) error {
	if *s = state(strings.ToLower(string(text))); *s != "open" && *s != "claimed" {
		return errors.New("unknown state")
	}
	return nil
}

// level is a byte with a text form, so a slice of it is not Base64.
type level uint8

func (l level) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "L%d", l), nil }

func (l *level) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "L%d", (*uint8)(l))
	return err
}

// limit has another zero than its zero value.
type limit int

func (l limit) IsZero() bool { return l == 1 }

type audit struct {
	Author string `json:"author"`
}

type auditedRow struct {
	audit `json:"audit"`
}

type embeddedScalars struct {
	time.Duration
	limit
}

var leafTypes = []reflect.Type{
	reflect.TypeFor[bool](), reflect.TypeFor[string](), reflect.TypeFor[int](), reflect.TypeFor[int8](), reflect.TypeFor[uint8](),
	reflect.TypeFor[uint64](), reflect.TypeFor[float32](), reflect.TypeFor[float64](), reflect.TypeFor[any](), reflect.TypeFor[time.Time](),
	reflect.TypeFor[time.Duration](), reflect.TypeFor[json.Number](), reflect.TypeFor[json.RawMessage](), reflect.TypeFor[state](),
	reflect.TypeFor[level](), reflect.TypeFor[limit](), reflect.TypeFor[auditedRow](), reflect.TypeFor[embeddedScalars](),
	reflect.TypeFor[struct{ audit }](), reflect.TypeFor[struct{ _ int }](),
}

func generateType(t *rapid.T, depth int) reflect.Type {
	switch choice := rapid.IntRange(0, 9).Draw(t, "kind"); {
	case depth == 0 || choice > 4:
		return rapid.SampledFrom(leafTypes).Draw(t, "leaf")
	case choice == 0:
		return reflect.PointerTo(generateType(t, depth-1))
	case choice == 1:
		return reflect.SliceOf(generateType(t, depth-1))
	case choice == 2:
		return reflect.ArrayOf(2, generateType(t, depth-1))
	case choice == 3:
		keyTypes := []reflect.Type{reflect.TypeFor[string](), reflect.TypeFor[int8](), reflect.TypeFor[state](), reflect.TypeFor[level]()}
		return reflect.MapOf(rapid.SampledFrom(keyTypes).Draw(t, "key"), generateType(t, depth-1))
	}
	return generateStructType(t, depth-1)
}

func generateStructType(t *rapid.T, depth int) reflect.Type {
	members := make([]reflect.StructField, rapid.IntRange(1, 4).Draw(t, "field count"))
	for index := range members {
		name := rapid.SampledFrom([]string{"", "", "", "a", "F0", "F1", "-"}).Draw(t, "name")
		options := rapid.SampledFrom([]string{"", "", ",omitempty", ",omitzero", ",string", ",omitempty,string", ",inline"}).Draw(t, "options")
		member := reflect.StructField{Name: fmt.Sprint("F", index), Tag: reflect.StructTag(`json:"` + name + options + `"`)}
		if member.Anonymous = depth > 0 && rapid.IntRange(0, 3).Draw(t, "embedding") == 3; !member.Anonymous {
			member.Type = generateType(t, depth)
		} else if member.Type = generateStructType(t, depth-1); rapid.Bool().Draw(t, "is pointer") {
			member.Type = reflect.PointerTo(member.Type)
		}
		members[index] = member
	}
	return reflect.StructOf(members)
}

// fillValue sets no slice or map to nil, which encoding/json alone writes as null.
func fillValue(t *rapid.T, variable reflect.Value) {
	variable = reflect.NewAt(variable.Type(), unsafe.Pointer(variable.UnsafeAddr())).Elem() // also if it is unexported
	number := rapid.IntRange(0, 2).Draw(t, "number")
	switch target := variable.Addr().Interface().(type) {
	case *time.Time:
		*target = []time.Time{time.Time{}.In(time.FixedZone("", 3600)), time.Unix(1e9, 5).UTC(), {}}[number]
		return
	case *json.RawMessage:
		*target = []byte(`{"a":[1]}`)
		return
	case *state:
		*target = "open"
		return
	}
	switch kind := variable.Kind(); kind {
	case reflect.Struct:
		for _, member := range variable.Fields() {
			fillValue(t, member)
		}
	case reflect.Pointer:
		if number > 0 {
			variable.Set(generateValue(t, variable.Type().Elem()))
		}
	case reflect.Slice, reflect.Array:
		if kind == reflect.Slice {
			variable.Set(reflect.MakeSlice(variable.Type(), number, number))
		}
		for index := range variable.Len() {
			fillValue(t, variable.Index(index))
		}
	case reflect.Map:
		variable.Set(reflect.MakeMap(variable.Type()))
		for range number {
			variable.SetMapIndex(generateValue(t, variable.Type().Key()).Elem(), generateValue(t, variable.Type().Elem()).Elem())
		}
	case reflect.Bool:
		variable.SetBool(number > 0)
	case reflect.String:
		variable.SetString(strings.Repeat(strconv.Itoa(number), number))
	default:
		variable.Set(reflect.ValueOf(float64(number)).Convert(variable.Type()))
	}
}

// generateValue returns a pointer.
func generateValue(t *rapid.T, goType reflect.Type) reflect.Value {
	variable := reflect.New(goType)
	fillValue(t, variable.Elem())
	return variable
}

// requireClosedObjects requires that validator refuses an unknown member in each struct of tree, and a longer array.
func requireClosedObjects(t *rapid.T, validator *schema.Validator, compiled *Codec, tree value.Tree, embed func(value.Tree) value.Tree) {
	for compiled.kind == reflect.Pointer {
		compiled = compiled.element
	}
	switch node := tree.(type) {
	case []value.Tree:
		if compiled.kind == reflect.Array {
			require.Error(t, validator.CheckJSON(value.AppendTree(nil, embed(slices.Concat(node, node)))))
		}
	case map[string]value.Tree:
		if compiled.goType.Kind() != reflect.Struct {
			return
		}
		setMember := func(name string, member value.Tree) value.Tree {
			changed := maps.Clone(node)
			changed[name] = member
			return embed(changed)
		}
		require.Error(t, validator.CheckJSON(value.AppendTree(nil, setMember("unknown", true))))
		for _, member := range compiled.fields {
			requireClosedObjects(t, validator, member.codec, node[member.name], func(child value.Tree) value.Tree { return setMember(member.name, child) })
		}
	}
}

func TestGeneratedTypesMatchStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			checkGeneratedType(t, generateStructType(t, 3))
		}
	})
}

func checkGeneratedType(t *rapid.T, goType reflect.Type) {
	compiled, source, expected := Compile(goType), generateValue(t, goType), reflect.New(goType)
	text, err := json.Marshal(source.Interface())
	require.NoError(t, err)
	result, err := compiled.appendJSON(nil, source.UnsafePointer(), 0)
	require.NoError(t, err, goType)
	require.JSONEq(t, string(text), string(result), goType)
	if json.Unmarshal(text, expected.Interface()) != nil {
		return // the option "string" on a type with a decoder
	}

	validator, err := compiled.BuildArgumentValidator()
	if err != nil {
		require.ErrorContains(t, err, `codec.state cannot read what the tag option "string" writes`)
		return
	}
	canonical, err := validator.CanonicalizeArguments(text)
	require.NoError(t, err, "%v %s", goType, text)
	arguments := reflect.New(goType)
	require.NoError(t, compiled.decodeArguments(canonical, arguments.UnsafePointer()), "%v %s", goType, text)
	require.Equal(t, expected.Interface(), arguments.Interface())
	tree, err := value.ParseTree(text)
	require.NoError(t, err)
	requireClosedObjects(t, validator, compiled, tree, func(root value.Tree) value.Tree { return root })

	fields, err := Compile(reflect.StructOf([]reflect.StructField{{Name: "Field", Type: goType}})).BuildRowFields()
	require.NoError(t, err)
	stored, err := compiled.load(source.UnsafePointer())
	require.NoError(t, err)
	require.NoError(t, fields[0].CheckGoValue(stored), "%v %s", goType, text)
	decoded := reflect.New(goType)
	require.NoError(t, compiled.store(&stored, decoded.UnsafePointer()))
	require.Equal(t, expected.Interface(), decoded.Interface())
}

func TestTextDecoderChecksAndReadsRows(t *testing.T) {
	type row struct {
		State   state   `json:"state,omitempty"`
		Pointer *state  `json:"pointer"`
		List    []state `json:"list,omitempty"`
	}
	table := compileRowTable[row](t)
	rows, err := For[row]().BindTable(table)
	require.NoError(t, err)
	for name, format := range map[string]string{"state": "%q", "pointer": "%q", "list": "[%q]"} {
		for stored, expected := range map[string]string{"OPEN": "open", "Bogus": "Bogus"} {
			fields, err := checkField(t, table, name, fmt.Sprintf(format, stored))
			require.Equal(t, stored == "Bogus", err != nil, "%s %s", name, stored)
			var decoded row
			require.NoError(t, rows.Decode(value.AppendRow(nil, fields), &decoded), "an earlier release may have stored either")
			text, err := json.Marshal(decoded)
			require.NoError(t, err)
			require.Contains(t, string(text), fmt.Sprintf(format, expected))
		}
	}
}

func TestKeyFieldMustDecodeToItself(t *testing.T) {
	rowCodec := For[struct{ State state }]()
	fields, err := rowCodec.BuildRowFields()
	require.NoError(t, err)
	require.NoError(t, rowCodec.DeclareKeyField("State", fields))
	require.NoError(t, fields[0].CheckGoValue(value.NewString("open")))
	require.ErrorContains(t, fields[0].CheckGoValue(value.NewString("OPEN")), "must be stored as it decodes")
}

func TestArgumentsAreCheckedAgainstTheirGoTypes(t *testing.T) {
	validator, err := For[struct {
		ID    int64       `json:"id,string"`
		State *state      `json:"state"`
		Point *[2]float64 `json:"point"`
		Small *int8       `json:"small"`
		Chain *chain      `json:"chain"`
	}]().BuildArgumentValidator()
	require.NoError(t, err)
	for arguments, expectedField := range map[string]string{
		`{}`: "id", `{"id":7}`: "id", `{"id":"x"}`: "id", `{"id":"7","prise":1}`: "prise", `{"id":"7","state":"bogus"}`: "state",
		`{"id":"7","point":[1]}`: "point", `{"id":"7","small":300}`: "small",
		`{"id":"7","chain":{"next":{"next":{"nxet":null}}}}`: "chain.next.next.nxet",
	} {
		_, err := validator.CanonicalizeArguments([]byte(arguments))
		require.ErrorContains(t, err, `invalid_arguments: args: field "`+expectedField+`"`)
	}
}

func TestValueThatWouldChangeIsRefused(t *testing.T) {
	anyValue := &schema.Validator{Type: schema.TypeAny}
	check := func(source any) error {
		stored, err := ConvertValue(source)
		if err != nil {
			return err
		}
		return anyValue.CheckValue(stored)
	}
	for _, source := range []any{[]string{"\xff"}, audit{"a\xff"}, map[string]int{"\xff": 1}, new(any("\xff"))} {
		require.ErrorContains(t, check(source), "not valid Unicode")
	}
	for _, source := range []any{json.Number("1799421000123456256"), []any{int64(1799421000123456256)}, json.RawMessage("18446744073709551616")} {
		require.ErrorContains(t, check(source), "more digits than a number holds")
	}
	require.NoError(t, check([]any{"\ufffd", `\ufffd`, 1e18}))
}

func TestJSONNumberIsStoredOnlyIfItKeepsItsValue(t *testing.T) {
	for number, isExact := range map[json.Number]bool{
		"": true, "-0.0": true, "1234.560": true, "0.1": true, "12.5E-1": true, "0.30000000000000004": true, "9007199254740991": true, "1e22": true, "5e-324": true,
		"9007199254740993.0": false, "9007199254740993e0": false, "12345678901234567.89": false, "1.000000000000000001": false, "1e-400": false, "4e-324": false,
	} {
		for _, source := range []any{number, []json.Number{number}, struct{ Amount *json.Number }{&number}, map[string]any{"amount": number}, json.RawMessage("[" + number + "]")} {
			_, rowErr := ConvertValue(source)
			_, argumentErr := MarshalStored(source)
			for _, err := range []error{rowErr, argumentErr} {
				if isExact {
					require.NoError(t, err, number)
				} else {
					require.ErrorContains(t, err, "more digits than a number holds", number)
				}
			}
		}
	}
}

func TestArgumentIsRoundedOnlyForAFloat(t *testing.T) {
	type invoice struct {
		Amount *json.Number               `json:"amount"`
		Extras map[string]json.RawMessage `json:"extras,omitempty"`
		Rate   float64                    `json:"rate,omitempty"`
		Note   any                        `json:"note,omitempty"`
		Parts  []invoice                  `json:"parts,omitempty"`
	}
	validator, err := For[invoice]().BuildArgumentValidator()
	require.NoError(t, err)
	for template, expectedPath := range map[string]string{
		`{"amount":%s}`: "amount", `{"extras":{"a":{"b":[%s]}}}`: "extras.a", `{"parts":[{"rate":%[1]s},{"amount":%[1]s}]}`: "parts[1].amount",
		`{"amount":1.50,"rate":%s}`: "", `{"amount":null,"note":[%s]}`: "",
	} {
		for _, number := range []string{"12345678901234567.89", "9007199254740993.0", "1e-400"} {
			if _, err := validator.CanonicalizeArguments(fmt.Appendf(nil, template, number)); expectedPath == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, fmt.Sprintf("field %q: the number has more digits", expectedPath))
			}
		}
	}
}

func TestUnreadableTypeIsRefusedWhenDeclared(t *testing.T) {
	_, err := For[struct{ Field struct{ *audit } }]().BuildRowFields()
	require.ErrorContains(t, err, "embeds a pointer to the unexported type")
}
