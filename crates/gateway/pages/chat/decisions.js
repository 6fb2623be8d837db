// @ts-check
// What the patron has decided in any tab. A duplicated tab has its own copy of a chat, and would
// otherwise start again a reply that was erased on purpose.

import { inEveryTab } from "./storage.js";

/** A tab that has missed more decisions than this has long since erased its chat for idleness. */
const MOST_KEPT = 1000;

/** A set of random ids, which all tabs share. */
function sharedIds(/** @type {string} */ name) {
  /** @type {import("./storage.js").Stored<string[]>} */
  const stored = inEveryTab(name);
  const all = () => stored.read() ?? [];
  return {
    has: (/** @type {string} */ id) => all().includes(id),
    add: (/** @type {string} */ id) => stored.write([...new Set([...all(), id])].slice(-MOST_KEPT)),
    clear: () => stored.write(null),
  };
}

export const privateChats = sharedIds("draftmesh.private");
/** The turns whose replies were stopped or replaced. */
export const withdrawnTurns = sharedIds("draftmesh.withdrawn");

/**
 * A random name for the time since End chat was last pressed in any tab. A chat lasts only as long
 * as the visit in which it began. A message to the other tabs would not do, because a tab that is
 * discarded or closed would never hear it.
 * @type {import("./storage.js").Stored<string>}
 */
export const visit = inEveryTab("draftmesh.visit");

/** Ends the chat in every tab of this browser. Each erases its own as soon as it runs. */
export function endVisit() {
  visit.write(null);
  privateChats.clear();
  withdrawnTurns.clear();
}
