// @ts-check
// How a text and its translations are written in one field of a form.

const LANGUAGES = new Intl.DisplayNames("en", { type: "language", fallback: "none" });

/** @typedef {Record<string, string>} Texts By the tags of their languages. */

/** @param {Texts} texts */
const byTag = (texts) => Object.entries(texts).sort(([one], [other]) => (one < other ? -1 : 1));

/**
 * One line for each language, such as "es=Pregunte". A line with no tag is for all the others.
 * @param {Texts} texts
 */
export const toLines = (texts) =>
  byTag(texts)
    .map(([tag, text]) => (tag || text.includes("=") ? `${tag}=${text}` : text))
    .map((line) => line.replace(/\s*\n\s*/g, " "))
    .join("\n");

/**
 * The tag as browsers send it, in lower case, or null if it names no language.
 * @param {string} typed
 */
function languageTag(typed) {
  try {
    const locale = new Intl.Locale(typed.replaceAll("_", "-"));
    return LANGUAGES.of(locale.language) ? locale.baseName.toLowerCase() : null;
  } catch {
    return null;
  }
}

/**
 * Throws if any line could be misread. `label` names the field in the error.
 * @type {(label: string, lines: string) => Texts}
 */
export function fromLines(label, lines) {
  /** @type {Texts} */
  const texts = {};
  const fault = (/** @type {string} */ why) => new Error(`${label}: ${why}`);
  for (const line of lines.split("\n").filter((line) => line.trim())) {
    const [, typed = "", text] = line.trim().match(/^(?:([^=]*?)\s*=\s*)?(.*)$/s) ?? [];
    const tag = typed && languageTag(typed);
    if (tag === null)
      throw fault(
        `“${typed}” is not a language’s tag, such as es. If it is text, put = before the line.`,
      );
    if (!text) throw fault(`“${line.trim()}” has no text.`);
    if (tag in texts && tag) throw fault(`there are two lines for ${tag}.`);
    if (tag in texts) throw fault("only one line may have no language. Start the others like es=.");
    texts[tag] = text;
  }
  return texts;
}

/**
 * A text of many lines for each language, after a line with only its tag. The first may have no tag.
 * @param {Texts} texts
 */
export const toSections = (texts) =>
  byTag(texts)
    .map(([tag, text]) => (tag ? `${tag}=\n${text}` : text))
    .join("\n\n");

/** @type {(label: string, sections: string) => Texts} */
export function fromSections(label, sections) {
  for (const [, typed] of sections.matchAll(/^ *([\w-]+)= *\S/gm)) {
    const advice = "If it begins no translation, put a space before the =.";
    if (languageTag(typed))
      throw new Error(`${label}: put “${typed}=” on a line of its own. ${advice}`);
  }
  const [untagged, ...tagged] = sections.split(/^ *([\w-]+) *= *$/m).map((part) => part.trim());
  /** @type {Texts} */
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
