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
 * Gives the file's text, and the number of its pages that had none. Throws an Unreadable, or the
 * signal's reason. A text that this accepts may still prove too long once the service has counted it.
 * @param {File} file
 * @param {{ contextTokens: number, signal: AbortSignal }} options
 */
export async function readFile(file, { contextTokens, signal }) {
  const mostCharacters = Math.min(MOST_CHARACTERS_A_TOKEN * contextTokens, MOST_TEXT_BYTES);
  const isPdf = /\.pdf$/i.test(file.name) || (await decode(file.slice(0, 5))) === "%PDF-";
  const pages = isPdf ? await readPdf(file, mostCharacters, signal) : [await readText(file)];
  signal.throwIfAborted();
  const filled = pages.map((page) => page.replace(/\r\n?/g, "\n").trim()).filter(Boolean);
  const text = filled.join("\n\n").toWellFormed();
  if (!text) throw new Unreadable(isPdf ? "file_scan" : "file_empty");
  if (text.length > mostCharacters || new Blob([text]).size > MOST_TEXT_BYTES)
    throw new Unreadable("file_too_long");
  return { text, blankPages: pages.length - filled.length };
}

/**
 * A FileReader heeds a byte order mark, and otherwise reads UTF-8.
 * @type {(bytes: Blob) => Promise<string>}
 */
const decode = (bytes) =>
  new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(new Unreadable("file_damaged"));
    reader.readAsText(bytes);
  });

/** @param {File} file */
async function readText(file) {
  // In any encoding, a file that has more bytes than this is too long.
  const start = file.slice(0, 4 * MOST_TEXT_BYTES);
  const text = await decode(start);
  if (text.includes("\0")) throw new Unreadable("file_kind");
  if (start.size < file.size) throw new Unreadable("file_too_long");
  if (text.includes("\uFFFD")) throw new Unreadable("file_encoding");
  return text;
}

/** @type {(file: File, mostCharacters: number, signal: AbortSignal) => Promise<string[]>} */
async function readPdf(file, mostCharacters, signal) {
  if (file.size > MOST_PDF_BYTES) throw new Unreadable("file_too_long");
  for (let tries = 0; tries < LOADING_TRIES; tries++) {
    const { pages, fault } = await askReader({ file, mostCharacters }, signal);
    if (pages) return pages;
    if (fault !== "file_no_reader") throw new Unreadable(fault);
  }
  throw new Unreadable("file_no_reader");
}

/**
 * Each file has a worker of its own. Ending that stops a file that takes too long, and frees all that
 * was read from it.
 * @type {(task: object, signal: AbortSignal) => Promise<{ pages?: string[], fault?: string }>}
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
