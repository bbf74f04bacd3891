# A Go version that ends while it loads the bundle replaces a later one

- **Found by** an independent test of the order of Go versions, in 3 of 3 runs. Both runs without the trigger passed.
- **Symptom.** Version 2 was killed while it loaded a bundle with slow top-level code, and version 3 became current. A restart of version 2 replaced it: the running servers of version 3 answered `unavailable`, and new ones exited.
- **Cause.** `rollout.advance` records a version early only if it must wait or scan. Otherwise the proposal is its first record, and `propose` loads the bundle before that.
- **Open.** No fix was tried yet. Recording the version whenever a bundle is deployed would close the gap, but would extend [another bug](bug-refused-go-version-retires-earlier.md) to every such upgrade.
- **Test.** `TestKnownIssueVersionThatEndedWhileLoadingTheBundleReplacesALaterOne`, an expected failure.
