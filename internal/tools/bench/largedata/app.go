package largedata

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
)

// appVersion selects the schema.
type appVersion struct {
	hasZoneIndex bool // whose build is the job "index"
	requiresNote bool // whose validation is the job "check"
}

const schemaModule = `import { defineSchema, defineTable, v } from "readset/server";
export default defineSchema({
  checkpoints: defineTable({
    truck: v.string(), at: v.number(), zone: v.number(), latitude: v.number(), longitude: v.number(), isMoving: v.boolean(), note: %s,
  }).primaryKey(["truck", "at"]).index("by_time", ["at"])%s,
  loads: defineTable({ id: v.number(), claim: v.number() }).primaryKey(["id"]),
});
`

// A claim reads one checkpoint, and returns its zone.
const functionsModule = `import { mutation, query, v } from "readset/server";
export const board = query({
  args: { id: v.number() },
  handler: async (ctx, { id }) => (await ctx.db.get("loads", id))?.claim ?? 0,
});
export const claim = mutation({
  args: { id: v.number(), claim: v.number(), truck: v.string(), at: v.number() },
  handler: async (ctx, { id, claim, truck, at }) => {
    const [load, checkpoint] = await Promise.all([ctx.db.get("loads", id), ctx.db.get("checkpoints", [truck, at])]);
    if (!load) await ctx.db.insert("loads", { id, claim });
    else if (load.claim < claim) await ctx.db.patch("loads", id, { claim });
    return checkpoint?.zone ?? -1;
  },
});
export const sumLatitudes = query({
  args: { index: v.string(), field: v.string(), value: v.number() },
  handler: async (ctx, { index, field, value }) => {
    const rows = await ctx.db.query("checkpoints").withIndex(index, (q) => q.eq(field, value)).collect();
    return [rows.length, rows.reduce((sum, row) => sum + Math.round(row.latitude * 1e5), 0)];
  },
});
`

// writeApp returns the command that deploys version.
func (r *run) writeApp(version appVersion) (arguments []string, _ error) {
	noteType, zoneIndex := "v.optional(v.string())", ""
	if version.requiresNote {
		noteType = "v.string()"
	}
	if version.hasZoneIndex {
		zoneIndex = `.index("by_zone", ["zone"])`
	}
	directory := filepath.Join(r.directory, "app")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for name, source := range map[string]string{"schema.ts": fmt.Sprintf(schemaModule, noteType, zoneIndex), "fleet.ts": functionsModule} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600); err != nil {
			return nil, err
		}
	}
	r.version = version
	return r.addServerFlags("deploy", "--app", directory, "--allow-breaking"), nil
}

// measureDeploy also checks the indexes.
func (r *run) measureDeploy(ctx context.Context, name string, version appVersion) error {
	arguments, err := r.writeApp(version)
	if err != nil {
		return err
	}
	if err := r.measureCommand(ctx, name, nil, arguments...); err != nil {
		return err
	}
	return r.checkIndexes(ctx)
}
