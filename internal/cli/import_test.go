package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportWritesNothingUnlessEveryRowFits(t *testing.T) {
	useNewServer(t)
	var rows strings.Builder
	rows.WriteString("id,depot\n")
	for id := range 2500 { // several batches
		fmt.Fprintf(&rows, "%d,d\n", id)
	}
	for path, content := range map[string]string{
		"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
			export default defineSchema({
				loads: defineTable({ id: v.integer(), depot: v.string() }).primaryKey(["id"]).index("by_depot", ["depot"]),
				notes: defineTable({ text: v.string() }),
			});`,
		"loads.ts": `import { query, v } from "readset/server";
			export const count = query({ args: { depot: v.string() }, handler: async (ctx, { depot }) =>
				(await ctx.db.query("loads").withIndex("by_depot", (q) => q.eq("depot", depot)).collect()).length });`,
		"loads.csv":     rows.String(),
		"mistyped.csv":  rows.String() + "1.5,d\n",
		"repeated.csv":  rows.String() + "7,d\n",
		"oversized.csv": rows.String() + "2500," + strings.Repeat("d", 5000),
		"moved.csv":     "id,depot\n2500,e\n7,e\n",
		"notes.csv":     "text\nsame\nsame\n",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	requireTranscript(t, `{"text":"piped"}`, `
$ readset deploy
Deployed 1 function and 2 tables.
$ readset import --table loads mistyped.csv
readset: mistyped.csv: line 2502: field "id": expected an integer…. Nothing was imported
$ readset import --table loads repeated.csv
readset: repeated.csv: line 2502: line 9 of repeated.csv has the same primary key. Nothing was imported
$ readset import --table loads oversized.csv
readset: oversized.csv: line 2502: index "by_depot" of table "loads": the key of … bytes exceeds the limit of 4096. Nothing was imported
$ readset import loads.csv moved.csv
readset: moved.csv: the schema has no table "moved"…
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
readset: moved.csv: line 3: the table has a different row with this primary key; pass --replace…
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
