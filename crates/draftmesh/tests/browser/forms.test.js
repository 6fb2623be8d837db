// The dashboard's forms do what was meant, or say why they cannot.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, assertAccessible, draftmesh, launch, newPage, stopAll, until } from "./rig.js";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--fleet=none"), launch()]);
});
after(stopAll);

async function signIn(test, path = "/operator") {
  const page = await newPage(test, browser);
  await page.goto(cluster.url + path);
  await page.getByLabel("Operator’s key").fill(cluster.operator_key);
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "anchor-0" }).waitFor();
  const dialog = page.getByRole("dialog");
  return {
    page,
    dialog,
    press: (name) => page.getByRole("button", { name, exact: true }).click(),
    isTold: (text) => dialog.getByRole("alert").getByText(text).waitFor(),
  };
}

function call(method, path, body, key = cluster.operator_key) {
  const headers = { Authorization: `Bearer ${key}` };
  const request = { method, headers, body: JSON.stringify(body) };
  return fetch(cluster.url + path, request);
}
const addKey = async (name) =>
  (await (await call("POST", "/operator/keys", { name, kind: "api-key" })).json()).secret;
const statusFor = async (key) => (await call("GET", "/v1/models", undefined, key)).status;

test("the dashboard is also at its address with a slash", async (t) => {
  const { page } = await signIn(t, "/operator/");
  assert.equal(page.url(), `${cluster.url}/operator`);
});

test("a key is revoked whatever a URL would make of its name", async (t) => {
  const { page, press } = await signIn(t);
  for (const name of ["a/../b", "/", "50% +1 & ?#", "%2e", "é\\"]) {
    const key = await addKey(name);
    assert.equal(await statusFor(key), 200);
    await press(`Revoke ${name}`);
    // A request that is in progress as its key is revoked is cut off, so none is sent until then.
    const [answer] = await Promise.all([
      page.waitForResponse((it) => it.request().method() === "DELETE"),
      press("Revoke"),
    ]);
    assert.equal(answer.status(), 204);
    assert.equal(await statusFor(key), 401);
  }
  assert.equal((await call("DELETE", "/operator/keys")).status, 400);
  assert.equal((await call("DELETE", "/operator/keys?name=..")).status, 404);
});

test("old keys with odd names can be told apart, and each is revoked by its own name", async (t) => {
  const { page, press } = await signIn(t);
  const labels = new Map([
    [".", "."],
    ["..", ".."],
    ["", "“”"],
    ["catalogue", "catalogue"],
    ["catalogue ", "“catalogue\\u{20}”"],
    ["cata\u200blogue", "“cata\\u{200b}logue”"],
  ]);
  // No new key can have such a name, so these are put in the gateway's answer.
  const overview = await cluster.overview();
  const like = overview.keys.find(({ kind }) => kind === "api-key");
  overview.keys.push(...[...labels.keys()].map((name) => ({ ...like, name })));
  await page.route("**/operator/status*", (route) => route.fulfill({ json: overview }));
  for (const [name, label] of labels) {
    await press(`Revoke ${label}`);
    const [answer] = await Promise.all([
      page.waitForResponse((it) => it.request().method() === "DELETE"),
      press("Revoke"),
    ]);
    assert.equal(new URL(answer.url()).searchParams.get("name"), name);
    assert.equal((await answer.json()).error.code, "key_not_found");
    await press("Cancel");
  }
});

test("a key that is added and revoked between two samples gives both events", async (t) => {
  const { page } = await signIn(t);
  const history = async () => (await call("GET", "/operator/history")).json();
  await until("there is a first sample", async () => (await history()).points.length);
  await addKey("brief");
  assert.equal((await call("DELETE", "/operator/keys/brief")).status, 204);
  for (const verb of ["added", "revoked"])
    await page.locator("#events").getByText(`The api-key brief was ${verb}.`).waitFor();
  assert.doesNotMatch(await page.locator("#events").textContent(), /caller-0/);
});

test("a new key's name and limits are checked, and a double click adds it once", async (t) => {
  const { page, dialog, press, isTold } = await signIn(t);
  const [name, limit] = [dialog.getByLabel("Name"), dialog.getByLabel("Most streams at once")];
  await addKey("catalogue");
  await press("Add an API key");
  await name.fill("catalogue ");
  await press("Add");
  await isTold(/name/);
  await name.fill("kiosk");
  await limit.fill("99999999999");
  await press("Add");
  await isTold(/Most streams at once: .*4294967295/);
  await assertAccessible(page);

  let posts = 0;
  page.on("request", (request) => (posts += request.method() === "POST"));
  await limit.fill("7");
  await page.getByRole("button", { name: "Add", exact: true }).dblclick();
  await page.locator("#secret").waitFor();
  assert.equal(posts, 1);
});

test("a name in another language is shown in it however its tag is typed, or is refused", async (t) => {
  const { dialog, press, isTold } = await signIn(t);
  const save = async (lines) => {
    await dialog.getByLabel("Page name").fill(lines);
    await press("Save");
  };
  const title = async (locale) =>
    (await Patron.arrive(t, { cluster, browser, locale })).page.title();
  for (const [line, locales] of [
    ["ES=Ayuda", ["es-MX"]],
    ["es = Ayuda", ["es"]],
    ["es-MX=Ayuda", ["es-MX", "es-ES"]],
    ["pt_BR=Ayuda", ["pt-BR"]],
  ]) {
    await press("Edit the chat page");
    await save(`=Books = fun\n${line}`);
    await dialog.waitFor({ state: "hidden" });
    for (const locale of locales) assert.equal(await title(locale), "Ayuda", line);
    assert.equal(await title("en-US"), "Books = fun");
  }
  await press("Edit the chat page");
  await dialog.waitFor();
  assert.equal(await dialog.getByLabel("Page name").inputValue(), "=Books = fun\npt-br=Ayuda");
  for (const [lines, error] of [
    ["Help\nSpanish=Ayuda", "“Spanish” is not a language’s tag"],
    ["Help\nes: Ayuda", "only one line may have no language"],
    ["es=Ayuda\nES=Socorro", "there are two lines for es"],
    ["Help\nes=", "has no text"],
  ]) {
    await save(lines);
    await isTold(error);
  }
  for (const tag of ["es ", "es_MX", "Spanish"])
    assert.equal((await call("PUT", "/operator/page", { name: { [tag]: "Ayuda" } })).status, 400);
});

test("what was typed is kept when someone else has saved the settings first", async (t) => {
  const { dialog, press } = await signIn(t);
  t.after(() => cluster.setPage({ name: {}, system_prompt: "" }));
  await press("Edit the chat page");
  await dialog.getByLabel("System prompt").fill("Be brief.");
  await cluster.setPage({ name: { "": "Theirs" } });
  await press("Save");
  await dialog.waitFor({ state: "hidden" });
  const { name, system_prompt } = await (await call("GET", "/operator/page")).json();
  assert.deepEqual([name, system_prompt], [{ "": "Theirs" }, "Be brief."]);
});

test("a save that no one confirmed does not pass for someone else's at the next", async (t) => {
  t.after(() => cluster.setPage({ system_prompt: "" }));
  const cellIsDown = { error: { code: "cells_unreachable", message: "cell-1 did not answer" } };
  for (const spoil of [
    (route) => route.fulfill({ status: 503, json: cellIsDown }),
    (route) => route.abort(),
  ]) {
    const { page, dialog, press, isTold } = await signIn(t);
    await press("Edit the chat page");
    await dialog.getByLabel("System prompt").fill("Be brief.");
    const saveAndSpoil = async (route) => {
      await call("PUT", "/operator/page", route.request().postDataJSON());
      await spoil(route);
    };
    await page.route("**/operator/page", saveAndSpoil, { times: 1 });
    await press("Save");
    await isTold("did not answer");
    await dialog.getByLabel("System prompt").fill("Be kind.");
    await press("Save");
    await dialog.waitFor({ state: "hidden" });
    assert.equal((await (await call("GET", "/operator/page")).json()).system_prompt, "Be kind.");
  }
});

test("an empty or a damaged logo is refused, and the old one stays", async (t) => {
  const { page, dialog, press, isTold } = await signIn(t);
  const image = await page.screenshot({ clip: { x: 0, y: 0, width: 96, height: 32 } });
  await cluster.setPage({ logo: image.toString("base64") });
  await press("Edit the chat page");
  for (const [buffer, error] of [
    [Buffer.alloc(0), "That file is empty"],
    [image.subarray(0, 20), "That file cannot be shown"],
  ]) {
    await dialog
      .getByLabel("New logo")
      .setInputFiles({ name: "a.png", mimeType: "image/png", buffer });
    await press("Save");
    await isTold(error);
  }
  assert.deepEqual(Buffer.from(await (await call("GET", "/assets/logo")).arrayBuffer()), image);
});

test("a system prompt that leaves no room to chat is refused with its length", async (t) => {
  const { dialog, press, isTold } = await signIn(t);
  await press("Edit the chat page");
  await dialog.getByLabel("System prompt").fill("📚".repeat(7000));
  await press("Save");
  await isTold(/takes \d+ of the model's \d+ tokens/);
  assert.equal((await (await call("GET", "/operator/page")).json()).system_prompt, "");
});

test("a paused dashboard stops listing a key that it has revoked", async (t) => {
  await addKey("paused");
  const { page, press } = await signIn(t);
  const revoke = page.getByRole("button", { name: "Revoke paused" });
  await revoke.waitFor();
  await press("Pause");
  await revoke.click();
  await press("Revoke");
  await revoke.waitFor({ state: "detached" });
});

test("a save is given as long as a gateway allows for its upload", async (t) => {
  const { page, dialog, press } = await signIn(t);
  t.after(() => cluster.setPage({ system_prompt: "" }));
  await press("Edit the chat page");
  await dialog.getByLabel("System prompt").fill("library ".repeat(3750));
  // The upload takes 25 s, so a request with a shorter limit is lost.
  await page.evaluate(() => {
    const [send, timeout] = [fetch, AbortSignal.timeout.bind(AbortSignal)];
    AbortSignal.timeout = (ms) => Object.assign(timeout(ms), { ms });
    globalThis.fetch = (url, init) =>
      init?.body && init.signal.ms < 25_000 ? Promise.reject(new Error()) : send(url, init);
  });
  await press("Save");
  const failure = dialog.getByText("did not answer");
  await until("it has ended", async () => !(await dialog.isVisible()) || failure.isVisible());
  assert(!(await dialog.isVisible()));
});

test("a search for a peer that finds none says so", async (t) => {
  const { page } = await signIn(t);
  await page.getByLabel("Find a terminal by name").fill("desk-12");
  await page.getByText("No terminal matches.").waitFor();
  assert.match(
    draftmesh(["status", "--data", cluster.data, "--peer", "desk-12"]),
    /No peer's name contains "desk-12"/,
  );
});

test("a dialog that was opened for a key spares a later key of the same name", async (t) => {
  const { press, isTold } = await signIn(t);
  await addKey("replaced");
  await press("Revoke replaced");
  assert.equal((await call("DELETE", "/operator/keys/replaced")).status, 204);
  const later = await addKey("replaced");
  await press("Revoke");
  await isTold(/already been revoked/);
  assert.equal(await statusFor(later), 200);
});

test("a gateway that has not run for a day says since when it has counted", async (t) => {
  const { page } = await signIn(t);
  for (const subject of ["key", "branch"])
    await page
      .getByRole("heading", { name: `Use by ${subject}, since this gateway started` })
      .waitFor();
});
