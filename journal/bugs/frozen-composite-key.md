# A frozen array was refused as a composite key

**Found by** an independent test of server functions.

**Symptom.** `db.get("pairs", Object.freeze(["a", 1]))` failed with "has 2 fields, got 1 values".

**Cause.** Keys were read from QuickJS's dense array storage, which a frozen or sealed array, a proxy, and an array that was filled out of order do not have.
The other readers of that storage get only arrays that the runtime builds, or have a general path.

**Fix.** The runtime copies any other object into a plain array first.

The first version made that copy while it held the queue of keys. An independent test of the fix showed that a `db.delete` in a getter of the key
then deleted the row of the outer key. The copy now precedes any use of the queue.

**Cost.** One call into JavaScript for such keys.

**Test.** `TestAnyArrayIsACompositeKey`, `TestGetterOfAKeyCanUseTheDatabase`.
