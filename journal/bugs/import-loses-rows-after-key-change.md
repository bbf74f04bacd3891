# An import merged its own rows after a deploy changed the primary key

**Found by** an independent test of the subscription server.

**Symptom.** A deploy changed the key of an empty table between an import's check and its writes. 10 of 100 rows remained, and the import succeeded.

**Cause.** The command found duplicates by the old key, and the server wrote by the new one.

**Fix.** A run names the primary key of its check, and every request compares it in its transaction.

**Cost.** None.

**Test.** `TestImportIsRefusedAfterThePrimaryKeyChanged`.
