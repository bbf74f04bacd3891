# Sockets without a request kept health checks out

**Found by** a review of the [reserve of descriptors](descriptors-run-out.md).

**Symptom.** Once silent sockets had taken the reserve, new connections waited in the kernel. `/readyz` and the refusals of subscribers got no answer for 10 s per reserve's worth of such sockets.

**Cause.** A socket kept its descriptor for the 10 s of the header's timeout, or for 2 minutes between requests, even while none was free.

**Fix.** While no descriptor is free, the listener closes the socket that has awaited a header longest, once that is 1 s. Beside 20,100 silent sockets and a limit of 20,000 files, `/readyz` took
8.0 s before and 0.09 s after, in one run each.

**Cost.** At the limit, a client that needs over 1 s for its TLS handshake and header can be cut off. Each HTTP request takes one mutex twice more.

**Test.** `TestSocketsWithoutARequestDoNotKeepOthersOut`.
