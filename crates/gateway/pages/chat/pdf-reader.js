// @ts-check
// The worker that finds a PDF's text, by pdf.js. The page fetches it only when a PDF is attached.

// @ts-expect-error The build adds the libraries.
import * as pdfjs from "../pdf.js";
// With its parser loaded here, pdf.js starts no further worker.
import "../pdf.worker.js";

/** A text in Chinese, Japanese or Korean may use a standard table of characters, which it leaves out. */
class CharacterMaps {
  /** A table could not be fetched. pdf.js would then silently skip the text that needs it. */
  static hasFailed = false;

  /** @param {{ kind: string, filename: string }} wanted */
  async fetch({ kind, filename }) {
    if (kind !== "cMapUrl") throw new Error("text needs no fonts or image decoders");
    const answer = await fetch(`cmaps/${encodeURIComponent(filename)}`).catch(() => null);
    CharacterMaps.hasFailed ||= !answer?.ok;
    if (!answer?.ok) throw new Error(`there is no ${filename}`);
    return new Uint8Array(await answer.arrayBuffer());
  }
}

/** @param {any} page What has been typed into its form is no part of its text, and so follows that. */
async function textOf(page) {
  /** @type {{ items: { str: string, hasEOL: boolean }[] }} */
  const { items } = await page.getTextContent();
  /** @type {{ alternativeText?: string, fieldName?: string, fieldValue?: string | string[] }[]} */
  const annotations = await page.getAnnotations();
  const printed = items.map(({ str, hasEOL }) => (hasEOL ? `${str}\n` : str));
  const typed = annotations
    .filter(({ fieldValue }) => fieldValue?.length && fieldValue !== "Off")
    .map((field) => `\n${field.alternativeText || field.fieldName}: ${field.fieldValue}`);
  return [...printed, ...typed].join("");
}

/**
 * Each page's text, as far as the page on which the whole passes `mostCharacters`.
 * @param {{ file: File, mostCharacters: number }} task
 */
async function readPages({ file, mostCharacters }) {
  const data = await file.arrayBuffer();
  const options = { data, BinaryDataFactory: CharacterMaps, useWorkerFetch: false, verbosity: 0 };
  const pdf = await pdfjs.getDocument(options).promise;
  const pages = [];
  for (let characters = 0; pages.length < pdf.numPages && characters <= mostCharacters;) {
    const text = await textOf(await pdf.getPage(pages.length + 1));
    pages.push(text);
    characters += text.trim().length;
  }
  return pages;
}

/** @param {Parameters<typeof readPages>[0]} task */
async function answer(task) {
  try {
    const pages = await readPages(task);
    return CharacterMaps.hasFailed ? { fault: "file_no_reader" } : { pages };
  } catch (error) {
    // The gateway was built without npm.
    if (!pdfjs.getDocument) return { fault: "file_no_reader" };
    const isLocked = error instanceof Error && error.name === "PasswordException";
    return { fault: isLocked ? "file_locked" : "file_damaged" };
  }
}

addEventListener("message", async ({ data, ports }) => ports[0].postMessage(await answer(data)));
