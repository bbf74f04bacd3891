package transfer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
