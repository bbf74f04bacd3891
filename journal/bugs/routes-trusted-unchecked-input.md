# A route was chosen by one reading of a request, and its handler used another

**Found by** independent tests of actions and of the manual's proxies.

| How it showed | Cause | Fix |
|---|---|---|
| `/http/public/%2e%2e/private/rates` reached an anonymous handler with the URL of a protected route | The router decoded the path, and the handler's URL parser then resolved it | A dot segment is refused. So is a path whose route differs between its readings: by segment, decoded, and without empty segments |
| `request.url` had `/a/b%7Cc` for `/a%2Fb\|c` | `URL.EscapedPath` encodes the decoded path again if the sent one has a character that it would escape | The runtime gets the sent path |
| A valid token ran as anonymous while the identity provider was down | A route dropped every error of the token, since it may be the sender's own credential | The status 503, unless the token names another issuer or audience |
| A handler got the admin token from a second `Authorization` header, from a joined value, or without `Bearer` | The header was removed only if it had authenticated the admin | Several such headers are refused, and a value that contains the token is removed |
| A Go route answered `HEAD` with `Content-Length: 0` | The server always set the length of the body | It keeps the handler's header for `HEAD` without a body |
| `request.url` started with `http:` behind both documented proxies | Neither set `X-Forwarded-Proto` | Both do |

Reading the code showed one more: without a `Host` header, the URL parser took the first segment of the path for the host. The URL now has the server's address.

And `ServeMux` redirected a path with `%2F%2F` and a character such as `|` to a decoded, different path. A path with escapes now goes to the routes directly.
An independent review found that a handler still got the admin token inside `Basic` credentials, which are now decoded for the check.

Refusing every escaped slash was rejected, since a path such as `/links/https%3A%2F%2Fa.example` is ordinary.

**Tests.** `TestHandlerGetsNoPathOfAnotherRoute`, `TestRouteRefusesATokenThatCannotBeVerified`, `TestHandlerNeverGetsTheAdminToken`, `TestResponseToHeadKeepsTheLengthOfTheHandler`, proxies.test.ts.
