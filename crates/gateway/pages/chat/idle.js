// Erases a chat when its time has come, which the next patron must not find. A chat that has only
// been left alone gets a warning first.

import { byId, setText } from "../dom.js";
import { say } from "./settings.js";

const WARNING_S = 30;
const ACTIVITY = ["keydown", "pointerdown", "wheel", "input"];
/** Another tab has written to the storage, or this one may have been frozen or out of sight. */
const WAKINGS = ["storage", "pageshow", "resume", "visibilitychange"];

/**
 * `deadline` gives the time at which to `erase`, or null while there is nothing to erase. It is a
 * time of day, since timers stand still while a computer sleeps. `onActivity` should put it off.
 */
export function watchForIdleness({ deadline, onActivity, erase }) {
  const dialog = byId("idle");
  const check = () => {
    const seconds = Math.ceil(((deadline() ?? Infinity) - Date.now()) / 1000);
    if (seconds <= 0) erase();
    if (seconds <= 0 || seconds > WARNING_S) return dialog.close();
    setText(byId("idle-warning"), say("idle_warning", { seconds }));
    if (!dialog.open) dialog.showModal();
  };
  // Check the deadline before counting this as activity: whoever touches the page after it may be
  // another patron.
  const notice = () => {
    check();
    if (!dialog.open) onActivity();
  };
  for (const type of ACTIVITY)
    document.addEventListener(type, notice, { capture: true, passive: true });
  for (const type of WAKINGS) window.addEventListener(type, check, { capture: true });
  dialog.addEventListener("close", onActivity);
  setInterval(check, 1000);
  // The page may have waited long for its settings since it restored the chat.
  check();
}
