// @ts-check
// The line above the box. It has three parts, so that no message can wipe out another.

import { byId, setText } from "../dom.js";
import { wordsThatFit } from "./files.js";
import { contextTokens, presentLanguage } from "./settings.js";
import { keepingUp } from "./turns.js";

const [line, progress] = /** @type {HTMLElement[]} */ (["status", "progress"].map(byId));
const bar = /** @type {HTMLProgressElement} */ (progress.lastChild);

/**
 * Each is the name of a text, or null.
 * @type {Record<"notice" | "trouble" | "warning", string | null>}
 */
const parts = {
  /** What came of the patron's last action. */
  notice: null,
  /** Why the reply is not coming. */
  trouble: null,
  /** What Send would do. */
  warning: null,
};

/** The numbers in those texts. */
const values = {};

/**
 * @param {Partial<typeof parts>} changes
 * @param {{ numbers?: Record<string, number>, language?: ReturnType<typeof presentLanguage> }} options
 */
export function setStatus(changes, { numbers, language = presentLanguage() } = {}) {
  const names = Object.values(Object.assign(parts, changes)).filter(Boolean);
  Object.assign(values, numbers, { words: wordsThatFit(contextTokens()) });
  const text = names.map((name) => language.say(name, values)).join(" ");
  line.lang = language.tag;
  keepingUp(() => setText(line, text));
}

/**
 * Shows what share of the chat the assistant has read, or with null, that it is not reading.
 * @param {number | null} share
 */
export function setProgress(share) {
  if (progress.hidden !== (share === null)) keepingUp(() => (progress.hidden = share === null));
  bar.value = share ?? 0;
}
