package typescript

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/testing/knownissue"
)

// The size of a result is checked only after the function has returned, and the time limit does not count reads. So the delay of the
// error grows with the rows and with the load on storage, up to the read limits.
func TestKnownIssueOversizedResultFailsOnlyAfterAllItsReads(t *testing.T) {
	const rowCount, rowBytes = 100, 1 << 20
	limits := defaultLimits
	limits.RunTime = time.Hour
	app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + fmt.Sprintf(`
		export const insert = mutation({ args: { id: v.string() }, handler: ({ db }, { id }) => db.insert("loads", { id, depot: "a", rate: 1, truck: "x".repeat(%d) }) });
		export const listAll = query(({ db }) => db.query("loads").collect());`, rowBytes)}), limits)
	require.NoError(t, err)
	for index := range rowCount {
		app.requireValue("app:insert", fmt.Sprintf(`{"id":"%d"}`, index))
	}
	outcome, err := app.run("app:listAll", "{}")
	requireErrorCode(t, errorcode.LimitExceeded, err)
	require.ErrorContains(t, err, fmt.Sprint(table.MaxResultBytes))
	var violation error
	if outcome.ReadCount >= rowCount {
		violation = fmt.Errorf("the run read all %d rows, although the first %d exceed the limit", rowCount, table.MaxResultBytes/rowBytes)
	}
	knownissue.ExpectFailure(t, violation)
}
