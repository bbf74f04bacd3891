# After a burst, one slow action got its caller refused on an idle server

- **Found by** an independent review of the memory limits of actions.
- **Symptom.** One user started 24 downloads, of which one kept waiting for its service. With 5 of 149 MiB in use, 20 of 20 further calls of that user got `overloaded`.
- **Cause.** One run of a caller may grow beyond the caller's share, and the caller starts no run meanwhile. That exemption ended only when the exempt run itself ended or shrank.
- **Fix.** Every release of memory ends the exemptions whose shares are no longer exceeded.
- **Test.** `TestCallerIsAdmittedOnceOtherRunsHaveFreedItsShare`.
