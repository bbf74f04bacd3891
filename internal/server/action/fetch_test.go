package action_test

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/server/servertest"
)

// fetchPrelude precedes the expressions of the table, in which url and otherUrl are two origins of a service.
const fetchPrelude = `
	const describeError = (error) => [error.name, error.message, error.cause instanceof Error, /^(ECONN|UND_ERR_SOCKET)/.exec(error.cause?.code)?.[0]];
	const send = (target, init) => fetch(target, init).then(async (response) => [
		response.status, response.redirected, response.url, response.headers.get("Note"), response.body === null, await response.text().catch(describeError),
	], describeError);
	const redirect = (status, location) => url + "/redirect?" + new URLSearchParams({ status, location });
	const raw = (response) => url + "/raw?" + new URLSearchParams({ response });
	async function* refillBuffer() {
		const buffer = new Uint8Array(1);
		for (const code of [97, 98, 99]) yield buffer.fill(code);
	}
	const { signal } = new AbortController();
	const credentials = { headers: { Authorization: "a", Cookie: "c=1", Note: "kept" } };`

func listFetchExpressions() []string {
	expressions := []string{
		`send(url + "/users/auth0|17/" + encodeURIComponent("../a b") + "?q=a|b%2F{}#fragment")`,
		`send(url + "/a%2Fb/100%/[c]")`,
		`send(url + "//a%2Fb")`,
		`send(redirect(307, "/a b?city=Des Moines#fragment"))`,
		`send(redirect(302, "100%/a%2Fb|c"))`,
		`send(redirect(302, "ftp://127.0.0.1/"))`,
		`send(redirect(302, "http://["))`,
		`send(redirect(302, "/a"), { redirect: "manual" })`,
		`send(redirect(302, "/a"), { redirect: "error" })`,
		`send(url + "/redirect?status=302")`,
		`send(redirect(302, "/a"), credentials)`,
		`send(redirect(302, otherUrl), credentials)`,
		`send(redirect(302, redirect(302, url).replace(url, otherUrl)), credentials)`,
		`send(url, { headers: [["Note", "Zürich"], ["Cookie", "a=1"], ["Cookie", "b=2"]] })`,
		`send(url, { method: "PUT", body: new Blob(["a"], { type: "text/csv" }) })`,
		`send(url, { method: "PUT", body: ReadableStream.from([Uint8Array.of(97), Uint8Array.of(98)]), duplex: "half" })`,
		`send(url, { method: "PUT", body: (async function* () { yield Uint8Array.of(97); })(), duplex: "half" })`,
		`send(url, { method: "PUT", body: refillBuffer(), duplex: "half" })`,
		`fetch(url).then(async (response) => (response.body, (await response.clone().body.getReader().read()).value.fill(88), response.text()))`,
		`fetch(url, { signal }).then((response) => Promise.all([response.clone().text(), new Response(response.body).text()]))`,
		`send(raw("HTTP/1.1 201 Created\r\nContent-Length: 2\r\n\r\na"), { signal })`,
		`send(url + "/coded?gzip", { signal })`,
		`send(url + "/coded?gzip", { signal, method: "HEAD" })`,
		`send(url + "/padded")`,
		`fetch(url, { method: "TRACE" }).catch((error) => error.name)`,
		`send(url + "/coded?gzip", { headers: { Range: "bytes=0-" } })`,
		`send(url + "/coded?gzip", { method: "HEAD" })`,
		`send(raw("HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"))`,
		`send(raw("HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 11\r\nConnection: close\r\n\r\nnot so gzip"))`,
		`send(raw("HTTP/1.1 201 Created\r\nContent-Length: 2\r\n\r\na"))`,
		`send(raw("HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n"))`,
		`send(raw(""))`,
		`send(closedUrl)`,
	}
	for _, status := range []int{301, 302, 303, 307, 308} {
		for _, method := range []string{"POST", "PUT", "PATCH", "DELETE"} {
			expressions = append(expressions, fmt.Sprintf(`send(redirect(%d, "/a"), { method: %q, body: "load" })`, status, method))
		}
		expressions = append(expressions, fmt.Sprintf(`send(redirect(%d, "/a"), { method: "HEAD" })`, status))
	}
	for _, codings := range []string{"gzip", "X-GZIP", "deflate", "raw-deflate", "br", "gzip,br", "identity", "utf-8"} {
		expressions = append(expressions, fmt.Sprintf(`send(url + "/coded?%s")`, codings))
	}
	return expressions
}

func encodeContent(content []byte, coding string) []byte {
	var encoded bytes.Buffer
	var encoder io.WriteCloser
	switch strings.ToLower(coding) {
	case "gzip", "x-gzip":
		encoder = gzip.NewWriter(&encoded)
	case "deflate":
		encoder = zlib.NewWriter(&encoded)
	case "raw-deflate":
		encoder, _ = flate.NewWriter(&encoded, flate.BestSpeed)
	case "br":
		encoder = brotli.NewWriter(&encoded)
	case "zstd":
		encoder, _ = zstd.NewWriter(&encoded)
	default:
		return content
	}
	_, _ = encoder.Write(content)
	_ = encoder.Close()
	return encoded.Bytes()
}

// serveFetchRequest describes the request in its response, unless the path selects another answer.
func serveFetchRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	parameters := request.URL.Query()
	switch request.URL.Path {
	case "/redirect":
		status, _ := strconv.Atoi(parameters.Get("status"))
		writer.Header()["Location"] = parameters["location"]
		writer.WriteHeader(status)
	case "/coded":
		content := []byte("Dock 4 closes at 18:00")
		for coding := range strings.SplitSeq(request.URL.RawQuery, ",") {
			content = encodeContent(content, coding)
		}
		writer.Header().Set("Content-Encoding", strings.TrimPrefix(request.URL.RawQuery, "raw-"))
		_, _ = writer.Write(content)
	case "/padded":
		writer.Header().Set("Content-Encoding", "gzip")
		_, _ = writer.Write(slices.Concat(encodeContent([]byte("a"), "gzip"), encodeContent([]byte("b"), "gzip"), make([]byte, 16)))
	case "/raw":
		socket, _, _ := http.NewResponseController(writer).Hijack()
		_, _ = io.WriteString(socket, parameters.Get("response"))
		_ = socket.Close()
	default:
		header := request.Header
		writer.Header()["Note"] = header["Note"]
		fmt.Fprintf(writer, "%s %s %q %+q", request.Method, request.RequestURI, body,
			[][]string{header["Accept"], header["Authorization"], header["Content-Type"], header["Cookie"], header["Note"]})
	}
}

func startService(t *testing.T, handler http.HandlerFunc) string {
	service := httptest.NewServer(handler)
	t.Cleanup(service.Close)
	return service.URL
}

// reserveClosedPort returns the URL of a port that refuses connections, and that no other test can listen on.
func reserveClosedPort(t *testing.T) string {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	return fmt.Sprintf("http://127.0.0.1:%d", address.(*unix.SockaddrInet4).Port)
}

func TestFetchMatchesNode(t *testing.T) {
	t.Parallel()
	expressions := listFetchExpressions()
	source := fmt.Sprintf(`const url = %q, otherUrl = %q, closedUrl = %q; %s
		async function evaluateAll() {
			const results = [];
			for (const evaluate of [() => %s]) results.push(await evaluate());
			return results;
		}`, startService(t, serveFetchRequest), startService(t, serveFetchRequest), reserveClosedPort(t), fetchPrelude, strings.Join(expressions, ",\n() => "))
	node := exec.CommandContext(t.Context(), "node", "--input-type=module")
	node.Stdin, node.Stderr = strings.NewReader(source+"console.log(JSON.stringify(await evaluateAll()));"), t.Output()
	output, err := node.Output()
	require.NoError(t, err)
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", source+"export const run = action(evaluateAll);"))
	result, err := f.admin.RunAction(t.Context(), "app:run", nil)
	require.NoError(t, err, f.log)
	var expected, actual []json.RawMessage
	require.NoError(t, json.Unmarshal(output, &expected))
	require.NoError(t, json.Unmarshal(result, &actual))
	for index, expression := range expressions {
		assert.JSONEq(t, string(expected[index]), string(actual[index]), expression)
	}
}

// The versions of Node.js differ from each other in these cases, or refuse them.
func TestFetchBeyondNode(t *testing.T) {
	t.Parallel()
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", fmt.Sprintf(`const url = %q; %s
		export const run = action(async () => [
			(await send(url + "/coded?zstd")).at(-1),
			(await fetch(url + "/coded?gzip")).headers.has("Content-Encoding"),
			(await send(raw("HTTP/1.1 200 OK\r\nNote : a\r\nNo name: b\r\nConnection: close\r\n\r\n")))[3],
			(await send(redirect(302, "/é"))).at(-1).split(" ")[1],
			(await send(url.replace("//", "//ann:p%%40ss@"))).at(-1).includes("Basic " + btoa("ann:p@ss")),
		]);`, startService(t, serveFetchRequest), fetchPrelude)))
	f.requireAction(f.admin, "app:run", nil, `["Dock 4 closes at 18:00", false, "a", "/%C3%A9", true]`)
}

func TestFetchWithASignalResolvesBeforeTheBodyArrives(t *testing.T) {
	t.Parallel()
	released := make(chan struct{}, 1)
	url := startService(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/release" {
			released <- struct{}{}
			return
		}
		writer.Header().Set("Content-Encoding", "gzip")
		_ = http.NewResponseController(writer).Flush()
		if request.URL.Path == "/endless" {
			<-request.Context().Done()
			return
		}
		select {
		case <-released:
			_, _ = writer.Write(encodeContent([]byte("paid"), "gzip"))
		case <-request.Context().Done():
		}
	})
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", fmt.Sprintf(`const url = %q;
		export const run = action(async () => {
			const controller = new AbortController(), { signal } = controller;
			const slow = await fetch(url, { signal });
			await fetch(url + "/release");
			const text = await slow.text();
			const aborted = await fetch(url + "/endless", { signal });
			await fetch(url + "/endless", { signal });
			controller.abort();
			return [text, await aborted.text().catch((error) => error.name)];
		});`, url)))
	f.requireAction(f.admin, "app:run", nil, `["paid", "AbortError"]`)
	require.NotContains(t, f.log.String(), "is an await missing")
}

func TestAnsweredFetchWithASignalOutlastsItsHandler(t *testing.T) {
	t.Parallel()
	disconnectErr := make(chan error, 1)
	url := startService(t, func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-time.After(200 * time.Millisecond):
		case <-request.Context().Done():
		}
		disconnectErr <- request.Context().Err()
	})
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", fmt.Sprintf(`export const run = action(async () =>
		(await fetch(%q, { method: "POST", signal: new AbortController().signal })).status);`, url)))
	f.requireAction(f.admin, "app:run", nil, `200`)
	require.NoError(t, <-disconnectErr)
}

func TestFetchDoesNotRepeatAPostOnABrokenConnection(t *testing.T) {
	t.Parallel()
	var postCount atomic.Int32
	url := startService(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			postCount.Add(1)
			panic(http.ErrAbortHandler)
		}
	})
	f := startServer(t, servertest.NewConfig())
	require.NoError(t, f.deployModule("app", fmt.Sprintf(`export const run = action(async () => {
		await fetch(%q);
		await fetch(%[1]q, { method: "POST", headers: { "Idempotency-Key": "1" } }).catch(console.log);
	});`, url)))
	f.requireAction(f.admin, "app:run", nil, "null")
	require.EqualValues(t, 1, postCount.Load())
	require.Contains(t, f.log.String(), "TypeError: fetch failed (caused by Error: POST "+url)
}
