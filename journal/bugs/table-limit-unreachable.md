# 10,000 tables could not be deployed

- **Found by** an independent test of functions and deploys.
- **Symptom.** The deploy failed on the 4 MiB limit of a stored value.
- **Cause.** The catalog record is one JSON value, with two layouts during a change.
- **Fix.** A record beyond 4 MiB is compressed. A release may have 1,900 KiB compressed, and the error names that limit.
- **Cost.** Earlier releases cannot read a compressed record; they could not store one that large either.
- **Test.** `TestSchemaBeyondTheSizeOfAValueDeploysOrNamesItsLimit`.
