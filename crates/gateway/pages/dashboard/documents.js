// @ts-check
// The dialog that adds and removes the documents that the chat page answers from.

import { button, byId, element, patch, setText } from "../dom.js";
import { call } from "./api.js";
import { count, row } from "./format.js";
import { shown } from "./keys.js";

const dialog = /** @type {HTMLDialogElement} */ (byId("documenting"));
const chooser = /** @type {HTMLInputElement} */ (byId("document-files"));

/** @type {Record<string, string>} */
const SEARCHES = {
  words: "by words, since it has no embedding model",
  words_while_embedding: "by words, until it has embedded them all",
  words_and_embeddings: "by words and by embeddings",
};

const kib = (/** @type {number} */ bytes) => count(Math.ceil(bytes / 1024));
const pathOf = (/** @type {string} */ name) => `documents?${new URLSearchParams({ name })}`;
const tell = (/** @type {string} */ text) => setText(byId("document-news"), text);

/** @param {string[]} problems */
function complain(problems) {
  const lines = problems.map((problem) => element("p", "", problem));
  dialog.querySelector("[role=alert]")?.replaceChildren(...lines);
}

/** @param {{ name: string, bytes: number }} document */
function rowOf({ name, bytes }) {
  const remove = button("action", "Remove", { document: name });
  remove.ariaLabel = `Remove ${shown(name)}`;
  return row(shown(name), [], [kib(bytes)], remove);
}

/** @param {string[]} problems What has gone wrong since the list was last drawn. */
async function redraw(problems = []) {
  const { ok, body } = await call("GET", "documents");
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
  await redraw();
  dialog.showModal();
});

chooser.addEventListener("change", async () => {
  const files = [...(chooser.files ?? [])];
  const problems = [];
  // Otherwise the same file could not be chosen again, once it has been corrected.
  chooser.value = "";
  complain([]);
  for (const file of files) {
    tell(`Reading ${file.name}…`);
    const { ok, body } = await call("PUT", pathOf(file.name), file);
    if (!ok) problems.push(`${file.name}: ${body.error.message}`);
  }
  await redraw(problems);
  tell(`Added ${files.length - problems.length} of ${files.length}.`);
});

byId("documents")?.addEventListener("click", async ({ target }) => {
  const name = /** @type {HTMLElement} */ (target).dataset.document;
  if (name === undefined || !confirm(`Remove ${shown(name)} from every server?`)) return;
  const { ok, body } = await call("DELETE", pathOf(name));
  await redraw(ok ? [] : [`${name}: ${body.error.message}`]);
  tell(ok ? `Removed ${name}.` : "");
  chooser.focus();
});
