import type { PaginationOptions, PaginationResult } from "../server/pagination.js";
import type { FunctionReference } from "../server/reference.js";
import type { ReadsetError } from "./errors.js";
import { MAX_GROUP_SIZE } from "./protocol.js";
import { RESTORED_GENERATION } from "./stream.js";
import type { ArgsOf, QueryState, ResultOf, Subscription } from "./types.js";
import { isShallowEqual, LOADING_STATE, Observer, type ViewObserver } from "./view.js";

/** A query that passes its argument `paginationOpts` to `paginate`, and returns the result. */
export type PaginatedQueryReference =
  FunctionReference<"query", { paginationOpts: PaginationOptions }, PaginationResult<unknown>> | string;

export type PaginatedArgsOf<Query> = Omit<ArgsOf<Query>, "paginationOpts">;

export type ItemOf<Query> = ResultOf<Query> extends { page: (infer Item)[] } ? Item : unknown;

export interface PaginatedState<Item> extends Omit<QueryState<never>, "value"> {
  /** The items of all loaded pages, at one label. */
  readonly results: readonly Item[];
  readonly status: "LoadingFirstPage" | "CanLoadMore" | "LoadingMore" | "Exhausted" | "Failed";
}

export interface PaginatedSubscription<Item> extends Subscription<PaginatedState<Item>> {
  /** Loads another page of `numItems`. It does nothing unless the status is "CanLoadMore". */
  loadMore(numItems: number): void;
}

export const FIRST_PAGE_STATE: PaginatedState<never> = /* @__PURE__ */ Object.freeze({
  results: [],
  status: "LoadingFirstPage",
  error: undefined,
  timestamp: 0,
  isStale: false,
  isOptimistic: false,
});

type PageGroup<Item> = ViewObserver<PaginationResult<Item>[]>;

interface PageSource<Item> {
  subscribePages(pages: PaginationOptions[], listener: () => void, resumeTimestamp: number): PageGroup<Item>;
  freezePages(group: PageGroup<Item>, listener: () => void): PageGroup<Item>;
}

/**
 * A live list that grows page by page. Every page but the last is pinned between two cursors, so the pages partition a
 * prefix of the index whatever is inserted or deleted. They form one group, so a row that moves from one page to
 * another is never in both or in neither.
 */
export class Paginator<Item> extends Observer<PaginatedState<Item>> implements PaginatedSubscription<Item> {
  #pages: PaginationOptions[] = [];
  #group: PageGroup<Item>;
  /** A frozen copy of the previous group, which is shown until the current one has reached its label. */
  #previous: PageGroup<Item> | undefined;
  #shownPages: PaginationResult<Item>[] | undefined;
  #state: PaginatedState<Item> = FIRST_PAGE_STATE;
  /** The highest timestamp that a caller has waited for. */
  #requestedTimestamp = 0;
  /** The label of `#state` is that of a stored result, which may be from a cluster that has since been replaced. */
  #isTimestampRestored = false;

  constructor(
    private readonly source: PageSource<Item>,
    private readonly initialNumItems: number,
    listener: (state: PaginatedState<Item>) => void,
    private readonly onClose: () => void,
  ) {
    super(listener);
    this.#group = this.#subscribe([{ cursor: null, numItems: initialNumItems }]);
  }

  createPreviousStateReader(): (() => PaginatedState<Item>) | undefined {
    const { results, status, isOptimistic } = this.getOwnState();
    if (status === "LoadingFirstPage" || status === "Failed") return undefined;
    const readPages = (status === "LoadingMore" ? this.#previous! : this.#group).createPreviousStateReader()!;
    let shownPages = this.#shownPages;
    let state: PaginatedState<Item> = {
      ...FIRST_PAGE_STATE,
      results,
      isOptimistic,
      isStale: true,
      isPreviousValue: true,
    };
    return () => {
      const { value: pages, isOptimistic } = readPages();
      if (pages !== shownPages) state = { ...state, results: pages!.flatMap(({ page }) => page), isOptimistic };
      shownPages = pages;
      return state;
    };
  }

  protected getOwnState(): PaginatedState<Item> {
    if (this.#isTimestampRestored && this.#group.hasFreshSnapshot()) {
      this.#isTimestampRestored = false;
      this.#state = { ...this.#state, timestamp: 0 };
    }
    const current = this.#group.getState();
    // A group that another paginator opened earlier may be at an older label than this one has shown.
    const isLoading = !this.#isGroupReady();
    const shown = isLoading ? this.#getPreviousState() : current;
    const { value: pages, error, timestamp: label, isOptimistic } = shown;
    const timestamp = Math.max(label, this.#state.timestamp);
    if (label > this.#state.timestamp) {
      this.#isTimestampRestored = this.#group.view.snapshot?.generation === RESTORED_GENERATION;
    }
    let status: PaginatedState<Item>["status"] = pages?.at(-1)?.isDone ? "Exhausted" : "CanLoadMore";
    if (isLoading) status = pages ? "LoadingMore" : "LoadingFirstPage";
    if (error) status = "Failed";
    const results = pages === this.#shownPages ? this.#state.results : (pages ?? []).flatMap(({ page }) => page);
    const state = { results, status, error, timestamp, isStale: shown.isStale || current.isStale, isOptimistic };
    this.#shownPages = pages;
    if (!isShallowEqual(state, this.#state)) this.#state = state;
    return this.#state;
  }

  loadMore(numItems: number): void {
    // An optimistic update may have changed the cursors.
    const results = this.#group.view.snapshot?.values as readonly PaginationResult<Item>[] | undefined;
    if (this.isClosed || !results || this.getState().status !== "CanLoadMore") return;
    const cursor = results.at(-1)!.continueCursor;
    const pages = [...this.#pages.slice(0, -1), { ...this.#pages.at(-1)!, endCursor: cursor }];
    if (pages.length === MAX_GROUP_SIZE) mergeSmallestNeighbors(pages, results);
    this.#replaceGroup([...pages, { cursor, numItems }], true);
  }

  /** Follows a failed mutation, which may change a previous value while the group is still loading. */
  refresh(): void {
    this.deliverState(FIRST_PAGE_STATE);
  }

  /** Starts again from the first page. */
  reset(): void {
    this.#replaceGroup([{ cursor: null, numItems: this.initialNumItems }], false);
  }

  requestTimestamp(timestamp: number): void {
    this.#requestedTimestamp = Math.max(this.#requestedTimestamp, timestamp);
    this.#group.requestTimestamp(timestamp);
  }

  getFinalError(): ReadsetError | undefined {
    return this.#group.getFinalError();
  }

  protected isLoading(): boolean {
    return this.getOwnState().status === "LoadingFirstPage";
  }

  protected release(): void {
    this.#group.close();
    this.#setPrevious(undefined);
    this.onClose();
  }

  /** A group that lacks an optimistic update does not replace `#previous`, which may show that update. */
  #isGroupReady(): boolean {
    const { isMissingUpdate, stream } = this.#group.view;
    if (this.#previous && isMissingUpdate && !stream.failure) return false;
    return this.#group.hasOutcomeAt(this.#state.timestamp);
  }

  /** An error of the current group may have been shown at a later label, at which the previous pages are not exact. */
  #getPreviousState(): QueryState<PaginationResult<Item>[]> {
    const previous = this.#previous?.getState();
    return previous && previous.timestamp >= this.#state.timestamp ? previous : LOADING_STATE;
  }

  #getResumeTimestamp(): number {
    return this.#isTimestampRestored ? 0 : this.#state.timestamp;
  }

  #setPrevious(previous: PageGroup<Item> | undefined): void {
    this.#previous?.close();
    this.#previous = previous;
  }

  #handleChange(): void {
    if (this.#group.getState().value && this.#isGroupReady()) this.#setPrevious(undefined);
    // The query reads another range or order than before, as after a deploy, so the server refuses the cursors.
    if (this.#pages.length > 1 && this.#group.getState().error?.code === "invalid_arguments") this.reset();
    else this.deliverState(FIRST_PAGE_STATE);
  }

  #subscribe(pages: PaginationOptions[]): PageGroup<Item> {
    const { numItems } = pages.at(-1)!;
    if (!Number.isInteger(numItems) || numItems < 1) {
      throw new RangeError(`numItems must be a positive integer, got ${numItems}`);
    }
    // The server keeps a resumed subscription open while a deploy has removed or changed its function.
    const group = this.source.subscribePages(pages, () => this.#handleChange(), this.#getResumeTimestamp());
    this.#pages = pages;
    return group;
  }

  /** Subscribes before it closes the old group, so that the server keeps the results of the pages that both have. */
  #replaceGroup(pages: PaginationOptions[], keepsResults: boolean): void {
    const oldGroup = this.#group;
    this.#group = this.#subscribe(pages);
    this.#group.requestTimestamp(Math.max(this.#getResumeTimestamp(), this.#requestedTimestamp));
    this.#setPrevious(keepsResults ? this.source.freezePages(oldGroup, () => this.#handleChange()) : undefined);
    oldGroup.close();
    this.deliverState(FIRST_PAGE_STATE);
  }
}

function mergeSmallestNeighbors(pages: PaginationOptions[], results: readonly PaginationResult<unknown>[]): void {
  const pairLengths = results.slice(1).map(({ page }, index) => page.length + results[index]!.page.length);
  const index = pairLengths.indexOf(Math.min(...pairLengths));
  pages.splice(index, 2, { ...pages[index]!, endCursor: pages[index + 1]!.endCursor });
}
