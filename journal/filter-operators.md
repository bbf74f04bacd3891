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

## What remains

- **Not detected** (`TestKnownIssueMistakeThatEqualsAValidFilterSelectsWrongRows`): a field name from data beside another field; and `&&`, `!`, `??` or `if` on a stored expression that the filter also uses.
- **Refused although valid** (`TestKnownIssueValidFilterThatEqualsAMistakeIsRefused`): the twins of the first three rules, of which `condition || fallback` is the common one; and a range that reaches the `return` only through a helper or a named property.
  An independent test found that some of these fail only for some arguments, so they can pass an app's tests. `q.eq(role, "admin")` works until `role` equals a field's name, also beside a second `.filter`.
  `(depot && isNorth(q)) || fallback` works while `depot` is empty, and `field ?? null` until a row lacks the field.
  Others have only one meaning, which the rules do not recognize: `|| q.eq(1, 1)`, `|| all` with `const all = true` or `q.and()`, `by[view] || fail()`, `a || b || true` with a falsy `b`, `Boolean(a || b) ? ...`,
  and `fields[name] ?? null` before a test of the result. 7038974d selects the right rows for all of these. No fix for them has been tried.

Eight cases of `TestPredicateMayTestWhetherItHasAnExpression` were such twins. They now have the unambiguous spelling, and their forms have moved to the second test.
