import { hashText } from "./protocol.js";

/** One URL that the client may connect to. */
export interface Server {
  /** As configured or advertised. */
  readonly url: string;
  /** The form by which clients compare and rank it: the host in lower case, and no default port or final slash. */
  readonly name: string;
}

/** See `ClientOptions`. */
export interface ServerOptions {
  shuffle?: boolean;
  affinityKey?: string | undefined;
  isTrustedServer?: (url: URL) => boolean;
}

/**
 * Orders servers by rendezvous hashing. Clients with one key thus share their first server and its successors, and the
 * keys of a failed server spread over all the others.
 */
export class ServerList {
  readonly #configured: readonly Server[];
  /** Stands in for a missing affinity key. Undefined keeps the configured order. */
  readonly #randomKey: string | undefined;
  readonly #isTrustedServer: ServerOptions["isTrustedServer"];
  /** Of the configured URLs whose server did not advertise them. */
  readonly #proxyNames = new Set<string>();
  #advertised: readonly Server[] = [];
  #affinityKey: string | undefined;
  #ordered: readonly Server[] = [];

  constructor(urls: readonly string[], { shuffle = true, affinityKey, isTrustedServer }: ServerOptions) {
    if (urls.length === 0) throw new TypeError("urls must name at least one server");
    for (const url of urls.filter((url) => !isServerUrl(url))) {
      throw new TypeError(`server URL ${JSON.stringify(url)} must have the form http://host:port or https://host`);
    }
    if (isTrustedServer !== undefined && typeof isTrustedServer !== "function") {
      throw new TypeError(`isTrustedServer must be a function, got ${typeof isTrustedServer}`);
    }
    this.#isTrustedServer = isTrustedServer;
    this.#configured = urls.map(parseServer);
    this.#randomKey = shuffle ? String(Math.random()) : undefined;
    this.setAffinityKey(affinityKey);
  }

  get first(): Server {
    return this.#ordered[0]!;
  }

  get hasSingleUrl(): boolean {
    return this.#ordered.length === 1;
  }

  setAffinityKey(affinityKey: string | undefined): void {
    if (affinityKey !== undefined && typeof affinityKey !== "string") {
      throw new TypeError(`affinityKey must be a string, got ${typeof affinityKey}`);
    }
    this.#affinityKey = affinityKey === "" ? undefined : affinityKey;
    this.#updateOrder();
  }

  /**
   * Replaces the advertised servers with the trusted ones of `urls`, which `source` has sent. Returns whether the first
   * server is now another.
   */
  adoptUrls(source: Server, urls: readonly string[] | undefined): boolean {
    const [previous, isTrustedServer] = [this.first, this.#isTrustedServer];
    if (!isTrustedServer || !urls) return false;
    const isDowngrade = (url: string) => source.name.startsWith("https:") && !url.startsWith("https:");
    // Only a normalized URL has no part, such as a user, that could mislead the app. A promise is no consent.
    this.#advertised = urls
      .filter((url) => isServerUrl(url) && parseServer(url).name === url && !isDowngrade(url))
      .filter((url) => !/[@\\]/.test(url)) // React Native would misread the host
      .filter((url) => (isTrustedServer(new URL(url)) as unknown) === true)
      .map(parseServer);
    if (this.#advertised.length > 0 && !urls.includes(source.name)) this.#proxyNames.add(source.name);
    this.#updateOrder();
    return this.first.name !== previous.name;
  }

  /**
   * Returns all servers: those in `targetUrls`, the others, and then `current`. Each part is in the order of rank, and
   * the servers before `current` are rotated by `skipCount`.
   */
  listCandidates(current?: Server, targetUrls: readonly string[] = [], skipCount = 0): Server[] {
    const others = this.#ordered
      .filter(({ name }) => name !== current?.name)
      .sort((a, b) => Number(targetUrls.includes(b.name)) - Number(targetUrls.includes(a.name)));
    const skipped = others.splice(0, skipCount % Math.max(1, others.length));
    return [...others, ...skipped, ...this.#ordered.filter(({ name }) => name === current?.name)];
  }

  /** Puts proxies last, since they lead the clients of one key to different servers. */
  #updateOrder(): void {
    const key = this.#affinityKey ?? this.#randomKey;
    const getRank = ({ name }: Server) => `${Number(this.#proxyNames.has(name))}${hashText(`${key}\n${name}`)}`;
    this.#ordered = [...this.#configured, ...this.#advertised]
      .filter((server, index, all) => all.findIndex(({ name }) => name === server.name) === index)
      .map((server) => ({ server, rank: key === undefined ? "" : getRank(server) }))
      .sort((a, b) => Number(a.rank > b.rank) - Number(a.rank < b.rank))
      .map(({ server }) => server);
  }
}

function isServerUrl(url: string): boolean {
  try {
    return /^https?:\/\/[^/?#]+[^?#]*$/.test(url) && new URL(url).origin !== "";
  } catch {
    return false; // React Native has no URL.canParse
  }
}

function parseServer(url: string): Server {
  const { origin, pathname } = new URL(url);
  // The URL of React Native normalizes nothing.
  const normalOrigin = origin.toLowerCase().replace(/^(http:.*):80$|^(https:.*):443$/, "$1$2");
  return { url, name: normalOrigin + pathname.replace(/\/+$/, "") };
}
