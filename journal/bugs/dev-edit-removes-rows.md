# Under `readset dev`, saving a shorter lifetime removed rows

**Found by.** An independent trial of the documented app.

**How it showed.** An editor saved `days: 3` on the way from 30 to 365, and 3 of 25 rows remained.

**Cause.** `dev` allowed every breaking change, including the only one that destroys data.

**Fix.** `dev` refuses a lifetime that would remove an existing row at once, with the count, unless it has `--allow-breaking`. `deploy` is unchanged: its refusal already lists that count among the breaking changes.

**Test.** `TestEditThatKeepsRowsIsRefusedOnlyIfItRemovesSome`.
