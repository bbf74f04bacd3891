# A write ignored a row's `toJSON`

Found by an independent test of functions and deploys. An instance with a private field that only `toJSON` shows was inserted without that field, and acknowledged.
`copyFields` read only properties and getters.

The write now fails if `toJSON` gives a declared field a value that the properties lack or that differs from theirs. Storing the result of `toJSON` instead
would silently change what deployed apps store: a `toJSON` that omits or masks a password hash is common. The cost is one call of `toJSON` for each such row,
and an error for an app that relied on the difference.

A test of that fix found that it also refused equal objects whose members were in another order. The comparison now sorts them.

Tests: `TestWriteFailsIfToJSONGivesAnotherValue`, `TestToJSONMayOrderMembersDifferently`.
