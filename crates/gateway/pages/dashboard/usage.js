// @ts-check
// The daily totals: a table of the days that the operator chooses, and the same as a CSV file.

import { byId, element, onSubmit, patch, setText } from "../dom.js";
import { call, download } from "./api.js";
import { count, row, words } from "./format.js";
import { shown } from "./keys.js";

/** @typedef {{ period: string, name?: string } & Record<string, any>} Row */
/** @typedef {{ by: string | null, rows: Row[], total: Row, missing: string[], forgotten: string[], time_zones: string[] }} Report */

const REFRESH_EVERY_MS = 60_000;
const RETRY_AFTER_MS = 15_000;
/** More would make the page slow. The file has them all. */
const MAX_ROWS = 500;

const WHAT_COUNTS = "Each question counts as a chat, and each failed try as a refusal or an error.";

const OF_CALLERS = {
  chats: "Chats",
  prompt_tokens: "Prompt tokens",
  reply_tokens: "Reply tokens",
  tokens_per_second: "Tokens a second",
  embedding_tokens: "Embedding tokens",
  refusals: "Refusals",
  errors: "Errors",
};
const OF_TERMINALS = { chats_read: "Chats read", terminal_tokens: "Terminals’ tokens" };

const form = /** @type {HTMLFormElement} */ (byId("usage-form"));
const table = /** @type {HTMLElement} */ (byId("usage-table"));
let askedAt = -Infinity;
let questions = 0;

const query = () => new URLSearchParams([...new FormData(form)].map((field) => field.map(String)));

/** @type {(className: string, text: string) => HTMLElement} */
const heading = (className, text) =>
  Object.assign(element("th", className, text), { scope: "col" });

/** @param {Report} report */
function draw({ by, rows, total, missing, forgotten, time_zones }) {
  const columns = Object.entries({
    ...(by !== "branch" && OF_CALLERS),
    ...(by !== "key" && OF_TERMINALS),
  });
  const ofText = ["Period", ...(by ? [words(by)] : [])].map((text) => heading("", text));
  const ofFigures = columns.map(([, text]) => heading("number", text));
  patch(byId("usage-columns"), [...ofText, ...ofFigures]);
  /** @param {Row} it */
  const line = (it) =>
    row(
      it.period,
      by ? [element("bdi", "", it.name ? shown(it.name) : "")] : [],
      columns.map(([name]) => count(it[name])),
    );
  patch(
    byId("usage"),
    [{ ...total, period: "Total" }, ...rows.slice(-MAX_ROWS).reverse()].map(line),
  );
  const cut =
    rows.length > MAX_ROWS
      ? ` These are the last ${MAX_ROWS} rows. The file has all ${count(rows.length)}.`
      : "";
  const age = `Read at ${new Date().toLocaleTimeString()}, and again every minute.`;
  const days = `Days end at midnight in ${time_zones.join(" or ")}.`;
  setText(byId("usage-note"), `${age} ${days} ${WHAT_COUNTS}${cut}`);
  const warnings = [
    missing.length && `These totals are incomplete: no answer came from ${missing.join(" or ")}.`,
    forgotten.length &&
      `Some use may have been lost with a forgotten cell: ${forgotten.join(", ")}.`,
  ];
  warn(warnings.filter(Boolean).join(" "));
}

/** @param {string} text */
const warn = (text) => setText(byId("usage-warning"), text);

/** @param {{ param?: string, message: string }} error */
function explain({ param, message }, failure = "The totals cannot be read") {
  const label = param && form[param]?.labels[0].firstChild.textContent.trim();
  warn(label ? `${label}: ${message}` : `${failure}: ${message}`);
}

/** The form would send an impossible date as no date at all, so it is refused here as the gateway would. */
function refusal() {
  const field = [form.from, form.to].find(({ validity }) => validity.badInput);
  return (
    field && {
      ok: false,
      body: { error: { param: field.name, message: "give a whole date that exists" } },
    }
  );
}

async function refresh() {
  askedAt = performance.now();
  const question = ++questions;
  const { ok, body } = refusal() ?? (await call("GET", `usage?${query()}`));
  if (question !== questions) return;
  table.hidden = !ok;
  if (ok) draw(body);
  else explain(body.error);
}

export function refreshUsageIfDue() {
  if (performance.now() - askedAt > (table.hidden ? RETRY_AFTER_MS : REFRESH_EVERY_MS)) refresh();
}

form.from.valueAsDate = new Date(Date.now() - 30 * 86_400_000);
form.addEventListener("change", refresh);
for (const field of /** @type {HTMLInputElement[]} */ ([form.from, form.to])) {
  // An impossible date and an empty field have the same value, so no change is reported between them.
  field.addEventListener("keyup", () => field.value || refresh());
  field.addEventListener("keydown", (event) => event.key === "Enter" && event.preventDefault());
}
onSubmit("usage-form", async () => {
  const { ok, body } =
    refusal() ?? (await download(`usage?${query()}&format=csv`, "draftmesh-usage.csv"));
  if (ok) await refresh();
  else explain(body.error, "The download failed");
});
