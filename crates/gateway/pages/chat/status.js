// @ts-check
// The line above the box. It has three parts, so that no message can wipe out another.

import { byId, setText } from "../dom.js";
import { say } from "./settings.js";
import { keepingUp } from "./turns.js";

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

/** @param {Partial<typeof parts>} changes */
export function setStatus(changes) {
  const names = Object.values(Object.assign(parts, changes)).filter(Boolean);
  keepingUp(() => setText(byId("status"), names.map((name) => say(name)).join(" ")));
}
