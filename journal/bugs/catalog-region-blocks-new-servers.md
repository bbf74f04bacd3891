# A starting server needs the region of the catalog

- **Found by** a safety review.
- **Symptom.** While that region has no majority, a server that starts or sees a deploy answers no query, even of healthy regions. Running
  servers are not affected.
- **Cause.** The schema and the code are stored only there.
- **Not fixed.** Servers have no durable state, and the list of other servers is in the same region. The remaining option is to keep records
  of 4 MiB and bundles of 24 MiB in the system region. That is a new stored format, and would put large Raft entries in front of every
  timestamp; it was not attempted.
- **Another option,** also not attempted. Records and bundles are immutable, so one surviving replica could serve them. Storage has no read without
  a majority, so that needs a new request, and it fails if the survivor lags behind the deploy.
- **Test.** `TestKnownIssueStartingServerNeedsTheRegionOfTheCatalog`.
