// Each function runs in an action and in Node.js, with the URL of a mock service, and must give the same result in both.

const encode = (text) => new TextEncoder().encode(text);
const toHex = (buffer) => Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");
const fromBase64 = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** Returns the result of each function, or the name of its error. */
async function tryEach(...functions) {
  const results = [];
  for (const attempt of functions) results.push(await (async () => attempt())().catch((error) => error.name));
  return results;
}

export const cases = {
  headers() {
    const headers = new Headers([
      ["B", " 1 "],
      ["a", 2],
      ["b", "3"],
      ["Set-Cookie", "x"],
      ["set-cookie", "y"],
    ]);
    const copy = new Headers(headers);
    copy.set("A", "4");
    copy.delete("b");
    return tryEach(
      () => [[...headers], [...copy.keys()], [...copy.values()], headers.get("missing"), headers.getSetCookie()],
      () => new Headers({ "a b": "1" }),
      () => new Headers({ a: "1\r\nb: 2" }),
      () => new Headers([["a"]]),
      () => new Headers({ a: "€" }),
      () => [...new Headers({ Cookie: "a=1", cookie: "b=2", empty: " \t", one: "\n1", padded: "\u00a0é\u00a0" })],
      // Quadratic time would exceed the limit of a run.
      () => new Headers({ a: ` 1${" ".repeat(60_000)}2 ` }).get("a").length,
    );
  },
  async messages() {
    const init = { method: "post", body: new URLSearchParams({ to: "+1 555" }) };
    const request = new Request("HTTP://Example.invalid:80/a/../b", init);
    const response = Response.json({ a: "é" }, { status: 404, statusText: "Missing" });
    const copy = response.clone();
    return tryEach(
      async () => [request.url, request.method, [...request.headers], await request.clone().text(), request.bodyUsed],
      async () => [await new Request(request).text(), request.bodyUsed],
      async () => [response.ok, [...response.headers], await response.json(), copy.statusText, await copy.text()],
      () => response.text(),
      async () => toHex(await new Response(new Uint8Array([0, 1, 255, 3]).subarray(1, 3)).arrayBuffer()),
      async () => [await new Response().text(), new Response().body, `${new Response()}`],
      () => Response.redirect("http://example.invalid", 307).headers.get("location"),
      () => new Request("/relative"),
      () => new Request("http://example.invalid", { body: "" }),
      () => new Response("", { status: 204 }),
      () => new Response("", { status: 99 }),
    );
  },
  streams() {
    const readChunks = async (stream) => {
      const chunks = [];
      for await (const chunk of stream) chunks.push(chunk instanceof Uint8Array ? toHex(chunk) : chunk);
      return chunks;
    };
    const fail = () => Promise.reject(new RangeError());
    return tryEach(
      async () => {
        const response = new Response("é");
        const isStream = response.body instanceof ReadableStream && response.body === response.body;
        return [isStream, response.bodyUsed, await response.clone().text(), await response.text(), response.body.locked];
      },
      async () => {
        const response = new Response("é");
        return [await readChunks(response.body), response.bodyUsed, await tryEach(() => response.text())];
      },
      async () => {
        const response = new Response("a", { status: 201 });
        const copy = new Response(response.body, response);
        return [copy.status, [...copy.headers], await copy.text(), response.bodyUsed];
      },
      async () => {
        const request = new Request("http://a.invalid", { method: "PUT", body: "a" });
        return new Request("http://b.invalid", request).text();
      },
      async () => {
        const response = new Response("a");
        return [await response.body.cancel(), response.bodyUsed, await tryEach(() => new Response(response.body))];
      },
      async () => {
        const events = [];
        const pull = (controller) => controller.enqueue(events.push(`pull ${controller.desiredSize}`));
        const stream = new ReadableStream({ pull, cancel: (reason) => events.push(reason) }, { highWaterMark: 2 });
        const reader = stream.getReader();
        await sleep(0);
        events.push(await reader.read(), await tryEach(() => stream.getReader()));
        await sleep(0);
        await reader.cancel("enough");
        const ending = [await reader.read(), await reader.closed];
        reader.releaseLock();
        return [events.filter((event) => typeof event === "string"), ending, await tryEach(() => reader.read())];
      },
      () => Promise.all(ReadableStream.from([1, 2, 3]).tee().map(readChunks)),
      () => Promise.all(new ReadableStream({ pull: fail }).tee().map(readChunks)),
      () => new Response(new ReadableStream({ start: fail })).text(),
      () => new Response(ReadableStream.from([1])).text(),
      async () => {
        const blob = new Blob(["é", new Uint8Array([97]), new Blob(["b"])], { type: "Text/CSV" });
        const response = new Response(new File([blob], "a.csv", blob));
        const copy = await response.blob();
        return [blob.size, await blob.slice(-2).text(), [...response.headers], copy.type, await copy.text()];
      },
      () => [Blob, File, FormData, ReadableStream].map((type) => [type.name, {} instanceof type]),
    );
  },
  events() {
    const [target, seen, controller] = [new (class extends EventTarget {})(), [], new AbortController()];
    const record = (event) => seen.push([event.type, event.detail, event.target === target]);
    target.addEventListener("a", record, { once: true });
    target.addEventListener("a", record);
    target.addEventListener("a", { handleEvent: (event) => event.preventDefault() }, controller);
    target.addEventListener("b", (event) => event.stopImmediatePropagation());
    target.addEventListener("b", record);
    const dispatch = (type) => target.dispatchEvent(new CustomEvent(type, { cancelable: true, detail: 1 }));
    return [dispatch("a"), dispatch("a"), controller.abort(), dispatch("a"), dispatch("b"), seen];
  },
  async timers() {
    const events = [];
    setTimeout((value) => events.push(value), 1, "first");
    clearTimeout(setTimeout(() => events.push("cleared"), 1));
    setTimeout(() => void Promise.resolve().then(() => events.push("reaction")), 1);
    setTimeout(() => events.push("last"), 1);
    events.push("synchronous");
    const startTime = Date.now();
    await sleep(30);
    await new Promise((resolve) => {
      const id = setInterval(() => events.push("tick") === 6 && resolve(clearInterval(id)), 1);
    });
    await sleep(5);
    return [events, Date.now() - startTime >= 30];
  },
  async fetch(url) {
    const describe = async (response) => [
      [response.status, response.statusText, response.redirected, response.url.replace(url, "")],
      [response.headers.get("Echo"), toHex(await response.arrayBuffer())],
    ];
    const controller = new AbortController();
    return tryEach(
      async () => describe(await fetch(`${url}/echo?é`, { method: "PUT", headers: { Echo: "1" }, body: "é😀" })),
      async () => describe(await fetch(new URL("/echo", url), { method: "POST", body: new Uint8Array([0, 255]) })),
      async () => describe(await fetch(`${url}/redirect`, { method: "POST", body: "kept" })),
      async () => (await fetch(`${url}/redirect`, { redirect: "manual" })).headers.get("Location"),
      () => fetch(`${url}/redirect`, { redirect: "error" }),
      () => fetch(`${url}/cut`).then((response) => response.text()),
      () => fetch(`${url}/hang`, { signal: AbortSignal.timeout(20) }),
      () => fetch(`${url}/hang`, { signal: AbortSignal.abort() }),
      () => Promise.all([fetch(`${url}/hang`, { signal: AbortSignal.any([controller.signal]) }), controller.abort()]),
      () => {
        const post = async (_, index) => (await fetch(`${url}/echo`, { method: "POST", body: `${index}` })).text();
        return Promise.all(Array.from({ length: 100 }, post));
      },
    );
  },
  async crypto(_, keys) {
    const { subtle } = crypto;
    const data = encode("message");
    async function sign(name, algorithm, isDeterministic) {
      const privateKey = await subtle.importKey("pkcs8", fromBase64(keys[name].private), algorithm, false, ["sign"]);
      const publicKey = await subtle.importKey("spki", fromBase64(keys[name].public), algorithm, false, ["verify"]);
      const signature = await subtle.sign(algorithm, privateKey, data);
      return [
        [privateKey.type, publicKey.type, signature.byteLength, isDeterministic && toHex(signature)],
        await subtle.verify(algorithm, publicKey, signature, data),
        await subtle.verify(algorithm, publicKey, signature, encode("another")),
        await subtle.verify(algorithm, publicKey, fromBase64(keys[name].signature), data),
      ];
    }
    const hmac = { name: "hmac", hash: { name: "SHA-512" } };
    const hmacKey = await subtle.importKey("jwk", { kty: "oct", k: "a2V5" }, hmac, false, ["sign"]);
    const aesKey = await subtle.importKey("raw", new Uint8Array(32), "AES-GCM", false, ["encrypt", "decrypt"]);
    const aes = { name: "AES-GCM", iv: new Uint8Array(12), additionalData: data };
    const ciphertext = await subtle.encrypt(aes, aesKey, data);
    return tryEach(
      async () => [toHex(await subtle.digest("sha-1", data)), toHex(await subtle.digest("SHA-384", data.buffer))],
      async () => [toHex(await subtle.sign("HMAC", hmacKey, data)), hmacKey.algorithm, hmacKey instanceof CryptoKey],
      () => subtle.verify("HMAC", hmacKey, data, data),
      () => subtle.importKey("raw", new Uint8Array(), hmac, false, ["sign"]),
      () => subtle.digest("SHA-256", "text"),
      async () => [toHex(ciphertext), toHex(await subtle.decrypt(aes, aesKey, ciphertext))],
      () => subtle.decrypt({ ...aes, additionalData: encode("another") }, aesKey, ciphertext),
      () => sign("rsa", { name: "RSASSA-PKCS1-v1_5", hash: "SHA-256" }, true),
      () => sign("ecdsa", { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" }, false),
      () => sign("ed25519", "Ed25519", true),
      () => sign("ecdsa", { name: "ECDSA", namedCurve: "P-384", hash: "SHA-256" }, false),
    );
  },
};
