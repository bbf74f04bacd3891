# The client altered arguments, and showed the wrong optimistic update

- **Found:** An independent test of the TypeScript client and its hooks, each in 2 of 2 runs.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| An invalid `Date` was committed as null, and a `Blob`, an `ArrayBuffer` or a promise as `{}` | The check saw a date only after `toJSON`, and knew only `Map` and `Set` | It refuses an invalid `Date`, and any built-in object without properties | `mutation.test.ts` |
| A previous value kept the update of a mutation that had failed | It was a copy with the updates applied | It keeps the snapshot and the updates apart | `previous-value.test.ts` |
| A mutation from a child's effect ran the previous render's `optimisticUpdate` | The hook stored its options in an effect, which follows those of children | It uses an insertion effect | `react.test.ts` |
