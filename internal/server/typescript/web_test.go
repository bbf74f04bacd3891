package typescript

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// wrapStatements returns an expression for the result of statements, or the name of their error. Messages differ between engines.
func wrapStatements(statements string) string {
	return `(() => { try { ` + statements + ` } catch (error) { return "threw " + error.name; } })()`
}

func TestWebGlobalsMatchNode(t *testing.T) {
	evaluateInNode, evaluate := startNode(t), newEvaluator(t)
	for _, statements := range []string{
		`const url = new URL("https://a.example/?b=1&a=2"), parameters = url.searchParams;
			parameters.append("c", "é ~"); parameters.sort(); const sorted = url.href;
			url.search = "??d"; const keys = [...parameters.keys()]; parameters.delete("?d");
			return [sorted, keys, url, parameters === url.searchParams, URL.name, {}.toString.call(url), URL.canParse("a"), URL.canParse("a", url)];`,
		`try { new URL("a"); } catch (error) { return [error instanceof TypeError, error.code, error.message]; }`,
		`return [{ a: 1, b: null }, [["a", 1], ["a", 2]], new Map([[1, 2]]), new URLSearchParams("a=b"), undefined].map((from) => String(new URLSearchParams(from)));`,
		`return new URLSearchParams([["a"]]);`,
		`return ["blob:https://é_a/", "https://%C3%A9_a", "https://é%2Fa", "https://é%25", "https://é%", "https://é%ff", "https://é%3A1"].map((url) => URL.canParse(url) && new URL(url).origin);`,
		`return [...new URLSearchParams("%EF%BB%BFa=%2B+%00%4&%F0%9F%98%80=%zz%&é=😀+%41&c=%F0%9F%41%ed%a0%80")];`,
		`const seen = []; new URLSearchParams("a=1&b").forEach((value, name) => seen.push(name, value)); return seen;`,
		`try { atob("*"); } catch (error) { return [error instanceof DOMException, error instanceof Error, error.name, error.code]; }`,
		`return [0, 1, 2, 3, 5, 6, 7, 10].map((size) => { const bytes = new Uint8Array(size); return [new TextEncoder().encodeInto("aé😀\ud800", bytes), ...bytes]; });`,
		`const shared = { date: new Date(1), pattern: /a/gi }, source = { shared, list: [shared, , -0], map: new Map([[shared, new Set([1n])]]), get computed() { return 1; } };
			source.self = source;
			const copy = structuredClone(source);
			return [copy.self === copy, copy.shared !== shared, copy.list[0] === copy.shared, 1 in copy.list, copy.map.get(copy.shared).has(1n),
				copy.shared.date.getTime(), String(copy.shared.pattern), Object.getOwnPropertyDescriptor(copy, "computed")];`,
		`const bytes = Uint8Array.of(1, 2, 3, 4), [part, view] = structuredClone([bytes.subarray(1, 3), new DataView(bytes.buffer, 2)]);
			return [...part, part.buffer === view.buffer, part.buffer !== bytes.buffer, view.getUint16(0)];`,
		`const copy = structuredClone(Object.assign(new RangeError("a", { cause: [1] }), { extra: 1 })); return [copy instanceof RangeError, copy.message, copy.cause, "extra" in copy];`,
		`const copy = structuredClone([new (class Point { x = 1; })(), new String("a"), JSON.parse('{"__proto__":1}')]); return [copy, copy.map((part) => part.constructor.name)];`,
		`structuredClone({ run() {} });`, `structuredClone(Symbol());`, `structuredClone(new WeakMap());`, `structuredClone(Promise.resolve());`,
		`const target = {}; Error.captureStackTrace(target); return [typeof target.stack, Object.keys(target)];`,
		`queueMicrotask(1);`,
	} {
		expression := wrapStatements(statements)
		assert.Equal(t, evaluateInNode(expression), evaluate(expression), statements)
	}
}

func drawText(t *rapid.T, maxCount int, fragments ...string) string {
	return `"` + strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, maxCount).Draw(t, "fragments"), "") + `"`
}

func drawURL(t *rapid.T) string {
	return strings.Join([]string{
		drawText(t, 1, "https://", "HTTP://", " ws:", "file://", "mailto:", "app://", "//", "/", "blob:https://", "1:"),
		drawText(t, 1, "ann@", "ann:p%40ß@", ":@"),
		drawText(t, 1, "a.example", "Bücher.example", "xn--bcher-kva.example", "a_b.example", "-a.example", "r3---sn.example", "例え.テスト", "faß.example",
			"😀.example", "192.0.2.1", "0xC0.0.513", "1.2.3.999", "[2001:DB8:0::1]", "[1", "a b", "a..b", "%61.example", "a.example."),
		drawText(t, 1, ":80", ":443", ":8080", ":", ":65536", ":a"),
		drawText(t, 4, "/", "/a", "/b/../", "/./c", "/é", "/a b", "/%zz", "/{a}", `\\d`, "/a;b=c", "/[a]"),
		drawText(t, 3, "?", "?a=1", "&b='é'", "#", "#a b", `?\"<`),
	}, "+")
}

func TestGeneratedUsesOfWebGlobalsMatchNode(t *testing.T) {
	const listComponents = `return [url.href, url.origin, url.protocol, url.username, url.password, url.host, url.hostname, url.port, url.pathname, url.search, url.hash];`
	evaluateInNode, evaluate := startNode(t), newEvaluator(t)
	for name, drawStatements := range map[string]func(*rapid.T) string{
		"URL": func(t *rapid.T) string {
			base := rapid.SampledFrom([]string{"undefined", `"https://u@base.example:1/a/b?c#d"`, `"invalid"`}).Draw(t, "base")
			return fmt.Sprintf(`const url = new URL(%s, %s);`, drawURL(t), base) + listComponents
		},
		"URL setters": func(t *rapid.T) string {
			name := rapid.SampledFrom(strings.Fields("href protocol username password host hostname port pathname search hash")).Draw(t, "name")
			value := drawText(t, 3, "http", "b.example", ":", "443", "81", "/", "?", "#", "é", " ", "@", "%")
			if name == "port" {
				value = `"8" + ` + value // Node.js 20 deviates from the standard for a port that starts with a letter
			}
			return fmt.Sprintf(`const url = new URL("https://u:p@a.example:1/a?b#c"); url.%s = %s;`, name, value) + listComponents
		},
		"URLSearchParams": func(t *rapid.T) string {
			method := rapid.SampledFrom(strings.Fields("append delete get getAll has set sort")).Draw(t, "method")
			return fmt.Sprintf(`const parameters = new URLSearchParams(%s); return [parameters.%s(%s, %s || undefined), [...parameters], parameters.size, String(parameters)];`,
				drawText(t, 12, "?", "a", "b", "=", "&", "&a=", "+", "%", "%20", "%C3", "%A9", "%ff", "~!*'()"), method, drawText(t, 1, "a", "b", "é"), drawText(t, 1, "a", `\ud800`))
		},
		"atob": func(t *rapid.T) string {
			return `return atob(` + drawText(t, 6, "QUJD", "QQ", "/+8", "R", "=", "==", " ", `\n`, "-", "é") + `);`
		},
		"btoa": func(t *rapid.T) string { return `return btoa(` + drawText(t, 5, "a", "ÿ", `\0`, `\x80`, "Ā") + `);` },
		"TextEncoder": func(t *rapid.T) string {
			return `return [...new TextEncoder().encode(` + drawText(t, 5, "a", "é", "€", "😀", `\ud83d`, `\ude00`, `\0`) + `)];`
		},
		"TextDecoder": func(t *rapid.T) string {
			chunk := rapid.SliceOfN(rapid.SampledFrom([]string{"0x61", "0xef,0xbb,0xbf", "0xc3", "0xa9", "0xf0,0x9f", "0x98,0x80", "0xff", "0xed,0xa0"}), 0, 4)
			return fmt.Sprintf(`const decoder = new TextDecoder("UTF8", { fatal: %t, ignoreBOM: %t });
				return decoder.decode(Uint8Array.of(%s), { stream: %t }) + decoder.decode(Uint8Array.of(%s).buffer);`,
				rapid.Bool().Draw(t, "fatal"), rapid.Bool().Draw(t, "ignoreBOM"),
				strings.Join(chunk.Draw(t, "first"), ","), rapid.Bool().Draw(t, "stream"), strings.Join(chunk.Draw(t, "second"), ","))
		},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			for range 5 {
				expression := wrapStatements(drawStatements(t))
				require.Equal(t, evaluateInNode(expression), evaluate(expression), expression)
			}
		}))
	}
}

func TestLoadingAWebGlobalRunsNoJobsAndLastsOneRun(t *testing.T) {
	app := newTestApp(t, `const encoder = new TextEncoder();
		export const run = query(async () => {
			const events = [];
			queueMicrotask(() => events.push("job"));
			events.push(URL.leak ?? "new", encoder.encode("é").length);
			URL.leak = "old";
			await 0;
			return events;
		});`)
	for range 2 {
		require.Equal(t, `["new",2,"job"]`, app.requireValue("app:run", "{}"))
	}
}

func TestWebGlobalsReuseTheMemoryOfTheirResults(t *testing.T) {
	limits := defaultLimits
	limits.MemoryBytes = 2 << 20
	app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + `export const run = query(() => {
		let text = "é".repeat(5000);
		for (let n = 0; n < 300; n++) text = new TextDecoder().decode(new TextEncoder().encode(atob(btoa(text))));
		return text.length;
	});`}), limits)
	require.NoError(t, err)
	require.Equal(t, "5000", app.requireValue("app:run", "{}"))
}
