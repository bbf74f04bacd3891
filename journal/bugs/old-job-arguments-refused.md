# A job of release 9c81c87 failed after the upgrade of an unchanged Go app

- **Found by** an independent test of the fixes to functions and deploys.
- **Symptom.** A pending job with the zero value of an enumeration failed with `invalid_arguments`.
- **Cause.** The [exact check of Go arguments](go-arguments-unchecked.md) also applied to jobs that were accepted without it.
- **Fix.** A Go job records that its arguments passed the exact check. One without that flag may also pass the earlier rules, which covers
  refused texts, integers with only `UnmarshalText`, array lengths and unknown members of structs with tag options.
- **Cost.** A flag in each stored Go job, in a column that 9c81c87 ignores for such jobs.
- **Tests.** `TestJobOfAnEarlierReleaseRunsWithTheArgumentsThatItAccepted`; `TestNewJobFailsIfAnUpgradeRefusesItsArguments` covers the flag.
