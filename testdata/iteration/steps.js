// The interpreter of the steps of iteration_test.go.
import { mutation, v } from "readset/server";

const KEY_COUNT = 200;
const PAGE_COUNT = 3;

function startWrite(db, { operation, idOffset, rankOffset }, current) {
  const id = (current.id + idOffset) % KEY_COUNT;
  const fields = { rank: (current.rank + rankOffset) % KEY_COUNT, value: current.value + 1 };
  const parameters = { insert: [{ id, ...fields }], delete: [id] }[operation] ?? [id, fields];
  const write = db[operation]("items", ...parameters);
  return write.catch(() => {}); // the row exists, or does not
}

function buildQuery(db, { field, lower, upper, isDescending, divisor }) {
  const query = db
    .query("items")
    .withIndex(field === "id" ? "primary" : "by_rank", (q) => q.gte(field, lower).lt(field, upper))
    .order(isDescending ? "desc" : "asc");
  return divisor === 1 ? query : query.filter((row) => row.value % divisor === 0);
}

async function runSteps(db, steps, current, visited) {
  for (const step of steps) {
    const visit = (row) => {
      visited.push(row);
      return runSteps(db, step.body ?? [], row, visited);
    };
    let count = 0;
    switch (step.operation) {
      case "loop":
        for await (const row of buildQuery(db, step.ranges[0])) {
          await visit(row);
          if (++count === step.limit) break;
        }
        break;
      case "interleave": {
        const iterators = step.ranges.map((range) => buildQuery(db, range)[Symbol.asyncIterator]());
        for (; count < step.limit; count++) {
          const { done, value } = await iterators[count % 2].next();
          if (!done) await visit(value);
        }
        break;
      }
      case "take":
        for (const row of await buildQuery(db, step.ranges[0]).take(step.limit)) await visit(row);
        break;
      case "paginate":
        for (let cursor = null; count < PAGE_COUNT; count++) {
          const result = await buildQuery(db, step.ranges[0]).paginate({ numItems: step.limit, cursor });
          for (const row of result.page) await visit(row);
          cursor = result.continueCursor;
        }
        break;
      case "filter":
        await buildQuery(db, step.ranges[0])
          .filter((row) => {
            visited.push(row);
            for (const write of step.body) startWrite(db, write, row);
            return true;
          })
          .take(step.limit);
        break;
      default:
        if (step.isAwaited) await startWrite(db, step, current);
        else startWrite(db, step, current);
    }
  }
}

export const run = mutation({
  args: { steps: v.any() },
  handler: async ({ db }, { steps }) => {
    const visited = [];
    await runSteps(db, steps, { id: 0, rank: 0, value: 0 }, visited);
    return visited;
  },
});
