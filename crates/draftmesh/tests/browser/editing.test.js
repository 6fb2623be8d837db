// Two operators who edit the chat page at once, and what else could lose an edit.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster, assertAccessible, launch, newPage, stopAll } from "./rig.js";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--anchors=1", "--fleet=none"), launch()]);
});
after(stopAll);

const saved = async () => (await cluster.operate("GET", "page")).json();

/** An operator who has opened the form. */
async function edit(t, key) {
  const page = await cluster.openDashboard(await newPage(t, browser), key);
  const dialog = page.getByRole("dialog");
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  const open = () => press("Edit the chat page").then(() => dialog.waitFor());
  const save = () => press("Save").then(() => dialog.waitFor({ state: "hidden" }));
  const picture = (width) => page.screenshot({ clip: { x: 0, y: 0, width, height: 32 } });
  const pickLogo = (buffer) =>
    dialog.getByLabel("New logo").setInputFiles({ name: "a.png", mimeType: "image/png", buffer });
  await open();
  const terms = dialog.getByLabel("Terms of use");
  return { page, dialog, terms, press, open, save, picture, pickLogo };
}

test("an operator is shown another's change to the same field before replacing it", async (t) => {
  await cluster.setPage({ terms: { "": "No food." } });
  const [slow, quick] = [await edit(t), await edit(t)];
  await quick.terms.fill("No food.\n\nes=\nSin comida.");
  await quick.dialog.getByLabel("Greeting").fill("Welcome");
  await quick.save();

  await slow.terms.fill("No food or drink.");
  await slow.press("Save");
  await slow.dialog.getByRole("blockquote").getByText("Sin comida.").waitFor();
  assert.match(await slow.dialog.getByRole("alert").innerText(), /too: Terms of use\./);
  assert.equal(await slow.terms.inputValue(), "No food or drink.");
  assert.equal((await saved()).terms.es, "Sin comida.");
  await assertAccessible(slow.page);

  await cluster.setPage({ terms: { "": "No food.", fr: "Pas de nourriture." } });
  await slow.press("Save");
  await slow.dialog.getByRole("blockquote").getByText("Pas de nourriture.").waitFor();
  await slow.terms.fill("No food or drink.\n\nfr=\nPas de nourriture.");
  await slow.save();
  const { terms, greeting } = await saved();
  assert.deepEqual(terms, { "": "No food or drink.", fr: "Pas de nourriture." });
  assert.deepEqual(greeting, { "": "Welcome" });
});

test("a new document does not fail a save, and the logo that was picked is saved", async (t) => {
  const { save, picture, pickLogo } = await edit(t);
  const logo = await picture(64);
  await pickLogo(logo);
  assert.equal((await cluster.operate("PUT", "documents?name=a.txt", "Open late.")).status, 204);
  await save();
  assert.equal((await saved()).logo, logo.toString("base64"));
});

test("another's new logo is shown before it is replaced", async (t) => {
  const { dialog, press, save, picture, pickLogo } = await edit(t);
  const [own, other] = [await picture(70), await picture(80)];
  await pickLogo(own);
  await cluster.setPage({ logo: other.toString("base64") });
  await press("Save");
  await dialog.getByAltText("Their logo").waitFor();
  await save();
  assert.equal((await saved()).logo, own.toString("base64"));
});

test("a save leaves the settings that were not edited exactly as they were", async (t) => {
  const untouched = { system_prompt: "Be brief.\r\n", terms: { "": "Rules.\nno=\nMore rules." } };
  await cluster.setPage(untouched);
  const { dialog, save } = await edit(t);
  await dialog.getByLabel("Temperature").fill("0.5");
  await save();
  const { system_prompt, terms } = await saved();
  assert.deepEqual({ system_prompt, terms }, untouched);
});

test("Escape and Cancel ask before they discard an edit, which then stays discarded", async (t) => {
  await cluster.setPage({ terms: { "": "Be quiet." } });
  const { page, dialog, terms, press, open } = await edit(t);
  await terms.fill("Be very quiet.");
  const answer = (verb) => page.waitForEvent("dialog").then((question) => question[verb]());
  await Promise.all([answer("dismiss"), page.keyboard.press("Escape")]);
  assert.equal(await terms.inputValue(), "Be very quiet.");
  await Promise.all([answer("accept"), press("Cancel")]);
  await dialog.waitFor({ state: "hidden" });
  await open();
  assert.equal(await terms.inputValue(), "Be quiet.");
});

test("what is typed while a save is on its way is not dropped", async (t) => {
  const { page, dialog, terms, press, save } = await edit(t);
  await terms.fill("One.");
  const typeMeanwhile = (route) => terms.fill("One. Two.").then(() => route.continue());
  await page.route("**/operator/page", typeMeanwhile, { times: 1 });
  await press("Save");
  await dialog.getByText("Saved, except").waitFor();
  await save();
  assert.deepEqual((await saved()).terms, { "": "One. Two." });
});

test("a translation of the terms on its tag's line is not saved as English", async (t) => {
  const { dialog, terms, press } = await edit(t);
  await terms.fill("Walk.\nes=Camine.");
  await press("Save");
  await dialog.getByRole("alert").getByText("put “es=” on a line of its own").waitFor();
});

test("a revoked operator is asked for a key, and finds the edit again after giving one", async (t) => {
  const added = await cluster.operate("POST", "keys", { name: "temp", kind: "operator-key" });
  const { page, dialog, terms, open } = await edit(t, (await added.json()).secret);
  await terms.fill("Half written");
  assert.equal((await cluster.operate("DELETE", "keys/temp")).status, 204);
  await dialog.waitFor({ state: "hidden" });
  await page.getByLabel("Operator’s key").fill(cluster.operator_key);
  await page.keyboard.press("Enter");
  await open();
  assert.equal(await terms.inputValue(), "Half written");
});
