// Writes collation.txt.gz. The argument is common/uca/allkeys_CLDR.txt of the CLDR release that this Node.js has.
// A line is a sequence of code points, a semicolon, and three weights for each collation element, all hexadecimal.
// Ideographs have no weights, and are listed in their order.
import { readFileSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";

const source = readFileSync(process.argv[2] ?? "allkeys_CLDR.txt", "utf8");
if (!source.includes(`@version ${process.versions["unicode"]}.`)) {
  throw new Error(`expected the table of Unicode ${process.versions["unicode"]}`);
}
const lines = [...source.matchAll(/^([\dA-F][\dA-F ]*);(.*?)#/gm)].map(
  ([, codePoints, weights]) => `${codePoints!.trim()};${weights!.match(/\w+/g)!.join(" ")}`,
);
const ideographs = Array.from({ length: 0x110000 }, (_, codePoint) => String.fromCodePoint(codePoint))
  .filter((character) => /\p{Ideographic}/u.test(character) && character.normalize("NFD") === character)
  .sort(new Intl.Collator("en").compare)
  .map((character) => character.codePointAt(0)!.toString(16).toUpperCase());
const text = [...ideographs.map((codePoint) => `${codePoint};`), ...lines].join("\n");
writeFileSync(new URL("collation.txt.gz", import.meta.url), gzipSync(text, { level: 9 }));
