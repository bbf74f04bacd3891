package cli

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// importAndClaim imports one open load with --replace, and claims it when the command prints its summary. It then calls onSummary.
func importAndClaim(t *testing.T, onSummary func()) {
	useNewServer(t)
	writeFiles(t, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({ loads: defineTable({ id: v.integer(), status: v.string() }).primaryKey(["id"]) });`,
		"loads.ts": `import { mutation } from "readset/server";
			export const claim = mutation({ args: {}, handler: async (ctx) => { await ctx.db.patch("loads", 1, { status: "claimed" }); return 1; } });`,
		"loads.csv": "id,status\n1,open\n",
	})
	requireTranscript(t, "", "$ readset deploy\nDeployed…")
	root, summary := NewRootCommand(Options{}), ""
	root.SetArgs([]string{"import", "--replace", "loads.csv"})
	root.SetOut(writerFunc(func(data []byte) (int, error) {
		summary += string(data)
		requireTranscript(t, "", "$ readset run loads:claim\n1")
		onSummary()
		return len(data), nil
	}))
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.Contains(t, summary, "1 row imported")
}

func TestImportPrintsItsSummaryBeforeItRemovesItsProgress(t *testing.T) {
	importAndClaim(t, func() {
		requireTranscript(t, "", `
$ readset import --replace loads.csv
…an interrupted import of this file wrote 1 row…
$ readset import --replace --resume loads.csv
…0 replaced…skipped 1 row…`)
	})
}

// A script that sees only the status of a command that was killed at its very end repeats it.
func TestImportRepeatedAfterItsSummaryUndoesNoWrite(t *testing.T) {
	importAndClaim(t, func() {})
	requireTranscript(t, "", `
$ readset import --replace loads.csv
…an earlier import of this file has finished, and another would write 1 row again…
$ readset import --replace --resume loads.csv
…0 replaced…skipped 1 row…1 changed or deleted since.
$ readset import --replace --restart loads.csv
…1 replaced…
$ readset import --replace loads.csv
loads.csv: 1 row imported into loads: 0 new, 0 replaced, 1 unchanged.`)
}

func TestImportPrintsItsSummaryInOneWrite(t *testing.T) {
	importAndClaim(t, func() {})
	writeFiles(t, map[string]string{"a.csv": "id,status\n2,open\n", "b.csv": "id,status\n3,open\n"})
	root, writeCount := NewRootCommand(Options{}), 0
	root.SetArgs([]string{"import", "--table", "loads", "a.csv", "b.csv"})
	root.SetOut(writerFunc(func(data []byte) (int, error) {
		writeCount++
		return len(data), nil
	}))
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.Equal(t, 1, writeCount)
}

func TestImportWritesNothingUnlessEveryRowFits(t *testing.T) {
	useNewServer(t)
	var rows strings.Builder
	rows.WriteString("id,depot\n")
	for id := range 2500 { // several batches
		fmt.Fprintf(&rows, "%d,d\n", id)
	}
	writeFiles(t, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({
				loads: defineTable({ id: v.integer(), depot: v.string() }).primaryKey(["id"]).index("by_depot", ["depot"]),
				notes: defineTable({ text: v.string() }),
			});`,
		"loads.ts": `import { query, v } from "readset/server";
			export const count = query({ args: { depot: v.string() }, handler: async (ctx, { depot }) =>
				(await ctx.db.query("loads").withIndex("by_depot", (q) => q.eq("depot", depot)).collect()).length });`,
		"loads.csv":    rows.String(),
		"mistyped.csv": rows.String() + "1.5,d\n7,d\n2500," + strings.Repeat("d", 5000),
		"moved.csv":    "id,depot\n2500,e\n7,e\n",
		"notes.csv":    "text\nsame\nsame\n",
	})
	requireTranscript(t, `{"text":"piped"}`, `
$ readset deploy
Deployed 1 function and 2 tables.
$ readset import --table loads mistyped.csv
readset: nothing was imported, because of 3 errors:
mistyped.csv: line 2502: "1.5": field "id": expected an integer…
mistyped.csv: line 2503: line 9 of mistyped.csv has the same primary key
mistyped.csv: line 2504: index "by_depot" of table "loads": the key of … bytes exceeds the limit of 4096
$ readset import moved.csv loads.csv mistyped.csv
readset: nothing was imported, because of 2 errors:
moved.csv: the schema has no table "moved"…
mistyped.csv: the schema has no table "mistyped"…
$ readset import --dry-run loads.csv
loads.csv: 2,500 rows can be imported into loads: 2,500 new, 0 replaced, 0 unchanged.
$ readset export --output empty
Exported 0 rows of 2 tables at timestamp …
$ readset import loads.csv notes.csv
loads.csv: 2,500 rows imported into loads: 2,500 new, 0 replaced, 0 unchanged.
notes.csv: 2 rows imported into notes: 2 new, 0 replaced, 0 unchanged.
$ readset import notes.csv
notes.csv: 2 rows imported into notes: 0 new, 0 replaced, 2 unchanged.
$ readset import --table notes -
-: 1 row imported into notes: 1 new, 0 replaced, 0 unchanged.
$ readset import --table loads moved.csv
readset: nothing was imported, because of 1 error:
moved.csv: line 3: the table has a different row with this primary key; pass --merge or --replace…
$ readset import --table loads --replace moved.csv
moved.csv: 2 rows imported into loads: 1 new, 1 replaced, 0 unchanged.
$ readset run loads:count '{"depot":"d"}'
2499
$ readset export --table loads --output loads.csv
readset: loads.csv exists; pass --force to overwrite it
$ readset export --table missing
readset: not_found: the schema has no table "missing"
$ readset export --format csv --output all
Exported 2,504 rows of 2 tables at timestamp …
$ readset import all/loads.csv all/notes.csv
all/loads.csv: 2,501 rows imported into loads: 0 new, 0 replaced, 2,501 unchanged.
all/notes.csv: 3 rows imported into notes: 0 new, 0 replaced, 3 unchanged.`)
}

func TestImportErasesNoFieldUnasked(t *testing.T) {
	useNewServer(t)
	writeFiles(t, map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			const text = v.optional(v.string());
			export default defineSchema({
				loads: defineTable({ id: v.string(), rate: v.number(), note: text, driver: text }).primaryKey(["id"]).index("by_note", ["note"]),
				notes: defineTable({ text }),
			});`,
		"loads.ts": `import { query } from "readset/server";
			export const byNote = query({ args: {}, handler: async (ctx) =>
				(await ctx.db.query("loads").withIndex("by_note").collect()).map((load) => load.id).join() });`,
		"loads.csv":     "id,rate,note,driver\na,1,x,Ann\nb,2,y,Bob\nc,3,,\n",
		"rates.csv":     "id,rate\na,10\nb,2\nc,30\n",
		"notes.csv":     "id,note\na,z\nb,\nc,\n",
		"new.csv":       "id,note\nd,z\n",
		"drivers.jsonl": `{"id":"a","driver":null}` + "\n" + `{"id":"d","rate":4,"driver":"Dee","note":null}`,
	})
	requireTranscript(t, "text\nx", `
$ readset deploy
Deployed 1 function and 2 tables.
$ readset import loads.csv
loads.csv: 3 rows imported into loads: 3 new, 0 replaced, 0 unchanged.
$ readset import --table loads --replace rates.csv
readset: nothing was imported, because of 2 errors:
rates.csv: line 2: the stored row has values that this row omits (note, driver); pass --merge to keep them, or add --erase-omitted
rates.csv: line 3: the stored row has values that this row omits (note, driver); …
$ readset import --table loads --merge rates.csv
rates.csv: 3 rows imported into loads: 0 new, 2 merged, 1 unchanged.
$ readset import --table loads --merge notes.csv new.csv
readset: nothing was imported, because of 1 error:
new.csv: line 2: table "loads": field "rate": expected a number, got no value
$ readset import --table loads --merge notes.csv
notes.csv: 3 rows imported into loads: 0 new, 2 merged, 1 unchanged.
$ readset import --table loads --merge drivers.jsonl
drivers.jsonl: 2 rows imported into loads: 1 new, 1 merged, 0 unchanged.
$ readset export --table loads --format csv
id,rate,note,driver
a,10,z,
b,2,,Bob
c,30,,
d,4,,Dee
Exported…
$ readset run loads:byNote
"b,c,d,a"
$ readset import --table loads --replace --erase-omitted rates.csv
rates.csv: 3 rows imported into loads: 0 new, 2 replaced, 1 unchanged.
$ readset export --table loads
{"id":"a","rate":10}
{"id":"b","rate":2}
…
$ readset import --table notes --merge -
readset: nothing was imported, because of 1 error:
-: line 1: the header has no column for the required field "_id"
$ readset import --merge --replace loads.csv
readset: pass either --merge or --replace
$ readset import --accept everything loads.csv
readset: --accept must be one of [headers totals multiline rounded expired], got "everything"`)
}

func TestImportRefusesAnUnexpectedRowCount(t *testing.T) {
	importAndClaim(t, func() {})
	writeFiles(t, map[string]string{"a.csv": "id,status\n2,open\n3,op", "b.jsonl": `{"id":4,"status":"open"}`})
	requireTranscript(t, "", `
$ readset import --table loads --expect-rows 3 a.csv
…nothing was imported, because --expect-rows is 3 and the input has 2 rows
$ readset import --table loads --expect-rows 0 b.jsonl
…nothing was imported, because --expect-rows is 0 and the input has 1 row
$ readset import --table loads --expect-rows 3 a.csv b.jsonl
…a.csv: 2 rows imported into loads: 2 new…b.jsonl: 1 row imported into loads: 1 new…
$ readset import --table loads --expect-rows 3 a.csv b.jsonl
…2 unchanged…1 unchanged.`)
}

func TestImportPrintsTheLastRowOfCSVWithoutAFinalLineEnd(t *testing.T) {
	importAndClaim(t, func() {})
	encodeUTF16 := func(text string) string { return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	const notice = `loads.csv has no final line end, so check that its last row is complete: {"id":3,"status":"op"}` + "\n"
	for content, expected := range map[string]string{
		"id,status\n2,open\n3,op":          notice,
		encodeUTF16("id,status\n3,op"):     notice,
		"id,status\n3,open\n":              "",
		"id,status\r\n3,é\r\n":             "",
		"id,status\n3,é\n":                 "",
		encodeUTF16("id,status\n3,open\n"): "",
		"id,status":                        "",
	} {
		writeFiles(t, map[string]string{"loads.csv": content})
		var output, errorOutput strings.Builder
		root := NewRootCommand(Options{})
		root.SetArgs([]string{"import", "--dry-run", "loads.csv"})
		root.SetOut(&output)
		root.SetErr(&errorOutput)
		require.NoError(t, root.ExecuteContext(t.Context()), content)
		require.Equal(t, expected, regexp.MustCompile("Checking .*\n").ReplaceAllString(errorOutput.String(), ""), content)
	}
}
