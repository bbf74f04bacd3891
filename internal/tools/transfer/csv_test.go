package transfer

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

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

// readRows returns the rows of a file as JSON Lines, and its problems as an error.
func readRows(definition *schema.TableDefinition, source Source, content string) (string, error) {
	source.table, source.Content = compileTable(definition), io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	rows, err := source.openRows()
	if err != nil {
		return "", err
	}
	var (
		pass  importPass
		state sequence
		lines []byte
	)
	keys := keyLog{runKeyCount: defaultRunKeyCount}
	for next := (recordBatch{}); !next.isLast; {
		next = readBatch(rows)
		converted := state.advance(source.table, next.convertRecords(rows))
		addErr := keys.add(listKeyUses(&source, 0, converted))
		encoded, problems, err := encodeBatch(source.table, converted)
		if err = errors.Join(addErr, err); err != nil {
			return "", err
		}
		pass.problems.add(problems...)
		lines = append(lines, encoded.lines...)
	}
	if err := keys.findDuplicates(func(first, later keyUse) { pass.problems.add(describeDuplicate([]*Source{&source}, first, later)) }); err != nil {
		return "", err
	}
	if pass.problems.count > 0 {
		return "", errors.New(strings.Join(pass.problems.listLines(), "\n"))
	}
	return string(lines), nil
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
		"CRLF":                    replace("two\n", "two\n", "\n", "\r\n"),
		"CR":                      replace("two\n", "two\n", "\n", "\r"),
		"no final line end":       strings.TrimSuffix(cleanCSV, "\n"),
		"UTF-16 with tabs":        utf16,
		"semicolons":              replace(", ", ", ", ",", ";"),
		"decimal commas":          "sep=;\n" + replace(", ", ", ", ",", ";", "1234.5", "1.234,5", ".", ","),
		"grouped digits":          replace("1234.5", `"1,234.50"`),
		"blank rows":              replace("\nb", "\n\n,,,\n \nb") + ",,,\n",
		"title":                   "5\" \"Loads\" report,,,\n\"Monday, early\"\n\n" + cleanCSV,
		"header case":             replace("id,ratePerMile,isOpen", "ID,Rate per mile,IS_OPEN"),
		"padding":                 replace(", ", ", ", ",", ", "),
		"empty columns":           replace("id,", ",id,", "note", "note,,", "é1", ",é1", "\nb", ",,\n,b", "false,", "false,,,"),
		"repeated header":         replace("\nb", "\n\ufeffid,ratePerMile,isOpen,note\nb"),
		"spelled booleans":        replace("true", "YES", "false", "0"),
		"JSON Lines":              expectedRows,
		"ignored member":          strings.Replace(expectedRows, "false}", `false,"row":2}`, 1),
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
		"a,1,true\n":                          "no header",
		`{"id":"a","id":"b"}`:                 "duplicate",
		"PK\x03\x04":                          "workbook",
		"Title\nid,rate,isOpen\n":             `line 2: column "rate" is not a field`,
		"id,isOpen\n":                         `no column for the required field "ratePerMile"`,
		"id,ID,isOpen\n":                      `two columns name the field "id"`,
		header + "\xe9,1,true,\n":             `line 2: "\xe9": the text is not UTF-8`,
		header + "\na,$5,true,\n":             `line 3: "$5": field "ratePerMile": expected a number`,
		header + "a,NaN,true,\n":              "expected a number",
		header + "a,,true,\n":                 `field "ratePerMile": expected a number, got no value`,
		header + ",1,true,\n":                 `field "id": expected a string, got no value`,
		header + "a,9007199254740993,true,\n": "more digits than a number holds",
		header + "a,1,maybe,\n":               "expected true, false",
		header + "a,1,true,x,y\n":             "the row has 5 cells, but the header has 4",
		header + "a,1,true,x,\n":              "the row has 5 cells",
		header + "a,1,true":                   "line 2: the row has 3 cells, but the header has 4; it may be cut off",
		"id,,ratePerMile,isOpen\na,x,1,true":  `line 2: "x": column 2 has no heading`,
		"i\x00d\x00\n\x00":                    "pass --encoding utf-16le",
		header + "a,1,true,\"" + strings.Repeat("x\n", maxLineBytes/2): "it may have an unclosed quote",
		header + "a,1,true,\"open\nb,1,true\n":                         "line 2: a quoted cell is not closed correctly, so the lines up to 3",
		header + "a,\"1,234\",true,\n":                                 "pass --decimal",
		"id;ratePerMile;isOpen\na;1.234;true":                          "pass --decimal",
		"id;ratePerMile;isOpen\na;1.5;true\nb;1,5;true":                `line 3: "1,5": field "ratePerMile": the decimal separator of the file is "."`,
		`{"id":"a"}` + "\n":                                            `field "ratePerMile"`,
		"\n" + `{"id":"a",` + "\n":                                     "line 2: invalid JSON",
	} {
		_, err := readRows(defineTable(t, loadFields), Source{}, content)
		require.ErrorContains(t, err, expected, "%.200s", content)
	}
	rows, err := readRows(defineTable(t, loadFields), Source{DecimalSeparator: ","}, "id;ratePerMile;isOpen\na;1.234;true")
	require.NoError(t, err)
	require.Contains(t, rows, `"ratePerMile":1234,`)
}

// In this table nearly any record is a valid row, so no type error reveals a misread.
const textFields = `,{"name":"city","validator":{"type":"string"},"optional":true},
	{"name":"miles","validator":{"type":"any"},"optional":true},{"name":"note","validator":{"type":"string"},"optional":true}`

func TestRecordsThatMayBeNoRowsAreRefusedUnlessAccepted(t *testing.T) {
	const header = "id,city,miles\n"
	for _, c := range []struct {
		content, expected string
		remedy            *Source // with which the file has rowCount rows
		rowCount          int
	}{
		{header + "a,x,1\nid,city,miles,note\nb,y,2,z\n", `line 3: "id,city,miles,note": it looks like another header`, nil, 0},
		{header + "a,x,1\nID,Miles,City\nb,2,y\n", "line 3: " + `"ID,Miles,City": it looks like another header`, &Source{Accepted: []Ambiguity{Headers}}, 3},
		{"id\na\nid\n", `line 3: "id": it looks like another header`, &Source{Accepted: []Ambiguity{Headers}}, 2},
		{"Miles\n\n" + header + "a,x,1\n", "pass --skip-lines 2", &Source{SkippedLineCount: 2}, 1},
		{"a,x,1\n" + header + "b,y,2\n", `line 1: "a,x,1": it may be a row, but is above the header at line 2`, &Source{SkippedLineCount: 1}, 1},
		{"a;x;1\n" + header, "line 1: " + `"a;x;1": it may be a row`, nil, 0},
		{"a,,\n" + header, `line 1: "a,,": it may be a row`, nil, 0},
		{header + "a,x,1\nTotal,,1\n", `line 3: "Total,,1": it looks like a total`, &Source{Accepted: []Ambiguity{Totals}}, 2},
		{header + "SUBTOTAL: 1 load,x,1\nb,y,2\n", "line 2: " + `"SUBTOTAL: 1 load,x,1": it looks like a total`, nil, 0},
		{header + "a,x,1\nTotal miles,,1\n", "it looks like a total", nil, 0},
		{header + "a,\"x,1\nb,y,2\nc,12\",3\n", "a quoted cell spans lines that look like rows", &Source{Accepted: []Ambiguity{Multiline}}, 1},
		{header + "Total\u00a0:,,1\n", "it looks like a total", nil, 0},
		{header + "Total*,x,1\n", "it looks like a total", nil, 0},
		{header + "TOTAL.,,1\n", "it looks like a total", nil, 0},
		{header + "Total/day,,1\n", "it looks like a total", nil, 0},
		{header + "Chicago Total,,1\n", "it looks like a total", &Source{Accepted: []Ambiguity{Totals}}, 1},
		{"id, miles, city\na, 1, \"\nb, 2, \"\n", "a quoted cell spans lines", nil, 0},
		{header + "a,\"'98 Volvo,1\nb,y,2\nc,48\",3\n", "a quoted cell spans lines", nil, 0},
		{"id\tcity\n\t\"\n\t\"\n", "a quoted cell spans lines", nil, 0},
		{header + "a,x,\"1\r\nb,y,2\"\n", "a quoted cell spans lines", nil, 0},
		{header + "a,\"x,1\nb,y,2\nc,Gary, IN\",3\n", "a quoted cell spans lines", nil, 0},
	} {
		_, err := readRows(defineTable(t, textFields), Source{}, c.content)
		require.ErrorContains(t, err, c.expected, c.content)
		if c.remedy != nil {
			rows, err := readRows(defineTable(t, textFields), *c.remedy, c.content)
			require.NoError(t, err, c.content)
			require.Equal(t, c.rowCount, strings.Count(rows, "\n"), c.content)
		}
	}
	rows, err := readRows(defineTable(t, textFields), Source{},
		header+"Total Freight,Gary,1\nsummer,total,2\nc,note,3\nd,\"1 Main St\nGary, IN\",4\n'Total,,5\nSUM-001,,6\nAcme Total,Gary,7\n")
	require.NoError(t, err)
	require.Equal(t, 7, strings.Count(rows, "\n"))
	require.Contains(t, rows, `{"id":"Total","miles":5}`)
}

func TestColumnOfSeveralKindsUsesTheDecimalSeparatorOfTheFile(t *testing.T) {
	const literal, text, boolean = `{"type":"literal","value":"TBD"}`, `{"type":"string"}`, `{"type":"boolean"}`
	for _, c := range []struct{ otherKind, decimal, content, expected string }{
		{literal, ",", "id;rate\na;1.250", `"rate":1250}`},
		{boolean, ",", "id;rate\na;1 250,5", `"rate":1250.5}`},
		{text, ",", "id;rate\na;12.000", `"rate":12000}`},
		{text, "", "id;rate\na;1.5\nb;1,2", "pass --decimal"},
		{text, "", "id;rate\na;980,5", `"rate":980.5}`},
		{text, "", "id;rate\na;1.250,5", "it may be text"},
		{text, ",", "id;rate\na;192.168.100.200", `"rate":"192.168.100.200"}`},
		{text, "", "id;rate\na;1.250", "pass --decimal"},
		{text, ",", "id;rate\na;1.5", "this number has the other"},
		{text, ".", "id,rate\na,\"1,250.50\"", `"rate":1250.5}`},
		{text, "", "id,rate\na,\"101,102,103\"", `"rate":"101,102,103"}`},
		{text, "", "id,rate\na,\"1,2\"", `"rate":"1,2"}`},
		{text, "", "id,rate\na,0901.21", `"rate":"0901.21"}`},
	} {
		fields := `,{"name":"rate","validator":{"type":"union","members":[{"type":"number"},` + c.otherKind + `]}}`
		rows, err := readRows(defineTable(t, fields), Source{DecimalSeparator: c.decimal}, c.content)
		require.Contains(t, fmt.Sprint(rows, err), c.expected, c.content)
	}
}

func TestCellThatMayBeTextDoesNotSettleTheDecimalSeparator(t *testing.T) {
	_, err := readRows(defineTable(t, textFields+`,{"name":"rate","validator":{"type":"number"}}`), Source{}, "id\tmiles\trate\na\t1,2\t1.125")
	require.ErrorContains(t, err, `"1.125": field "rate": no number in the file shows`)
}

func TestTextIsStoredAsWrittenOrRefused(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id,note\na,\ufffdx")
	require.NoError(t, err)
	for _, c := range []struct{ encoding, content, expected string }{
		{"", "id,note\r\na,\"dock 4\r\nring\"\r\n", `"note":"dock 4\r\nring"}`},
		{"windows-1252", "id,note\na,M\x81ller", "the text is not valid windows-1252"},
		{"windows-1252", "{\"id\":\"\x81\"}", "the text is not valid windows-1252"},
		{"", utf16[:len(utf16)-1], "the text is not valid utf-16le"},
		{"", utf16 + "\x00\xd8y\x00", "the text is not valid utf-16le"},
		{"", utf16, "\"note\":\"\ufffdx\"}"},
	} {
		rows, err := readRows(defineTable(t, textFields), Source{Encoding: c.encoding}, c.content)
		require.Contains(t, fmt.Sprint(rows, err), c.expected, c.content)
	}
}

func TestIgnoredColumnDropsNoFieldOfAnotherCase(t *testing.T) {
	for content, expected := range map[string]string{
		`{"id":"a","note":"kept","Note":"x"}`: `{"id":"a","note":"kept"}`,
		"id,Note,note\na,x,kept":              `{"id":"a","note":"kept"}`,
		"id,note\na,x":                        `pass --ignore-column "note"`,
	} {
		rows, err := readRows(defineTable(t, textFields), Source{IgnoredColumns: []string{"Note"}}, content)
		require.Contains(t, fmt.Sprint(rows, err), expected, content)
	}
}

func TestExportMarksNumbersThatASpreadsheetAlters(t *testing.T) {
	table := compileTable(defineTable(t, ""))
	format := newCellFormats(table, listColumns(table), newRecordShape(',', nil, nil))[0]
	for _, expected := range []string{"'0901.21", "'007", "'1234567890123456.7", "'41.878113612345678", "'.5", "'5.", "'1.50", "0.5", "60601", "192.168.100.200"} {
		require.Equal(t, expected, format.format(value.NewString(strings.TrimPrefix(expected, "'"))))
	}
}

func TestEveryErrorIsReportedAndOneCauseHidesNoOther(t *testing.T) {
	content := "id,ratePerMile,isOpen,colour\n"
	for id := range 500 {
		content += fmt.Sprintf("%d,$%d,true,\n", id, id)
	}
	_, err := readRows(defineTable(t, loadFields), Source{}, content+"ok,1,true,\n7,x,maybe,\nb\"ad,1,true,\nshort\n")
	lines := strings.Split(err.Error(), "\n")
	require.Len(t, lines, 16)
	for index, expected := range map[int]string{
		0: `line 1: column "colour"`, 1: `line 2: "$0"`, 10: `line 11: "$9"`, 11: "491 more errors like this, at line 12-501, 503",
		12: `line 503: "maybe"`, 13: "line 503: line 9 of", 14: `line 504: bare "`, 15: "line 505: the row has 1 cell,",
	} {
		require.Contains(t, lines[index], expected)
	}
	_, err = readRows(defineTable(t, loadFields), Source{}, `{"id":1,"a":1,"b":2,"isOpen":true}`+"\n{\n[]")
	require.Len(t, strings.Split(err.Error(), "\n"), 6)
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

func TestBatchesDoNotDependOnTheSchema(t *testing.T) {
	content := "id,note\n" + strings.Repeat(strings.Repeat("x", 1100)+",\n", batchRowCount)
	var rowCounts []int
	for _, isOptional := range []bool{false, true} {
		definition := defineTable(t, fmt.Sprintf(`,{"name":"note","validator":{"type":"string"},"optional":%t}`, isOptional))
		source := Source{table: compileTable(definition), Content: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))}
		rows, err := source.openRows()
		require.NoError(t, err)
		rowCounts = append(rowCounts, len(readBatch(rows).records))
	}
	require.Less(t, rowCounts[0], batchRowCount)
	require.Equal(t, rowCounts[0], rowCounts[1])
}

func TestNumberForAGoDecoderIsImportedOnlyIfItKeepsItsValue(t *testing.T) {
	const exact = `{"type":"any","go":{"decoder":"json.Number"}}`
	definition := defineTable(t, `,{"name":"amount","optional":true,"validator":`+exact+`},
		{"name":"parts","optional":true,"validator":{"type":"array","element":`+exact+`}},
		{"name":"ignored","optional":true,"validator":`+exact+`},{"name":"rate","optional":true,"validator":{"type":"number"}}`)
	for template, isChecked := range map[string]bool{
		`{"id":"a","amount":%s}`: true, `{"id":"a","parts":[1,%s]}`: true, `{"id":"a","rate":%s}`: false, `{"id":"a","ignored":%s}`: false,
		"id,amount\na,%s\n": true, "id,parts\na,[%s]\n": true, "id,rate\na,%s\n": false,
	} {
		for number, isExact := range map[string]bool{"-1234.560": true, "0.30000000000000004": true, "12345678901234567.89": false, "1e-400": false} {
			content := fmt.Sprintf(template, number)
			if _, err := readRows(definition, Source{IgnoredColumns: []string{"ignored"}}, content); isExact || !isChecked {
				require.NoError(t, err, content)
			} else {
				require.ErrorContains(t, err, schema.RoundingProblem, content)
			}
		}
	}
	_, err := readRows(definition, Source{DecimalSeparator: ","}, "id;amount\na;1.234,50\n")
	require.NoError(t, err)
	_, err = readRows(definition, Source{DecimalSeparator: ","}, "id;amount\na;12.345.678.901.234.567,89\n")
	require.ErrorContains(t, err, schema.RoundingProblem)
}

func TestNumberThatASpreadsheetHasRoundedIsRefused(t *testing.T) {
	definition := defineTable(t, `,{"name":"dueAt","validator":{"type":"number"}}`)
	for _, cell := range []string{"1.7994E+12", "1,7994E+12", "2E+11"} {
		_, err := readRows(definition, Source{Format: CSV}, "id;dueAt\nL1;"+cell+"\n")
		require.ErrorContains(t, err, "--accept rounded")
		_, err = readRows(definition, Source{Format: CSV, Accepted: []Ambiguity{Rounded}}, "id;dueAt\nL1;"+cell+"\n")
		require.NoError(t, err)
	}
	_, err := readRows(definition, Source{Format: CSV}, "id,dueAt\nL1,1.5E+03\nL2,1.799402412345E+12\nL3,6.02E+23\nL4,1799402400000\nL5,1e12\n")
	require.NoError(t, err)
}
