package transfer_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/tools/transfer"
)

func TestImportWithADuplicateWritesNothing(t *testing.T) {
	definition, err := schema.ParseDefinition([]byte(`{"tables":[{"name":"loads","primaryKey":["id"],
		"fields":[{"name":"id","validator":{"type":"number"}},{"name":"reference","validator":{"type":"number"},"optional":true}],
		"indexes":[{"name":"by_reference","fields":["reference"],"unique":true}]}]}`))
	require.NoError(t, err)
	d, rows := startDatabase(t, schemaOnly{definition}), []byte(`{"id":-1,"reference":null}`+"\n"+`{"id":-2,"reference":null}`+"\n")
	for id := range 1500 { // two batches
		rows = fmt.Appendf(rows, `{"id":%d,"reference":%d}`+"\n", id, id)
	}
	duplicate := []byte(`{"id":1500,"reference":0}` + "\n")
	require.ErrorContains(t, d.importFile("loads", transfer.JSONLines, append(rows, duplicate...)),
		`duplicate in unique index "by_reference" of table "loads": line 3 of file has the same "reference"`)
	require.Empty(t, d.readPairs(d.tables.Tables[0].Primary))

	require.NoError(t, d.importFile("loads", transfer.JSONLines, rows))
	require.ErrorContains(t, d.importFile("loads", transfer.JSONLines, duplicate), "(its primary key is [0])")
	require.Len(t, d.readPairs(d.tables.Tables[0].Indexes[0]), 1502)
}

func TestMergeWithADuplicateThatIncludesStoredValuesWritesNothing(t *testing.T) {
	definition, err := schema.ParseDefinition([]byte(`{"tables":[{"name":"loads","primaryKey":["id"],
		"fields":[{"name":"id","validator":{"type":"number"}},{"name":"depot","validator":{"type":"number"}},{"name":"reference","validator":{"type":"number"}}],
		"indexes":[{"name":"by_reference","fields":["depot","reference"],"unique":true}]}]}`))
	require.NoError(t, err)
	d := startDatabase(t, schemaOnly{definition})
	var stored, changes []byte
	for id := range 1500 { // two batches
		stored, changes = fmt.Appendf(stored, `{"id":%d,"depot":1,"reference":%d}`+"\n", id, id), fmt.Appendf(changes, `{"id":%d,"reference":%d}`+"\n", id, -1-id)
	}
	require.NoError(t, d.importFile("loads", transfer.JSONLines, append(stored, `{"id":1500,"depot":1,"reference":1500}`...)))
	before := d.readPairs(d.tables.Tables[0].Primary)
	for _, duplicate := range []string{`{"id":1500,"reference":-1}`, `{"id":1501,"depot":1,"reference":-1}`} {
		_, err := d.mergeRows(string(changes) + duplicate)
		require.ErrorContains(t, err, `line 1501: duplicate in unique index "by_reference" of table "loads": line 1 of file`)
		require.Equal(t, before, d.readPairs(d.tables.Tables[0].Primary))
	}
	_, err = d.mergeRows(string(changes))
	require.NoError(t, err)
}

// mergeRows merges JSON Lines into the table loads.
func (d *database) mergeRows(lines string, accepted ...transfer.Ambiguity) ([]transfer.ImportSummary, error) {
	return d.importAndFinish(&transfer.Importer{Send: d.send, Mode: bulk.Merge, Report: func(transfer.Progress) {}}, &transfer.Source{
		Name: "file", TableName: "loads", Format: transfer.JSONLines, Content: io.NewSectionReader(strings.NewReader(lines), 0, int64(len(lines))), Accepted: accepted,
	})
}
