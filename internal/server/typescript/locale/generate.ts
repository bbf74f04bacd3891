// Writes calendars.json: the names and patterns that this Node.js has for every supported set of date options.
// A combination that is not listed here throws in a function. Run it with "go generate".
import { writeFileSync } from "node:fs";

type Options = Record<string, string | undefined>;
type Choices = Record<string, (string | undefined)[]>;

const LOCALES = ["en-US", "en-CA", "en-GB", "sv-SE"];
/** Every field but the year has one digit, which shows whether a pattern pads it. */
const PROBE_TIME = Date.UTC(2027, 0, 7, 9, 4, 5);

const numeric = ["numeric", "2-digit"];
const text = ["short", "long"];
const month = [...numeric, ...text];
const weekday = [undefined, ...text];
const hourCycle = ["h12", "h23"];
const zoneNames = ["short", "shortOffset", "longOffset"];
const styles = ["full", "long", "medium", "short"];

// The fields are in the order of dateFields and timeFields in datetime.go.
const dateChoices: Choices[] = [
  { weekday: text },
  { year: numeric },
  { month },
  { weekday, day: numeric },
  { year: numeric, month },
  { weekday, month, day: numeric },
  { weekday, year: numeric, month, day: numeric },
  { era: ["short"], year: ["numeric"], month: numeric, day: numeric },
  { dateStyle: styles },
];
const timeChoices: Choices[] = [
  { minute: numeric },
  { second: numeric },
  { minute: numeric, second: numeric },
  { weekday: text, timeZoneName: zoneNames },
  { weekday, hour: numeric, minute: [undefined, ...numeric], timeZoneName: [undefined, ...zoneNames], hourCycle },
  { weekday: text, hour: numeric, minute: numeric, second: numeric, hourCycle },
  { hour: numeric, minute: numeric, second: numeric, timeZoneName: [undefined, ...zoneNames], hourCycle },
  { timeStyle: ["long", "medium", "short"], hourCycle },
];

function listCombinations(choices: Choices): Options[] {
  return Object.entries(choices).reduce<Options[]>(
    (partial, [name, values]) =>
      partial.flatMap((base) => values.map((value) => (value ? { ...base, [name]: value } : base))),
    [{}],
  );
}

function formatParts(locale: string, options: Options, time = PROBE_TIME) {
  const parts = new Intl.DateTimeFormat(locale, { timeZone: "UTC", ...options }).formatToParts(time);
  return parts.map(({ type, value }) => ({ type, value: value.replaceAll("\u202f", " ") })); // as format() does
}

function findPart(locale: string, options: Options, type: string, time = PROBE_TIME): string | undefined {
  return formatParts(locale, options, time).find((part) => part.type === type)?.value;
}

function getPattern(locale: string, options: Options): string {
  const fields = formatParts(locale, options).map(({ type, value }) => {
    if (type === "literal") return value;
    if (/^\d+$/.test(value)) return `{${type}:${value.length === 2 ? "2-digit" : "numeric"}}`;
    if (type !== "month" && type !== "weekday") return `{${type}}`;
    return `{${type}:${value === findPart(locale, { [type]: "long" }, type) ? "long" : "short"}}`;
  });
  return fields.join("");
}

function describeCalendar(locale: string) {
  const listNames = (options: Options, type: string, times: number[]) =>
    times.map((time) => findPart(locale, options, type, time));
  const listTimes = (length: number, getTime: (index: number) => number) =>
    Array.from({ length }, (_, index) => getTime(index));
  const months = listTimes(12, (index) => Date.UTC(2027, index, 7));
  const weekdays = listTimes(7, (index) => Date.UTC(2027, 0, 3 + index)); // from Sunday
  const getSeparator = (dateStyle: string) =>
    getPattern(locale, { dateStyle, timeStyle: "short" })
      .replace(getPattern(locale, { dateStyle }), "")
      .replace(getPattern(locale, { timeStyle: "short" }), "");
  return {
    hourCycle: new Intl.DateTimeFormat(locale, { hour: "numeric" }).resolvedOptions().hourCycle,
    decimalSeparator: (0.5).toLocaleString(locale)[1],
    minusSign: findPart(locale, { timeZone: "Etc/GMT+6", timeZoneName: "shortOffset" }, "timeZoneName")?.[3],
    separators: Object.fromEntries(styles.map((style) => [style, getSeparator(style)])),
    names: {
      ...Object.fromEntries(
        text.map((width) => [`month:${width}`, listNames({ month: width, day: "numeric" }, "month", months)]),
      ),
      ...Object.fromEntries(
        text.map((width) => [`weekday:${width}`, listNames({ weekday: width }, "weekday", weekdays)]),
      ),
      dayPeriod: listNames({ hour: "numeric", hourCycle: "h12" }, "dayPeriod", [0, Date.UTC(2027, 0, 1, 13)]),
      era: listNames({ era: "short" }, "era", [Date.UTC(-1, 0), 0]),
    },
  };
}

/** Maps a set of options to its pattern in each of LOCALES. */
const patterns = [...dateChoices, ...timeChoices].flatMap(listCombinations).map((options) => {
  const key = Object.entries(options).map(([name, value]) => `${name}:${value}`);
  return `${JSON.stringify(key.join(" "))}: ${JSON.stringify(LOCALES.map((locale) => getPattern(locale, options)))}`;
});
const calendars = LOCALES.map((locale) => JSON.stringify({ locale, ...describeCalendar(locale) }));
writeFileSync(
  new URL("calendars.json", import.meta.url),
  `{"cldr": "${process.versions["cldr"]}",\n"calendars": [\n${calendars.join(",\n")}\n],\n"patterns": {\n${patterns.join(",\n")}\n}}\n`,
);
