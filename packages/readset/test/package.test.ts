import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { REPOSITORY, runCommand } from "./support/cluster";

const CONSUMER = `
import { createApi, ReadsetClient } from "readset/client";
import { useQuery } from "readset/react";
import { query, v } from "readset/server";

const double = query({ args: { count: v.number() }, handler: (_ctx, { count }) => 2 * count });
const api = createApi<{ math: { double: typeof double } }>();
export const useDouble = (): number | undefined => useQuery(api.math.double, { count: 1 });
// @ts-expect-error: count is a number
export const useMistyped = () => useQuery(api.math.double, { count: "1" });

// It is closed before it connects.
const client = new ReadsetClient({ urls: "http://127.0.0.1:1" });
client.close();
console.log(api.math.double.functionName, client.getConnectionState().status);
`;

const packageSources: Record<string, (directory: string) => Promise<string> | string> = {
  "a tarball": async (directory) => {
    const { stdout } = await runCommand("npm", ["pack", "--silent", "--pack-destination", directory], {
      cwd: REPOSITORY,
    });
    return join(directory, stdout.trim());
  },
  "a git URL": () => `git+${pathToFileURL(REPOSITORY).href}`,
};

for (const [name, getSpecifier] of Object.entries(packageSources)) {
  test(`the package installs from ${name}, type-checks and runs in Node`, async (t) => {
    const cwd = await mkdtemp(join(tmpdir(), "readset-consumer-"));
    t.after(() => rm(cwd, { recursive: true }));
    await writeFile(join(cwd, "package.json"), '{ "type": "module" }');
    await writeFile(join(cwd, "main.ts"), CONSUMER);
    const packages = [await getSpecifier(cwd), "react", "@types/react"];
    await runCommand("npm", ["install", "--prefer-offline", "--no-audit", ...packages], { cwd });
    await runCommand(join(REPOSITORY, "node_modules/.bin/tsc"), ["--strict", "--module", "nodenext", "main.ts"], {
      cwd,
    });
    assert.equal((await runCommand(process.execPath, ["main.js"], { cwd })).stdout, "math:double closed\n");
  });
}
