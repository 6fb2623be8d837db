// @ts-check
// The passages of the library's documents that a reply was given.

import { byId, element } from "../dom.js";
import { say } from "./settings.js";

/** @typedef {{ document: string, page: number | null, text: string }} Passage */

/** @param {Passage} passage */
function drawPassage({ document, page, text }) {
  const where = page ? `, ${say("source_page", { page })}` : "";
  const quote = element("blockquote", "", text);
  quote.dir = "auto";
  return element(
    "figure",
    "",
    element("figcaption", "", element("bdi", "", document), where),
    quote,
  );
}

/**
 * Names the documents under a reply that has ended, and unfolds to show their passages.
 * @param {{ end: string | null, sources?: { passages: Passage[] } }} turn
 * @param {number} index The turn's place in the chat.
 */
export function sourcesOf({ end, sources }, index) {
  if (!end || !sources?.passages.length) return [];
  const names = [...new Set(sources.passages.map(({ document }) => document))];
  const listed = names.flatMap((name, at) => [at ? ", " : " ", element("bdi", "", name)]);
  const summary = element("summary", "", say("sources"), ...listed);
  const fold = element("details", "", summary, ...sources.passages.map(drawPassage));
  fold.open = Boolean(byId("turns")?.children[index]?.querySelector(".sources [open]"));
  return [element("div", "sources", fold)];
}
