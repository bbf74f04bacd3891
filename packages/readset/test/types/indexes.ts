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
// @ts-expect-error the sum of a string
table.aggregateIndex("totals", [], { sum: ["drop.zip"] });
// @ts-expect-error a coordinate that is a string
table.geoIndex("by_position", { latitude: "drop.zip", longitude: "drop.zip" });
// @ts-expect-error an undeclared search field
table.searchIndex("by_text", { searchField: "text" });

export const typedIndexes = query(async ({ db }) => {
  const [offers, center] = [db.query("offers"), { latitude: 0, longitude: 0 }];
  const total: number = await offers
    .withAggregateIndex("per_depot", (q) => q.eq("state", "open").gte("depot", 3))
    .sum("rate");
  await offers.withAggregateIndex("all").count();
  await offers.withGeoIndex("by_position", (q) => q.eq("state", "open").near(center, { maxMeters: total })).take(25);
  const found = await offers
    .withSearchIndex("by_shipper", (q) => q.search("shipper", "ac").in("depot", [1]).eq("state", "open"))
    .first();
  // @ts-expect-error a field that the index does not sum
  await offers.withAggregateIndex("per_depot").sum("depot");
  // @ts-expect-error a field that is not the next
  offers.withAggregateIndex("per_depot", (q) => q.eq("depot", 1));
  // @ts-expect-error an index of another type
  offers.withAggregateIndex("by_position");
  // @ts-expect-error an index of another type
  offers.withIndex("per_depot");
  // @ts-expect-error neither near nor within
  offers.withGeoIndex("by_position", (q) => q.eq("state", "open"));
  // @ts-expect-error a field that is no filter field
  offers.withGeoIndex("by_position", (q) => q.eq("depot", 1).near(center));
  // @ts-expect-error the type of a filter field
  offers.withSearchIndex("by_shipper", (q) => q.search("shipper", "ac").eq("depot", "1"));
  // @ts-expect-error another search field
  offers.withSearchIndex("by_shipper", (q) => q.search("state", "ac"));
  // @ts-expect-error the index fixes the order
  offers.withSearchIndex("by_shipper", (q) => q.search("shipper", "ac")).order("desc");
  return found?.shipper;
});
