// @ts-check
// The worker that finds a PDF's text, by pdf.js. The page fetches it only when a PDF is attached.

// @ts-expect-error The build adds the libraries.
import * as pdfjs from "../pdf.js";
// With its parser loaded here, pdf.js starts no further worker.
import "../pdf.worker.js";
import { linesOf } from "./pdf-lines.js";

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

/** A page that has fewer letters than this, and is mostly pictures, is a scan with a stamp. */
const STAMP_LETTERS = 200;
/** A file's last mark is no further than this from its end. */
const END_BYTES = 8192;
/** The flags of an annotation that is not shown on a screen. */
const UNSEEN = 0b100010;
/** Fonts share these radicals with the Chinese characters that they look like. */
const LOOK_ALIKES = /[\u2e80-\u2fd5]/g;
/** The scripts of South Asia draw letters out of order, which pdf.js does not undo. */
const REORDERED = /[\u0900-\u0dff]/;

/**
 * The bounds of a page's pictures and of its thin lines, and whether it has text that OCR put on a scan.
 * @param {any} page
 */
async function drawingOf(page) {
  const { OPS, Util } = pdfjs;
  const { fnArray, argsArray } = await page.getOperatorList();
  const [pictures, rules, saved] = /** @type {number[][][]} */ ([[], [], []]);
  let [matrix, isRecognised] = [[1, 0, 0, 1, 0, 0], false];
  const onPage = (/** @type {number[]} */ box) => {
    const bounds = [Infinity, Infinity, -Infinity, -Infinity];
    Util.axialAlignedBoundingBox(box, matrix, bounds);
    return bounds;
  };
  const images = [OPS.paintImageXObject, OPS.paintInlineImageXObject, OPS.paintImageMaskXObject];
  for (const [at, operator] of fnArray.entries()) {
    const values = argsArray[at];
    if (operator === OPS.beginAnnotation) break;
    if (operator === OPS.save || operator === OPS.paintFormXObjectBegin) saved.push(matrix);
    if (operator === OPS.restore || operator === OPS.paintFormXObjectEnd)
      matrix = saved.pop() ?? matrix;
    if (operator === OPS.transform) matrix = Util.transform(matrix, values);
    if (operator === OPS.paintFormXObjectBegin && values[0])
      matrix = Util.transform(matrix, values[0]);
    if (operator === OPS.setTextRenderingMode) isRecognised ||= values[0] === 3;
    if (images.includes(operator)) pictures.push(onPage([0, 0, 1, 1]));
    if (operator === OPS.constructPath && values[0] !== OPS.endPath && values[2])
      rules.push(onPage(values[2]));
  }
  return { pictures, rules: rules.filter((it) => it[3] - it[1] < 3), isRecognised };
}

/**
 * What was typed onto a page or into its form is no part of its text, and so follows that.
 * @param {any[]} annotations
 */
const typedLines = (annotations) =>
  annotations.flatMap(({ subtype, contentsObj, fieldValue, alternativeText, fieldName }) => {
    if (subtype === "FreeText") return [];
    const isFilled = fieldValue?.length && fieldValue !== "Off";
    return isFilled ? [`${alternativeText || fieldName}: ${fieldValue}`] : (contentsObj?.str ?? []);
  });

/**
 * @param {any} page
 * @returns {Promise<import("./files.js").Page>}
 */
async function readPage(page) {
  /** @type {{ items: { str: string, transform: number[], width: number }[] }} */
  const { items } = await page.getTextContent();
  /** @type {any[]} */
  const all = await page.getAnnotations();
  const annotations = all.filter((it) => !(it.annotationFlags & UNSEEN) && it.subtype !== "Popup");
  const printed = items.map(({ str: text, transform: [a, b, c, d, x, y], width }) => {
    // Text that is turned is measured along its own direction.
    const [cos, sin] = [a / Math.hypot(a, b), b / Math.hypot(a, b)];
    return { text, x: x * cos + y * sin, y: y * cos - x * sin, width, size: Math.hypot(c, d) };
  });
  const typed = annotations
    .filter(({ subtype, contentsObj }) => subtype === "FreeText" && contentsObj?.str)
    .map(({ contentsObj, rect }) => ({ text: contentsObj.str, rect }));
  const lines = [...linesOf(printed, typed), ...typedLines(annotations).filter(Boolean)];
  const drawn = lines.join("\n").replaceAll("\0", "\uFFFD");
  const text = drawn.replace(LOOK_ALIKES, (it) => it.normalize("NFKC"));
  if (!text.trim()) return { text, faults: ["file_partly"] };

  const { pictures, rules, isRecognised } = await drawingOf(page);
  const area = (/** @type {number[]} */ [x0, y0, x1, y1]) => (x1 - x0) * (y1 - y0);
  const covered = pictures.reduce((sum, it) => sum + area(it), 0) / area(page.view);
  const strikes = (/** @type {number[]} */ [x0, y0, x1]) =>
    printed.some(({ text, x, y, width, size }) => {
      const isThrough = y0 > y + 0.12 * size && y0 < y + 0.5 * size;
      return text.trim() && isThrough && Math.min(x1, x + width) - Math.max(x0, x) > size / 3;
    });
  const faults = {
    file_partly: covered > 0.2 && !isRecognised && text.replace(/\s/g, "").length < STAMP_LETTERS,
    file_struck: rules.some(strikes) || annotations.some((it) => it.subtype === "StrikeOut"),
    file_letters: text.includes("\uFFFD") || REORDERED.test(text),
  };
  const names = Object.entries(faults).flatMap(([name, isFound]) => (isFound ? [name] : []));
  return { text, faults: names };
}

/**
 * Each page, as far as the one on which the whole text passes `mostCharacters`.
 * @param {{ file: File, mostCharacters: number }} task
 */
async function readPages({ file, mostCharacters }) {
  // pdf.js would read what is left of a file that was cut short, and say nothing of the rest.
  if (!(await file.slice(-END_BYTES).text()).includes("%%EOF")) throw new Error("it has no end");
  const data = await file.arrayBuffer();
  const options = { data, BinaryDataFactory: CharacterMaps, useWorkerFetch: false, verbosity: 0 };
  const pdf = await pdfjs.getDocument({ ...options, disableFontFace: true }).promise;
  const pages = [];
  for (let characters = 0; pages.length < pdf.numPages && characters <= mostCharacters;) {
    const page = await readPage(await pdf.getPage(pages.length + 1));
    pages.push(page);
    characters += page.text.trim().length;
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
