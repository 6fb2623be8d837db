// @ts-check
// Has the servers erase streams, however long they take to answer.

import { sleep } from "../dom.js";
import { erase } from "./service.js";
import { inThisTab } from "./storage.js";
import { streams } from "./streams.js";

/**
 * A key that `wasRefused` at its only use has a stream only if the browser or a proxy sent the
 * request twice. It is erased all the same. That needs the directory if no cell has such a stream, so
 * the patron waits for only one attempt, and the rest are made in the background.
 * A stream that `waitsForLease` is not erased while another tab may be reading it.
 * One that `isSuperseded` by a private stream is not counted as a chat in the daily totals.
 * @typedef {{ waitsForLease?: boolean, isSuperseded?: boolean }} Options
 * @typedef {Options & { credential: string, key: string, wasRefused?: boolean }} Stream
 */

/** @type {import("./storage.js").Stored<Stream[]>} */
const unerased = inThisTab("draftmesh.unerased");

/** Streams that the servers have yet to erase. The list holds no text, and outlives a reload. */
export const eraser = {
  waiting: unerased.read() ?? [],
  /** @type {WeakMap<Stream, Promise<boolean>>} */
  outcomes: new WeakMap(),

  /**
   * Begins to erase the streams of `turns`. Only the credential that opened them can.
   * @param {string} credential
   * @param {{ keys: string[], refusedKeys?: string[] }[]} turns
   * @param {Options} [options]
   */
  add(credential, turns, options) {
    const added = turns.flatMap(({ keys, refusedKeys = [] }) => [
      ...keys.map((key) => ({ credential, key, ...options })),
      ...refusedKeys.map((key) => ({ credential, key, wasRefused: true, ...options })),
    ]);
    this.keep([...this.waiting, ...added]);
    this.drain();
  },

  /**
   * @param {string} credential
   * @param {string} key
   */
  has(credential, key) {
    return this.waiting.some((stream) => stream.credential === credential && stream.key === key);
  },

  /** @param {Stream[]} waiting */
  keep(waiting) {
    this.waiting = waiting;
    unerased.write(waiting.length ? waiting : null);
  },

  /** Resolves to true once those waiting are erased, or to false if the patron cannot wait for that. */
  async drain() {
    const outcomes = this.waiting.map((stream) => {
      if (!this.outcomes.has(stream)) {
        this.outcomes.set(stream, new Promise((report) => this.persist(stream, report)));
      }
      return this.outcomes.get(stream);
    });
    return (await Promise.all(outcomes)).every(Boolean);
  },

  /**
   * @param {Stream} stream
   * @param {(isErased: boolean) => void} report
   */
  async persist(stream, report) {
    while (stream.waitsForLease && streams.isLeased(stream.key)) await sleep(1000);
    let status;
    while ((status = await erase(stream)) !== 204 && status !== 401) {
      if (stream.wasRefused && status === 503) report(false);
      await sleep(1000);
    }
    this.keep(this.waiting.filter((other) => other !== stream));
    if (status === 204) streams.forget(stream.key);
    report(status === 204);
  },
};
