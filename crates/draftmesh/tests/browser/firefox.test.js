// The chat page in Firefox, with a real model. Playwright drives only its own build of Firefox, so
// this test uses Puppeteer.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import puppeteer from "puppeteer-core";

import { letters } from "./patron.js";
import { handwrittenPdf } from "./pdfs.js";
import { Cluster, TIMEOUT_MS, draftmesh, findBrowser, smallModel, until } from "./rig.js";

const TOKENS_BEFORE_RELOAD = 4;

/** Firefox must talk to nothing but the test's own cluster. */
const NO_BACKGROUND_NETWORKING = {
  "network.dns.disabled": true,
  "network.proxy.type": 0,
  "network.trr.mode": 5,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "services.settings.server": "data:,#remote-settings-dummy/v1",
  "app.normandy.enabled": false,
  "app.update.enabled": false,
  "browser.region.network.url": "",
  "browser.safebrowsing.malware.enabled": false,
  "browser.safebrowsing.phishing.enabled": false,
  "datareporting.healthreport.uploadEnabled": false,
  "datareporting.usage.uploadEnabled": false,
  "dom.push.connection.enabled": false,
  "extensions.systemAddon.update.enabled": false,
  "extensions.update.enabled": false,
  "media.gmp-manager.updateEnabled": false,
};

/**
 * Runs in the page. It fixes each reply's seed and length, and records the last request. Until the
 * page is reloaded it gets only `tokens` of the reply, so the reload is in mid-reply on any machine.
 */
function holdReplyUntilReload(tokens) {
  const send = window.fetch.bind(window);
  const isReloaded = "draftmesh.chat" in sessionStorage;
  window.fetch = async (url, init) => {
    if (init?.method !== "POST") return send(url, init);
    const body = { ...JSON.parse(init.body), seed: 1, max_tokens: 4 * tokens, ignore_eos: true };
    window.asked = { method: "POST", headers: init.headers, body: JSON.stringify(body) };
    const answer = await send(url, { ...init, ...window.asked });
    if (isReloaded || !answer.ok) return answer;
    let [text, passed] = ["", 0];
    const transform = (chunk, output) => {
      const [allowed] = (text += chunk).split(`id: ${tokens + 1}\n`);
      if (allowed.length > passed) output.enqueue(new TextEncoder().encode(allowed.slice(passed)));
      passed = allowed.length;
    };
    const decoded = answer.body.pipeThrough(new TextDecoderStream());
    return new Response(decoded.pipeThrough(new TransformStream({ transform })), answer);
  };
}

test("in Firefox, a real model's reply about a PDF outlasts a reload, and End chat erases it", async (t) => {
  const model = [`--model=${smallModel()}`, "--threads=2"];
  const cluster = await Cluster.start("--anchors=1", ...model);
  let browser = null;
  t.after(async () => {
    await browser?.close();
    await cluster.stop();
  });
  browser = await puppeteer.launch({
    browser: "firefox",
    executablePath: findBrowser("firefox-esr", "FIREFOX"),
    extraPrefsFirefox: NO_BACKGROUND_NETWORKING,
    // Without the second, Firefox ignores `services.settings.server`.
    env: { ...process.env, HOME: cluster.data, MOZ_REMOTE_SETTINGS_DEVTOOLS: "1" },
    timeout: TIMEOUT_MS,
  });
  const [page, faults] = [await browser.newPage(), []];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => faults.push(error.message));
  await page.evaluateOnNewDocument(holdReplyUntilReload, TOKENS_BEFORE_RELOAD);
  const textOf = (selector) => page.$eval(selector, (it) => it.textContent);
  const turn = () => page.evaluate(() => JSON.parse(sessionStorage["draftmesh.chat"]).turns[0]);

  await page.goto(cluster.url);
  await page.waitForSelector("#question", { visible: true });
  const file = join(cluster.data, "card.pdf");
  writeFileSync(file, handwrittenPdf({ japanese: "図書館" }));
  await (await page.$("#chooser")).uploadFile(file);
  await until("it is attached", async () => (await textOf("#status")).includes("is attached"));
  await page.type("#question", "What is a public library?\n");
  await until("the reply has begun", async () => (await turn())?.seen === TOKENS_BEFORE_RELOAD);
  await page.reload();
  await page.waitForSelector("[data-action=retry]", { visible: true });

  const asked = await page.evaluate(() => window.asked);
  assert.equal(asked.headers["Last-Event-ID"], TOKENS_BEFORE_RELOAD);
  assert.match(asked.body, /図書館/);
  const right = JSON.parse(draftmesh(["generate", ...model], `${asked.body}\n`)).text;
  assert.equal((await turn()).reply, right);
  assert.equal(letters(await textOf(".reply")), letters(right));

  await page.click("#end");
  const notice = "Your chat has been erased.";
  await until("the chat is erased", async () => (await textOf("#status")).includes(notice));
  const stored = await page.evaluate(() => JSON.stringify([sessionStorage, localStorage]));
  assert.doesNotMatch(stored + (await textOf("#turns")), /public library/);
  assert.equal((await fetch(`${cluster.url}/v1/chat/completions`, asked)).status, 410);
  assert.deepEqual(faults, []);
});
