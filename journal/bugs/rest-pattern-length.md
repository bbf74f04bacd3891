# The pattern of a rest parameter counted toward `length`

Found by an independent test that compared the TypeScript runtime with Node.js. `((a, ...[b]) => {}).length` was 2 instead of 1, also in 9c81c87.

QuickJS's parser increments `defined_arg_count` for every pattern that no default value precedes, but allocates no argument for that of a rest parameter.
`correctFunction` limits the count to the number of arguments. It has no cost at run time. The script that showed the bug passes.

Test: `TestLengthExcludesARestParameter`.
