// The form that edits the chat page's settings, for the whole cluster.

import { byId, onSubmit, setText } from "../dom.js";
import { call } from "./api.js";

const [dialog, fields] = [byId("editing"), byId("edit").elements];
const SAMPLING = ["temperature", "top_p", "max_tokens"];
const MAX_LOGO_BYTES = 128 * 1024;
const LANGUAGES = new Intl.DisplayNames("en", { type: "language", fallback: "none" });
/** The settings as they were when the form was opened. */
let opened = null;
/** The text that each field had then, and what was typed before someone else saved first. */
let [original, unsaved] = [{}, {}];
/** The settings that were last sent, if it is not known whether they were saved. */
let unanswered = null;

const complain = (text) => setText(dialog.querySelector("[role=alert]"), text);

/** One line for each language, such as "es=Pregunte". A line with no tag is for all the others. */
const toLines = (texts) =>
  Object.entries(texts)
    .map(([tag, text]) => (tag || text.includes("=") ? `${tag}=${text}` : text))
    .map((line) => line.replace(/\s*\n\s*/g, " "))
    .join("\n");

/** The tag as browsers send it, in lower case, or null if it names no language. */
function languageTag(typed) {
  try {
    const locale = new Intl.Locale(typed.replaceAll("_", "-"));
    return LANGUAGES.of(locale.language) ? locale.baseName.toLowerCase() : null;
  } catch {
    return null;
  }
}

/** Throws if any line could be misread. `label` names the field in the error. */
function fromLines(label, lines) {
  const texts = {};
  for (const line of lines.split("\n").filter((line) => line.trim())) {
    const [, typed = "", text] = line.trim().match(/^(?:([^=]*?)\s*=\s*)?(.*)$/s);
    const tag = typed && languageTag(typed);
    const fail = (why) => {
      throw new Error(`${label}: ${why}`);
    };
    if (tag === null)
      fail(`“${typed}” is not a language’s tag, such as es. If it is text, put = before the line.`);
    if (!text) fail(`“${line.trim()}” has no text.`);
    if (tag in texts && tag) fail(`there are two lines for ${tag}.`);
    if (tag in texts) fail("only one line may have no language. Start the others like es=.");
    texts[tag] = text;
  }
  return texts;
}

/** A text of many lines for each language, after a line with only its tag. The first may have no tag. */
const toSections = (texts) =>
  Object.entries(texts)
    .map(([tag, text]) => (tag ? `${tag}=\n${text}` : text))
    .join("\n\n");

function fromSections(label, sections) {
  const [untagged, ...tagged] = sections.split(/^ *([\w-]+) *= *$/m).map((part) => part.trim());
  const texts = untagged ? { "": untagged } : {};
  while (tagged.length) {
    const [typed, text] = tagged.splice(0, 2);
    const tag = languageTag(typed);
    if (!tag) throw new Error(`${label}: “${typed}” is not a language’s tag, such as es.`);
    if (!text || tag in texts) throw new Error(`${label}: give one text for ${tag}.`);
    texts[tag] = text;
  }
  return texts;
}

/** Throws if the file would leave the page with no logo, or with a broken one. */
async function chosenLogo() {
  const [file] = fields.logo.files;
  if (!file) return fields.no_logo.checked ? "" : opened.logo;
  // Read at most one byte more than a logo may have, which is enough for the gateway to say that it
  // is too large.
  const bytes = new Uint8Array(await file.slice(0, MAX_LOGO_BYTES + 1).arrayBuffer());
  if (file.size <= MAX_LOGO_BYTES && !(await createImageBitmap(file).catch(() => null))) {
    const fault = file.size ? "cannot be shown" : "is empty";
    throw new Error(`That file ${fault}: the logo must be a PNG, JPEG or WebP image.`);
  }
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

byId("edit-page").addEventListener("click", async () => {
  const { ok, body } = await call("GET", "page");
  byId("edit").reset();
  complain(ok ? "" : body.error.message);
  byId("save").disabled = !ok;
  if (ok) {
    [opened, unanswered] = [body, null];
    original = {
      name: toLines(body.name),
      greeting: toLines(body.greeting),
      terms: toSections(body.terms ?? {}),
      system_prompt: body.system_prompt,
      ...Object.fromEntries(SAMPLING.map((name) => [name, `${body.sampling[name] ?? ""}`])),
    };
    for (const [name, text] of Object.entries({ ...original, ...unsaved }))
      fields[name].value = text;
    if (Object.keys(unsaved).length) complain("The fields that you edited still have your text.");
    unsaved = {};
  }
  dialog.showModal();
});

/** Sends `settings` as the next revision, and notes whether that revision is now this form's own. */
async function send(settings) {
  const answer = await call("PUT", "page", { ...settings, revision: opened.revision });
  const isSaved = answer.ok || answer.body.error.code === "cells_unreachable";
  if (isSaved) opened.revision += 1;
  unanswered = !isSaved && (answer.status === 0 || answer.status >= 500) ? settings : null;
  return answer;
}

/** An earlier save that may have succeeded is repeated first, or it would pass for someone else's. */
async function sendInTurn(settings) {
  const earlier = unanswered && (await send(unanswered));
  return unanswered ? earlier : send(settings);
}

async function save() {
  const number = (name) => [name, fields[name].value ? Number(fields[name].value) : null];
  const terms = fromSections("Terms of use", fields.terms.value);
  const { ok, body } = await sendInTurn({
    name: fromLines("Page name", fields.name.value),
    greeting: fromLines("Greeting", fields.greeting.value),
    terms,
    logo: await chosenLogo(),
    system_prompt: fields.system_prompt.value.trim(),
    sampling: Object.fromEntries(SAMPLING.map(number)),
  });
  if (ok) return dialog.close();
  complain(body.error.message);
  if (body.error.code !== "settings_changed") return;
  const edited = Object.keys(original).filter((name) => fields[name].value !== original[name]);
  unsaved = Object.fromEntries(edited.map((name) => [name, fields[name].value]));
}

onSubmit("edit", () => save().catch((error) => complain(error.message)));
