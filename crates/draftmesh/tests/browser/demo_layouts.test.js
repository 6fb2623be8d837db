// The demo page of a cluster that has a witness, and of a service of several cells.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster, launch, newPage, stopAll } from "./rig.js";

let browser;
before(async () => (browser = await launch()));
after(stopAll);

async function openDemo(t, ...flags) {
  const [cluster, page] = [await Cluster.start(...flags), await newPage(t, browser)];
  t.after(() => cluster.stop());
  await page.goto(cluster.demo);
  await page.getByText("All 120 tokens are identical").waitFor();
  return { cluster, page };
}

test("a cluster with a witness races", (t) => openDemo(t, "--anchors=2", "--witness"));

test("a service's anchors are all drawn, and one can be killed and restarted", async (t) => {
  const { cluster, page } = await openDemo(t, "--cells=2");
  assert.equal(await page.locator("#picture text", { hasText: "anchor-" }).count(), 6);
  assert.equal(await page.locator("#picture .ledger").count(), 2);
  await page.getByRole("button", { name: "Kill an anchor in mid-reply" }).click();
  await page.locator("#crash button[aria-disabled=false]", { hasText: "Restart" }).click();
  await page.getByText("was serving again").waitFor();
  await cluster.untilHealthy();
});
