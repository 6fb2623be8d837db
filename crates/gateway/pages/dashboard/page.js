// The form that edits the chat page's settings, for the whole cluster.

import { byId, onSubmit, setText } from "../dom.js";
import { call } from "./api.js";

const [dialog, fields] = [byId("editing"), byId("edit").elements];
const SAMPLING = ["temperature", "top_p", "max_tokens"];
/** The settings as they were when the form was opened. */
let opened = null;

const complain = (text) => setText(dialog.querySelector("[role=alert]"), text);

/** One line for each language, such as "es=Pregunte". A line with no tag is for all the others. */
const toLines = (texts) =>
  Object.entries(texts)
    .map(([tag, text]) => (tag ? `${tag}=${text}` : text))
    .join("\n");

function fromLines(lines) {
  const texts = {};
  for (const line of lines.split("\n").filter((line) => line.trim())) {
    const [, tag = "", text] = line.trim().match(/^(?:([a-z]{2,3}(?:-\w+)?)=)?(.*)$/s);
    const key = tag.toLowerCase();
    texts[key] = key in texts ? `${texts[key]} ${text}` : text;
  }
  return texts;
}

async function chosenLogo() {
  const [file] = fields.logo.files;
  if (!file) return fields.no_logo.checked ? "" : opened.logo;
  // Read at most one byte more than a logo may have, which is enough for the gateway to say that it
  // is too large.
  const bytes = new Uint8Array(await file.slice(0, 128 * 1024 + 1).arrayBuffer());
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

byId("edit-page").addEventListener("click", async () => {
  const { ok, body } = await call("GET", "page");
  byId("edit").reset();
  complain(ok ? "" : body.error.message);
  byId("save").disabled = !ok;
  if (ok) {
    opened = body;
    for (const name of ["name", "greeting"]) fields[name].value = toLines(body[name]);
    fields.system_prompt.value = body.system_prompt;
    for (const name of SAMPLING) fields[name].value = body.sampling[name] ?? "";
  }
  dialog.showModal();
});

onSubmit("edit", async () => {
  const number = (name) => [name, fields[name].value ? Number(fields[name].value) : null];
  const { ok, body } = await call("PUT", "page", {
    revision: opened.revision,
    name: fromLines(fields.name.value),
    greeting: fromLines(fields.greeting.value),
    logo: await chosenLogo(),
    system_prompt: fields.system_prompt.value.trim(),
    sampling: Object.fromEntries(SAMPLING.map(number)),
  });
  if (ok) dialog.close();
  else complain(body.error.message);
});
