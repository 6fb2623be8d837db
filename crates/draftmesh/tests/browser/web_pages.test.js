// A web page that is added as a document gives the words that a browser shows of it.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Cluster, launch, stopAll } from "./rig.js";

const PAGES = Number(process.env.PAGES ?? 200);
const TAGS = `a abbr address article aside b blockquote br button caption center code dd dialog div dl dt em
  fieldset figcaption figure font footer form h1 h3 header hgroup hr label legend li main menu my-card nav
  noscript ol p pre s script section small span strike sub table tbody td template tfoot th thead tr ul`;
const ATTRIBUTES = [
  "hidden",
  "open",
  'class="gone"',
  'class="a old"',
  'class="gone wide"',
  'class="inner"',
  'style="display: none"',
  'style="display:block"',
  'style="visibility: hidden"',
  'style="visibility: visible"',
  'style="text-decoration: line-through"',
];
const STYLE = `<style>.gone, nav > .inner { display: none } .old { text-decoration: line-through }
  @media (min-width: 700px) { .wide { display: block } } @media print { div { display: none } }</style>`;

after(stopAll);

/** A page of numbered words, in elements that are nested with no regard for what is allowed. */
function randomPage(seed) {
  let [state, words] = [seed, 0];
  const below = (count) => (state = (state * 48271) % 2147483647) % count;
  const pick = (list) => list[below(list.length)];
  const nodes = (depth) => Array.from({ length: 1 + below(4) }, () => node(depth)).join("");
  function node(depth) {
    if (depth === 0 || below(3) === 0) return `w${words++}${pick(["", " ", "\n"])}`;
    if (below(9) === 0) return `<table><tr><td>${nodes(depth - 1)}<td>${nodes(0)}</table>`;
    const tag = pick(TAGS.split(/\s+/));
    const start = `<${tag} ${below(4) ? "" : pick(ATTRIBUTES)}>`;
    return `${start}${nodes(depth - 1)}${below(8) ? `</${tag}>` : ""}`;
  }
  return `<!doctype html>${STYLE}<p>w</p>${nodes(4)}${nodes(4)}`;
}

/** Runs in the browser, whose own text has the words that are struck out. */
function shownText() {
  const isStruck = (it) => getComputedStyle(it).textDecorationLine.includes("line-through");
  const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  const struck = [...document.body.querySelectorAll("*")].filter(isStruck);
  for (let text; (text = texts.nextNode());)
    if (struck.some((it) => it.contains(text))) text.data = "\u2003";
  return document.body.innerText;
}

test("random pages give every word that a browser shows and no other, and join none that it parts", async () => {
  const [cluster, browser] = await Promise.all([
    Cluster.start("--anchors=1", "--fleet=none"),
    launch(),
  ]);
  // The pages' scripts are nonsense, so their errors are no faults.
  const tab = await browser.newPage();
  const headers = { Authorization: `Bearer ${cluster.operator_key}` };
  const url = `${cluster.url}/operator/documents?name=page.html`;
  const wordsOf = (text) => (text.match(/w\d+/g) ?? []).sort();
  for (let seed = 1; seed <= PAGES; seed++) {
    const body = randomPage(seed * 7919);
    await tab.setContent(body);
    const shown = await tab.evaluate(shownText);
    assert.equal((await fetch(url, { method: "PUT", headers, body })).status, 204, body);
    const read = await (await fetch(url, { headers })).text();
    assert.deepEqual(wordsOf(read), wordsOf(shown), `seed ${seed}: ${body}`);
    for (const joined of read.match(/(w\d+){2,}/g) ?? [])
      assert(shown.includes(joined), `seed ${seed} joins ${joined}: ${body}`);
  }
});
