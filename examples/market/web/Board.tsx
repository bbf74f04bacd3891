import { useState } from "react";
import { useMutation, usePaginatedQuery, usePendingMutations, useQueryState } from "readset/react";
import { ActionButton } from "../../dispatch/web/ActionButton";
import { Card } from "../../dispatch/web/Card";
import { formatRate } from "../../dispatch/web/format";
import { showOutcomeWhenSettled } from "../../dispatch/web/outcomes";
import { api } from "./api";

const PAGE_LENGTH = 15;

/** The open loads for the equipment, or those of them that match the search. */
export function Board({ equipment }: { equipment: string[] }) {
  const [text, setText] = useState("");
  const isSearching = text.trim() !== "";
  const board = usePaginatedQuery(api.market.listBoard, { equipment }, { initialNumItems: PAGE_LENGTH });
  const found = useQueryState(api.market.searchLoads, isSearching ? { equipment, text } : "skip");
  const claimPosting = useMutation(api.market.claimPosting);
  const pendingClaims = usePendingMutations(api.market.claimPosting);
  const state = isSearching ? found : board;
  const rows = isSearching ? found.value : board.status === "LoadingFirstPage" ? undefined : board.results;

  function sendClaim(id: string, reference: string) {
    const args = { id, reference };
    showOutcomeWhenSettled({ functionName: api.market.claimPosting.functionName, args }, claimPosting(args));
  }

  // The card always has a value, so that the search field keeps its focus while a result loads.
  return (
    <Card title="Board" subtitle={isSearching ? "Best matches" : "Best paying first"} state={{ ...state, value: null }}>
      <input
        type="search"
        aria-label="Search"
        placeholder="Search by reference or shipper"
        value={text}
        onChange={(event) => setText(event.target.value)}
      />
      <table>
        <tbody>
          {rows?.map((load) => (
            <tr key={load._id} className="entering" data-posting={load._id} data-equipment={load.equipment}>
              <td className="id">{load.reference}</td>
              <td>{load.shipper}</td>
              <td className="optional">{load.city}</td>
              <td className="optional">{load.equipment}</td>
              <td className="numeric rate">{formatRate(load.rate)}</td>
              <td className="numeric">
                <ActionButton
                  label="Claim"
                  subject={load.reference}
                  pending={pendingClaims.find(({ args }) => args.id === load._id)}
                  onAction={() => sendClaim(load._id, load.reference)}
                />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {!rows?.length && !state.error && <p className="placeholder">{rows ? "No open load matches." : "Loading…"}</p>}
      {!isSearching && !!rows?.length && (
        <p className="placeholder">
          {/* The button stays while it has no effect, so that it keeps the focus. */}
          <button aria-disabled={board.status !== "CanLoadMore"} onClick={() => board.loadMore(PAGE_LENGTH)}>
            {board.status === "Exhausted" ? "No more loads" : "Show more"}
          </button>
        </p>
      )}
    </Card>
  );
}
