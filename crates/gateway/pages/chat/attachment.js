// @ts-check
// The button that attaches a file to the next question, and the line that shows the file.

import { byId, setText } from "../dom.js";
import { Unreadable, readFile } from "./files.js";
import { contextTokens, presentLanguage } from "./settings.js";
import { setStatus } from "./status.js";

/** @typedef {{ name: string, text: string, warnings?: import("./files.js").Warnings }} Attachment */

const [line, attachButton, detachButton, composer] = /** @type {HTMLElement[]} */ (
  ["attachment", "attach", "detach", "composer"].map(byId)
);
const chooser = /** @type {HTMLInputElement} */ (byId("chooser"));

/** @type {AbortController | null} Stops the reading of a file, while one is being read. */
let reading = null;

export const isReadingFile = () => reading !== null;

export function stopReadingFile() {
  reading?.abort();
  reading = null;
}

/** @param {Attachment | null} file */
export function drawAttachment(file) {
  line.hidden = !file;
  setText(byId("attachment-name"), file?.name ?? "");
  const language = presentLanguage();
  const warnings = Object.entries(file?.warnings ?? {});
  const said = warnings.map(([name, pages]) => language.say(name, { pages: pages.join(", ") }));
  setText(byId("attachment-warning"), said.join(" "));
}

/** @type {(files: File[], onChange: (file: Attachment) => void) => Promise<void>} */
async function attach([file, ...others], onChange) {
  if (!file) return;
  if (others.length) return setStatus({ notice: "file_one" });
  stopReadingFile();
  const { signal } = (reading = new AbortController());
  setStatus({ notice: "file_reading" });
  try {
    const { text, warnings } = await readFile(file, { contextTokens: contextTokens(), signal });
    onChange({ name: file.name, text, warnings });
    setStatus({ notice: "file_attached" });
  } catch (error) {
    if (signal.aborted) return;
    setStatus({ notice: error instanceof Unreadable ? error.message : "file_damaged" });
  }
  reading = null;
}

/**
 * Calls `onChange` with each file that the patron chooses or drops, and with null if they remove it.
 * @param {(file: Attachment | null) => void} onChange
 */
export function watchForFiles(onChange) {
  attachButton.addEventListener("click", () => chooser.click());
  chooser.addEventListener("change", () => {
    attach([...(chooser.files ?? [])], onChange);
    chooser.value = "";
  });
  detachButton.addEventListener("click", () => {
    stopReadingFile();
    onChange(null);
    setStatus({ notice: null });
  });
  // The browser would otherwise open a dropped file in place of the chat.
  for (const type of /** @type {const} */ (["dragover", "drop"])) {
    document.addEventListener(type, (event) => {
      if (!event.dataTransfer?.types.includes("Files")) return;
      event.preventDefault();
      if (type === "drop" && !composer.hidden) attach([...event.dataTransfer.files], onChange);
    });
  }
}
