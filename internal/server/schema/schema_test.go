package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/server/value"
)

const argumentsValidator = `{"type":"object","fields":[
	{"name":"id","validator":{"type":"string"}},
	{"name":"count","validator":{"type":"integer"},"optional":true},
	{"name":"state","validator":{"type":"union","members":[{"type":"literal","value":"open"},{"type":"literal","value":0}]},"optional":true},
	{"name":"tags","validator":{"type":"record","element":{"type":"boolean"}},"optional":true},
	{"name":"stops","optional":true,"validator":{"type":"union","members":[{"type":"null"},
		{"type":"array","element":{"type":"object","fields":[{"name":"city","validator":{"type":"string"}}]}}]}}]}`

func TestCanonicalizeArguments(t *testing.T) {
	validator, err := ParseValidator([]byte(argumentsValidator))
	require.NoError(t, err)
	canonical, err := validator.CanonicalizeArguments([]byte(`{ "state": -0, "id": "\u0061", "count": 1.0e1, "tags": {"b": true, "a": false} }`))
	require.NoError(t, err)
	require.Equal(t, `{"count":10,"id":"a","state":0,"tags":{"a":false,"b":true}}`, string(canonical))

	for arguments, expected := range map[string]string{
		``:                                      `field "id": expected a string, got no value`,
		`[]`:                                    `expected an object, got an array`,
		`{"id":1}`:                              `field "id": expected a string, got a number`,
		`{"id":"a","z":1,"y":1}`:                `field "y": no such field is declared`,
		`{"id":"a","count":1.5}`:                `field "count": expected an integer`,
		`{"id":"a","count":null}`:               `got null`,
		`{"id":"a","state":"shut"}`:             `field "state": expected "open" or 0, got another string`,
		`{"id":"a","tags":{"x":1}}`:             `field "tags.x": expected a boolean`,
		`{"id":"a","stops":[{"city":""},{}]}`:   `field "stops[1].city": expected a string`,
		strings.Repeat(" ", MaxArgumentBytes+1): `exceed the limit of 16777216`,
	} {
		_, err := validator.CanonicalizeArguments([]byte(arguments))
		require.ErrorContains(t, err, expected)
	}
}

func TestDefinitionErrorsNameTheCause(t *testing.T) {
	const fields = `"fields":[{"name":"id","validator":{"type":"string"}},{"name":"list","validator":{"type":"any"}},
		{"name":"note","validator":{"type":"string"},"optional":true}]`
	for tables, expected := range map[string]string{
		`{"name":"_t",` + fields + `}`:                                               "must start with a letter",
		`{"name":"t",` + fields + `},{"name":"t"}`:                                   `table "t" is declared twice`,
		`{"name":"t",` + fields + `,"primaryKey":["note"]}`:                          `field "note" must not be optional`,
		`{"name":"t",` + fields + `,"primaryKey":["id","id"]}`:                       `listed twice`,
		`{"name":"t",` + fields + `,"indexes":[{"name":"i","fields":["x"]}]}`:        `index "i": field "x" is not declared`,
		`{"name":"t",` + fields + `,"indexes":[{"name":"i","fields":["list"]}]}`:     `has no order`,
		`{"name":"t",` + fields + `,"indexes":[{"name":"primary","fields":["id"]}]}`: `already in use`,
		`{"name":"t","fields":[{"name":"a","validator":{"type":"array"}}]}`:          `field "a": validator is missing`,
	} {
		_, err := ParseDefinition([]byte(`{"tables":[` + tables + `]}`))
		require.ErrorContains(t, err, expected)
	}
}

func drawValidator(t *rapid.T, depth int) *Validator {
	types := []Type{TypeAny, TypeNull, TypeNumber, TypeInteger, TypeString, TypeLiteral, TypeArray, TypeRecord, TypeObject, TypeUnion}
	if depth == 0 {
		types = types[:6]
	}
	validator := &Validator{Type: rapid.SampledFrom(types).Draw(t, "type")}
	switch validator.Type {
	case TypeLiteral:
		validator.Value = rapid.SampledFrom([]any{"a", 1.0, 1.5, nil}).Draw(t, "literal")
	case TypeArray, TypeRecord:
		validator.Element = drawValidator(t, depth-1)
	case TypeUnion:
		validator.Members = []*Validator{drawValidator(t, depth-1), drawValidator(t, depth-1)}
	case TypeObject:
		for _, name := range rapid.SliceOfDistinct(rapid.SampledFrom([]string{"x", "y"}), rapid.ID).Draw(t, "names") {
			validator.Fields = append(validator.Fields, Field{Name: name, Validator: drawValidator(t, depth-1), IsOptional: rapid.Bool().Draw(t, "isOptional")})
		}
	}
	return validator
}

// A wrong "includes" would skip the check of existing rows in a deploy.
func TestIncludesIsSound(t *testing.T) {
	scalars := []value.Tree{nil, true, 1.0, 2.0, 1.5, "a", "b"}
	samples := append([]value.Tree{[]value.Tree{}, map[string]value.Tree{}}, scalars...)
	for _, x := range scalars {
		samples = append(samples, []value.Tree{x}, map[string]value.Tree{"x": x}, map[string]value.Tree{"y": x})
		for _, y := range scalars {
			samples = append(samples, map[string]value.Tree{"x": x, "y": y})
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			wide, narrow := drawValidator(t, 1), drawValidator(t, 1)
			require.True(t, wide.Includes(wide))
			for _, sample := range samples {
				if wide.Includes(narrow) && narrow.checkTree(sample) == nil {
					require.Nil(t, wide.checkTree(sample), "%v", sample)
				}
			}
		}
	})
}

func TestEvolveKeepsIDsAndNeverReusesLiveOnes(t *testing.T) {
	define := func(fields []string, indexes ...IndexDefinition) Definition {
		table := TableDefinition{Name: "t", PrimaryKey: []string{"id"}, Indexes: indexes}
		for _, name := range fields {
			table.Fields = append(table.Fields, Field{Name: name, Validator: &Validator{Type: TypeString}})
		}
		return Definition{Tables: []TableDefinition{table}}
	}
	first := Layout{}.Evolve(define([]string{"id", "a", "b"}, IndexDefinition{Name: "i", Fields: []string{"a"}}))
	second := first.Evolve(define([]string{"c", "a", "id"}, IndexDefinition{Name: "i", Fields: []string{"c"}}, IndexDefinition{Name: "renamed", Fields: []string{"a"}}))
	require.Equal(t, []string{"id", "a", "", "c"}, second.Tables[0].Columns)
	require.Equal(t, []uint64{1, 3, 2}, second.ListIndexIDs())
	third := second.Evolve(define([]string{"id", "d"}, IndexDefinition{Name: "i", Fields: []string{"d"}}))
	require.Equal(t, []string{"id", "", "d", ""}, third.Tables[0].Columns)
	require.Equal(t, []uint64{1, 4}, third.ListIndexIDs())
}

func TestIndexIsRebuiltIfItsEntriesChange(t *testing.T) {
	define := func(validator *Validator, isUnique bool) Definition {
		return Definition{Tables: []TableDefinition{{
			Name: "t", Fields: []Field{{Name: "a", Validator: validator, IsOptional: true}},
			Indexes: []IndexDefinition{{Name: "i", Fields: []string{"a"}, IsUnique: isUnique}},
		}}}
	}
	text := &Validator{Type: TypeString}
	first := Layout{}.Evolve(define(text, false))
	require.Equal(t, []uint64{1, 2}, first.Evolve(define(&Validator{Type: TypeNumber}, false)).ListIndexIDs())
	require.Equal(t, []uint64{1, 3}, first.Evolve(define(text, true)).ListIndexIDs())
	require.Equal(t, []uint64{1, 3}, first.Evolve(define(&Validator{Type: TypeArray, Element: text}, false)).ListIndexIDs())
}

func FuzzValidator(f *testing.F) {
	f.Add([]byte(argumentsValidator), []byte(`{"id":"a","stops":[{"city":"b"}]}`))
	f.Fuzz(func(t *testing.T, text, arguments []byte) {
		validator, err := ParseValidator(text)
		if err != nil {
			return
		}
		if canonical, err := validator.CanonicalizeArguments(arguments); err == nil {
			repeated, err := validator.CanonicalizeArguments(canonical)
			require.NoError(t, err)
			require.Equal(t, canonical, repeated)
		}
	})
}

func FuzzFlatArgumentsMatchGeneralPath(f *testing.F) {
	for _, arguments := range []string{
		`{"state":"open","id":"a","count":3}`, `{"id":"a","id":"b"}`, `{"id":"a","count":1.5}`, `{"id":"a","count":0x1p2}`,
		`{"id":"a","state":-0}`, `{"id":"a",}`, `{"id":"a"}}`, `{"id":"a\"}`, `{"id":"a","z":true}`, `{}`, `}`,
	} {
		f.Add([]byte(arguments))
	}
	validator, err := ParseValidator([]byte(argumentsValidator))
	require.NoError(f, err)
	require.NotNil(f, validator.canonicalizeFlatObject([]byte(`{"state":0,"id":"a"}`)))
	f.Fuzz(func(t *testing.T, arguments []byte) {
		if actual := validator.canonicalizeFlatObject(arguments); actual != nil {
			expected, err := validator.canonicalizeObject(arguments)
			require.NoError(t, err)
			require.Equal(t, string(expected), string(actual))
		}
	})
}

func FuzzDefinition(f *testing.F) {
	f.Add([]byte(`{"tables":[{"name":"t","fields":[{"name":"a","validator":{"type":"number"}}],"indexes":[{"name":"i","fields":["a"]}]}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		definition, err := ParseDefinition(text)
		if err != nil {
			return
		}
		layout := Layout{}.Evolve(definition)
		for _, table := range Compile(layout, &Target{Layout: layout.Evolve(definition)}).Tables {
			require.Nil(t, table.Change, "deploying a schema again changes nothing")
		}
	})
}
