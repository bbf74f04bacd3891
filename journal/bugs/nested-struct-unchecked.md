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
- **The first upgrade** from a97cea8 or 9c81c87 did not scan these types at first, since those catalogs do not say whether a type changed.
  It now does, [with the old servers paused](old-key-unreachable-after-upgrade.md). It refuses only a value that fails to decode or would
  lose a member or an element, since the exact validators also refuse harmless rows. An unchanged app with such a row needs `--allow-breaking` once.
- **Not fixed.** The catalog of a97cea8 has no ranges or formats, and that release accepted rows outside them. An unchanged `time.Time` with
  the stored text `soon`, which must open, has the same catalog and rows as a `string` that becomes a `time.Time`. No check can accept only the
  first. Both are accepted, because the effect is an error when the row is read, and the row stays as it is.
- **Failed attempt.** The upgrade from a97cea8 checked the rows against all Go constraints, and so refused the narrower type. It also refused an unchanged app with a `time.Time`, into which
  a97cea8 had imported `2027-01-07`. That upgrade stops the whole cluster, so no server was left to correct the row.
- **Tests.** `TestRenamedFieldOfAStructWithTagOptionsIsRefused`, `TestDecoderThatKeepsItsNameChecksStoredAndConcurrentValues`,
  `TestWritesResumeIfTheNewVersionDiesInItsLastCheck`, `TestAppWithOpaqueValidatorsOpensAndIsScannedByItsNextUpgrade`,
  `TestFirstGoUpgradeRefusesAChangedType`, `TestKnownIssueUpgradeOfFormatVersion1MissesANarrowerType`.
- **Since fixed:** That upgrade [refuses both cases](../go-deploys.md#the-first-upgrade-from-an-early-release), and names the row: `TestUpgradeOfFormatVersion1RefusesANarrowerType`.
