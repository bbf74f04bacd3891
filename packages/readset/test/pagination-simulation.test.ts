// The invariants of paginated lists, under seeded sequences of loadMore, writes, optimistic updates, deploys and outages.
// PAGINATION_SEEDS=FIRST-LAST selects other seeds.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { PaginatedState, PaginatedSubscription } from "readset/client";
import type { PaginationOptions, PaginationResult } from "readset/server";
import { Simulation, type ModelSession } from "./support/simulation";

const STEP_COUNT = 80;
const MAX_ROW = 40;
const [FIRST_SEED = 1, LAST_SEED = 100] = process.env["PAGINATION_SEEDS"]?.split("-").map(Number) ?? [];

/** How the deployed query behaves. "removed" and "incompatible" refuse a subscription that does not resume. */
type Deployment = "ascending" | "descending" | "throwing" | "timingOut" | "removed" | "incompatible";

/** A row is a number. An optimistic update adds the name of its mutation to each page. */
type Item = number | string;

interface Version {
  rows: number[];
  deployment: Deployment;
}

interface PageCall {
  args: { paginationOpts: PaginationOptions };
}

interface RequestLine extends Partial<PageCall> {
  type: string;
  id: number;
  group?: PageCall[];
  resume?: { timestamp: number };
  function: string;
}

function makeError(code: string) {
  return { code, message: code, retryable: false };
}

function listRows({ rows, deployment }: Version): number[] {
  return rows.toSorted((a, b) => (deployment === "descending" ? b - a : a - b));
}

/** A cursor is a direction and the last row before it. */
function readPage(version: Version, { cursor, endCursor, numItems }: PaginationOptions) {
  if (version.deployment === "throwing") return { error: makeError("application_error") };
  const [prefix, sign] = version.deployment === "descending" ? ["d", -1] : ["a", 1];
  if ([cursor, endCursor].some((text) => text && text !== "end" && !text.startsWith(prefix))) {
    return { error: makeError("invalid_arguments") };
  }
  const isAfter = (row: number, text: string) => text !== "end" && sign * row > sign * Number(text.slice(1));
  const rows = listRows(version).filter((row) => !cursor || isAfter(row, cursor));
  const page = endCursor ? rows.filter((row) => !isAfter(row, endCursor)) : rows.slice(0, numItems);
  const nextCursor = page.length < numItems ? "end" : `${prefix}${page.at(-1)}`;
  const continueCursor = endCursor?.length ? endCursor : nextCursor;
  return { value: { page, continueCursor, isDone: continueCursor === "end" } };
}

/** A server whose timestamps are the indexes of `versions`. Each push and reply has a delay of its own. */
class ModelServer {
  readonly versions: Version[] = [{ rows: [2, 6, 9, 14, 17, 23, 28, 31, 35], deployment: "ascending" }];
  /** By the name of the mutation. */
  readonly commitTimestamps = new Map<string, number>();
  readonly #schedulePushes = new Set<() => void>();

  constructor(private readonly simulation: Simulation) {}

  get current(): Version {
    return this.versions.at(-1)!;
  }

  commit(change: Partial<Version>): number {
    for (const schedulePush of this.#schedulePushes) schedulePush();
    return this.versions.push({ ...this.current, ...change }) - 1;
  }

  toggleRandomRow(): number {
    const [row, { rows }] = [this.simulation.drawInteger(MAX_ROW), this.current];
    return this.commit({ rows: rows.includes(row) ? rows.filter((other) => other !== row) : [...rows, row] });
  }

  openSession(sendLine: (line: object) => void): ModelSession {
    const subscriptions = new Map<number, () => void>();
    const mutations: RequestLine[] = [];
    let isOpen = true;
    const runLater = (run: () => void) =>
      this.simulation.runAfter(this.simulation.drawItem([1, 1, 20, 300, 2000]), () => isOpen && run());
    const runMutation = () => {
      const { id, function: name } = mutations[0]!;
      const isFailing = name.endsWith("!");
      const timestamp = isFailing ? this.commit({}) : (this.commitTimestamps.get(name) ?? this.toggleRandomRow());
      if (!isFailing) this.commitTimestamps.set(name, timestamp);
      runLater(() => {
        const answer = isFailing ? { type: "error", error: makeError("application_error") } : { type: "reply" };
        sendLine({ ...answer, id, timestamp });
        if (mutations.shift() && mutations.length > 0) runLater(runMutation);
      });
    };
    const unsubscribe = (id: number) => {
      this.#schedulePushes.delete(subscriptions.get(id)!);
      subscriptions.delete(id);
    };
    const subscribe = ({ id, args, group, resume }: RequestLine) => {
      const refusal = this.#getRefusal();
      if (refusal && !resume) return sendLine({ type: "error", id, error: refusal, ended: true });
      let isScheduled = false;
      const push = () => {
        isScheduled = false;
        if (!subscriptions.has(id)) return;
        const error = this.current.deployment === "timingOut" ? makeError("function_timeout") : this.#getRefusal();
        if (error) return sendLine({ type: "error", id, error });
        const timestamp = this.versions.push(this.current) - 1;
        const members = (group ?? [{ args: args! }]).map((call) => readPage(this.current, call.args.paginationOpts));
        const outcome = group ? { value: members } : members[0]!;
        sendLine({ type: outcome.value ? "result" : "error", id, timestamp, ...outcome });
      };
      const schedulePush = () => {
        if (!isScheduled) runLater(push);
        isScheduled = true;
      };
      subscriptions.set(id, schedulePush);
      this.#schedulePushes.add(schedulePush);
      schedulePush();
    };
    return {
      handleLine(input) {
        const line = input as RequestLine;
        if (line.type === "subscribe") subscribe(line);
        else if (line.type === "unsubscribe") unsubscribe(line.id);
        else if (line.type === "advance") subscriptions.get(line.id)?.();
        else if (mutations.push(line) === 1) runLater(runMutation);
      },
      close() {
        isOpen = false;
        [...subscriptions.keys()].forEach(unsubscribe);
      },
    };
  }

  #getRefusal() {
    const { deployment } = this.current;
    if (deployment === "removed") return makeError("not_found");
    return deployment === "incompatible" ? makeError("invalid_arguments") : undefined;
  }
}

interface List {
  subscription: PaginatedSubscription<unknown>;
  states: PaginatedState<unknown>[];
}

function checkStates(server: ModelServer, states: List["states"]): void {
  for (const [index, state] of states.entries()) {
    const { results, status, timestamp } = state;
    const description = `state ${index} ${JSON.stringify(state)}`;
    assert.ok(timestamp >= (states[index - 1]?.timestamp ?? 0), `${description} has a lower timestamp than the last`);
    if (status === "LoadingFirstPage" || status === "Failed") continue;
    const rows = results.filter((item) => typeof item === "number");
    const expectedRows = listRows(server.versions[timestamp]!).slice(
      0,
      status === "Exhausted" ? Infinity : rows.length,
    );
    assert.equal(rows.join(), expectedRows.join(), `${description} does not have the rows ${expectedRows.join()}`);
    for (const name of results.filter((item) => typeof item === "string")) {
      const commitTimestamp = server.commitTimestamps.get(name) ?? Infinity;
      assert.ok(timestamp < commitTimestamp, `${description} has the update of ${name} over its commit`);
    }
  }
}

async function runScenario(deployments: Deployment[], seed: number): Promise<void> {
  const simulation = new Simulation(seed, { retentionMs: Infinity });
  const server = new ModelServer(simulation);
  simulation.openSession = (sendLine) => server.openSession(sendLine);
  const { ReadsetClient } = simulation.loadPage(new Map());
  const client = new ReadsetClient({ urls: "http://server:1", storage: null, getToken: () => "ada" });
  const lists: List[] = [];
  function openList(): void {
    const states: List["states"] = [];
    const subscription = client.subscribePaginated("m:page", {}, { initialNumItems: 2 }, (state) => {
      states.push(state);
      if (simulation.drawInteger(20) === 0) subscription.loadMore(2);
    });
    lists.push({ subscription, states });
  }
  function mutate(name: string): void {
    const update = (value: unknown) => {
      const result = value as PaginationResult<Item>;
      // An update may rebuild the result with any cursor.
      return { ...result, page: [...result.page, name], ...(seed % 2 === 0 && { continueCursor: "" }) };
    };
    client
      .mutate(name, {}, { optimisticUpdate: (store) => store.updateQuery("m:page", update) })
      .catch(() => undefined);
  }
  openList();
  openList();
  await simulation.advanceTime(2500);
  for (let step = 0; step < STEP_COUNT; step++) {
    const action = simulation.drawInteger(20);
    if (action < 5) simulation.drawItem(lists).subscription.loadMore(2);
    else if (action < 9) server.toggleRandomRow();
    else if (action < 11) mutate(`m:write${step}${simulation.drawItem(["", "!"])}`);
    else if (action < 15) server.commit({ deployment: simulation.drawItem([...deployments, "ascending"]) });
    else if (action < 16) simulation.disconnectAll();
    else if (action < 17 && simulation.drawInteger(4) === 0) client.setAuth(() => simulation.drawItem(["ada", "ben"]));
    else if (action < 18 && deployments.length === 0) openList();
    await simulation.advanceTime(simulation.drawItem([0, 5, 50, 500, 2000]));
    for (const { subscription, states } of lists) states.push(subscription.getState());
  }
  server.commit({ deployment: "ascending" });
  await simulation.advanceTime(120_000);
  for (const { subscription, states } of lists) {
    while (subscription.getState().status === "CanLoadMore") {
      subscription.loadMore(MAX_ROW);
      await simulation.advanceTime(5000);
    }
    checkStates(server, states);
    const { results, status, isStale, isOptimistic } = subscription.getState();
    assert.equal(
      JSON.stringify({ results, status, isStale, isOptimistic }),
      JSON.stringify({ results: listRows(server.current), status: "Exhausted", isStale: false, isOptimistic: false }),
    );
  }
  client.close();
}

for (const [name, deployments] of Object.entries<Deployment[]>({
  "writes and outages": [],
  "failures of the query": ["throwing", "timingOut"],
  "changes of its order": ["descending", "throwing"],
  "deploys that are rolled back": ["removed", "incompatible"],
})) {
  test(`a paginated list is a prefix at each label, and recovers, through ${name}`, async () => {
    const failures: string[] = [];
    for (let seed = FIRST_SEED; seed <= LAST_SEED; seed++) {
      await runScenario(deployments, seed).catch((error) => failures.push(`seed ${seed}: ${String(error)}`));
    }
    assert.deepEqual(failures, []);
  });
}
