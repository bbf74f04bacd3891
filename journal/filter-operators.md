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

## What remains

These have a valid twin even in the code, so any rule is wrong for one of the two.

- **Not detected** (`TestKnownIssueMistakeThatEqualsAValidFilterSelectsWrongRows`), as in 7038974d. The probes refused the first, and the second in a filter without a field, together with their twins.
  - `by.a || by.b`, `either(a, b)`, `(hasA && a) || (hasB && b)`, and `||` after a method that the graph does not follow, like `byName[view] || byName.open`.
  - `q.eq(name, "north")` with a computed name, like `q.eq(user.role, "admin")`.
  - `q.eq(args.name, args.value)` beside another field, like a comparison of two arguments.
- **Refused although valid** (`TestKnownIssueValidFilterThatEqualsAMistakeIsRefused`): a narrower range that is built but not chosen, like a dropped one; and `||` on what can only be a condition or a boolean literal, as in `alwaysBuilds(q) || true`, like `isNorth(q) || isCheap(q)`.

One case of `TestQueryThatWouldIgnoreAConditionFailsTheRun` compared a computed name with a literal. That is the second form above, so its value is now computed too.
