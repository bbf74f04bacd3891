import { defineSchema, defineTable, v } from "readset/server";

const schema = defineSchema({
  // The bytes of a photo are in S3, at `key`. A row exists once the upload has been confirmed.
  photos: defineTable({ load: v.string(), key: v.string(), driver: v.string(), byteCount: v.number() }).primaryKey([
    "load",
    "key",
  ]),
});
export default schema;

declare module "readset/server" {
  interface Register {
    schema: typeof schema;
  }
}
