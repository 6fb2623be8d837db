// What a patron chooses on arriving at a shared terminal, and the next one must choose again.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, assertAccessible, launch, newPage, stopAll } from "./rig.js";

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

test("the news of an erasure does not stay in the last patron's language", async (t) => {
  const patron = await arrive(t, { clock: true });
  await patron.page.getByLabel("Language").selectOption("Español");
  await patron.press("Terminar");
  await patron.sees("Su chat ha sido borrado.");
  await patron.page.clock.fastForward("00:30");
  await patron.sees("Your chat has been erased.");
});

test("terms that are saved on the dashboard are agreed to by each patron", async (t) => {
  const english = "1. Be kind.\n\n2. <b>Nothing</b> here is legal advice.";
  const typed = `${english}\n\nes=\n1. Sea amable.`;
  const operator = await newPage(t, browser);
  const field = operator.getByLabel("Terms of use");
  const open = () => operator.getByRole("button", { name: "Edit the chat page" }).click();
  const save = async (text) => {
    await field.fill(text);
    await operator.getByRole("button", { name: "Save" }).click();
  };
  await operator.goto(`${cluster.url}/operator`);
  await operator.getByLabel("Operator’s key").fill(cluster.operator_key);
  await operator.keyboard.press("Enter");
  await open();
  await save("spanish=\nHola");
  await operator.getByText("“spanish” is not a language’s tag").waitFor();
  await save("x".repeat(70_000));
  await operator.getByText("may take 64 KiB").waitFor();
  await save(typed);
  await field.waitFor({ state: "hidden" });
  await cluster.restartWith("anchor-0");

  const patron = await arrive(t, { viewport: { width: 320, height: 640 } });
  const { page } = patron;
  assert.equal(await page.locator("#terms-text").innerText(), english);
  assert(await patron.box.isHidden());
  await assertAccessible(page);
  await page.getByLabel("Language").press("ArrowDown");
  await patron.sees("1. Sea amable.");
  for (const key of ["Tab", "Tab", "Tab", "Enter"]) await page.keyboard.press(key);
  await page.keyboard.type("Hola\n");
  await patron.sees("Reintentar");
  await page.reload();
  await page.getByLabel("Su pregunta").waitFor();
  await patron.press("Terminar");
  await patron.sees("1. Be kind.");
  assert(await patron.box.isHidden());

  await open();
  await field.waitFor();
  assert.equal(await field.inputValue(), typed);
  await save("");
  await field.waitFor({ state: "hidden" });
  await page.reload();
  await patron.box.waitFor();
});
