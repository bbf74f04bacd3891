// `npm run typecheck` fails if a marked mistake compiles. The table is declared in inference.ts.
/* eslint-disable @typescript-eslint/no-unsafe-call, @typescript-eslint/no-unsafe-return -- some mistakes call a missing method */

import { defineTable, query, v } from "readset/server";

export const ranges = query(({ db }) => {
  const shipments = db.query("shipments");
  shipments.withIndex("by_reference", (q) => q.in("reference", ["a", undefined]));
  shipments.withIndex("by_zip", (q) => q.eq("drop.zip", "60601").gt("id", 1));
  shipments.withIndex("by_zip", (q) => q.eq("drop.zip", undefined));
  shipments.withIndex("by_tag", (q) => q.in("state", ["open"]).contains("tags", "hazmat").lt("id", 5));
  // @ts-expect-error a unique index ends with its declared fields
  shipments.withIndex("by_reference", (q) => q.eq("reference", "a").gt("id", 1));
  // @ts-expect-error the type of a nested field
  shipments.withIndex("by_zip", (q) => q.eq("drop.zip", 60601));
  // @ts-expect-error the type of a member of a set
  shipments.withIndex("by_zip", (q) => q.in("drop.zip", [60601]));
  // @ts-expect-error a set that is one value
  shipments.withIndex("by_zip", (q) => q.in("drop.zip", "60601"));
  // @ts-expect-error the type of an element
  shipments.withIndex("by_tag", (q) => q.eq("state", "open").contains("tags", 1));
  // @ts-expect-error an equality on an array
  shipments.withIndex("by_tag", (q) => q.eq("state", "open").eq("tags", ["hazmat"]));
  // @ts-expect-error an element of a string
  shipments.withIndex("by_tag", (q) => q.contains("state", "o"));
  // @ts-expect-error a range that ends before the array
  shipments.withIndex("by_tag", (q) => q.eq("state", "open"));
});

const table = defineTable({ drop: v.object({ zip: v.string() }) });
// @ts-expect-error an undeclared nested field
table.index("by_zip", ["drop.zap"]);
// @ts-expect-error an object
table.index("by_drop", ["drop"]);
// @ts-expect-error an unknown option
table.index("by_zip", ["drop.zip"], { sparse: true });
