# `READSET_JOIN` overrode `--url` and `--data-dir`

**Found by.** An independent test of retries and commands.

**How it showed.** `backup --url` of one cluster saved another, and reported success.

**Cause.** A flag from the environment looked like an argument, and `--join` came first.

**Fix.** An argument overrides the variables of the other two flags, and that of `--certs-dir`.

**Cost.** Two of these flags as arguments are refused.

**Test.** `TestArgumentThatNamesAClusterOverridesTheJoinVariable`.
