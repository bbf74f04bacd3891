# Variables and causes reached callers and the log

**Found by** an independent test of actions.

| How it showed | Cause | Fix |
|---|---|---|
| A value that `encodeURIComponent`, `URL`, `url.PathEscape` or `json.Marshal` had escaped was in errors and the log | The matcher listed five encodings of each value, and every encoder escapes another set of characters | It decodes the text instead, up to three layers deep, and maps each match back |
| `ctx.GetLogger()` wrote a `*string` or a `json.RawMessage` unchanged | The check read the text of `%+v`, and the handler wrote another | The check also reads what both handlers of slog write |
| `readset logs --function billing:charge` printed nothing while a variable was `billing` | The name was redacted before it was indexed | The attribute with the function's name is exempt |
| The status 500 of a route had the message and data of an `ApplicationError` | It was described as for a client's call | The body is fixed, and the log has the message and data |

**Failed attempt.** Decoding both kinds of escape in one pass took a decoded backslash for the start of the next escape. The property test found that. Each layer now decodes one kind.

**Cost.** A text with both `%` and backslashes at every layer is searched up to 15 times. A text with neither is searched once.

**Tests.** `TestValueIsRedactedWhicheverCharactersAreEscaped`, `TestAttributeIsRedactedInEveryFormat`, `TestNameOfTheFunctionIsNotRedacted`, `TestErrorOfARouteGoesOnlyToTheLog`.

An independent review found two regressions of the decoder:

| Effect | Cause | Fix |
|---|---|---|
| An error that quoted 10 MiB of malformed escapes cost 10.5 s of CPU, outside the run's limits | The whole text was decoded up to 14 times before it was truncated, with an allocation for each malformed escape | `Abbreviate` redacts only what is kept, and a margin. Escapes are parsed without allocations, and offsets are computed only for a match |
| A URL-encoded value was not redacted after a `%` | The decoder took that `%` and the value's first two bytes for an escape | The usual encoded forms are patterns again |

Their tests are in `redact_test.go`.
