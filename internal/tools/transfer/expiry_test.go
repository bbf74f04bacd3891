package transfer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/tools/transfer"
)

func TestExpiredRowsAreRefusedOrCounted(t *testing.T) {
	definition, err := schema.ParseDefinition([]byte(`{"tables":[{"name":"loads","primaryKey":["id"],"expireAfter":{"field":"sentAt","milliseconds":86400000},
		"fields":[{"name":"id","validator":{"type":"number"}},{"name":"sentAt","validator":{"type":"number"}}]}]}`))
	require.NoError(t, err)
	d := startDatabase(t, schemaOnly{definition})
	_, err = d.mergeRows(fmt.Sprintf(`{"id":1,"sentAt":%d}`, time.Now().UnixMilli()))
	require.NoError(t, err)

	inSeconds := fmt.Sprintf(`{"id":1,"sentAt":%[1]d}`+"\n"+`{"id":2,"sentAt":%[1]d}`, time.Now().Unix())
	_, err = d.mergeRows(inSeconds)
	require.ErrorContains(t, err, "because of 2 errors")
	require.ErrorContains(t, err, "--accept expired")
	require.Len(t, d.readPairs(d.tables.Tables[0].Primary), 1)

	summaries, err := d.mergeRows(inSeconds, transfer.Expired)
	require.NoError(t, err)
	require.Equal(t, bulk.ImportResult{InsertedCount: 1, UpdatedCount: 1, ExpiredCount: 2}, summaries[0].ImportResult)
}
