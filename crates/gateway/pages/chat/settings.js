// The operator's settings, and the page's texts in the patron's language.

import { byId, element, patch, sleep } from "../dom.js";
import { default as builtIn } from "../languages.json";

/** `sampling`, `erase_after_s`, `has_peers`, `is_stand_in`, and `privacy`: the least that a chat is given. */
export const settings = {};
/** The settings that come from the ledger. */
const OPERATORS = ["name", "greeting", "terms", "terms_version", "sampling"];
let texts = {};
/** The language that the patron has picked. With none, the browser's languages count. */
let picked = null;

export const say = (name, values = {}) => presentLanguage().say(name, values);

/** The page's language as it is now, which goes on working after another has been picked. */
export function presentLanguage() {
  const [own, tag] = [texts, document.documentElement.lang];
  const fill = (values) => (all, key) => values[key]?.toLocaleString(locale(tag)) ?? all;
  return { tag, say: (name, values) => own[name].replace(/\{(\w+)\}/g, fill(values)) };
}

/** An operator's file may have a name that is no language's tag. */
function locale(tag) {
  try {
    return Intl.getCanonicalLocales(tag)[0];
  } catch {
    return undefined;
  }
}

/** The operator's terms of use in the patron's language, if there are any. */
export const terms = () => texts.terms;

/** Tells one wording of the terms from another, in all their languages. Release 0.4.0 gives none. */
export const termsVersion = () => settings.terms_version ?? "unknown";

/** A gateway that has yet to hear from an anchor does not know it. */
export const contextTokens = () => settings.context_tokens || Infinity;

export function pickLanguage(tag) {
  picked = tag;
  translate(settings);
}

/** Keeps trying until the gateway answers. Returns whether the settings are current. */
export async function loadSettings(credential) {
  for (; ; await sleep(1000)) {
    try {
      const answer = await fetch("assets/settings.json", {
        headers: { Authorization: `Bearer ${credential}` },
      });
      const body = await answer.json();
      if (!body.languages) continue;
      // During an outage the status is 503, and the body has the operator's settings as the gateway last heard
      // of them. It may have heard of none, so they never replace those that the page has.
      if (!answer.ok && settings.languages) for (const name of OPERATORS) delete body[name];
      translate(Object.assign(settings, body));
      return answer.ok;
    } catch {}
  }
}

/** The text for the first of `tags` that has one. For "es", a text in "es-MX" is better than none. */
function choose(translations, tags) {
  const texts = Object.entries(translations).map(([tag, text]) => [tag.toLowerCase(), text]);
  const textFor = (wanted) =>
    texts.find(([tag]) => tag === wanted) ?? texts.find(([tag]) => tag.startsWith(`${wanted}-`));
  return tags.map(textFor).find(Boolean)?.[1] ?? translations[""];
}

/** A language's name in that language, which is how its speakers look for it. */
function nameOf(tag) {
  const name = locale(tag) ? new Intl.DisplayNames(tag, { type: "language" }).of(tag) : tag;
  return name.replace(/^./u, (first) => first.toLocaleUpperCase(locale(tag)));
}

function drawPicker(tags, chosen) {
  const option = (tag) =>
    Object.assign(element("option", "", nameOf(tag)), { value: tag, lang: tag });
  patch(byId("language"), tags.map(option));
  byId("language").value = chosen;
}

function translate({ languages, name, greeting, terms = {} }) {
  // For "es-MX", first "es-mx" and then "es".
  const wanted = (picked ? [picked] : navigator.languages)
    .flatMap((tag) => [tag, tag.split("-")[0]])
    .map((tag) => tag.toLowerCase());
  const language = wanted.find((tag) => languages[tag]) ?? "en";
  // The settings may come from a gateway of another release, which lacks some of this page's texts.
  texts = { ...builtIn.en, ...languages.en, ...builtIn[language], ...languages[language] };
  // The operator may have written in a language that the browser prefers to the page's.
  const tags = [...wanted, language];
  const preferred = tags.slice(0, tags.indexOf(language) + 1);
  texts.name = choose(name, preferred) ?? texts.name;
  texts.greeting = choose(greeting, preferred) ?? texts.greeting;
  // Terms in another language are better than none.
  texts.terms = choose(terms, preferred) ?? Object.values(terms)[0];

  document.documentElement.lang = language;
  document.dir = texts.direction;
  document.title = texts.name;
  drawPicker(Object.keys(languages), language);
  for (const [key, property] of [
    ["text", "textContent"],
    ["label", "ariaLabel"],
    ["title", "title"],
    ["placeholder", "placeholder"],
  ]) {
    for (const target of document.querySelectorAll(`[data-${key}]`))
      target[property] = texts[target.dataset[key]];
  }
}
