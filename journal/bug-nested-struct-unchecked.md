# A Go upgrade did not check values whose type kept its name

- **Found by** a review of the deploy checks; an independent test of functions showed that it also erases data.
- **Symptom.** A nested struct had a `,string` option. An upgrade renamed another of its fields and was accepted, and the next `Replace`
  erased the value. A stricter unmarshaler likewise made stored rows unreadable.
- **Cause.** The schema knew such types only by name.
- **Fix.** Every struct without JSON methods has an exact validator, and a recursive type is checked at every depth. Each Go upgrade scans
  the tables that have an unmarshaler from outside the standard library. The previous servers cannot run the new code, so they queue each
  distinct value that they write, and the new version checks the queue while the change is enforced.
- **Rejected.** Failing the upgrade at any such write, as before for a changed type: no app with an enumeration could be upgraded under
  traffic.
- **Cost.** Such tables are scanned at each upgrade. A write of a value that is not queued gets `unavailable` during the last check.
- **Not fixed.** The first upgrade from a97cea8 or 9c81c87 does not scan these types. Those catalogs do not say whether a type changed, and
  a scan could refuse an unchanged app for a row that the old release accepted. The second upgrade scans them.
- **Tests.** `TestRenamedFieldOfAStructWithTagOptionsIsRefused`, `TestDecoderThatKeepsItsNameChecksStoredAndConcurrentValues`,
  `TestWritesResumeIfTheNewVersionDiesInItsLastCheck`, `TestAppWithOpaqueValidatorsOpensAndIsScannedByItsNextUpgrade`,
  `TestKnownIssueFirstGoUpgradeMissesAChangedType`.
