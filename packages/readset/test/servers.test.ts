import assert from "node:assert/strict";
import { test } from "node:test";
import { ServerList, type ServerOptions } from "../src/client/servers";

function listNames(urls: string[], options: ServerOptions, advertisedUrls?: string[]): string[] {
  const servers = new ServerList(urls, options);
  servers.adoptUrls(servers.first, advertisedUrls);
  return servers.listCandidates().map(({ name }) => name);
}

/** The tests of the Go client expect the same order. */
const [affinityKey, orderedUrls] = ["depot-1", ["http://b:1", "http://a:1", "http://c:1"]];

test("an affinity key orders the servers whatever their spelling", () => {
  assert.deepEqual(listNames(["http://C:1/", "http://a:1", "http://b:1", "http://c:1"], { affinityKey }), orderedUrls);
});

test("a load balancer ranks behind the servers that it reveals", () => {
  const names = listNames(["http://proxy:1"], { affinityKey, isTrustedServer: () => true }, orderedUrls);
  assert.deepEqual(names, [...orderedUrls, "http://proxy:1"]);
});

test("only trusted and well-formed URLs are adopted", () => {
  const urls = ["https://a.db.test"];
  const advertisedUrls = [
    ...["https://a.db.test", "https://b.db.test", "https://other.test", "http://c.db.test", "ftp://c.db.test"],
    ...["https://user@c.db.test", "https://c.db.test?query", "https://other.test\\.db.test", "https://", ""],
  ];
  assert.deepEqual(listNames(urls, {}, advertisedUrls), urls);
  const isTrustedServer = ({ hostname }: URL) => hostname.endsWith(".db.test");
  assert.deepEqual(listNames(urls, { isTrustedServer }, advertisedUrls).sort(), advertisedUrls.slice(0, 2));
  assert.deepEqual(listNames(urls, { isTrustedServer: (() => Promise.resolve(false)) as never }, advertisedUrls), urls);
});

test("options of the wrong type are refused", () => {
  assert.throws(() => listNames(orderedUrls, { affinityKey: 7 as never }), /affinityKey must be a string/);
  assert.throws(() => listNames(orderedUrls, { isTrustedServer: true as never }), /must be a function, got boolean/);
});
