package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeFiles(t *testing.T, contentByPath map[string]string) {
	for path, content := range contentByPath {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

func TestDeployOfOnlyTheSchemaKeepsTheFunctions(t *testing.T) {
	useNewServer(t)
	require.NoError(t, os.Mkdir("partial", 0o700))
	writeFiles(t, map[string]string{"schema.ts": notesSchema, "notes.ts": notesModule, "partial/schema.ts": notesSchema})
	requireTranscript(t, "", `
$ readset deploy --dry-run
Would deploy 2 functions and 1 table. Existing rows were not checked.
$ readset deploy
Deployed 2 functions and 1 table.
$ readset deploy --app partial
readset: invalid_request: nothing was deployed; pass --allow-breaking to make 2 breaking changes:
- function notes:add
- function notes:list
$ readset deploy --app partial --allow-breaking --dry-run
- function notes:add
- function notes:list
Would deploy 0 functions and 1 table. Existing rows were not checked.
$ readset run notes:list
[]
$ readset deploy --app partial --allow-breaking
- function notes:add
- function notes:list
Deployed 0 functions and 1 table.
$ readset run notes:list
readset: not_found…`)
}

func TestDeployListsEachChangeAndRefusesTheBreakingOnes(t *testing.T) {
	useNewServer(t)
	const imports = `import { defineSchema, defineTable, internalQuery, mutation, query, v } from "readset/server";
		const handler = () => null, id = v.string(), optional = v.optional(id);`
	writeFiles(t, map[string]string{
		"schema.ts": imports + `export default defineSchema({
			loads: defineTable({ id, rate: v.number(), old: optional }).index("kept", ["rate"]).index("old", ["id"]),
			rekeyed: defineTable({ id }), old: defineTable({ id }) });`,
		"f.ts": imports + `export const kind = query({ args: {}, handler }), hidden = query({ args: {}, handler }),
			shown = internalQuery({ args: {}, handler }), old = query({ args: {}, handler }),
			args = query({ args: { old: optional, wider: v.integer(), narrower: v.number(), other: id, a: id, b: optional }, handler });`,
	})
	requireTranscript(t, "", "$ readset deploy\nDeployed 5 functions and 3 tables.")
	writeFiles(t, map[string]string{
		"schema.ts": imports + `export default defineSchema({
			loads: defineTable({ id, rate: v.integer(), added: id }).index("kept", ["rate", "id"]).index("added", ["added"]),
			rekeyed: defineTable({ id }).primaryKey(["id"]), added: defineTable({ id }) });`,
		"f.ts": imports + `export const kind = mutation({ args: {}, handler }), hidden = internalQuery({ args: {}, handler }),
			shown = query({ args: {}, handler }), added = query({ args: {}, handler }),
			args = query({ args: { wider: v.number(), narrower: v.integer(), other: v.number(), a: optional, b: id, c: optional, d: id }, handler });`,
	})
	requireTranscript(t, "", `
$ readset deploy
readset: invalid_request: nothing was deployed; pass --allow-breaking to make 12 breaking changes:
~ argument "narrower" of function f:args: gets a narrower type
~ argument "other" of function f:args: gets another type
~ argument "b" of function f:args: becomes required
+ argument "d" of function f:args: required
- argument "old" of function f:args
~ function f:hidden: becomes internal
~ function f:kind: becomes a mutation
- function f:old
- field loads.old
- index loads.old
~ table rekeyed: gets another primary key
- table old
$ readset deploy --allow-breaking
+ function f:added
~ argument "wider" of function f:args: gets a wider type
…
~ argument "a" of function f:args: becomes optional
…
+ argument "c" of function f:args
…
~ function f:shown: becomes public
- function f:old
~ field loads.rate: gets a narrower type
+ field loads.added: required
- field loads.old
~ index loads.kept: is rebuilt on rate, id
+ index loads.added
…
+ table added
- table old
Deployed 5 functions and 3 tables.`)
}
