// Runs TypeScript clients, and prints what they observe, one record of history_test.go per line. The mutations stop
// when standard input ends, and the subscriptions continue until the process is killed.
import { setTimeout as sleep } from "node:timers/promises";
import { ReadsetClient, ReadsetError, type OptimisticStore, type QueryState } from "readset/client";

interface Tail {
  list: string;
  optimisticIds?: string[];
}

const { urls, clientCount, busyLists, allLists, jobList } = JSON.parse(process.argv[2]!) as {
  urls: string[];
  clientCount: number;
  busyLists: string[];
  allLists: string[];
  jobList: string;
};
let lastCommit = 0;

function printRecord(record: object): void {
  console.log(JSON.stringify(record));
}

function printState(fields: object, { value, error, timestamp }: QueryState<unknown>, tails: unknown[]): void {
  if (error && error.code !== "function_error") throw error;
  if (timestamp === 0) return;
  const optimisticIds = value && (tails as Tail[]).flatMap((tail) => tail.optimisticIds ?? []);
  printRecord({ ...fields, timestamp, hasThrown: !!error, tails: error ? [error.data] : tails, optimisticIds });
}

/** Several lists form a group. */
function subscribeToLists(client: ReadsetClient, clientName: string, lists: string[]) {
  const fields = { client: `${clientName}/${lists.join("+")}`, kind: "state", lists };
  printRecord({ ...fields, kind: "subscribe" });
  if (lists.length === 1) {
    return client.subscribe("lists:getTail", { list: lists[0] }, (state) => printState(fields, state, [state.value]));
  }
  const members = Object.fromEntries(lists.map((list) => [list, ["lists:getTail", { list }] as const]));
  return client.subscribeGroup(members, (state) => printState(fields, state, Object.values(state.value ?? {})));
}

async function sendMutation(client: ReadsetClient, clientName: string, callNumber: number): Promise<void> {
  const args = {
    id: `${clientName} é€𝄞 ${callNumber}`,
    lists: [0, 1].map((offset) => busyLists[(callNumber + offset) % busyLists.length]!),
    writeCount: callNumber % 5 === 0 ? 2 : 1,
    shouldThrow: callNumber % 11 === 0,
    ...(callNumber % 7 === 0 && { job: { list: jobList, delayMs: 0 } }),
  };
  const optimisticUpdate = (store: OptimisticStore) =>
    store.updateQuery("lists:getTail", (value) => {
      const tail = value as Tail;
      return { ...tail, optimisticIds: [...(tail.optimisticIds ?? []), args.id] };
    });
  const fields = { client: clientName, kind: "mutation", arguments: args, callNumber, minTimestamp: lastCommit + 1 };
  try {
    const { value, timestamp } = await client.mutate("lists:append", args, callNumber % 4 ? {} : { optimisticUpdate });
    lastCommit = Math.max(lastCommit, timestamp);
    printRecord({ ...fields, timestamp, reply: value });
  } catch (error) {
    // The error has no timestamp to record. A write of this mutation would be an entry that no record explains.
    if (!args.shouldThrow || !(error instanceof ReadsetError) || error.code !== "function_error") throw error;
  }
}

async function runClient(index: number): Promise<void> {
  const name = `typescript-${index}`;
  const client = new ReadsetClient({ urls: index % 2 ? urls.toReversed() : urls, shuffle: false });
  // The client reconnects after a label that does not rise or an invalid delta, which would hide them from the history.
  client.subscribeConnectionState(() => {
    const { error } = client.getConnectionState();
    if (error?.message.includes("protocol violation")) throw error;
  });
  for (const list of allLists) subscribeToLists(client, name, [list]);
  const group = subscribeToLists(client, name, busyLists);
  for (let callCount = 0; !process.stdin.readableEnded; await sleep(40)) {
    await Promise.all([sendMutation(client, name, ++callCount), sendMutation(client, name, ++callCount)]);
    const fields = { client: name, kind: "query", lists: busyLists, minTimestamp: lastCommit };
    const state = await group.waitForTimestamp(lastCommit);
    printState(fields, state, Object.values(state.value ?? {}));
  }
  printRecord({ client: name, kind: "stopped" });
}

// Signal 0 throws once the test process has ended, so the clients do not outlive its crash.
const parentId = process.ppid;
setInterval(() => process.kill(parentId, 0), 1000);

process.stdin.resume();
for (let index = 0; index < clientCount; index++) void runClient(index);
