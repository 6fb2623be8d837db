// The library's documents: the operator adds them on the dashboard, and patrons see a reply's sources.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, assertAccessible, launch, newPage, stopAll, until } from "./rig.js";

const PHONE = { viewport: { width: 320, height: 568 }, isMobile: true, hasTouch: true };
const HOSTILE = "<img src=x onerror=alert(1)>";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
});
after(stopAll);

const file = (name, text) => ({ name, mimeType: "text/plain", buffer: Buffer.from(text) });

async function setHours(text) {
  const headers = { Authorization: `Bearer ${cluster.operator_key}` };
  const url = `${cluster.url}/operator/documents?name=hours.txt`;
  assert.equal((await fetch(url, { method: "PUT", headers, body: text })).status, 204);
}

test("the dashboard adds files, names those that it cannot read, and removes one", async (t) => {
  const printer = await newPage(t, browser);
  await printer.setContent("<p>Welcome.</p><p style='break-before: page'>Parking is free.</p>");
  const printed = await printer.pdf();

  const operator = await newPage(t, browser, PHONE);
  await operator.goto(`${cluster.url}/operator`);
  await operator.getByLabel("Operator’s key").fill(cluster.operator_key);
  await operator.keyboard.press("Enter");
  await operator.getByRole("button", { name: "Documents" }).click();
  const dialog = operator.getByRole("dialog");
  await dialog.getByText("Patrons and terminals can read these documents.").waitFor();
  const files = [
    file("guide.pdf", printed),
    file("rules.docx", "PK"),
    file(`${HOSTILE}.txt`, `Parking ${HOSTILE}`),
  ];
  await dialog.getByLabel("Add text").setInputFiles(files);
  await dialog.getByText("Added 2 of 3.").waitFor();
  assert.match(await dialog.getByRole("alert").innerText(), /^rules.docx: its name must end in/);
  await assertAccessible(operator);

  const patron = await Patron.arrive(t, { cluster, browser, tokens: 10, ...PHONE });
  await patron.ask("Is parking free?");
  await patron.hasEnded();
  await patron.page.getByText(`Sources: guide.pdf, ${HOSTILE}.txt`).click();
  assert.deepEqual(await patron.page.locator(".sources figure > *").allInnerTexts(), [
    "guide.pdf, page 2",
    "Parking is free.",
    `${HOSTILE}.txt`,
    `Parking ${HOSTILE}`,
  ]);
  await assertAccessible(patron.page);

  operator.once("dialog", (question) => question.accept());
  await dialog.getByRole("button", { name: "Remove guide.pdf" }).click();
  await dialog.getByText("Removed guide.pdf.").waitFor();
  await patron.press("Retry");
  await patron.page.getByText(`Sources: ${HOSTILE}.txt`, { exact: true }).waitFor();
});

test("the dashboard says what was left out, even after Done, and shows a document's text", async (t) => {
  const operator = await newPage(t, browser, PHONE);
  await operator.goto(`${cluster.url}/operator`);
  await operator.getByLabel("Operator’s key").fill(cluster.operator_key);
  await operator.keyboard.press("Enter");
  await operator.getByRole("button", { name: "Documents" }).click();
  const dialog = operator.getByRole("dialog");
  const isHeld = new Promise((hold) => operator.route("**/documents?name=*", hold, { times: 1 }));
  const page = "<p>Café: <s>10</s> 15 cents.<p hidden>Closed for &lt;b>snow</p>";
  await dialog.getByLabel("Add text").setInputFiles(file("cafe\u0301.html", page));
  const upload = await isHeld;
  await dialog.getByRole("button", { name: "Done" }).click();
  await upload.continue();
  await dialog.getByText("Hidden text was left out: “Closed for <b>snow”.").waitFor();
  await dialog.getByText("Text that is struck out was left out: “10”.").waitFor();

  await dialog.getByLabel("Add text").setInputFiles(file("caf\u00e9.html", "Café: 20 cents."));
  await dialog.getByText("Hidden text").waitFor({ state: "detached" });
  await dialog.getByText("Added 1 of 1.").waitFor();
  // The list is as a gateway gives it after an upgrade.
  await operator.route("**/operator/documents", async (route) => {
    const json = await (await route.fetch()).json();
    json.documents.forEach((it) => (it.fault = it.name.startsWith("caf") ? "outdated" : null));
    await route.fulfill({ json });
  });
  await dialog.getByRole("button", { name: "Done" }).click();
  await operator.getByRole("button", { name: "Documents" }).click();
  await dialog.getByText("Add this file again. Release 0.4.0 read it").waitFor();
  await dialog.getByRole("button", { name: /^Show caf/ }).click();
  await dialog.getByText("Café: 20 cents.").waitFor();
  await assertAccessible(operator);
});

test("a reply keeps its text and its sources through a change, a reload and Private", async (t) => {
  await setHours("On Saturday we close at four.");
  const patron = await Patron.arrive(t, { cluster, browser, tokens: 400 });
  await patron.page.getByRole("switch").waitFor();
  await patron.ask("When do you close on Saturday?");
  await patron.hasBegun();
  await setHours("On Saturday we close early, at noon, and on Sunday we do not open.");
  await patron.page.reload();
  await until("the reply is resumed", () => patron.resumedAfter() > 0);
  await patron.page.getByRole("switch").click();
  await patron.hasEnded();

  const [first, last] = [patron.asked[0].body, patron.asked.at(-1).body];
  assert.deepEqual([first.privacy, last.privacy], ["open", "private"]);
  assert.equal(await patron.page.getByText("started again").count(), 0);
  const passage = await patron.page.locator(".sources blockquote").first().textContent();
  assert.equal(passage, "On Saturday we close at four.");

  await setHours("On Saturday we close at four.");
  const headers = { Authorization: `Bearer patron-${"0".repeat(32)}` };
  const request = { method: "POST", headers, body: JSON.stringify({ ...first, stream: false }) };
  const undisturbed = await (await fetch(`${cluster.url}/v1/chat/completions`, request)).json();
  assert.equal(await patron.reply(), undisturbed.choices[0].message.content);
});

test("with an embedding model, a question finds a passage that has none of its words", async (t) => {
  const model = "--embedding-model=sentence-transformers/all-MiniLM-L6-v2";
  const other = await Cluster.start("--anchors=1", "--fleet=none", model);
  const headers = { Authorization: `Bearer ${other.operator_key}` };
  const url = `${other.url}/operator/documents`;
  const body = "# Animals\nPets must stay outside.\n# Fines\nA late book costs 15 cents a day.";
  assert.equal((await fetch(`${url}?name=a.md`, { method: "PUT", headers, body })).status, 204);
  const search = async () => (await (await fetch(url, { headers })).json()).search;
  await until("it is embedded", async () => (await search()) === "words_and_embeddings");

  const patron = await Patron.arrive(t, { cluster: other, browser, tokens: 1 });
  await patron.ask("Can I bring my dog?");
  // On a busy machine the question's embedding can come too late, and is then done without.
  const passages = await until("there are sources", async () => {
    await patron.hasEnded();
    const found = await patron.page.locator(".sources blockquote").allTextContents();
    return found.length ? found : void (await patron.press("Retry"));
  });
  assert.deepEqual(passages, ["Animals\nPets must stay outside."]);
});
