package typescript

import (
	"archive/zip"
	"fmt"
	"math"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestLocaleMethods(t *testing.T) {
	// A zone file of the machine must not replace the embedded one.
	zoneDirectory := t.TempDir()
	writeFiles(t, zoneDirectory, map[string]string{"America/Chicago": "TZif" + strings.Repeat("\x00", 35) + "\x01\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00UTC\x00"})
	t.Setenv("ZONEINFO", zoneDirectory)
	const date, chicago = `new Date(1799377200000)`, `timeZone: "America/Chicago"`
	evaluate := newEvaluator(t)
	for expression, expected := range map[string]string{
		date + `.toLocaleDateString("en-CA", {` + chicago + `})`:                         "2027-01-07",
		date + `.toLocaleTimeString("en-US", {` + chicago + `, timeZoneName: "short"})`:  "9:00:00 PM CST",
		date + `.toLocaleString(["sv"], {timeZone: "america/CHICAGO", hour: undefined})`: "2027-01-07 21:00:00",
		date + `.toLocaleString()`:                                                  "1/8/2027, 3:00:00 AM",
		`new Date(0).toLocaleTimeString("en-US", {hour12: false})`:                  "00:00:00",
		`new Date(0).toLocaleTimeString("en-GB", {hour12: true, hourCycle: "h23"})`: "12:00:00 am",
		`new Date(NaN).toLocaleString()`:                                            "Invalid Date",
		`[1805011199999, 1805011200000].map(Intl.DateTimeFormat("en", {` + chicago + `, timeStyle: "long"}).format).join()`:                                      "1:59:59 AM CST,3:00:00 AM CDT",
		`Intl.DateTimeFormat().resolvedOptions().timeZone`:                                                                                                       "UTC",
		`String(new Intl.Collator() instanceof Intl.Collator)`:                                                                                                   "true",
		`(() => { const options = {` + chicago + `}, format = new Intl.DateTimeFormat("en-CA", options); options.timeZone = "UTC"; return format.format(0) })()`: "1969-12-31",
		`(1234.005).toLocaleString("en-US", {style: "currency", currency: "USD"})`:                                                                               "$1,234.01",
		`(-(10n ** 21n) - 1n).toLocaleString()`:                                                                                                                  "-1,000,000,000,000,000,000,001",
		`[1000, null, ` + date + `, "a"].toLocaleString("en-CA", {numberingSystem: "latn"})`:                                                                     "1,000,,2027-01-08, 3:00:00 a.m.,a",
		`new Float64Array([0.5]).toLocaleString("en", {style: "percent"})`:                                                                                       "50%",
		`["b", "Z", "é", "a", "B"].sort((a, b) => a.localeCompare(b)).join("")`:                                                                                  "abBéZ",
		`["T10", "T0a", "T9"].sort(new Intl.Collator("en", {numeric: true}).compare).join()`:                                                                     "T0a,T9,T10",
		`"iß".toLocaleUpperCase("en-US") + "É".toLocaleLowerCase()`:                                                                                              "ISSé",
		`[Date, Number, String, Array].flatMap((type) => Object.keys(type.prototype)).join()`:                                                                    "",
		`Array.from({length: 100}, (_, n) => n.toLocaleString("en", {minimumIntegerDigits: n % 21 + 1, maximumFractionDigits: n % 5})).at(-1)`:                   "0,000,000,000,000,099",
	} {
		assert.Equal(t, evaluation{Value: expected}, evaluate(expression), expression)
	}
}

func TestUnsupportedLocalesAndOptionsFailTheRun(t *testing.T) {
	const format = `new Date(0).toLocaleString`
	evaluate := newEvaluator(t)
	for expression, expected := range map[string]string{
		format + `("de-DE")`:                                                             `locale "de-DE" is not supported; use one of ["en-US" "en-CA" "en-GB" "sv-SE"]`,
		format + `(["fr", "en"])`:                                                        `locale "fr" is not`,
		format + `("en-US-u-ca-buddhist")`:                                               `locale "en-US-u-ca-buddhist" is not`,
		format + `({timeZone: "UTC"})`:                                                   `is not supported; use one of`,
		format + `("en", {timezone: "America/Chicago"})`:                                 `option "timezone" is not supported`,
		format + `("en", {timeZone: "Chicago"})`:                                         `timeZone must be the name of an IANA time zone, such as "America/Chicago", got "Chicago"`,
		format + `("en", {timeZone: "PST"})`:                                             `timeZone must be`,
		format + `("en", {timeZone: "Local"})`:                                           `timeZone must be`,
		format + `("en", {timeZone: ""})`:                                                `timeZone must be`,
		format + `("en", {timeZone: null})`:                                              `got null`,
		format + `("en", Object.create({timeZone: "America/Chicago"}))`:                  `options must be a plain object`,
		format + `("en", {timeZone: "x".repeat(2000)})`:                                  `exceed the limit of 1024 bytes`,
		format + `("en", {month: "narrow"})`:                                             `option month must be one of`,
		format + `("en", {hour12: "false"})`:                                             `option hour12 must be true or false`,
		format + `("en", {year: "numeric", day: "numeric"})`:                             `combination of options is not supported: year:numeric day:numeric`,
		format + `("en", {dateStyle: "short", hour: "numeric"})`:                         `cannot be combined`,
		format + `("en", {fractionalSecondDigits: 3})`:                                   `only with the option second`,
		format + `("en-CA", {timeZone: "Asia/Shanghai", timeZoneName: "short"})`:         `short name of time zone Asia/Shanghai`,
		format + `("en-GB", {timeStyle: "long"})`:                                        `short name of time zone UTC in en-GB`,
		`new Date(0).toLocaleDateString("en", {timeStyle: "short"})`:                     `cannot take the option timeStyle`,
		`new Intl.DateTimeFormat("en", {calendar: "hebrew"})`:                            `option calendar must be`,
		`new Intl.DateTimeFormat().format(NaN)`:                                          `must be a valid date`,
		`(1).toLocaleString("sv-SE")`:                                                    `locale "sv-SE" is not`,
		`(1).toLocaleString("en", {notation: "compact"})`:                                `option "notation" is not`,
		`(1).toLocaleString("en", {style: "currency"})`:                                  `needs the option currency`,
		`(1).toLocaleString("en", {minimumFractionDigits: 3, maximumFractionDigits: 2})`: `maximumFractionDigits must be an integer from 3 to 20`,
		`1n.toLocaleString("en", {style: "currency", currency: "JPY"})`:                  `option currency must be`,
		`(10n ** 1000n).toLocaleString()`:                                                `at most 1000 characters`,
		`new Intl.NumberFormat().format("1/3")`:                                          `must be a decimal number`,
		`[1].toLocaleString("de")`:                                                       `locale "de" is not`,
		`new Uint8Array(1).toLocaleString("de")`:                                         `locale "de" is not`,
		`"a".localeCompare("b", "sv")`:                                                   `locale "sv" is not`,
		`"a".localeCompare("b", "en", {caseFirst: "upper"})`:                             `option "caseFirst" is not`,
		`"a".localeCompare("b".repeat(3 << 20))`:                                         `exceeds the limit of 2097152 bytes`,
		`"i".toLocaleUpperCase("tr")`:                                                    `locale "tr" is not`,
		`"I".toLocaleLowerCase("%s")`:                                                    `locale "%s" is not`,
	} {
		result := evaluate(expression)
		thrown := result.Refusal
		if regexp.MustCompile(`"(Chicago|Local||%s)"|NaN`).MatchString(expression) {
			thrown = result.Error // Node.js throws too, which is how libraries validate such values
		}
		assert.Regexp(t, "^RangeError: ", thrown, expression)
		assert.Contains(t, thrown, expected, expression)
	}
	require.Contains(t, evaluate(`new Intl.DateTimeFormat().format()`).Refusal, "a query cannot use the current time")
}

func TestFormatOfTopLevelCodeWorksInEveryRun(t *testing.T) {
	app := newTestApp(t, `const format = new Intl.DateTimeFormat("en-CA", { timeZone: "America/Chicago" });
		export const test = mutation(() => format.format());`)
	for range 2 {
		require.Equal(t, `"2030-01-01"`, app.requireValue("app:test", "{}"))
	}
}

// drawOptions returns JSON with some of the options, each with one of its values.
func drawOptions(t *rapid.T, options map[string]any, choices ...[]any) string {
	for _, choice := range choices {
		if value := rapid.SampledFrom(choice[1:]).Draw(t, choice[0].(string)); value != nil {
			options[choice[0].(string)] = value
		}
	}
	return encodeJSON(t, options)
}

// Revisions of the IANA database change the future and the time before 1970, so only UTC is drawn with those.
func drawDateExpression(t *rapid.T) string {
	zone := rapid.SampledFrom(strings.Fields(`UTC America/Chicago America/New_York America/Phoenix America/Anchorage Pacific/Honolulu America/Halifax
		America/Indiana/Knox America/Mexico_City America/St_Johns Europe/London Europe/Dublin Africa/Monrovia Asia/Tehran Australia/Lord_Howe Pacific/Apia`)).Draw(t, "zone")
	// Clocks change on the hour or half hour.
	milliseconds := rapid.Int64Range(1, 55*365*48).Draw(t, "halfHours")*1_800_000 + rapid.Int64Range(-1_800_000, 0).Draw(t, "milliseconds")
	if zone == "UTC" && rapid.Bool().Draw(t, "isDistant") {
		milliseconds = rapid.Int64Range(-8.64e15, 8.64e15).Draw(t, "time")
	}
	listNumeric := func(name string) []any { return []any{name, "numeric", "2-digit"} }
	year, day, hour, minute, second := listNumeric("year"), listNumeric("day"), listNumeric("hour"), listNumeric("minute"), listNumeric("second")
	month, weekday := append(listNumeric("month"), "short", "long"), []any{"weekday", nil, "short", "long"}
	choices := rapid.SampledFrom([][][]any{
		{}, {weekday}, {year}, {month}, {weekday, day}, {year, month}, {weekday, month, day}, {weekday, year, month, day},
		{{"era", "short"}, {"year", "numeric"}, listNumeric("month"), day},
	}).Draw(t, "date")
	choices = append(choices, rapid.SampledFrom([][][]any{
		{}, {hour}, {hour, minute}, {hour, minute, second}, {hour, minute, second, {"fractionalSecondDigits", 1, 2, 3}}, {minute}, {minute, second},
	}).Draw(t, "time")...)
	choices = append(choices, []any{"timeZoneName", nil, nil, "short", "shortOffset", "longOffset"})
	if rapid.IntRange(0, 4).Draw(t, "hasStyles") == 4 {
		choices = [][]any{{"dateStyle", nil, "full", "long", "medium", "short"}, {"timeStyle", nil, "long", "medium", "short"}}
	}
	options := drawOptions(t, map[string]any{"timeZone": zone}, append(choices, []any{"hourCycle", nil, "h12", "h23"})...)
	locale := rapid.SampledFrom([]string{"en-US", "en-CA", "en-GB", "sv-SE"}).Draw(t, "locale")
	methods := []string{
		"new Date(%d).toLocaleString(%q, %s)", "new Date(%d).toLocaleDateString(%q, %s)", "new Date(%d).toLocaleTimeString(%q, %s)",
		"new Intl.DateTimeFormat(%[2]q, %[3]s).formatToParts(%[1]d)",
	}
	if locale != "sv-SE" { // V8 takes the k of the literal "kl." for an hour field
		methods = append(methods, "new Intl.DateTimeFormat(%[2]q, %[3]s).resolvedOptions()")
	}
	return fmt.Sprintf(rapid.SampledFrom(methods).Draw(t, "method"), milliseconds, locale, options)
}

var englishLocale = rapid.SampledFrom([]string{"en-US", "en-CA", "en-GB"})

func drawNumberExpression(t *rapid.T) string {
	number := rapid.OneOf(
		rapid.Map(rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64), func(number float64) string { return fmt.Sprint(number) }),
		rapid.StringMatching(`-?(0|[1-9]\d{0,8})\.[0459]{1,4}|-?[1-9]\d{0,30}n|NaN|-?Infinity|-0`),
	).Draw(t, "number")
	options := drawOptions(t, map[string]any{},
		[]any{"style", nil, "decimal", "percent", "currency"}, []any{"currency", "USD", "CAD", "MXN", "EUR", "GBP"}, []any{"useGrouping", nil, true, false},
		[]any{"minimumFractionDigits", nil, 0, 1, 4}, []any{"maximumFractionDigits", nil, 0, 1, 2, 20}, []any{"minimumIntegerDigits", nil, 2, 5})
	return fmt.Sprintf("(%s).toLocaleString(%q, %s)", number, englishLocale.Draw(t, "locale"), options)
}

func drawComparisonExpression(t *rapid.T) string {
	text := rapid.StringMatching(rapid.SampledFrom([]string{`[aAbéEe0019 .-]{0,5}`, `[ -~\x{a0}-\x{17f}\x{301}]{0,4}`}).Draw(t, "alphabet"))
	prefix := text.Draw(t, "prefix")
	options := drawOptions(t, map[string]any{}, []any{"numeric", nil, true, false}, []any{"sensitivity", nil, "base", "accent", "variant"})
	return fmt.Sprintf("%s.localeCompare(%s%s, %q, %s)", encodeJSON(t, prefix+text.Draw(t, "first")), encodeJSON(t, prefix+text.Draw(t, "second")),
		rapid.SampledFrom([]string{"", ".toLocaleUpperCase()", ".toLocaleLowerCase()"}).Draw(t, "mapping"), englishLocale.Draw(t, "locale"), options)
}

func TestTypographicApostropheSortsLikeAPlainOne(t *testing.T) {
	const expression = `["O'Hare", "O’Fallon", "O'Brien"].sort((a, b) => a.localeCompare(b)).join()`
	require.Equal(t, evaluation{Value: "O'Brien,O’Fallon,O'Hare"}, newEvaluator(t)(expression))
}

// drawScriptComparisonExpression normalizes its strings, which Node.js assumes of the order of combining marks.
func drawScriptComparisonExpression(t *rapid.T) string {
	text := rapid.StringMatching(rapid.SampledFrom([]string{
		`[aAlL·'"\x{2010}-\x{2027}]`, `[\x{370}-\x{52f}\x{306}\x{323}]`, `[\x{600}-\x{6ff}1]`, `[\x{900}-\x{fff}]`, `[\x{2e80}-\x{33ff}]`,
		`[\x{3400}-\x{9fff}\x{ac00}-\x{d7a3}\x{20000}-\x{2a6df}]`, `[\x{1f300}-\x{1faff}\x{200d}\x{fe0f}]`, `[\pL\pN\pP\pS]`,
	}).Draw(t, "alphabet") + "{1,3}")
	options := drawOptions(t, map[string]any{}, []any{"numeric", nil, true}, []any{"sensitivity", nil, "base", "accent"})
	return fmt.Sprintf(`%s.normalize("NFD").localeCompare(%s.normalize("NFD"), "en", %s)`,
		encodeJSON(t, text.Draw(t, "first")), encodeJSON(t, text.Draw(t, "second")), options)
}

func TestLocaleMethodsMatchNode(t *testing.T) {
	evaluateInNode, evaluate := startNode(t), newEvaluator(t)
	for name, drawExpression := range map[string]func(*rapid.T) string{
		"dates": drawDateExpression, "numbers": drawNumberExpression, "comparisons": drawComparisonExpression,
		"scripts": drawScriptComparisonExpression,
	} {
		t.Run(name, func(t *testing.T) {
			expressionsPerCheck := 30
			if name == "scripts" {
				expressionsPerCheck = 5
			}
			comparedCount, refusedCount := 0, 0
			rapid.Check(t, func(t *rapid.T) {
				for range expressionsPerCheck {
					expression := drawExpression(t)
					if actual := evaluate(expression); strings.HasPrefix(actual.Refusal, "RangeError: ") {
						refusedCount++
					} else {
						require.Equal(t, evaluateInNode(expression), actual, expression)
						comparedCount++
					}
				}
			})
			require.Greater(t, comparedCount, 2*refusedCount)
		})
	}
}

// BenchmarkLocaleMethods makes 1,000 calls in each run.
func BenchmarkLocaleMethods(b *testing.B) {
	const options = `"en-US", { timeZone: "America/Chicago" }`
	for _, call := range []struct{ name, expression string }{
		{"toLocaleString", `new Date(n * 1e9).toLocaleString(` + options + `)`},
		{"format", `format.format(n * 1e9)`},
		{"formatToParts", `format.formatToParts(n * 1e9)`},
		{"currency", `(n * 1.37).toLocaleString("en-US", { style: "currency", currency: "USD" })`},
		{"localeCompare", `"Chicago 12".localeCompare("Chicago " + n)`},
		{"numericCompare", `"Chicago 12".localeCompare("Chicago " + n, "en", { numeric: true })`},
	} {
		b.Run(call.name, func(b *testing.B) {
			app := newTestApp(b, `const format = new Intl.DateTimeFormat(`+options+`);
				export const test = query(() => { for (let n = 0; n < 1000; n++) `+call.expression+`; });`)
			for b.Loop() {
				app.requireValue("app:test", "{}")
			}
		})
	}
}

// Local mean time, in 1800, differs between any two zones that do not share their history.
func TestEveryTimeZoneMatchesNode(t *testing.T) {
	evaluateInNode, evaluate := startNode(t), newEvaluator(t)
	archive, err := zip.OpenReader("locale/zoneinfo.zip")
	require.NoError(t, err)
	defer archive.Close()
	for _, file := range archive.File {
		if file.Name == "Factory" {
			continue
		}
		expression := fmt.Sprintf(`[1800, 1916, 1930, 1945, 1960, 1969].map((year) => Date.UTC(year, 6, 1))
			.map(new Intl.DateTimeFormat("en-GB", { timeZone: %q, dateStyle: "short", timeStyle: "medium" }).format)`, file.Name)
		expected := evaluateInNode(expression)
		require.Empty(t, expected.Error)
		assert.Equal(t, expected, evaluate(expression), file.Name)

		expression = fmt.Sprintf(`Array.from({ length: 130 }, (_, index) => Date.UTC(1968, 6 * index, 15))
			.map(new Intl.DateTimeFormat("en-US", { timeZone: %q, timeZoneName: "short" }).format)`, file.Name)
		if actual := evaluate(expression); !strings.Contains(actual.Refusal, "short name of time zone") {
			assert.Equal(t, evaluateInNode(expression), actual, file.Name)
		}
	}
}
