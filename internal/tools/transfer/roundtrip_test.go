package transfer_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/servertest"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/typescript"
	"github.com/readset/readset/internal/server/value"
	"github.com/readset/readset/internal/tools/transfer"
)

// database is a server with a schema.
type database struct {
	*testing.T
	store  *kvtest.Store
	url    string
	tables *schema.Schema
}

// schemaOnly is a catalog.Code with no functions.
type schemaOnly struct{ definition schema.Definition }

func (s schemaOnly) GetDefinition() schema.Definition { return s.definition }
func (schemaOnly) ListFunctions() []string            { return nil }
func (schemaOnly) Bind(tables *schema.Schema) (function.Program, error) {
	return new(typescript.Code).Bind(tables)
}

func startDatabase(t *testing.T, code catalog.Code) *database {
	config := servertest.NewConfig()
	config.GoApp = &catalog.GoApp{Code: code, Version: "1"}
	running := servertest.Start(t, config)
	require.NoError(t, running.WaitUntilReady(t.Context()))
	tables, err := catalog.ReadSchema(config.Store)
	require.NoError(t, err)
	return &database{T: t, store: config.Store.(*kvtest.Store), url: running.GetURL(), tables: tables}
}

func (d *database) send(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, d.url+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+servertest.AdminToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var refusal protocol.Response
	if err := json.NewDecoder(response.Body).Decode(&refusal); err != nil {
		return nil, err
	}
	return nil, refusal.Error
}

func (d *database) importFile(tableName string, format transfer.Format, content []byte) error {
	importer := transfer.Importer{Send: d.send, Report: func(transfer.Progress) {}}
	_, err := d.importAndFinish(&importer, &transfer.Source{
		Name: "file", TableName: tableName, Format: format, Content: io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))),
	})
	return err
}

func (d *database) importAndFinish(importer *transfer.Importer, sources ...*transfer.Source) ([]transfer.ImportSummary, error) {
	summaries, err := importer.Import(d.Context(), sources)
	if err != nil {
		return nil, err
	}
	return summaries, importer.Finish(d.Context(), sources)
}

// storeRow writes a row as a mutation would, past the import.
func (d *database) storeRow(target *schema.Table, fields []value.Value) {
	require.NoError(d, target.CheckFields(fields))
	d.store.Write(kv.Pair{Key: target.Primary.AppendKey(nil, fields), Value: value.AppendRow(nil, fields)})
}

func (d *database) readPairs(index *schema.Index) (pairs []kv.Pair) {
	at, err := d.store.GetFreshStamp(time.Minute)
	require.NoError(d, err)
	for span := index.GetSpan(); span.Start != nil; {
		results, err := d.store.Read(at, []kv.ReadRange{{Span: span}}, time.Minute)
		require.NoError(d, err)
		pairs, span.Start = append(pairs, results[0].Pairs...), results[0].ResumeKey
	}
	return pairs
}

// requireRoundTrip copies every table to a new database in each format, and compares the stored bytes.
func (d *database) requireRoundTrip() {
	for _, format := range []transfer.Format{transfer.JSONLines, transfer.CSV} {
		files := map[string]*bytes.Buffer{}
		exporter := transfer.Exporter{Send: d.send, Format: format, HasByteOrderMark: true, Report: func(transfer.Progress) {}}
		exporter.OpenOutput = func(name string) (io.Writer, error) {
			files[name] = new(bytes.Buffer)
			return files[name], nil
		}
		_, err := exporter.Export(d.Context(), nil)
		require.NoError(d, err)
		copied := startDatabase(d.T, schemaOnly{d.tables.Definition})
		for _, exported := range d.tables.Tables {
			content := files[exported.Name].Bytes()
			require.NoError(d, copied.importFile(exported.Name, format, content), "%.2000s", content)
			expected, actual := d.readPairs(exported.Primary), copied.readPairs(exported.Primary)
			require.NotEmpty(d, expected)
			require.Len(d, actual, len(expected), "%.2000s", content)
			for position, pair := range expected {
				require.True(d, bytes.Equal(pair.Value, actual[position].Value), "%s: %.500q became %.500q", format, pair.Value, actual[position].Value)
			}
			if format == transfer.CSV {
				requireNoFormula(d.T, content)
			}
		}
	}
}

func requireNoFormula(t *testing.T, content []byte) {
	records, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	require.NoError(t, err)
	for _, cell := range slices.Concat(records...) {
		if cell = strings.TrimSpace(cell); cell != "" && strings.ContainsAny(cell[:1], "=+-@") {
			require.True(t, json.Valid([]byte(cell)), "%q is no number", cell)
		}
	}
}

// generator draws schemas and rows from the texts that a file format gives a meaning.
type generator struct{ *rand.Rand }

var (
	fieldNames = []string{"id", "ID", "note", "total", "true", "null", "is_open", "isOpen", "é", "e1"}
	textParts  = append([]string{
		"'", "=", "+", "-", "@", " ", "\t", "\r", "\n", "\n", "\r\n", `"`, ",", ",", ",", ";", "|", "\\", "0", "7", "1.50", "false", "[]", `["id"]`,
		"\ufeff", "\x00", "\u00a0", "\u2028", "😀", "Total", "Sum ", "_id", "PK\x03\x04", "{",
	}, fieldNames...)
	numbers = []float64{0, math.Copysign(0, -1), 1.234, -1234.567, 1e21, 1e20, 1e-7, 5e-324, math.MaxFloat64, value.MaxSafeInteger, 1 << 63}
)

func choose[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }

func (g generator) drawText() (text string) {
	for range choose(g, 0, 1, 1, 1, 2, 3, 6) {
		text += choose(g, textParts...)
	}
	return text
}

func (g generator) drawValidator(allowsComposite bool) *schema.Validator {
	types := []schema.Type{schema.TypeString, schema.TypeString, schema.TypeString, schema.TypeNumber, schema.TypeInteger,
		schema.TypeBoolean, schema.TypeNull, schema.TypeLiteral, schema.TypeUnion}
	if allowsComposite {
		types = append(types, schema.TypeAny, schema.TypeAny, schema.TypeArray, schema.TypeRecord)
	}
	validator := &schema.Validator{Type: choose(g, types...)}
	switch validator.Type {
	case schema.TypeLiteral:
		validator.Value = choose[any](g, false, 0.0, 1.5, "", g.drawText())
	case schema.TypeUnion:
		validator.Members = []*schema.Validator{g.drawValidator(allowsComposite), g.drawValidator(allowsComposite)}
	case schema.TypeArray, schema.TypeRecord:
		validator.Element = g.drawValidator(false)
	}
	return validator
}

func (g generator) drawTree(validator *schema.Validator) value.Tree {
	switch validator.Type {
	case schema.TypeString:
		return g.drawText()
	case schema.TypeNumber:
		return choose(g, choose(g, numbers...), g.NormFloat64()*math.Pow10(g.IntN(50)-25))
	case schema.TypeInteger:
		return float64(g.Int64N(value.MaxSafeInteger)>>g.IntN(54)) * choose(g, 1.0, -1)
	case schema.TypeBoolean:
		return g.IntN(2) == 0
	case schema.TypeUnion:
		return g.drawTree(choose(g, validator.Members...))
	case schema.TypeArray:
		return []any{g.drawTree(validator.Element), g.drawTree(validator.Element)}[:g.IntN(3)]
	case schema.TypeRecord:
		return map[string]any{g.drawText(): g.drawTree(validator.Element)}
	case schema.TypeAny:
		if g.IntN(10) > 0 {
			return g.drawTree(g.drawValidator(true))
		}
		tree := g.drawTree(g.drawValidator(false))
		for range value.MaxDepth {
			tree = choose[any](g, []any{tree}, map[string]any{"a": tree})
		}
		return tree
	}
	return validator.Value
}

func TestEveryRowSurvivesExportAndImport(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(3, 2))}
	var definition schema.Definition
	for index := range 150 {
		drawn, keyCount := schema.TableDefinition{Name: fmt.Sprint("t", index)}, g.IntN(3)
		for position, nameIndex := range g.Perm(len(fieldNames))[:keyCount+g.IntN(4)] {
			isKey := position < keyCount
			drawn.Fields = append(drawn.Fields, schema.Field{Name: fieldNames[nameIndex], Validator: g.drawValidator(!isKey), IsOptional: !isKey && g.IntN(2) == 0})
			if isKey {
				drawn.PrimaryKey = append(drawn.PrimaryKey, fieldNames[nameIndex])
			}
		}
		definition.Tables = append(definition.Tables, drawn)
	}
	original := startDatabase(t, schemaOnly{definition})
	for _, target := range original.tables.Tables {
		for range 200 {
			fields := make([]value.Value, len(target.Columns))
			for id, column := range target.Columns {
				if !column.IsOptional || g.IntN(3) > 0 {
					fields[id] = value.ConvertTree(g.drawTree(column.Validator))
				}
			}
			original.storeRow(target, fields)
		}
	}
	original.requireRoundTrip()
}

func TestRowsAtTheLimitsSurviveExportAndImport(t *testing.T) {
	text := &schema.Validator{Type: schema.TypeString}
	large, wide, indexed := schema.TableDefinition{Name: "large"}, schema.TableDefinition{Name: "wide"}, schema.TableDefinition{Name: "indexed"}
	large.Fields, indexed.Fields = []schema.Field{{Name: "text", Validator: text}}, []schema.Field{{Name: "text", Validator: text}}
	for index := range schema.MaxFieldCount {
		wide.Fields = append(wide.Fields, schema.Field{Name: strings.Repeat("𝐚", 60) + fmt.Sprint(index), Validator: text})
	}
	for index := range schema.MaxIndexCount {
		indexed.Indexes = append(indexed.Indexes, schema.IndexDefinition{Name: fmt.Sprint("i", index), Fields: []string{"text"}})
	}
	original := startDatabase(t, schemaOnly{schema.Definition{Tables: []schema.TableDefinition{large, wide, indexed}}})
	tables := original.tables.Tables
	for _, character := range []string{"\x01", `"`} { // the longest in JSON and in CSV
		original.storeRow(tables[0], []value.Value{value.NewString(character), value.NewString(strings.Repeat(character, table.MaxRowBytes-8))})
	}
	original.storeRow(tables[1], slices.Repeat([]value.Value{value.NewString("a")}, len(tables[1].Columns)))
	for id := range 220 { // under 1 MiB of rows, with more index entries than a transaction holds
		original.storeRow(tables[2], []value.Value{value.NewString(fmt.Sprint(id)), value.NewString(strings.Repeat("x", 4000))})
	}
	original.requireRoundTrip()
}

func TestImportRefusesWhatAGoFieldCannotRead(t *testing.T) {
	app := readset.NewApp()
	app.Version = "1"
	readset.NewTable[struct {
		Due     time.Time
		Axles   int8
		Address netip.Addr
	}](app, "stops")
	built, err := app.Build()
	require.NoError(t, err)
	d := startDatabase(t, built)
	const valid = "Due,Axles,Address\n2027-01-07T09:30:00-06:00,5,10.0.0.1\n"
	require.EqualError(t, d.importFile("stops", transfer.CSV, []byte(valid+"01/07/2027,300,10.0.0.1\n2027-01-07T09:30:00Z,5,Gary\n")),
		`nothing was imported, because of 3 errors:
file: line 3: "300": field "Axles": expected an integer between -128 and 127, got another number
file: line 3: "01/07/2027": field "Due": expected an RFC 3339 time such as 2027-01-07T09:30:00Z, got another string
file: line 4: table "stops": field "Address": the value does not fit the Go type netip.Addr`)
	require.Empty(t, d.readPairs(d.tables.Tables[0].Primary))
	require.NoError(t, d.importFile("stops", transfer.CSV, []byte(valid)))
}
