# A token expired during a long download

**Found by** an independent test of the clients. With tokens of 10 s on a link of 176 kbit/s, a result of 465 kB never arrived.

**Cause.** Both clients scheduled a refresh only when the server answered the last one, and that answer waited behind the download. The server then closed the connection, and each attempt had the same timing.

**Fix.** A refresh also schedules the next, after half of the last known delay. The answer replaces that.

**Cost.** Twice the usual calls for a token during such a download.

**Tests.** `TestTokenIsRefreshedWhileItsAnswerWaitsBehindADownload`; silence.test.ts, "a token is refreshed while the answer to the last one waits behind a download".
