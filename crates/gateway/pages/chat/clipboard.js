// @ts-check
// Empties the clipboard at the end of a chat from which anything was copied.
//
// A browser lets a page write to the clipboard only while it has the focus, and usually only just
// after a key or a click. So the time at which it is due is shared by all tabs, and is kept until
// one of them has succeeded.

import { inEveryTab } from "./storage.js";

/** @type {import("./storage.js").Stored<number>} */
const due = inEveryTab("draftmesh.clipboard");
const isDue = () => Date.now() >= (due.read() ?? Infinity);

/**
 * Records that the clipboard holds a patron's text, which may stay until `time`.
 * @param {number} time
 */
export const emptyClipboardAt = (time) => due.write(time);

/**
 * Changes the time at which the clipboard is emptied, if that is still to come.
 * @param {number} time
 */
export function rescheduleClipboard(time) {
  if (due.read() !== null && !isDue()) due.write(time);
  emptyIfDue();
}

/**
 * Returns whether the browser allowed it.
 * @param {string} text
 */
export async function copy(text) {
  try {
    await navigator.clipboard.writeText(text);
    return true;
  } catch {
    return false;
  }
}

/** The older way to write to the clipboard, which also works on a page that came over plain HTTP. */
function emptyByCopyEvent() {
  /** @param {ClipboardEvent} event */
  const replace = (event) => {
    event.stopImmediatePropagation();
    event.preventDefault();
    event.clipboardData?.setData("text/plain", "");
  };
  window.addEventListener("copy", replace, { capture: true });
  const isDone = document.execCommand("copy");
  window.removeEventListener("copy", replace, { capture: true });
  return isDone;
}

/** The state of the permission to write with no key or click just before. Only Chromium has one. */
async function permission() {
  /** @type {any} */
  const wanted = { name: "clipboard-write", allowWithoutGesture: true };
  return (await navigator.permissions?.query(wanted).catch(() => null))?.state;
}

/** Whether the page can empty the clipboard once the patron has walked away. */
export const canEmptyUnattended = async () => (await permission()) === "granted";

/** Makes the browser ask the patron for that, unless it has been decided. Resolves once it has. */
export async function askToEmptyUnattended() {
  // One permission covers this and reading, and only a read asks for it. What is read is not used.
  if ((await permission()) === "prompt") await navigator.clipboard?.readText().catch(() => null);
}

/** Writing at any other time would make the browser ask the next patron for the permission. */
const mayWrite = async () => (navigator.userActivation?.isActive ?? true) || canEmptyUnattended();

async function emptyIfDue() {
  if (!isDue() || !(await mayWrite())) return;
  const isEmpty = (await copy("")) || emptyByCopyEvent();
  // The next patron may have copied something meanwhile.
  if (isEmpty && isDue()) due.write(null);
}

/**
 * Calls `onCopy` whenever the browser may have copied from the page.
 * @param {() => void} onCopy
 */
export function watchClipboard(onCopy) {
  for (const type of ["copy", "cut"]) document.addEventListener(type, onCopy);
  // A link's menu can copy its address, and the page is not told if it does.
  document.addEventListener("contextmenu", ({ target }) => {
    if (target instanceof Element && target.closest("a")) onCopy();
  });
  document.addEventListener("paste", (event) => isDue() && event.preventDefault());
  for (const type of ["keydown", "pointerdown", "click"])
    document.addEventListener(type, emptyIfDue);
  setInterval(emptyIfDue, 1000);
}
