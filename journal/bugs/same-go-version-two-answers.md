# Servers of two releases were both current, and answered differently

**Found by** an independent test of Go upgrades.

**Symptom.** An app with a fixed `App.Version` was rebuilt with this release. An old and a new server were both ready, and returned `t1` and `T1`
for one row. The old one also wrote a key that the new one could not update.

**Cause.** The version covered the app's declarations, but not the library, which now [calls `UnmarshalText`](go-text-unmarshaler-skipped.md).

**Fix.** The version's hash includes `goSemanticsVersion`, so the rebuilt app takes the path of any first upgrade.

**Rejected.** Including it only for tables with unmarshalers: arguments and results changed too.

**Cost.** The upgrade from 9c81c87 cannot restart Go servers one by one. The old ones stop answering together.

**Test.** `TestUnchangedAppVersionReplacesTheServersOfAnEarlierRelease`.
