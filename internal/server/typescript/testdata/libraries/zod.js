import { z } from "zod";

const check = (schema, ...values) => values.map((value) => schema.safeParse(value)).map(({ data, error }) => error?.issues ?? data);
const stop = z.object({ zip: z.string().regex(/^\d{5}$/), note: z.string().trim().max(5).optional() }).strict();

export default {
  objects: () => check(z.object({ stops: z.array(stop).min(1), rate: z.number().positive().default(1) }),
    { stops: [{ zip: "60601", note: " a " }] }, { stops: [{ zip: "1", other: 1 }], rate: -1 }, null),
  unions: () => check(z.discriminatedUnion("kind", [z.object({ kind: z.literal("van") }), z.object({ kind: z.enum(["reefer"]), degrees: z.int() })]),
    { kind: "van" }, { kind: "reefer", degrees: 1.5 }, { kind: "x" }),
  urls: () => [z.url(), z.httpUrl(), z.url({ normalize: true })].map((schema) => check(schema, "https://Bücher.example/a b", "mailto:a@b.example", "a.example", "http://")),
  base64: () => [z.base64(), z.base64url()].map((schema) => check(schema, "aGVsbG8=", "aGVsbG8", "-_8", "a", "")),
  tokens: () => check(z.jwt(), "eyJhbGciOiJIUzI1NiIsInR5cCI6IkpXVCJ9.e30.c2ln", "a.b.c"),
  addresses: () => [z.ipv4(), z.ipv6(), z.cidrv6(), z.email()].map((schema) => check(schema, "192.0.2.1", "2001:db8::1", "2001:db8::/32", "ann@a.example")),
  formats: () => [z.uuid(), z.iso.datetime(), z.emoji()].map((schema) => check(schema, "0192f3a4-5b6c-7d8e-9f01-23456789abcd", "2027-01-07T09:30:00Z", "🚚")),
  coercion: () => [check(z.coerce.date(), "2027-01-07", "soon"), check(z.coerce.bigint().negative().transform(String), "-5"), check(z.stringbool(), "yes")],
  refinements: () => z.string().refine(async (text) => text.length > 1, "short").safeParseAsync("a").then(({ error }) => z.prettifyError(error)),
  errors() {
    try {
      return stop.parse({});
    } catch (error) {
      return [error.name, error instanceof z.ZodError, error.message, z.treeifyError(error)];
    }
  },
  jsonSchema: () => z.toJSONSchema(z.tuple([stop, z.record(z.string(), z.number().nullable())])),
};
