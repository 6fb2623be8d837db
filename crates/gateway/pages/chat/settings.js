// The operator's settings, and the page's texts in the browser's language.

import { sleep } from "../dom.js";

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

function translate({ languages, name, greeting }) {
  // For "es-MX", first "es-mx" and then "es".
  const wanted = navigator.languages
    .flatMap((tag) => [tag, tag.split("-")[0]])
    .map((tag) => tag.toLowerCase());
  const language = wanted.find((tag) => languages[tag]) ?? "en";
  texts = { ...languages.en, ...languages[language] };
  texts.name = name[language] ?? name[""] ?? texts.name;
  texts.greeting = greeting[language] ?? greeting[""] ?? texts.greeting;

  document.documentElement.lang = language;
  document.dir = texts.direction ?? "ltr";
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
