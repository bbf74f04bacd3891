package transfer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

func defineTable(t require.TestingT, fields string) *schema.TableDefinition {
	definition, err := schema.ParseDefinition([]byte(`{"tables":[{"name":"loads","primaryKey":["id"],"fields":[
		{"name":"id","validator":{"type":"string"}}` + fields + `]}]}`))
	require.NoError(t, err)
	return &definition.Tables[0]
}

const loadFields = `,{"name":"ratePerMile","validator":{"type":"number"}},
	{"name":"isOpen","validator":{"type":"boolean"}},
	{"name":"note","validator":{"type":"string"},"optional":true}`

// readRows returns the checked rows of a file as JSON Lines.
func readRows(definition *schema.TableDefinition, source Source, content string) (string, error) {
	source.table, source.Content = compileTable(definition), io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	rows, err := source.openRows()
	var lines []byte
	for err == nil {
		var fields []value.Value
		if fields, _, err = rows.readRow(); err == nil {
			err = source.table.CheckFields(fields)
		}
		if err == nil {
			lines, err = source.table.AppendRowJSON(lines, value.AppendRow(nil, fields))
			lines = append(lines, '\n')
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return string(lines), err
}

const (
	cleanCSV     = "id,ratePerMile,isOpen,note\né1,1234.5,true,\"two\nlines, one cell\"\nb,-2.125,false,\n"
	expectedRows = `{"id":"é1","ratePerMile":1234.5,"isOpen":true,"note":"two\nlines, one cell"}
{"id":"b","ratePerMile":-2.125,"isOpen":false}
`
)

func TestSpreadsheetFormsLoadLikeCleanFiles(t *testing.T) {
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanCSV) }
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replace(", ", ", ", ",", "\t"))
	require.NoError(t, err)
	for name, content := range map[string]string{
		"clean":                   cleanCSV,
		"byte order mark":         "\ufeff" + cleanCSV,
		"CRLF":                    replace("\n", "\r\n"),
		"CR":                      replace("two\n", "two\n", "\n", "\r"),
		"no final line end":       strings.TrimSuffix(cleanCSV, "\n"),
		"UTF-16 with tabs":        utf16,
		"semicolons":              replace(", ", ", ", ",", ";"),
		"decimal commas":          "sep=;\n" + replace(", ", ", ", ",", ";", "1234.5", "1.234,5", ".", ","),
		"grouped digits":          replace("1234.5", `"1,234.50"`),
		"blank rows":              replace("\nb", "\n\n,,,\n \nb") + ",,,\n",
		"title":                   "5\" \"Loads\" report,,,\nid\n\n" + cleanCSV,
		"header case":             replace("id,ratePerMile,isOpen", "ID,Rate per mile,IS_OPEN"),
		"padding":                 replace(", ", ", ", ",", ", "),
		"empty columns":           replace("id,", ",id,", "note", "note,,", "é1", ",é1", "\nb", "\n,b"),
		"no empty trailing cell":  replace("false,", "false"),
		"repeated header":         replace("\nb", "\nid,ratePerMile,isOpen,note\nb"),
		"spelled booleans":        replace("true", "YES", "false", "0"),
		"JSON Lines":              expectedRows,
		"JSON Lines with nulls":   strings.Replace(expectedRows, "false}", `false,"note":null}`, 1),
		"ignored column":          replace("id,", "Row,id,", "é1", "1,é1", "\nb", "\n2,b"),
		"JSON Lines from Windows": "\ufeff" + strings.ReplaceAll(expectedRows, "\n", "\r\n\r\n"),
	} {
		rows, err := readRows(defineTable(t, loadFields), Source{IgnoredColumns: []string{"row"}}, content)
		require.NoError(t, err, name)
		require.Equal(t, expectedRows, rows, name)
	}
	rows, err := readRows(defineTable(t, loadFields), Source{Encoding: "windows-1252"}, replace("é", "\xe9"))
	require.NoError(t, err)
	require.Equal(t, expectedRows, rows)
}

func TestAmbiguousFilesAreRefusedWithLineAndCause(t *testing.T) {
	const header = "id,ratePerMile,isOpen,note\n"
	for content, expected := range map[string]string{
		"a,1,true\n":                                    "no header",
		"PK\x03\x04":                                    "workbook",
		"Title\nid,rate,isOpen\n":                       `line 2: column "rate" is not a field`,
		"id,isOpen\n":                                   `no column for the required field "ratePerMile"`,
		"id,ID,isOpen\n":                                `two columns name the field "id"`,
		header + "\xe9,1,true,\n":                       "line 2: the text is not UTF-8",
		header + "\na,$5,true,\n":                       `line 3: field "ratePerMile": "$5": expected a number`,
		header + "a,NaN,true,\n":                        "expected a number",
		header + "a,,true,\n":                           `field "ratePerMile": expected a number, got no value`,
		header + ",1,true,\n":                           `field "id": expected a string, got no value`,
		header + "a,9007199254740993,true,\n":           "more digits than a number holds",
		header + "a,1,maybe,\n":                         "expected true, false",
		header + "a,1,true,x,y\n":                       `cell 5, "y", has no heading`,
		header + "Total,1\n":                            "the row has 2 cells, but the header has 4",
		header + "a,1,true,\"open\nb,1,true\n":          "line 2: extraneous or missing",
		header + "a,\"1,234\",true,\n":                  "pass --decimal",
		"id;ratePerMile;isOpen\na;1.234;true":           "pass --decimal",
		"id;ratePerMile;isOpen\na;1.5;true\nb;1,5;true": "mixes decimal separators: line 3",
		`{"id":"a"}` + "\n":                             `field "ratePerMile"`,
		"\n" + `{"id":"a",` + "\n":                      "line 2: invalid JSON",
	} {
		_, err := readRows(defineTable(t, loadFields), Source{}, content)
		require.ErrorContains(t, err, expected, content)
	}
	rows, err := readRows(defineTable(t, loadFields), Source{DecimalSeparator: ","}, "id;ratePerMile;isOpen\na;1.234;true")
	require.NoError(t, err)
	require.Contains(t, rows, `"ratePerMile":1234,`)
}

func TestExportedCSVRoundTripsAndHoldsNoFormula(t *testing.T) {
	definition := defineTable(t, loadFields+`,{"name":"text","validator":{"type":"string"}},
		{"name":"nullable","validator":{"type":"union","members":[{"type":"string"},{"type":"null"}]}},
		{"name":"mixed","validator":{"type":"any"},"optional":true}`)
	texts := rapid.Map(rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{
		"'", "=", "+", "-", "@", " ", "\t", "\r", "\n", "\r\n", `"`, ",", ";", "0", "7", "null", "true", "[]", "é", "id", "\ufeff",
	}), 0, 3), func(parts []string) string { return strings.Join(parts, "") }), value.NewString)
	numbers := rapid.Map(rapid.OneOf(rapid.Float64Range(-1e300, 1e300), rapid.Just(1.234)), value.NewNumber)
	booleans, null, absent := rapid.Map(rapid.Bool(), value.NewBoolean), rapid.Just(value.Value{Kind: value.Null}), rapid.Just(value.Value{})
	generators := []*rapid.Generator[value.Value]{
		texts, numbers, booleans, rapid.OneOf(texts, absent), texts, rapid.OneOf(texts, null),
		rapid.OneOf(texts, numbers, booleans, null, absent, rapid.Just(value.Value{Kind: value.Composite, Text: `{"a":["=1"]}`})),
	}
	rapid.Check(t, func(t *rapid.T) {
		var file bytes.Buffer
		exporter := Exporter{Format: CSV, HasByteOrderMark: rapid.Bool().Draw(t, "bom"), OpenOutput: func(string) (io.Writer, error) { return &file, nil }}
		writer, err := exporter.openTable(definition)
		require.NoError(t, err)
		var expected []byte
		for range 30 {
			var fields []value.Value
			for id, generator := range generators {
				fields = append(fields, generator.Draw(t, "field"))
				if cell := strings.TrimLeft(writer.csv.formats[id].format(fields[id]), " "); fields[id].Kind == value.String {
					require.False(t, strings.ContainsAny(cell[:min(len(cell), 1)], "=+-@"), cell)
				}
			}
			line, err := writer.table.AppendRowJSON(nil, value.AppendRow(nil, fields))
			require.NoError(t, err)
			require.NoError(t, writer.writeRow(line))
			expected = slices.Concat(expected, line, []byte("\n"))
		}
		require.NoError(t, writer.flush())
		actual, err := readRows(definition, Source{}, file.String())
		require.NoError(t, err)
		require.Equal(t, string(expected), actual)
	})
}

func FuzzReadRows(f *testing.F) {
	f.Add(cleanCSV)
	f.Add(expectedRows)
	f.Add("title\rID; ratePerMile; isOpen\r\"a\r\n\"; 1.234,5; y")
	definition := defineTable(f, loadFields)
	f.Fuzz(func(t *testing.T, content string) {
		if rows, err := readRows(definition, Source{}, content); err == nil {
			repeated, err := readRows(definition, Source{}, rows)
			require.NoError(t, err)
			require.Equal(t, rows, repeated)
		}
	})
}
