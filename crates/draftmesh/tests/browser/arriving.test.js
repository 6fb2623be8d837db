// What a patron chooses on arriving at a shared terminal, and the next one must choose again.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, assertAccessible, launch, stopAll } from "./rig.js";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--anchors=1", "--fleet=none"), launch()]);
  await cluster.setPage({ name: { "": "Ask Tallwater", es: "Pregunte a Tallwater" } });
});
after(stopAll);

const arrive = (test, options) => Patron.arrive(test, { cluster, browser, tokens: 10, ...options });
const language = ({ page }) => page.evaluate(() => document.documentElement.lang);

test("a language is picked by keyboard, even in mid-chat, and lasts until End chat", async (t) => {
  const patron = await arrive(t, { viewport: { width: 320, height: 640 } });
  const { page } = patron;
  await patron.ask("Hello");
  await patron.hasEnded();
  assert.deepEqual(await page.getByRole("option").allTextContents(), ["English", "Español"]);
  await page.getByLabel("Language").press("ArrowDown");
  await patron.sees("Reintentar");
  await page.reload();
  await patron.sees("Pregunte a Tallwater");
  assert.equal(await page.getByLabel("Idioma").inputValue(), "es");
  await assertAccessible(page);

  await patron.press("Terminar");
  await page.locator("#status[lang=es]").getByText("Su chat ha sido borrado.").waitFor();
  assert.equal(await language(patron), "en");
  await patron.sees("Ask Tallwater");
});

test("a language that was picked and left goes back to the browser's own", async (t) => {
  const patron = await arrive(t, { locale: "es-MX", clock: true });
  await patron.page.getByLabel("Idioma").selectOption("English");
  await patron.sees("Ask Tallwater");
  await patron.page.clock.fastForward("06:00");
  await patron.sees("Pregunte a Tallwater");
});
