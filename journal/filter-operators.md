# Operators of JavaScript on filters and ranges

## Problem

A condition, a field and a range are objects, so `&&`, `||`, `??`, `===` and `if` misread them and select wrong rows. [Two](bugs/filter-ignored-condition.md) [fixes](bugs/filter-operator-on-field.md)
called the predicate again with other values, and compared what it built. They missed four kinds of mistake, and refused six valid forms, such as `if (!condition) condition = ...`.
No probe can do better: that line makes the same calls as `a || b`.

## Design

The two differ in the code. The valid test has an operand that may be something else, such as `undefined`; the mistake has one that can only be an expression, so its outcome is fixed.

1. The compiler builds a data flow graph of the module: variables, branches, calls of known functions, and `map`, `push` and `reduce`. Properties and parameters count as unknown.
2. It adds a check before each operator whose operand can only come from a method with the name of a builder's, and before each comparison whose operand may.
3. The check ignores objects of other classes, such as a decimal with `eq`. For a condition or a range it fails the run. For a field it records what JavaScript has assumed, such as "not null",
   and the run fails at the first row that refutes it. So a program whose answer is right keeps running, and any row counts.

The checks at run time stay for what is built but unused, which needs no analysis: an expression that decides the result, as in `by.a && by.b` or `list.includes(q.field(...))`, and a dropped condition of a range.
The first version replaced the last two by the analysis too. An independent test found nine mistakes that then selected wrong rows again, such as `entries.map(([k, v]) => q.eq(k, v)); return q`, and three valid
filters that were refused, since `push` was not followed and `&&` counted as `||` does.

`q.eq(name, value)` without `q.field` is refused if the name is a literal. It is also refused unless the value is a string literal, if the name is interned, as the keys of `Object.entries` are and data is not,
or if the filter has no field.

| Option | Verdict |
|---|---|
| More probes | Each mistake left has a valid twin with the same calls |
| `q.field()` returns the row's value, and the operators work | `list.filter(Boolean)` and every default would silently change their meaning |
| A check before every test, or a parser in Go | Slows all code; or adds a second parser, and its positions would have to be mapped to the engine's |
| Parameters have only the values of the visible calls | Refuses `add = (condition) => condition && list.push(condition)` whenever all callers pass one |

## Cost

On one core of a shared machine, three alternating runs. An earlier set on a busier machine varied by a third on both sides.

| | Before | After |
|---|---|---|
| A query that filters one row | 119, 122, 142 µs | 76, 77, 78 µs |
| The same with 500 rows | 2.35, 2.43, 2.49 ms | 2.25, 2.27, 2.31 ms |
| `BenchmarkDispatch/loads:loadBoard` | 90, 90, 92 µs | 89, 90, 93 µs |
| Loading a module of 1.4 MB, once on each server | 305, 309, 310 ms | 360, 361, 373 ms |

## Programs with two meanings

The analysis left mistakes that have a valid twin even in the code: `by.a || by.b` and `byName[view] || byName.open`, `(hasA && a) || (hasB && b)`, `either(a, b)`, and
`q.eq(args.name, "north")` and `q.eq(user.role, "admin")`. No rule serves both. The first design kept the twins running, and so the mistakes selected wrong rows. Now the run fails, since an error
that names the unambiguous spelling costs its reader a minute, and wrong rows may never be noticed.

| Form | Rule | Unambiguous spelling |
|---|---|---|
| `a \|\| b` as a value | Fails for a condition on the left, wherever it was stored, unless `b` is a literal, `q.and()`, or a variable that is falsy or a part of `a`. A field fails at its first falsy value | `q.or(a, b)`, or `a ?? b` |
| `field ?? literal` | Fails at the first row without a value | A filter on the row |
| Two constants, of which the first is a string that names a field | Fails in a filter without a field | `q.field(name)`, or `===` |
| A narrower range that is built but not returned | Accepted if the flow graph leads from it to a `return` of the range function | |

The first two need no flow graph: the compiler checks each such operator of the app whose result is kept. One of them costs 50 to 80 ns more, in three alternating runs of a loop on a shared machine.
`BenchmarkDispatch/loads:loadBoard` showed no change beyond its noise (68, 94 and 71 µs before; 98, 81 and 70 after).

| Option | Verdict |
|---|---|
| `\|\|` builds `q.or` | Silently changes the rows of every default |
| Evaluate the right operand too, and fail only at a row where the two meanings differ | Runs code that JavaScript skips, and lets a program pass its tests and fail on later data |
| Every test of an expression fails, as in SQLAlchemy | Refuses `list.filter(Boolean)` and `if (!condition)`, with which most dynamic filters are built |
| Every comparison of two constants fails | Refuses `q.or(q.eq(args.state, "all"), ...)`, which the types allow and which is common |
| The same rule for `\|\|` on ranges, and for `&&` and `!` on stored conditions | Built, and undone: an independent test found `(depot && q.eq("depot", depot)) \|\| q`, `c && isCheap(q)` and `!c \|\| c` refused |
| A string that names a field fails anywhere outside `q.or` | Built, and undone: `q.and(q.neq(role, "none"), ...)` then worked until a role equalled the name of a field |

## Forms with one meaning

An independent test found valid filters that these rules refused, some only for certain data. Each new rule accepts a form only if its two readings select the same rows, or one of them is useless.

| Form | Rule |
|---|---|
| `a \|\| all`, `a \|\| q.eq(1, 1)`, `a \|\| matchAll(q)` | The flow graph follows variables with one assignment and functions with one result. It accepts a builder's call on literal booleans and integers. As `q.or`, such a filter would be constant or equal `a`. A named `true` was accepted too, and [undone](bugs/valid-filter-is-refused.md#regression) |
| `by[view] \|\| fail()` | A known function that never returns has no condition to drop |
| `a \|\| b \|\| true` | Each variable of the chain is checked as a single one is |
| `Boolean(a \|\| b)`, `const hasAny = a \|\| b` | Accepted if every read of the result is a test |
| `const field = fields[name] ?? null` | Was accepted if the variable is tested, since `null` then stands for no expression. [Undone](bugs/valid-filter-is-refused.md#regression) |
| `q.eq(role, "admin")` without a field in the filter | Fails only at a row for which reading `role` as a path changes the comparison, and never if the two constants are equal. A mistake still fails at the first row that it should have selected or omitted |
| A range in a named property | Followed as a computed property is |

Rejected by argument: to apply the rule for names beside other fields too. `q.or(q.eq(search, ""), ...)` would then fail once `search` is "title" and a title is empty, which no test of an app would find.

## What remains

No exact rule is left for either list. Each entry has a twin with the opposite intent that makes the same calls with the same values, and whose code differs only in names:

| Mistake | Valid twin |
|---|---|
| `q.and(q.eq(args.name, args.value), c)` | `q.and(q.eq(user.id, ownerId), c)` |
| `q.eq(args.name, "south")`, with a row whose depot is "south" | `q.eq(user.role, "south")` for the role "depot" |
| `by.a && by.b`, meant as `q.and`, with `by.a` used elsewhere | `north && isCheap(q)`, meant as "if there is such a condition" |
| `coalesce(q.field("truck"), q.field("depot"))` | `findTruck(q) ?? q.field("depot")` in a helper |
| `by.a \|\| by.b` | `byName[view] \|\| byName.open` |
| `by.a \|\| q.not(false)` | `byName[view] \|\| q.not(false)` |
| `q.eq("north", args.name)`, `q.gt(args.name, args.name)` | `q.eq("admin", user.role)`, `q.gt(args.end, args.start)` |
| `q.eq(args.path, "x")` for "tags.0" | `q.eq(user.label, "x")` |
| `by.a \|\| SHOW_ALL` | `byName[view] \|\| MATCH_ALL` |

- **Not detected** (`TestKnownIssueMistakeThatEqualsAValidFilterSelectsWrongRows`): a field name from data beside another field, as the second operand, as both, or as a path into an array; a literal condition after `||`; and `&&`, `!`, `??` or `if` on a stored expression that the filter also uses.
- **Refused although valid** (`TestKnownIssueValidFilterThatEqualsAMistakeIsRefused`): `condition || fallback` with a fallback that depends on the row or the call or is a named `true`, which works while the condition is absent; `field ?? literal` at a row
  without the field; the second twin above; and a range that reaches the `return` only through a helper.

The types separate only one pair. A name whose type is a union of paths cannot be compared with a `string`, which `test/types/inference.ts` checks; one of type `string` looks like any other string.
TypeScript allows a test of every type but `void`, and a condition of that type would make `undefined` a valid operand. The lint rule `no-unnecessary-condition` of typescript-eslint is meant for operators whose operand is never absent; it was not tried on these forms.
