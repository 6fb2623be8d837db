import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster, assertAccessible, draftmesh, launch, newPage, stopAll, until } from "./rig.js";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([
    Cluster.start("--cells=2", "--sites=3", "--cell-per-site", "--gateways=2"),
    launch(),
  ]);
});
after(stopAll);

test("the dashboard shows the whole service, any one cell, and the loss of a cell", async (t) => {
  const page = await newPage(t, browser);
  await page.goto(`${cluster.url}/operator`);
  await page.getByLabel("Operator’s key").fill(cluster.operator_key);
  await page.keyboard.press("Enter");
  await page.getByText("Both cells are serving.").waitFor();
  await page.locator("#sites tr", { hasText: "cell-1" }).waitFor();

  await page.getByRole("button", { name: "cell-1" }).click();
  await page.getByRole("heading", { name: "Anchors of cell-1" }).waitFor();
  for (const cell of ["of cell-0", "of cell-1"])
    await page.locator("#terminals").getByText(cell).first().waitFor();
  const ofOneCell = draftmesh(["status", "--data", cluster.data, "--cell=1"]);
  assert.match(ofOneCell, /of cell-1/);
  assert.doesNotMatch(ofOneCell, /of cell-0/);
  assert.equal(await page.evaluate(() => document.activeElement.textContent), "cell-1");
  await assertAccessible(page);
  await page.getByRole("button", { name: "directory" }).click();
  assert.equal(await page.getByText("It runs no model.").count(), 3);

  assert.deepEqual((await cluster.overview()).peers, []);
  await until("each gateway is heard of", async () => (await cluster.overview()).gateways[1]);
  const lost = cluster.nodes.filter(({ role, cell }) => role === "anchor" && cell === 1);
  await Promise.all(lost.map(({ name }) => cluster.kill(name)));
  await page.locator("#health").getByText("1 of 2 cells are serving. In cell-1").waitFor();
  await page.locator("#events").getByText("In cell-1: No anchor").waitFor();
  await page.getByText("The ledger of cell-1 does not answer").waitFor();
  assert.match(draftmesh(["status", "--data", cluster.data]), /cell-1 +DOWN/);
  assert.throws(() => draftmesh(["status", "--data", cluster.data, "--cell=1"]), /No anchor/);
});
