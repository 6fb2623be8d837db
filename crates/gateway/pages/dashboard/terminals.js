// @ts-check
// The list of terminals, missing ones included.

import { button, byId, element, patch, setText } from "../dom.js";
import { call, download } from "./api.js";
import { badge, count, ms, percent, row } from "./format.js";

/** More rows than this would only slow the page. The search and the CSV reach the rest. */
const SHOWN = 200;
const LAST_SEEN = new Intl.DateTimeFormat([], {
  weekday: "short",
  day: "numeric",
  month: "short",
  hour: "numeric",
  minute: "2-digit",
});

/** @param {string} id */
const field = (id) => /** @type {HTMLInputElement} */ (byId(id));
const choices = [...field("states").querySelectorAll("input")];

/** The query that is being answered, if any is. An answer to an earlier one is dropped. */
let awaited = /** @type {string | null} */ (null);

function query() {
  // A terminal that was last seen on Friday has not been seen since Friday.
  const endOfDay = new Date(`${field("unseen").value}T24:00`).getTime() / 1000;
  const fields = {
    name: field("named").value.trim(),
    branch: field("branch").value,
    state: choices.find((choice) => choice.checked)?.value ?? "",
    unseen_since: field("unseen").value && `${Math.max(endOfDay || 0, 0)}`,
  };
  return new URLSearchParams(Object.entries(fields).filter(([, value]) => value)).toString();
}

export async function refreshTerminals() {
  const asked = query();
  if (asked === awaited) return;
  awaited = asked;
  const { ok, body } = await call("GET", `terminals?limit=${SHOWN}&${asked}`);
  if (asked !== awaited) return;
  awaited = null;
  drawWarnings(ok ? body.warnings : [`This list is out of date. ${body.error.message}`]);
  if (ok) draw(body);
}

/** @param {string[]} warnings */
function drawWarnings(warnings) {
  const lines = warnings.map((warning) => element("p", "warn", warning));
  patch(byId("terminal-warnings"), lines);
}

/** @param {{counts: Record<string, number>, branches: string[], matching: number, terminals: any[], is_complete: boolean}} list */
function draw({ counts, branches, matching, terminals, is_complete }) {
  const all = Object.values(counts).reduce((sum, each) => sum + each, 0);
  for (const choice of choices)
    setText(choice.nextElementSibling, count(choice.value ? (counts[choice.value] ?? 0) : all));
  const chosen = field("branch").value;
  const options = [...new Set(["", ...branches, chosen])];
  patch(
    field("branch"),
    options.map((branch) => new Option(branch || "All branches", branch)),
  );
  if (field("branch").value !== chosen) field("branch").value = chosen;
  const rows = terminals.map((terminal) => drawTerminal(terminal, is_complete));
  patch(byId("terminals"), rows);
  const hint = terminals.length < matching ? " Search for the others, or download the CSV." : "";
  const listed = `${count(terminals.length)} of ${count(matching)} listed.${hint}`;
  const none =
    branches.length || query() ? "No terminal matches." : "No terminal has been seen yet.";
  setText(byId("listed"), matching ? listed : is_complete ? none : "None can be listed just now.");
}

/**
 * @param {any} terminal
 * @param {boolean} hasTotal Whether every ledger that keeps its count of tokens was read.
 */
function drawTerminal(terminal, hasTotal) {
  const { name, branch, state, reason, cell, anchor, measured } = terminal;
  const [shownName, isMissing] = [name || "(no name)", state === "missing"];
  const forget = button("action", "Forget", { name, branch });
  forget.ariaLabel = `Forget ${shownName}`;
  // An anchor that has just started cannot yet tell a paused terminal from a missing one.
  const isAwaited = !isMissing && anchor == null;
  const time = element("div", "", LAST_SEEN.format(1000 * terminal.last_seen));
  const lastSeen = isMissing ? [time, forget] : [isAwaited ? time : "Now"];
  return row(
    // A long name is cut short on the screen, and may differ from another only at its end.
    Object.assign(element("span", "", shownName), { title: shownName }),
    [
      branch,
      badge(isAwaited ? "not_known" : state),
      element("span", "reason", reason),
      element("div", "", ...lastSeen),
      element("span", "wrapped", terminal.version || "–"),
      element("span", "wrapped", terminal.drafter ?? "–"),
    ],
    [
      hasTotal ? count(terminal.tokens_supplied) : "–",
      percent(measured?.accuracy),
      count(measured?.steps_per_second),
      ms(measured?.round_trip_ms),
      count(measured?.strikes),
      cell == null ? count(anchor) : `${anchor} of cell-${cell}`,
    ],
  );
}

/** @param {{ok: boolean, body: any}} answer */
const showOutcome = ({ ok, body }) => setText(byId("terminal-error"), ok ? "" : body.error.message);

for (const id of ["states", "named", "branch", "unseen"])
  field(id).addEventListener("input", refreshTerminals);
field("terminals-csv").addEventListener("click", async () => {
  showOutcome(await download(`terminals.csv?${query()}`, "terminals.csv"));
});
field("terminals").addEventListener("click", async ({ target }) => {
  const { name, branch } = /** @type {HTMLElement} */ (target).dataset;
  if (name === undefined || branch === undefined) return;
  showOutcome(await call("DELETE", `terminals?${new URLSearchParams({ name, branch })}`));
  field("terminal-sheet").focus();
  await refreshTerminals();
});
