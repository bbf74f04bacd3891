// The invariants of the mutation queue, under seeded sequences of calls, reloads, outages and storage faults.
// QUEUE_SEEDS=FIRST-LAST selects other seeds.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Auth, ReadsetClient } from "readset/client";
import { Simulation, type Page, type StorageFault } from "./support/simulation";

const HOUR_MS = 3600_000;
const USERS = ["ada", "ben"];
const STEP_COUNT = 60;
const [FIRST_SEED = 1, LAST_SEED = 40] = process.env["QUEUE_SEEDS"]?.split("-").map(Number) ?? [];

interface Scenario {
  name: string;
  storageFaults: StorageFault[];
  clockStepsMs: number[];
  retentionMs?: number;
  clearsStorage?: boolean;
  changesUser?: boolean;
  /** The device's clock is set to each of these errors at any time, also while it is connected. */
  clockErrorsMs?: number[];
  hasRateLimit?: boolean;
}

const SCENARIOS: Scenario[] = [
  { name: "long outages", storageFaults: [], clockStepsMs: [HOUR_MS / 3, 2 * HOUR_MS, 30 * HOUR_MS] },
  { name: "a short retention", storageFaults: [], clockStepsMs: [HOUR_MS / 3], retentionMs: HOUR_MS / 6 },
  { name: "a full storage", storageFaults: ["full"], clockStepsMs: [HOUR_MS / 3, 2 * HOUR_MS] },
  { name: "a cleared storage", storageFaults: [], clockStepsMs: [HOUR_MS / 3, 2 * HOUR_MS], clearsStorage: true },
  { name: "changes of user", storageFaults: [], clockStepsMs: [2 * HOUR_MS], changesUser: true },
  {
    name: "changes of user and a storage that stalls or is full",
    storageFaults: ["full", "stalled"],
    clockStepsMs: [2 * HOUR_MS],
    changesUser: true,
  },
  {
    name: "every storage fault",
    storageFaults: ["full", "readOnly", "unreadable", "flaky", "stalled"],
    clockStepsMs: [HOUR_MS / 3, 2 * HOUR_MS, 30 * HOUR_MS],
  },
  {
    name: "wrong clocks",
    storageFaults: ["full"],
    clockStepsMs: [HOUR_MS / 3],
    clockErrorsMs: [0, HOUR_MS / 6, -HOUR_MS / 6, 72 * HOUR_MS, -72 * HOUR_MS],
  },
  { name: "a rate limit", storageFaults: [], clockStepsMs: [30 * HOUR_MS], hasRateLimit: true },
  {
    name: "a rate limit and every storage fault",
    storageFaults: ["full", "readOnly", "unreadable", "flaky", "stalled"],
    clockStepsMs: [2 * HOUR_MS],
    hasRateLimit: true,
  },
  {
    name: "long outages, a rate limit and a storage with room only for markers",
    storageFaults: ["nearlyFull", "nearlyFull", "nearlyFull", "full", "flaky", "stalled"],
    clockStepsMs: [HOUR_MS / 3, 30 * HOUR_MS],
    hasRateLimit: true,
  },
];

/** One `getToken` of one client. A `setAuth` leaves the stored mutations to any client of their user. */
interface SignIn {
  user: string;
}

/** What the app has learned about one call of `mutate`. */
interface CallHistory {
  functionName: string;
  signIn: SignIn;
  controller: AbortController;
  wasStored: boolean;
  hasRequestId: boolean;
  /** The wall clock has stepped by this much since a client first listed a request id or the status "sent". */
  requestIdAgeMs: number;
  wasCleared: boolean;
  /** It was restored, or waited in the storage for a connection. */
  wasBacklog: boolean;
  /** Of its promise, and from every `onRestoredOutcome`. */
  outcomes: { code: string; message: string }[];
}

interface Tab {
  items: Map<string, string>;
  signIn: SignIn;
  page: Page;
  client: ReadsetClient;
}

function formatToken(user: string): string {
  return `header.${btoa(JSON.stringify({ sub: user }))}.signature`;
}

async function runScenario(scenario: Scenario, seed: number): Promise<void> {
  const simulation = new Simulation(seed, { retentionMs: scenario.retentionMs ?? 24 * HOUR_MS });
  const calls = new Map<string, CallHistory>();
  const tabs: Tab[] = [];
  let deviceUser = USERS[0]!;
  let canGetToken = true;

  /** The identity provider answers for the device's user, whoever the app has named. */
  function createAuth({ user }: SignIn): Auth {
    const getToken = () => {
      if (!canGetToken) throw new Error("the identity provider is unreachable");
      return formatToken(deviceUser);
    };
    return { user, getToken };
  }
  function recordOutcome(functionName: string, outcome: object): void {
    const { code = "committed", message = "" } = outcome as { code?: unknown; message?: string };
    calls.get(functionName)!.outcomes.push({ code: String(code), message });
  }
  function openTab(items = new Map<string, string>(), user = deviceUser): void {
    const { page, storage, ReadsetClient } = simulation.loadPage(items);
    const signIn = { user };
    const client = new ReadsetClient({
      urls: "http://server.test",
      storage,
      ...createAuth(signIn),
      onRestoredOutcome: ({ functionName }, outcome) => recordOutcome(functionName, outcome),
    });
    client.subscribePendingMutations((pending) => {
      for (const { functionName, isStored, isRestored, requestId, status } of pending) {
        const call = calls.get(functionName)!;
        call.wasStored ||= isStored && (!isRestored || status === "queued");
        call.wasBacklog ||=
          isRestored || (isStored && status === "queued" && client.getConnectionState().status !== "connected");
        call.hasRequestId ||= requestId !== undefined || status === "sent";
      }
    });
    tabs.push({ items, signIn, page, client });
  }
  function closeTab(tab: Tab): void {
    tabs.splice(tabs.indexOf(tab), 1);
    if (simulation.drawInteger(4) === 0) tab.client.close();
    else tab.page.hasCrashed = true;
  }
  function startMutation({ client, signIn }: Tab): void {
    const [functionName, controller] = [`m:${calls.size}`, new AbortController()];
    const flags = { wasStored: false, hasRequestId: false, wasCleared: false, wasBacklog: false };
    calls.set(functionName, {
      functionName,
      signIn,
      controller,
      requestIdAgeMs: 0,
      outcomes: [],
      ...flags,
    });
    const handleOutcome = (outcome: object) => recordOutcome(functionName, outcome);
    client.mutate(functionName, {}, controller).then(handleOutcome, handleOutcome);
  }

  function reloadTab(tab: Tab): void {
    closeTab(tab);
    openTab(tab.items, tab.signIn.user);
  }
  /** Goes online until shortly after `tab` has connected, while its queue is being stored and sent. */
  async function connectBriefly(tab: Tab): Promise<void> {
    simulation.isOnline = true;
    for (let count = 0; count < 400 && tab.client.getConnectionState().status !== "connected"; count++) {
      await simulation.advanceTime(10);
    }
    await simulation.advanceTime(simulation.drawInteger(120));
    simulation.isOnline = false;
    simulation.disconnectAll();
    if (simulation.drawInteger(2) === 0) reloadTab(tab);
  }

  const steps: ((tab: Tab) => unknown)[] = [
    ...new Array<(tab: Tab) => void>(5).fill(startMutation),
    reloadTab,
    connectBriefly,
    connectBriefly,
    (tab) => (tabs.length < 3 ? openTab() : closeTab(tab)),
    () => simulation.disconnectAll(),
    () => {
      simulation.isOnline = !simulation.isOnline;
      simulation.disconnectAll();
    },
    () => simulation.drawInteger(3) === 0 && [...calls.values()].at(-1 - simulation.drawInteger(3))?.controller.abort(),
    () => {
      if (simulation.isOnline) return;
      const stepMs = simulation.drawItem(scenario.clockStepsMs);
      simulation.clockOffsetMs += stepMs;
      for (const call of calls.values()) if (call.hasRequestId) call.requestIdAgeMs += stepMs;
    },
    () => (simulation.storageFault = simulation.drawItem(["none", ...scenario.storageFaults])),
  ];
  simulation.hasRateLimit = scenario.hasRateLimit ?? false;
  if (scenario.clockErrorsMs) {
    steps.push(() => (simulation.deviceClockErrorMs = simulation.drawItem(scenario.clockErrorsMs!)));
  }
  if (scenario.clearsStorage) {
    steps.push(() => {
      simulation.items.clear();
      for (const call of calls.values()) call.wasCleared = true;
    });
  }
  if (scenario.changesUser) {
    steps.push(() => (canGetToken = !canGetToken));
    steps.push(() => {
      const user = simulation.drawItem(USERS);
      deviceUser = user;
      // Nobody signs out, and some tabs do not learn of the change.
      for (const tab of tabs.filter(() => simulation.drawInteger(4) > 0)) {
        tab.signIn = { user };
        tab.client.setAuth(createAuth(tab.signIn));
      }
    });
  }

  openTab();
  for (let stepCount = 0; stepCount < STEP_COUNT; stepCount++) {
    await simulation.advanceTime(simulation.drawInteger(simulation.drawItem([5, 30, 100, 4000])));
    await simulation.drawItem(steps)(simulation.drawItem(tabs));
  }

  // Without faults, the open tabs finish their queues, and then each user returns.
  Object.assign(simulation, { storageFault: "none", isOnline: true });
  canGetToken = true;
  for (deviceUser of USERS) await simulation.advanceTime(60_000);
  for (const user of USERS) {
    await simulation.advanceTime(60_000);
    for (const tab of tabs.splice(0)) {
      assert.deepEqual(tab.client.getPendingMutations(), [], "the queue has drained");
      tab.page.hasCrashed = true;
    }
    deviceUser = user;
    openTab();
  }
  await simulation.advanceTime(60_000);
  checkHistory(scenario, [...calls.values()], simulation.commits);
}

function checkHistory(scenario: Scenario, calls: CallHistory[], commits: Simulation["commits"]) {
  const lastCommitIndexes = new Map<SignIn, number>();
  for (const call of calls) {
    const { functionName, outcomes } = call;
    const description = `${functionName} with the outcomes ${JSON.stringify(outcomes)}`;
    const users = commits.filter((commit) => commit.functionName === functionName).map((commit) => commit.user);
    assert.ok(users.length <= 1, `${description} ran ${users.length} times`);
    const isRejected = outcomes.some(({ code }) => code !== "committed" && code !== "outcome_unknown");
    const mayBeAborted = call.controller.signal.aborted;
    const unknownOutcomes = outcomes.filter(({ message }) => !message.includes("is stored, and runs"));
    if (users.length === 0) {
      assert.ok(!outcomes.some(({ code }) => code === "committed"), `${description} did not run`);
      // On a full storage, an id may be an hour from its expiry at its first attempt.
      const minRetryMs = scenario.storageFaults.length > 0 ? HOUR_MS : (scenario.retentionMs ?? 24 * HOUR_MS);
      const mayFail = call.requestIdAgeMs >= minRetryMs;
      const isRateLimited = !call.wasBacklog && outcomes.some(({ code }) => code === "rate_limited");
      const isExcused = !call.wasStored || mayBeAborted || call.wasCleared || mayFail || isRateLimited;
      assert.ok(isExcused, `${description} was stored, and is lost`);
      continue;
    }
    assert.ok(!isRejected, `${description} ran`);
    assert.equal(users[0], formatToken(call.signIn.user), `${description} ran as another user`);
    // A mutation that has ended with outcome_unknown may commit after later ones.
    if (mayBeAborted || unknownOutcomes.some(({ code }) => code !== "committed")) continue;
    const commitIndex = commits.findIndex((commit) => commit.functionName === functionName);
    assert.ok(commitIndex > (lastCommitIndexes.get(call.signIn) ?? -1), `${description} ran before an earlier call`);
    lastCommitIndexes.set(call.signIn, commitIndex);
  }
}

for (const scenario of SCENARIOS) {
  test(`mutations run once, in order and as their user through ${scenario.name}`, async () => {
    const failures: string[] = [];
    for (let seed = FIRST_SEED; seed <= LAST_SEED; seed++) {
      await runScenario(scenario, seed).catch((error) => failures.push(`seed ${seed}: ${String(error)}`));
    }
    assert.deepEqual(failures, []);
  });
}
