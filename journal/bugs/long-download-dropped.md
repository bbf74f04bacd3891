# A download of over 40 s was dropped as silent

- **Found by:** an independent test of the clients.
- **Symptom:** `readset watch` never got 60 MB at 1 MB/s.
- **Cause:** The server's ping waited behind the result, and the client sent nothing meanwhile.
- **Fix:** The server counts the acceptance of waiting output as a sign of life. It cannot see the progress of bytes that kernels
  and proxies hold, so both clients also ping every 10 s during a download.
- **Cost:** One ping in 10 s.
- **Test:** `TestClientThatAcceptsItsBacklogIsNotSilent`, `TestClientPingsAndMarksResultsStaleDuringALongDownload`.
