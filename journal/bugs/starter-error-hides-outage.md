# The starter page showed an old query error during an outage

- **Found by:** an independent test of the starter page.
- **Symptom:** The status kept the query's last error while the server was down.
- **Cause:** The error took precedence over the connection state.
- **Fix:** The connection state comes first.
- **Cost:** None.
- **Test:** starter.test.ts, "the error of its query does not hide that the server is down".
