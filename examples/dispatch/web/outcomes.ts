// Turns the outcomes of mutations into messages. Those restored after a reload take the same path.
// The dispatch board and the market have one offline queue, so either page may get the outcome of the other's call.

import { ReadsetError, type Reply } from "readset/client";
import { formatId } from "./format";

const SUCCESS_DURATION_MS = 5000;
// The two apps have different schemas, so one page cannot import the typed references of both.
const LOAD_CLAIM = "loads:claimLoad";
const STOP_COMPLETION = "routes:completeStop";
const MARKET_CLAIM = "market:claimPosting";

interface Call {
  functionName: string;
  args: { truck?: string; load?: string; reference?: string };
}

export interface Message {
  id: number;
  tone: "success" | "failure";
  text: string;
}

let messages: readonly Message[] = [];
let lastMessageId = 0;
const listeners = new Set<() => void>();

export function getMessages(): readonly Message[] {
  return messages;
}

export function subscribeMessages(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

export function dismissMessage(id: number): void {
  setMessages(messages.filter((message) => message.id !== id));
}

export function describeCall({ functionName, args: { truck = "", load = "", reference = "a load" } }: Call): string {
  if (functionName === MARKET_CLAIM) return `the claim of ${reference}`;
  const action = functionName === LOAD_CLAIM ? `claim of ${formatId(load)}` : "completion of a stop";
  return `the ${action} for truck ${formatId(truck)}`;
}

/** The newest message comes first. A failure stays until it is dismissed. */
export function showOutcome(call: Call, outcome: Reply<unknown> | Error): void {
  const [tone, text] = describeOutcome(call, outcome);
  const id = ++lastMessageId;
  setMessages([{ id, tone, text }, ...messages.filter((message) => message.text !== text)]);
  if (tone === "success") setTimeout(() => dismissMessage(id), SUCCESS_DURATION_MS);
}

export function showOutcomeWhenSettled(call: Call, reply: Promise<Reply<unknown>>): void {
  const show = (outcome: Reply<unknown> | Error) => showOutcome(call, outcome);
  reply.then(show, show);
}

function describeOutcome(call: Call, outcome: Reply<unknown> | Error): [Message["tone"], string] {
  if (outcome instanceof Error) {
    const isUnknown = outcome instanceof ReadsetError && outcome.code === "outcome_unknown";
    return ["failure", `Could not ${isUnknown ? "confirm" : "save"} ${describeCall(call)}: ${outcome.message}`];
  }
  if (call.functionName === MARKET_CLAIM) {
    const { reference = "a load" } = call.args;
    return outcome.value === true
      ? ["success", `You claimed ${reference}.`]
      : ["failure", `Somebody else has claimed ${reference}.`];
  }
  const [load, truck] = [formatId(call.args.load ?? ""), formatId(call.args.truck ?? "")];
  if (call.functionName === STOP_COMPLETION) {
    return outcome.value === null
      ? ["failure", `That stop of truck ${truck} was already completed.`]
      : ["success", `You completed a stop of truck ${truck}.`];
  }
  if (outcome.value === "claimed") return ["success", `You claimed ${load} for truck ${truck}.`];
  if (outcome.value === "unavailable") return ["failure", `${load} was already claimed.`];
  return ["failure", `${load} overlaps a load that truck ${truck} has booked.`];
}

function setMessages(next: readonly Message[]): void {
  messages = next;
  for (const listener of listeners) listener();
}
