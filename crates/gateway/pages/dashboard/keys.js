// API keys and join tokens: their use, and adding and revoking them.

import { button, byId, onSubmit, patch, setText } from "../dom.js";
import { call } from "./api.js";
import { count, row } from "./format.js";

const KINDS = {
  "api-key": "API key",
  "join-token": "join token",
  "operator-key": "operator’s key",
};

/**
 * A name that could pass for another is shown in quotes, with escapes for what cannot be seen. New
 * keys cannot have such names, but old ones may.
 */
export function shown(name) {
  const unseen = /[\p{C}\p{Default_Ignorable_Code_Point}]|[^\S ]|^ | $| (?= )/gu;
  const escaped = name.replace(unseen, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);
  return name && escaped === name ? name : `“${escaped}”`;
}

function revokeButton({ id, name, kind }) {
  if (!kind) return "";
  const made = button("action", "Revoke", { id: id ?? "", name, kind });
  made.ariaLabel = `Revoke ${shown(name)}`;
  return made;
}

function describeLimits({ kind, limits: { privacy, at_once, per_minute, trusted, terminals } }) {
  if (kind === "operator-key") return "Opens this dashboard";
  const parts = [
    privacy !== "open" && `${privacy} chats`,
    at_once && `${count(at_once)} at once`,
    per_minute && `${count(per_minute)} a minute`,
    trusted && "sees trusted chats",
    terminals && `${count(terminals)} terminals`,
  ];
  return parts.filter(Boolean).join(", ") || (kind ? "None" : "By address");
}

export function drawKeys({ keys, keys_counted_since: since }) {
  const start = new Date(1000 * since).toLocaleTimeString([], { timeStyle: "short" });
  const period = since ? `since this gateway started at ${start}` : "in the last day";
  setText(byId("keys-heading"), `Use by key, ${period}`);
  setText(byId("branches-heading"), `Use by branch, ${period}`);
  // Sort by name. Sorting by use could move a Revoke button from under the pointer.
  keys.sort(
    (a, b) =>
      Boolean(a.kind) - Boolean(b.kind) || a.name.localeCompare(b.name, "en", { numeric: true }),
  );
  const rows = (chosen, figures) =>
    keys.filter(chosen).map((key) =>
      row(
        shown(key.name),
        [describeLimits(key)],
        figures.map((it) => count(key[it])),
        revokeButton(key),
      ),
    );
  patch(
    byId("keys"),
    rows(
      ({ kind }) => kind !== "join-token",
      ["requests", "refusals", "errors", "prompt_tokens", "reply_tokens"],
    ),
  );
  patch(
    byId("branches"),
    rows(({ kind }) => kind === "join-token", ["terminals", "chats_read", "accepted_tokens"]),
  );
}

/** A change shows at once, even while the dashboard is paused. */
async function redrawKeys() {
  const { ok, body } = await call("GET", "status");
  if (ok) drawKeys(body);
}

/** Sends a dialog's request, and shows the gateway's reason there if it fails. */
async function submit(dialog, ...request) {
  const { ok, body } = await call(...request);
  setText(dialog.querySelector("[role=alert]"), ok ? "" : body.error.message);
  if (!ok) return false;
  dialog.close();
  redrawKeys();
  return body;
}

function open(dialog, title, data) {
  dialog.querySelector("form")?.reset();
  dialog.querySelector("[role=alert]")?.replaceChildren();
  setText(dialog.querySelector("h2"), title);
  Object.assign(dialog.dataset, data);
  dialog.showModal();
}

const [adding, revoking, added] = ["adding", "revoking", "added"].map(byId);

document.addEventListener("click", ({ target }) => {
  const { add, id, name, kind, close } = target instanceof HTMLButtonElement ? target.dataset : {};
  if (add) open(adding, `New ${KINDS[add]}`, { kind: add });
  if (kind) open(revoking, `Revoke the ${KINDS[kind]} ${shown(name)}?`, { id, name });
  if (close !== undefined) target.closest("dialog").close();
});

// The browser's own bubble soon vanishes, so the reason also goes where the gateway's reasons do.
document.addEventListener(
  "invalid",
  ({ target }) => {
    const alert = target.closest("dialog")?.querySelector("[role=alert]");
    const field = target.form.querySelector(":invalid");
    if (alert) setText(alert, `${field.labels[0].textContent.trim()}: ${field.validationMessage}`);
  },
  { capture: true },
);

onSubmit("add", async () => {
  const [{ kind }, form] = [adding.dataset, new FormData(byId("add"))];
  const number = (name) => Number(form.get(name)) || null;
  const limits =
    kind === "api-key"
      ? {
          privacy: form.get("privacy"),
          at_once: number("at_once"),
          per_minute: number("per_minute"),
        }
      : { trusted: form.has("trusted"), terminals: number("terminals") };
  const made = await submit(adding, "POST", "keys", { name: form.get("name"), kind, limits });
  if (!made) return;
  byId("secret").value = made.secret;
  open(added, `The ${KINDS[kind]} ${made.name}`);
  byId("secret").select();
});

// The name goes in the query, because a browser would take "." or ".." out of a path.
// The id spares a later key of the same name.
onSubmit("revoke", () => {
  const { name, id } = revoking.dataset;
  return submit(revoking, "DELETE", `keys?${new URLSearchParams({ name, id })}`);
});
added.addEventListener("close", () => (byId("secret").value = ""));
