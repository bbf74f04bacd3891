import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createRequestId } from "readset/client";
import { createClient, makeReplyLine, startMockServer, type Line } from "./support/mock-server";
import { MemoryStorage } from "./support/storage";

const vectors = JSON.parse(
  readFileSync(new URL("../../../internal/protocol/testdata/homes.json", import.meta.url), "utf8"),
) as { rule: object; cases: { args: Record<string, unknown>; home: string }[] };

function getHome(line: Line): string | undefined {
  return (line["requestId"] as string).split(".")[1];
}

test("generated request ids get the homes of the shared vectors", async (t) => {
  const server = await startMockServer(t, { homes: { "m:homed": vectors.rule } });
  const client = createClient(t, { urls: server.url });
  const replies = vectors.cases.map(({ args }) => client.mutate("m:homed", args));
  replies.push(client.mutate("m:other", { a: 1 }));
  const connection = await server.accept();
  const lines = await connection.receiveMany(replies.length);
  assert.deepEqual(lines.map(getHome), [...vectors.cases.map(({ home }) => home), undefined]);
  await connection.send(...lines.map(({ id }) => makeReplyLine(id)));
  await Promise.all(replies);
});

test("a caller's request id is sent as it is, with or without a home", async (t) => {
  const server = await startMockServer(t, { homes: { "m:homed": vectors.rule } });
  const client = createClient(t, { urls: server.url });
  const connection = await server.accept();
  for (const requestId of [createRequestId(), `${createRequestId()}.03ff`]) {
    const reply = client.mutate("m:homed", { a: 1 }, { requestId });
    const line = await connection.receive();
    assert.equal(line["requestId"], requestId);
    await connection.send(makeReplyLine(line.id));
    await reply;
  }
  const requestId = `${createRequestId()}.3`;
  await assert.rejects(client.mutate("m:homed", {}, { requestId }), { code: "invalid_request" });
});

test("a mutation keeps its home when the rule changes, also across a restart", async (t) => {
  const hello = { homes: { "m:homed": { prefix: "0301", args: ["a"] } } };
  const [server, storage] = [await startMockServer(t, hello), new MemoryStorage()];
  const client = createClient(t, { urls: server.url, storage });
  const closed = assert.rejects(client.mutate("m:homed", { a: true }), { code: "outcome_unknown" });
  const connection = await server.accept();
  const first = await connection.receive();
  assert.equal(getHome(first), "030104");

  hello.homes["m:homed"].prefix = "0302";
  await connection.send({ type: "homes", ...hello });
  const second = assert.rejects(client.mutate("m:homed", { a: true }), { code: "outcome_unknown" });
  assert.equal(getHome(await connection.receive()), "030204");
  connection.socket.terminate();
  assert.deepEqual((await (await server.accept()).receiveMany(2)).map(getHome), ["030104", "030204"]);
  client.close();
  await Promise.all([closed, second]);

  createClient(t, { urls: server.url, storage });
  assert.equal((await (await server.accept()).receive())["requestId"], first["requestId"]);
});
