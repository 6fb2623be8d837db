import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";

import { Cluster, assertAccessible, draftmesh, launch, newPage, stopAll, until } from "./rig.js";

const NAMES = ["<img src=x onerror=alert(1)>", "=1+1"];

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--cells=2"), launch()]);
  const messages = [{ role: "user", content: "When do you close?" }];
  for (const name of NAMES) {
    const { secret } = await post("operator/keys", cluster.operator_key, { name, kind: "api-key" });
    await post("v1/chat/completions", secret, {
      model: "default",
      messages,
      max_tokens: 70,
      ignore_eos: true,
    });
  }
});
after(stopAll);

async function post(path, key, body) {
  const request = {
    method: "POST",
    headers: { Authorization: `Bearer ${key}` },
    body: JSON.stringify(body),
  };
  const answer = await fetch(`${cluster.url}/${path}`, request);
  assert(answer.ok, `${path} answered ${answer.status}`);
  return answer.json();
}

async function openTotals(test, options) {
  const page = await newPage(test, browser, options);
  await page.addInitScript(
    (key) => sessionStorage.setItem("draftmesh.operator", key),
    cluster.operator_key,
  );
  await page.goto(`${cluster.url}/operator`);
  return [page, page.getByRole("region", { name: "Daily totals" })];
}

test("the page and its file have each key's totals, and a name is only text", async (t) => {
  const [page, totals] = await openTotals(t, { viewport: { width: 360, height: 700 } });
  await totals.getByRole("row", { name: /^Total 2 \d+ 140 / }).waitFor();
  await totals.getByLabel("For").selectOption("each key");
  for (const name of NAMES) await totals.getByRole("row", { name: `${name} 1 ` }).waitFor();
  await assertAccessible(page);

  const saved = page.waitForEvent("download");
  await totals.getByRole("button", { name: "Download CSV" }).click();
  const file = readFileSync(await (await saved).path(), "utf8");
  assert.match(file, /^period,key,chats,.*\r\n.*\r\n[\d-]{10},'=1\+1,1,\d+,70,/);
  assert.equal(file, draftmesh(["usage", "--data", cluster.data, "--by=key", "--csv"]));

  await totals.getByLabel("To", { exact: true }).fill("2001-01-01");
  await totals.getByText("To: give a date no earlier than").waitFor();
  assert.equal(await totals.getByRole("row").count(), 0);
});

test("the branches' tokens are those that the anchors accepted from peers", async (t) => {
  const messages = [{ role: "user", content: "Tell me a story." }];
  const stopLoad = cluster.load(4, () => ({ messages, max_tokens: 100, ignore_eos: true }));
  t.after(stopLoad);
  const supplied = () =>
    JSON.parse(draftmesh(["usage", "--data", cluster.data, "--by=branch", "--json"])).total
      .terminal_tokens;
  await until("terminals have supplied tokens", supplied);
  stopLoad();
  const accepted = async () =>
    (await cluster.overview()).keys.reduce((sum, key) => sum + key.accepted_tokens, 0);
  await until("all are counted", async () => supplied() === (await accepted()));
});

test("a cell that does not answer is named", async (t) => {
  const anchors = cluster.nodes.filter(({ role, cell }) => role === "anchor" && cell === 1);
  assert.equal(anchors.length, 3);
  anchors.forEach(({ name }) => cluster.signal(name, "SIGSTOP"));
  t.after(() => anchors.forEach(({ name }) => cluster.signal(name, "SIGCONT")));
  const [page, totals] = await openTotals(t);
  await totals.getByText("These totals are incomplete: no answer came from cell-1.").waitFor();
  await assertAccessible(page);
});

test("the totals say when they were read, and an impossible date shows none", async (t) => {
  const [, totals] = await openTotals(t, { locale: "en-US" });
  await totals.getByText(/^Read at \d/).waitFor();
  await totals.getByLabel("To", { exact: true }).pressSequentially("11312026");
  await totals.getByText("To: give a whole date that exists").waitFor();
  assert.equal(await totals.getByRole("row").count(), 0);
});
