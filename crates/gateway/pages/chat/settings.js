// The operator's settings, and the page's texts in the browser's language.

import { sleep } from "../dom.js";
import { default as builtIn } from "../languages.json";

/** `sampling`, `erase_after_s`, `has_peers`, `is_stand_in`, and `privacy`: the least that a chat is given. */
export const settings = {};
let texts = {};

export const say = (name, values = {}) =>
  texts[name].replace(/\{(\w+)\}/g, (all, key) => values[key] ?? all);

/** Keeps trying until the gateway answers. */
export async function loadSettings(credential) {
  for (; ; await sleep(1000)) {
    try {
      const answer = await fetch("assets/settings.json", {
        headers: { Authorization: `Bearer ${credential}` },
      });
      // During an outage the status is 503, and the body has the settings that were last heard of.
      const body = await answer.json();
      if (body.languages) return translate(Object.assign(settings, body));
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

function translate({ languages, name, greeting }) {
  // For "es-MX", first "es-mx" and then "es".
  const wanted = navigator.languages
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

  document.documentElement.lang = language;
  document.dir = texts.direction;
  document.title = texts.name;
  for (const [key, property] of [
    ["text", "textContent"],
    ["label", "ariaLabel"],
    ["placeholder", "placeholder"],
  ]) {
    for (const target of document.querySelectorAll(`[data-${key}]`))
      target[property] = texts[target.dataset[key]];
  }
}
