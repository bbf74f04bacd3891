package typescript

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

func TestWritesReserveTheirMemory(t *testing.T) {
	const rowCount, rowBytes = 100, 100_000
	app := newTestApp(t, `const insertNote = (db) => db.insert("notes", { text: "x".repeat(100_000) });
		export const insertOne = mutation(async ({ db }) => { await db.insert("notes", { text: "x" }); });
		export const insertInTurn = mutation(async ({ db }) => {
			for (let index = 0; index < 100; index++) try { await insertNote(db); } catch {}
		});
		export const insertAtOnce = mutation(async ({ db }) => {
			const inserts = Array.from({ length: 100 }, () => insertNote(db));
			console.log("all are queued");
			await Promise.all(inserts);
		});`)
	app.requireValue("app:insertOne", "{}")
	require.Zero(t, app.snapshot.reservedBytes)
	app.requireValue("app:insertInTurn", "{}")
	require.GreaterOrEqual(t, app.snapshot.reservedBytes, rowCount*rowBytes)

	app.snapshot.memoryErr = function.NewError(errorcode.Overloaded, "no memory")
	for _, name := range []string{"app:insertInTurn", "app:insertAtOnce"} {
		app.snapshot.reservedBytes = 0
		_, err := app.run(name, "{}")
		requireErrorCode(t, errorcode.Overloaded, err)
		require.Less(t, app.snapshot.reservedBytes, 5*rowBytes, "%s ends at the first refusal", name)
	}
	require.NotContains(t, app.log.String(), "all are queued")
}

func TestOnlyAnOversizedHeapIsABackgroundFailure(t *testing.T) {
	app := newTestApp(t, `export const insert = mutation(({ db }) => db.insert("notes", { text: "x".repeat(500_000) }));`)
	runWithCause := func(cause error) *function.Error {
		app.snapshot.memoryErr = cause // which ends the run as an error of the VM does
		_, err := app.run("app:insert", "{}")
		requireErrorCode(t, errorcode.Overloaded, err)
		return function.ToError(err)
	}
	require.Nil(t, runWithCause(quickjs.ErrBudgetExhausted).BackgroundFailure)
	failure := runWithCause(quickjs.ErrOversizedHeap).BackgroundFailure
	require.NotNil(t, failure)
	require.Equal(t, errorcode.LimitExceeded, failure.Code)
}
