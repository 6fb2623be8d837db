// @ts-check
// The dialog that adds, shows and removes the documents that the chat page answers from.

import { button, byId, element, patch, setText } from "../dom.js";
import { call, isSignedIn } from "./api.js";
import { count, row } from "./format.js";
import { shown } from "./keys.js";

const dialog = /** @type {HTMLDialogElement} */ (byId("documenting"));
const chooser = /** @type {HTMLInputElement} */ (byId("document-files"));
const viewer = /** @type {HTMLElement} */ (byId("document-text"));

/** @type {Record<string, string>} */
const FAULTS = {
  outdated: "Add this file again. Release 0.4.0 read it, and may have lost or misread words.",
  unread: "Add this file again. This gateway cannot read it, and answers without it.",
};

/** @type {Record<string, string>} */
const SEARCHES = {
  words: "by words, since it has no embedding model",
  words_while_embedding: "by words, until it has embedded them all",
  words_and_embeddings: "by words and by embeddings",
};

const kib = (/** @type {number} */ bytes) => count(Math.ceil(bytes / 1024));
const pathOf = (/** @type {string} */ name) => `documents?${new URLSearchParams({ name })}`;
const tell = (/** @type {string} */ text) => setText(byId("document-news"), text);

const paragraphs = (/** @type {string[]} */ lines) => lines.map((line) => element("p", "", line));
const complain = (/** @type {string[]} */ problems) =>
  dialog.querySelector("[role=alert]")?.replaceChildren(...paragraphs(problems));
const note = (/** @type {string[]} */ notes) =>
  byId("document-notes")?.replaceChildren(...paragraphs(notes));

/** @param {{ name: string, bytes: number, fault?: string }} document */
function rowOf({ name, bytes, fault }) {
  const actions = ["Show", "Remove"].map((action) => {
    const made = button("action", action, { action, document: name });
    made.ariaLabel = `${action} ${shown(name)}`;
    return made;
  });
  const advice = fault ? [element("small", "", FAULTS[fault])] : [];
  const heading = element("span", "", shown(name), ...advice);
  return row(heading, [], [kib(bytes)], element("span", "", ...actions));
}

/** @param {string[]} problems What has gone wrong since the list was last drawn. */
async function redraw(problems = []) {
  const { ok, body } = await call("GET", "documents");
  viewer.hidden = true;
  complain(ok ? problems : [...problems, body.error.message]);
  if (!ok) return;
  const { documents, bytes, max_bytes, search } = body;
  patch(byId("documents"), documents.map(rowOf));
  byId("document-sheet")?.toggleAttribute("hidden", !documents.length);
  const room = `Their text takes ${kib(bytes)} of ${kib(max_bytes)} KiB.`;
  const summary = `${room} This gateway searches them ${SEARCHES[search]}.`;
  setText(byId("document-room"), documents.length ? summary : "There are no documents yet.");
}

byId("edit-documents")?.addEventListener("click", async () => {
  tell("");
  note([]);
  await redraw();
  dialog.showModal();
});

chooser.addEventListener("change", async () => {
  const files = [...(chooser.files ?? [])];
  const [problems, notes] = /** @type {string[][]} */ ([[], []]);
  let added = 0;
  // Otherwise the same file could not be chosen again, once it has been corrected.
  chooser.value = "";
  complain([]);
  note([]);
  for (const file of files) {
    tell(`Reading ${file.name}…`);
    const { ok, body, headers } = await call("PUT", pathOf(file.name), file);
    const leftOut = headers?.get("X-Draftmesh-Left-Out")?.split(",") ?? [];
    notes.push(...leftOut.map((it) => `${file.name}: ${decodeURIComponent(it)}`));
    if (!ok) problems.push(`${file.name}: ${body.error.message}`);
    // The service then has the document, although some of its cells lack it.
    if (ok || body.error.code === "cells_unreachable") added++;
  }
  await redraw(problems);
  note(notes);
  tell(`Added ${added} of ${files.length}.`);
  // The operator may have pressed Done meanwhile.
  if (!dialog.open && problems.length + notes.length && isSignedIn()) dialog.showModal();
});

/** @param {string} name */
async function show(name) {
  const { ok, body } = await call("GET", pathOf(name));
  complain(ok ? [] : [`${name}: ${body.error.message}`]);
  viewer.hidden = !ok;
  if (!ok) return;
  setText(viewer, (await body.text()).replaceAll("\f", "\n\n"));
  viewer.ariaLabel = `The text of ${shown(name)}`;
  viewer.focus();
}

/** @param {string} name */
async function remove(name) {
  if (!confirm(`Remove ${shown(name)} from every server?`)) return;
  const { ok, body } = await call("DELETE", pathOf(name));
  await redraw(ok ? [] : [`${name}: ${body.error.message}`]);
  tell(ok ? `Removed ${name}.` : "");
  chooser.focus();
}

byId("documents")?.addEventListener("click", ({ target }) => {
  const { action, document: name } = /** @type {HTMLElement} */ (target).dataset;
  if (name !== undefined) (action === "Show" ? show : remove)(name);
});
