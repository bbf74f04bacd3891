import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Dialer, isExhausted } from "../src/client/dial";
import { applySplices, hashValue } from "../src/client/protocol";
import { ServerList } from "../src/client/servers";

function readVectors<Vector>(name: string): Vector[] {
  return JSON.parse(readFileSync(new URL(`../../../docs/vectors/${name}.json`, import.meta.url), "utf8")) as Vector[];
}

type DeltaVector = { name: string; previous: string; splices: (number | string)[]; value?: string; hash?: string };
for (const { name, previous, splices, value, hash } of readVectors<DeltaVector>("deltas")) {
  test(`a delta: ${name}`, () => {
    const applyDelta = () => applySplices(Buffer.from(previous), splices);
    if (hash === undefined) assert.throws(applyDelta);
    else assert.deepEqual([Buffer.from(applyDelta()).toString(), hashValue(applyDelta())], [value, hash]);
  });
}

type OrderVector = { affinityKey: string; urls: string[]; order: string[] };
for (const { affinityKey, urls, order } of readVectors<OrderVector>("servers")) {
  test(`the order of servers for ${affinityKey}`, () => {
    const names = new ServerList(urls, { affinityKey }).listCandidates().map(({ name }) => name);
    assert.deepEqual(names, order);
  });
}

type DialVector = { candidateCount: number; isUrgent: boolean; roundTripMs: number; steps: number[][] };
for (const { candidateCount, isUrgent, roundTripMs, steps } of readVectors<DialVector>("dials")) {
  test(`the steps of a race among ${candidateCount} servers, with isUrgent ${isUrgent}`, () => {
    const dialer = new Dialer(2000);
    dialer.recordRoundTrip(roundTripMs, true);
    const actual = steps.map((_, index) => dialer.getStep(index, candidateCount, isUrgent));
    assert.deepEqual(
      actual.map(({ dialCount, delayMs }, index) => [isExhausted(index, candidateCount) ? 0 : dialCount, delayMs]),
      steps,
    );
  });
}
