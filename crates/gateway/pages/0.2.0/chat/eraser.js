// @ts-check
// Has the servers erase streams, however long they take to answer.

import { sleep } from "../dom.js";
import { erase } from "./service.js";
import { inThisTab } from "./storage.js";

/** @typedef {{ credential: string, key: string }} Stream */

/** @type {import("./storage.js").Stored<Stream[]>} */
const unerased = inThisTab("draftmesh.unerased");

/** Streams that the servers have yet to erase. The list holds no text, and outlives a reload. */
export const eraser = {
  waiting: unerased.read() ?? [],
  /** @type {Promise<boolean> | null} */
  round: null,

  /**
   * Begins to erase the streams of `turns`. Only the credential that opened them can.
   * @param {string} credential
   * @param {{ keys: string[] }[]} turns
   */
  add(credential, turns) {
    const streams = turns.flatMap(({ keys }) => keys).map((key) => ({ credential, key }));
    this.keep([...this.waiting, ...streams]);
    this.drain();
  },

  /** @param {Stream[]} waiting */
  keep(waiting) {
    this.waiting = waiting;
    unerased.write(waiting.length ? waiting : null);
  },

  /** Resolves once none is waiting: to false if the gateway no longer took the credential. */
  drain() {
    if (!this.waiting.length) return true;
    this.round ??= this.persist();
    return this.round;
  },

  async persist() {
    let allErased = true;
    /** @param {Stream} stream */
    const attempt = async (stream) => {
      const status = await erase(stream.credential, stream.key);
      if (status !== 204 && status !== 401) return sleep(1000);
      allErased &&= status === 204;
      this.keep(this.waiting.filter((other) => other !== stream));
    };
    while (this.waiting.length) await Promise.all(this.waiting.map(attempt));
    this.round = null;
    return allErased;
  },
};
