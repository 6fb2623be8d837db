// @ts-check
// The list of streams that all tabs share. A duplicated tab makes its own keys, and may be closed
// before its chat is ended or made private, so any copy of the chat must be able to find them.

import { visit } from "./decisions.js";
import { inEveryTab, namesInEveryTab } from "./storage.js";

/**
 * What is known of one Idempotency-Key, which is of no use without its chat's credential, but that
 * the chat's `eraser` can erase it. A tab that
 * waits for the stream's tokens holds a `lease`, since no tab can tell whether another is still open.
 * @typedef {{ visit: string, until: number }} Lease
 * @typedef {{ chat: string, turn: string, privacy: string, visit: string, eraser?: string }} Origin
 * @typedef {Origin & { key: string, began: number, lease?: Lease }} Entry
 */

/** Each stream has an item of its own, so that two tabs cannot overwrite each other's. */
const PREFIX = "draftmesh.stream.";
/** A chat whose tabs were all closed leaves its streams in the list. */
const MOST_KEPT = 1000;

/** @type {(key: string) => import("./storage.js").Stored<Entry>} */
const item = (key) => inEveryTab(PREFIX + key);
const all = () => namesInEveryTab(PREFIX).flatMap((key) => item(key).read() ?? []);

/** The streams that may still be on the servers. */
export const streams = {
  /** @type {(key: string, origin: Origin) => void} */
  add(key, origin) {
    const newestFirst = all().sort((one, other) => other.began - one.began);
    for (const old of newestFirst.slice(MOST_KEPT - 1)) streams.forget(old.key);
    item(key).write({ ...origin, key, began: Date.now() });
  },

  /** @type {(chat: string) => Entry[]} */
  of: (chat) => all().filter((entry) => entry.chat === chat),

  /** Those of every chat since End chat was last pressed. */
  ofThisVisit: () => all().filter((entry) => entry.visit === visit.read()),

  /** @type {(chat: string, eraser: string) => void} */
  setEraser(chat, eraser) {
    for (const entry of streams.of(chat)) item(entry.key).write({ ...entry, eraser });
  },

  /** @type {(key: string) => void} */
  forget: (key) => item(key).write(null),

  /** @type {(key: string, lease: Lease | undefined) => void} */
  setLease(key, lease) {
    const entry = item(key).read();
    if (entry && entry.lease?.until !== lease?.until) item(key).write({ ...entry, lease });
  },

  /**
   * Whether some tab may be waiting for its tokens. End chat ends every lease.
   * @type {(key: string) => boolean}
   */
  isLeased(key) {
    const lease = item(key).read()?.lease;
    return Boolean(lease && lease.visit === visit.read() && Date.now() < lease.until);
  },
};
