// @ts-check
// The form that edits the chat page's settings, for the whole cluster.
//
// A save changes only the settings that were edited, and only from a value that this form has shown.
// Edits stay in the form until they are saved, or until the operator agrees to discard them.

import { byId, element, onSubmit, setText } from "../dom.js";
import { call } from "./api.js";
import { fromLines, fromSections, toLines, toSections } from "./translations.js";

const dialog = /** @type {HTMLDialogElement} */ (byId("editing"));
const form = /** @type {HTMLFormElement} */ (byId("edit"));
/** @type {any} */
const fields = form.elements;
const alertLine = /** @type {HTMLElement} */ (form.querySelector("[role=alert]"));
const MAX_LOGO_BYTES = 128 * 1024;

/** @param {string} text */
const complain = (text) => setText(alertLine, text);

/** One of the page's settings, and the field that edits it. */
class Setting {
  /** @type {any} Its value in the latest revision that the form has read. */
  saved;
  /** @type {string[]} The texts that the form has sent, or shown as someone else's, since the edit began. */
  seen = [];
  /** What the field held before it was edited. */
  unedited = "";

  /**
   * @param {string} name
   * @param {string} label
   * @param {(value: any) => string} toText
   * @param {(label: string, text: string) => any} parse
   */
  constructor(name, label, toText, parse) {
    this.name = name;
    this.label = label;
    this.toText = toText;
    this.parse = parse;
    this.field = fields[name];
    this.otherVersion = Object.assign(element("div", "other-version"), { tabIndex: -1 });
    this.otherVersion.hidden = true;
    this.field.closest("#edit > *").after(this.otherVersion);
  }

  /** @returns {unknown} What the operator has entered, for comparison only. */
  get entry() {
    return this.field.value;
  }

  get isEdited() {
    return this.entry !== this.unedited || this.seen.length > 0;
  }

  /** Throws if the entry cannot be saved. */
  async read() {
    return this.parse(this.label, this.field.value);
  }

  /** Puts the saved value in the field, in place of any edit. */
  revert() {
    this.field.value = this.toText(this.saved);
    [this.unedited, this.seen, this.otherVersion.hidden] = [this.field.value, [], true];
  }

  /** @returns {Node | string} */
  drawSaved() {
    return this.toText(this.saved) || "(nothing)";
  }

  /**
   * Takes in the latest saved value. If someone else has changed what this operator has edited, it
   * shows their version beside the edit, and returns true.
   * @param {any} latest
   */
  async merge(latest) {
    const own = await this.read().then(this.toText, () => null);
    const known = [own, ...this.seen, ...(this.isEdited ? [this.toText(this.saved)] : [])];
    this.saved = latest;
    if (!this.isEdited) this.revert();
    if (!this.isEdited || known.includes(this.toText(latest))) return false;
    this.seen = [this.toText(latest)];
    const heading = element("strong", "", `${this.label}, as someone else has just saved it:`);
    this.otherVersion.replaceChildren(heading, element("blockquote", "", this.drawSaved()));
    this.otherVersion.hidden = false;
    return true;
  }
}

/** Its value is in base64, and is empty for no logo. */
class Logo extends Setting {
  constructor() {
    super("logo", "Logo", String, String);
  }

  get entry() {
    return this.field.files[0] ?? (fields.no_logo.checked ? "none" : "");
  }

  /** Throws if the file would leave the page with no logo, or with a broken one. */
  async read() {
    const [file] = this.field.files;
    if (!file) return fields.no_logo.checked ? "" : this.saved;
    // Read at most one byte more than a logo may have, which is enough for the gateway to say that it
    // is too large.
    const bytes = new Uint8Array(await file.slice(0, MAX_LOGO_BYTES + 1).arrayBuffer());
    if (file.size <= MAX_LOGO_BYTES && !(await createImageBitmap(file).catch(() => null))) {
      const fault = file.size ? "cannot be shown" : "is empty";
      throw new Error(`That file ${fault}: the logo must be a PNG, JPEG or WebP image.`);
    }
    return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
  }

  revert() {
    [this.field.value, fields.no_logo.checked] = ["", false];
    [this.seen, this.otherVersion.hidden] = [[], true];
  }

  drawSaved() {
    const picture = { src: `assets/logo?revision=${revision}`, alt: "Their logo", height: 32 };
    return this.saved ? Object.assign(element("img"), picture) : "(no logo)";
  }
}

/** @type {(name: string, label: string) => Setting} */
const numeric = (name, label) =>
  new Setting(
    name,
    label,
    (value) => `${value ?? ""}`,
    (_, text) => (text ? Number(text) : null),
  );

const SETTINGS = [
  new Setting("name", "Page name", toLines, fromLines),
  new Setting("greeting", "Greeting", toLines, fromLines),
  new Setting("terms", "Terms of use", toSections, fromSections),
  new Logo(),
  new Setting("system_prompt", "System prompt", String, (_, text) => text.trim()),
  numeric("temperature", "Temperature"),
  numeric("top_p", "Top-p"),
  numeric("max_tokens", "Most tokens a reply"),
];

/** @type {number | null} The latest revision that the form has read. */
let revision = null;
let isSaving = false;

const hasEdits = () => SETTINGS.some((setting) => setting.isEdited);

/**
 * Brings the form up to date, and returns the settings that someone else has changed too.
 * Throws if the gateway cannot give the settings.
 */
async function mergeLatest() {
  const { ok, body } = await call("GET", "page");
  if (!ok) throw new Error(body.error.message);
  const latest = { terms: {}, ...body, ...body.sampling };
  const contested = [];
  revision = body.revision;
  for (const setting of SETTINGS)
    if (await setting.merge(latest[setting.name])) contested.push(setting);
  return contested;
}

/** @param {Setting[]} contested */
function showConflicts(contested) {
  complain(
    `Nothing was saved, because someone else has changed this too: ${contested.map((it) => it.label).join(", ")}. ` +
      "Their version is shown below yours. Copy what should stay into yours, and save again.",
  );
  contested[0].otherVersion.focus();
}

async function open() {
  complain("");
  const contested = await mergeLatest().catch((error) => complain(error.message));
  // Empty fields would pass for empty settings.
  dialog.classList.toggle("unread", !contested && !hasEdits());
  dialog.showModal();
  if (contested?.length) showConflicts(contested);
}

/** Sends the edits as the next revision. */
async function send() {
  /** @type {Record<string, any>} */
  const values = {};
  const edited = SETTINGS.filter((setting) => setting.isEdited);
  for (const it of SETTINGS) values[it.name] = edited.includes(it) ? await it.read() : it.saved;
  const { temperature, top_p, max_tokens, ...others } = values;
  const sampling = { temperature, top_p, max_tokens };
  const answer = await call("PUT", "page", { ...others, sampling, revision });
  if (answer.ok || answer.status === 0 || answer.status >= 500)
    for (const setting of edited) setting.seen.push(setting.toText(values[setting.name]));
  return answer;
}

async function save() {
  for (;;) {
    const [entries, replaced] = [SETTINGS.map(({ entry }) => entry), revision];
    const { ok, body } = await send();
    if (ok && SETTINGS.every(({ entry }, index) => entry === entries[index])) return close();
    if (ok) return complain("Saved, except for what you have changed since you pressed Save.");
    if (body.error.code !== "settings_changed") return complain(body.error.message);
    const contested = await mergeLatest();
    if (contested.length) return showConflicts(contested);
    if (revision === replaced) return complain(body.error.message);
  }
}

function close() {
  if (revision !== null) for (const setting of SETTINGS) setting.revert();
  dialog.close();
}

/** @param {Event} event */
function cancel(event) {
  event.preventDefault();
  if (!isSaving && (!hasEdits() || confirm("Discard your changes?"))) close();
}

byId("edit-page")?.addEventListener("click", open);
byId("cancel-edit")?.addEventListener("click", cancel);
dialog.addEventListener("cancel", cancel);
window.addEventListener("beforeunload", (event) => hasEdits() && event.preventDefault());
onSubmit("edit", async () => {
  isSaving = true;
  await save().catch((error) => complain(error.message));
  isSaving = false;
});
