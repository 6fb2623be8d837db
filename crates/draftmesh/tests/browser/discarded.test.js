// A tab that Chromium discards to save memory, with a real model. Only an extension can ask for that.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";

import puppeteer from "puppeteer-core";

import { letters } from "./patron.js";
import { Cluster, TIMEOUT_MS, findBrowser, oracle, smallModel, stopAll, until } from "./rig.js";

const MODEL = [`--model=${smallModel()}`, "--threads=2"];

let cluster, browser, extension;
before(async () => {
  cluster = await Cluster.start("--anchors=1", "--fleet=none", ...MODEL);
  await cluster.setPage({ sampling: { max_tokens: 60 } });
  browser = await puppeteer.launch({
    executablePath: findBrowser("chromium", "CHROMIUM"),
    args: ["--no-sandbox", "--disable-gpu", "--disable-quic", "--disable-component-update"],
    enableExtensions: [fileURLToPath(new URL("discarder", import.meta.url))],
    pipe: true,
    timeout: TIMEOUT_MS,
  });
  const isWorker = (target) => target.url().endsWith("/worker.js");
  extension = await (await browser.waitForTarget(isWorker, { timeout: TIMEOUT_MS })).worker();
});
after(async () => {
  await browser?.close();
  await stopAll();
});

const textOf = (page, selector) => page.$eval(selector, (it) => it.textContent);
const savedChat = (page) => page.evaluate(() => JSON.parse(sessionStorage["draftmesh.chat"]));

/** `name` ends the tab's address, so that it can be found again. */
async function openTab(name) {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(`${cluster.url}/?${name}`);
  await page.waitForSelector("#question", { visible: true });
  return page;
}

/** Asks a question, and discards its tab as soon as the reply has begun. Returns the request and the tab's id. */
async function askAndDiscard(name, question) {
  const page = await openTab(name);
  const asked = page.waitForRequest((request) => request.method() === "POST");
  await page.type("#question", `${question}\n`);
  const request = { method: "POST", headers: (await asked).headers() };
  request.body = await (await asked).fetchPostData();
  await until("the reply has begun", async () => (await savedChat(page)).turns[0].seen);
  const other = await openTab("other");
  const tab = await extension.evaluate(async (url) => {
    const tabs = await chrome.tabs.query({});
    return chrome.tabs.discard(tabs.find((it) => it.url === url).id);
  }, page.url());
  assert(tab.discarded);
  return { request, tab, other };
}

async function returnTo({ id, url }) {
  await extension.evaluate((id) => chrome.tabs.update(id, { active: true }), id);
  return until("the tab has been loaded again", async () => {
    const page = (await browser.pages()).findLast((it) => it.url() === url);
    const isBack = () => document.wasDiscarded && !document.querySelector("main").hidden;
    return (await page?.evaluate(isBack).catch(() => false)) && page;
  });
}

test("a discarded tab comes back with its whole reply", async () => {
  const { request, tab } = await askAndDiscard("first", "Tell me a long story about a library.");
  const page = await returnTo(tab);
  await until("the reply has ended", async () => (await savedChat(page)).turns[0].end);
  const right = oracle(JSON.parse(request.body), MODEL);
  assert.equal((await savedChat(page)).turns[0].reply, right);
  assert.equal(letters(await textOf(page, ".reply")), letters(right));
});

test("End chat in another tab erases a discarded tab's chat, there and on the servers", async () => {
  const { request, tab, other } = await askAndDiscard("second", "How do I apply for a divorce?");
  await other.click("#end");
  await until("it is erased", async () => /has been erased/.test(await textOf(other, "#status")));
  assert.equal((await fetch(`${cluster.url}/v1/chat/completions`, request)).status, 410);
  const page = await returnTo(tab);
  const stored = await page.evaluate(() => JSON.stringify([sessionStorage, localStorage]));
  assert.doesNotMatch(stored + (await textOf(page, "main")), /divorce/);
});
