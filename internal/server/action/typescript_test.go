package action_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/servertest"
)

// nodeDriver follows testdata/web.js. It makes keys, with a signature of Node.js, and prints them with the results.
const nodeDriver = `
import { generateKeyPairSync, sign } from "node:crypto";
const keys = {}, results = {};
for (const [name, type] of Object.entries({ rsa: "rsa", ecdsa: "ec", ed25519: "ed25519" })) {
	const { publicKey, privateKey } = generateKeyPairSync(type, { modulusLength: 2048, namedCurve: "P-256" });
	keys[name] = {
		private: privateKey.export({ type: "pkcs8", format: "der" }).toString("base64"),
		public: publicKey.export({ type: "spki", format: "der" }).toString("base64"),
		signature: sign(type === "ed25519" ? null : "sha256", encode("message"), { key: privateKey, dsaEncoding: "ieee-p1363" }).toString("base64"),
	};
}
for (const name in cases) results[name] = await cases[name](%q, keys);
console.log(JSON.stringify({ keys, results }));`

func startEchoService(t *testing.T) string {
	routes := http.NewServeMux()
	routes.HandleFunc("/echo", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.Header().Set("Echo", strings.Join([]string{request.Method, request.Header.Get("Echo"), request.Header.Get("Content-Type")}, ","))
		_, _ = writer.Write(body)
	})
	routes.Handle("/redirect", http.RedirectHandler("/echo", http.StatusTemporaryRedirect))
	routes.HandleFunc("/cut", func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Content-Length", "1") })
	routes.HandleFunc("/hang", func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	listener := httptest.NewServer(routes)
	t.Cleanup(listener.Close)
	return listener.URL
}

func TestWebAPIsMatchNode(t *testing.T) {
	t.Parallel()
	url := startEchoService(t)
	source, err := os.ReadFile("testdata/web.js")
	require.NoError(t, err)
	node := exec.Command("node", "--input-type=module")
	node.Stdin, node.Stderr = strings.NewReader(string(source)+fmt.Sprintf(nodeDriver, url)), t.Output()
	output, err := node.Output()
	require.NoError(t, err)
	var expected struct {
		Keys    any
		Results map[string]json.RawMessage
	}
	require.NoError(t, json.Unmarshal(output, &expected))
	require.Len(t, expected.Results, 7)

	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("web", string(source)+`
		export const run = action({ args: { name: v.string(), url: v.string(), keys: v.any() }, handler: (_, { name, url, keys }) => cases[name](url, keys) });`))
	for range 2 { // the second run reuses a VM
		for name, result := range expected.Results {
			f.requireAction(f.admin, "web:run", object{"name": name, "url": url, "keys": expected.Keys}, string(result))
		}
	}
}

func TestMistakesInTypeScriptActions(t *testing.T) {
	t.Parallel()
	f, url := startServer(t, servertest.NewConfig()), startEchoService(t)
	handlers := map[string]string{
		`ctx.db.get("a", 1)`:    "an action has no ctx.db",
		`new Promise(() => {})`: "awaited a promise that never settles",
		`new Promise(() => setTimeout(() => { throw new ApplicationError("in a timer") }))`: "in a timer",
		`ctx.runQuery("app:missing")`:                                `cannot run app:missing: function "app:missing" does not exist`,
		`ctx.runMutation()`:                                          "runMutation takes a string",
		`ctx.runMutation("app:write", { secret: 1 })`:                "the action passed invalid args to app:write",
		`ctx.runMutation("app:write", {}, { retries: 1 })`:           `does not support the option "retries"`,
		`ctx.runAction("app:recurse")`:                               "nested deeper than the limit of 8",
		`ctx.runQuery("app:fetches")`:                                "fetch is not supported in queries",
		`new Response("a").body.pipeTo()`:                            "pipeTo() is not supported",
		`new FormData()`:                                             "FormData is not supported",
		`crypto.subtle.generateKey()`:                                "generateKey() is not supported",
		`crypto.subtle.digest("MD5", new Uint8Array())`:              `the hash "MD5" is not supported`,
		`(process.env.A = "1")`:                                      "process.env cannot be changed",
		`fetch(url, { method: "PUT", body: new ArrayBuffer(17e6) })`: "the request body has 17000000 bytes",
	}
	source := fmt.Sprintf(`const url = %q;
		export const write = mutation((ctx) => ctx.scheduler.runAfter(1e9, "app:recurse"));
		export const fetches = query(() => fetch(url));
		export const recurse = action((ctx) => ctx.runAction("app:recurse"));
		export const forgets = action((ctx) => { ctx.runMutation("app:write"); fetch(url + "/hang"); setTimeout(() => {}, 1e9); return { ...process.env } });
		export const run = action({ args: { text: v.string() }, handler: (ctx, { text }) => ({`, url)
	for text := range handlers {
		source += fmt.Sprintf("%q: () => %s,\n", text, text)
	}
	require.NoError(t, f.deployModule("app", source+"})[text]() });"))
	for text, expected := range handlers {
		_, err := f.admin.RunAction(t.Context(), "app:run", object{"text": text})
		require.ErrorContains(t, err, expected, text)
	}
	f.setVariable("A", "1")
	f.requireAction(f.admin, "app:forgets", nil, `{"A": "1"}`)
	require.Len(t, f.listJobs(), 1, "a mutation without an await commits")
	require.Contains(t, f.log.String(), "is an await missing?")
	require.Contains(t, f.requireFailure(f.admin, "app:run", object{"text": `ctx.runQuery("app:missing")`}, errorcode.FunctionError).Detail, "app.ts:")
}

func TestDeclarationsOfActions(t *testing.T) {
	t.Parallel()
	f := startServer(t, servertest.NewConfig())
	const route = `const http = httpRouter(), handler = httpAction(() => new Response()); export default http;`
	for _, test := range [][3]string{
		{"app", `const key = process.env.KEY; export const a = action(() => key)`, "top-level code cannot read process.env.KEY"},
		{"app", `const headers = new Headers(); export const a = query(() => [...headers])`, "Headers is not supported in queries"},
		{"app", `await fetch("http://a.invalid"); export const a = action(() => 1)`, "fetch is not supported in top-level code"},
		{"app", `export const a = mutation({ retry: {}, handler() {} })`, "only an action can have"},
		{"app", `export const a = action({ retry: { attempts: 1 }, handler() {} })`, "must be positive integers"},
		{"app", `export const a = action({ timeoutMs: 1e9, handler() {} })`, "at most 1h0m0s"},
		{"app", `export const a = query({ rateLimit: { count: 1, periodMs: 1 }, handler() {} })`, "only a public mutation or action"},
		{"app", `export const a = action({ rateLimit: { count: 1 }, handler() {} })`, "a rate limit needs a period"},
		{"app", `export const a = action({ rateLimit: { count: 1.5, periodMs: 1 }, handler() {} })`, "two positive integers"},
		{"app", route + `http.route({ method: "GET", path: "/a", handler })`, "only the router of http.ts is served"},
		{"http", route + `for (const _ of [1, 2]) http.route({ method: "GET", path: "/a", handler })`, "the route GET /a is declared twice"},
		{"http", route + `http.route({ method: "GET", pathPrefix: "/a", handler })`, `must end with "/"`},
		{"http", route + `http.route({ method: "get", path: "/a", handler })`, "the method of a route must be"},
	} {
		require.ErrorContains(t, f.deployModule(test[0], test[1]), test[2])
	}
	require.NoError(t, f.deployModule("app", `const headers = new Headers({ mode: process.env.NODE_ENV }); export const a = action(() => [...headers, typeof process])`))
	f.requireAction(f.admin, "app:a", nil, `[["mode", "production"], "object"]`)
}
