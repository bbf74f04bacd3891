# A late manifest left a damaged full backup in an archive

- **Found by** an independent test of the operator's tools. A proxy held the upload of one manifest for 11 s, with `--timeout 4s`, and then delivered it.
- **Symptom.** `restore --verify-only` failed from then on, and the times up to the next full backup were refused, although the previous one and the whole log existed.
- **Cause.** A continuous backup removed the chunks of an attempt after any error, also if the outcome of its manifest was unknown.
- **Fix.** The chunks stay if the last upload of the manifest got no response, or a server error other than 507. A refusal still removes them, since the location may be full.
- **Cost.** If the manifest never arrives, its chunks take their space until they expire with the retention.
- **Not covered.** An upload that arrives after the service has refused its repetition.
- **Test.** `TestFailedFullBackupKeepsItsChunksOnlyIfItsManifestMayStillArrive`.
