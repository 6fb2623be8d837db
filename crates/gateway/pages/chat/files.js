// @ts-check
// Reads the text of a file that a patron attaches. The file itself never leaves the browser.

/** A chat's first question is sent with every later one, so two texts must fit in a request. */
const MOST_TEXT_BYTES = 200 * 1024;
/** No text in any language has more characters for each token than this. */
const MOST_CHARACTERS_A_TOKEN = 6;
const MOST_PDF_BYTES = 100 * 1024 * 1024;
const PDF_TIME_MS = 60_000;
/** A gateway of an earlier release lacks the reader, and a load balancer may pick another next time. */
const LOADING_TRIES = 4;
const PDF_READER = "assets/pdf-reader.js";
/** @type {Record<string, string>} */
const BYTE_ORDER_MARKS = { "255,254": "utf-16le", "254,255": "utf-16be" };

/**
 * Each of a page's `faults` is the name of one of the chat page's texts. `Warnings` gives, for each such
 * name, the numbers of the pages that have the fault.
 * @typedef {{ text: string, faults: string[] }} Page
 * @typedef {Record<string, number[]>} Warnings
 */

/** Why a file was not attached. Its message is the name of one of the page's texts. */
export class Unreadable extends Error {}

/** The page's policy lets no string become a script's address. This is the one exception. */
const trusted = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("pdf-reader", {
  createScriptURL: () => PDF_READER,
});

/**
 * About how many words of English leave room for a reply.
 * @param {number} contextTokens
 */
export const wordsThatFit = (contextTokens) =>
  Number(Math.min(0.6 * contextTokens, MOST_TEXT_BYTES / 7).toPrecision(1));

/**
 * Gives the file's text, and what the patron must know of it. Throws an Unreadable, or the signal's
 * reason. A text that this accepts may still prove too long once the service has counted it.
 * @param {File} file
 * @param {{ contextTokens: number, signal: AbortSignal }} options
 */
export async function readFile(file, { contextTokens, signal }) {
  const mostCharacters = Math.min(MOST_CHARACTERS_A_TOKEN * contextTokens, MOST_TEXT_BYTES);
  const start = await file.slice(0, 5).text().catch(damaged);
  if (start === "{\\rtf") throw new Unreadable("file_kind");
  const isPdf = /\.pdf$/i.test(file.name) || start === "%PDF-";
  /** @type {Page[]} */
  const pages = isPdf
    ? await readPdf(file, mostCharacters, signal)
    : [{ text: await readText(file), faults: [] }];
  signal.throwIfAborted();
  const filled = pages.map((page) => page.text.replace(/\r\n?/g, "\n").trim()).filter(Boolean);
  const text = filled.join("\n\n").toWellFormed();
  if (!text || isStampedScan(pages)) throw new Unreadable(isPdf ? "file_scan" : "file_empty");
  if (text.length > mostCharacters || new Blob([text]).size > MOST_TEXT_BYTES)
    throw new Unreadable("file_too_long");
  /** @type {Warnings} */
  const warnings = {};
  pages.forEach(({ faults }, at) => faults.forEach((it) => (warnings[it] ??= []).push(at + 1)));
  return { text, warnings };
}

/**
 * A scanner stamps the same words on every page.
 * @param {Page[]} pages
 */
const isStampedScan = (pages) =>
  pages.length > 1 &&
  pages.every(({ faults }) => faults.includes("file_partly")) &&
  new Set(pages.map(({ text }) => text.replace(/\P{L}/gu, ""))).size === 1;

/** @returns {never} */
function damaged() {
  throw new Unreadable("file_damaged");
}

/** @param {File} file */
async function readText(file) {
  // In any encoding, a file that has more bytes than this is too long.
  const start = file.slice(0, 4 * MOST_TEXT_BYTES);
  const bytes = new Uint8Array(await start.arrayBuffer().catch(damaged));
  const encoding = BYTE_ORDER_MARKS[bytes.slice(0, 2).join()] ?? "utf-8";
  if (new TextDecoder(encoding).decode(bytes).includes("\0"))
    throw new Unreadable(/\.(txt|md|csv)$/i.test(file.name) ? "file_encoding" : "file_kind");
  if (start.size < file.size) throw new Unreadable("file_too_long");
  try {
    return new TextDecoder(encoding, { fatal: true }).decode(bytes);
  } catch {
    throw new Unreadable("file_encoding");
  }
}

/** @type {(file: File, mostCharacters: number, signal: AbortSignal) => Promise<Page[]>} */
async function readPdf(file, mostCharacters, signal) {
  if (file.size > MOST_PDF_BYTES) throw new Unreadable("file_too_long");
  for (let tries = 0; tries < LOADING_TRIES; tries++) {
    const { pages, fault } = await askReader({ file, mostCharacters }, signal);
    // During an upgrade, the reader may come from a gateway whose pages are plain strings.
    const asPage = (/** @type {Page | string} */ text) =>
      typeof text === "string" ? { text, faults: text.trim() ? [] : ["file_partly"] } : text;
    if (pages) return pages.map(asPage);
    if (fault !== "file_no_reader") throw new Unreadable(fault);
  }
  throw new Unreadable("file_no_reader");
}

/**
 * Each file has a worker of its own. Ending that stops a file that takes too long, and frees all that
 * was read from it.
 * @type {(task: object, signal: AbortSignal) => Promise<{ pages?: Page[], fault?: string }>}
 */
function askReader(task, signal) {
  signal.throwIfAborted();
  const worker = new Worker(trusted?.createScriptURL("") ?? PDF_READER, { type: "module" });
  // pdf.js sends messages of its own on the worker's port.
  const { port1: answers, port2: answerPort } = new MessageChannel();
  return new Promise((resolve, reject) => {
    answers.onmessage = ({ data }) => resolve(data);
    worker.onerror = () => resolve({ fault: "file_no_reader" });
    setTimeout(resolve, PDF_TIME_MS, { fault: "file_slow" });
    signal.addEventListener("abort", () => reject(signal.reason));
    worker.postMessage(task, [answerPort]);
  }).finally(() => worker.terminate());
}
