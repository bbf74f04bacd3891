# `fetch` behaved as `net/http` does

**Found by** independent tests of actions, which ran the same requests in Node.js, and by a trial with common packages.

| How it showed | Cause |
|---|---|
| After a 301 or 302, a `PUT` became a `GET`, and reported success | `http.Client` changes every method |
| With a `\|` in the path, `%2F` was sent as `/`, so a user's text selected another resource | `net/url` parsed the URL again, and encoded the decoded path |
| A redirect sent a raw space, or failed for a bare `%` | `net/url` resolved `Location` |
| `Authorization` and cookies followed a redirect to a subdomain or another port, in Go actions too | `http.Client` compares only domains |
| `text()` returned compressed bytes | The transport decodes only the gzip that it has asked for |
| A `POST` with an `Idempotency-Key` was sent twice | The transport repeats it if a reused connection breaks |
| Retry libraries did not recognize a network error | Its message was not `fetch failed`, and it had no `cause` |
| A look at `response.body` failed the run after the request's effect, so a job repeated it. `instanceof Blob` failed the run | These classes did not exist |
| Two `Cookie` lines were joined with a comma, and header values were UTF-8 | Our `Headers` |
| 30,000 spaces inside a header took 5 s, and delayed all actions | A pattern that trimmed in quadratic time, and an `append` that copied |

**Fix.** `fetch` follows redirects itself, with the runtime's URL parser, and sends the serialized path. It uses only the transport of the Go client, and its policy for redirects,
which now compares origins. It decodes gzip, deflate, Brotli and zstd within the limit of a body. If only the body fails, `fetch` resolves and the read fails, as in Node.js, so no
library takes a completed request for a lost one.

Actions have `ReadableStream`, `Blob`, `File` and the event classes, in modules that a run evaluates at their first use. Classes that only refuse would not do: a library that finds
`ReadableStream` creates one as it loads, to test for streamed requests. `FormData` exists for `instanceof`, and creating one fails the run.

**Differences that remain.** A decoded response loses `Content-Encoding`, since a route that returns a fetched response would otherwise send a corrupt body. Credentials in the first URL become
`Authorization`, where Node.js throws. A `GET` is still repeated after a broken connection.

**Cost.** A dependency for Brotli. A response in Brotli or zstd is charged 16 MiB for its window while it is read; `fetch` does not ask for either.

**Tests.** `TestFetchMatchesNode`, `TestFetchBeyondNode`, `TestFetchDoesNotRepeatAPostOnABrokenConnection`, `TestWebAPIsMatchNode`, `TestCredentialsStayWithinTheFirstOrigin`.

**Later differences,** found by an independent review. A generator that refilled one buffer sent its last chunk repeatedly, and a clone shared its chunks with the original: both are now copied.
Zeros after a gzip stream failed the read. A timeout that the app clears once `fetch` resolves aborted an answered request with a slow body: with a `signal`, `fetch` now resolves at the head, for one
more event of the run (`TestFetchWithASignalResolvesBeforeTheBodyArrives`). Without a signal, it still resolves with the body.
