// The demo page that `up` serves. What it reports is checked against the processes and the oracle.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import {
  Cluster,
  assertAccessible,
  launch,
  newPage,
  oracle,
  smallModel,
  stopAll,
  until,
} from "./rig.js";

let cluster, browser;
before(async () => ([cluster, browser] = await Promise.all([Cluster.start(), launch()])));
after(stopAll);

const isAlive = (name) =>
  fetch(cluster.node(name).metrics).then(
    () => true,
    () => false,
  );

test("without the token nothing can be read or killed, and an unopened demo starts nothing", async (t) => {
  const { origin, hostname } = new URL(cluster.demo);
  assert.equal(hostname, "127.0.0.1");
  for (const authorization of ["", "Bearer ", `Bearer ${cluster.operator_key}`]) {
    const headers = { authorization, "content-type": "application/json" };
    const kill = { method: "POST", headers, body: JSON.stringify({ kill: 0 }) };
    assert.equal((await fetch(`${origin}/api/actions`, kill)).status, 401);
    assert.equal((await fetch(`${origin}/api/status`, { headers })).status, 401);
  }
  const page = await newPage(t, browser);
  const served = await page.goto(origin);
  await page.getByText("Open the whole address").waitFor();
  assert.match(served.headers()["content-security-policy"], /frame-ancestors 'none'/);
  assert(await isAlive("anchor-0"));
  assert(!existsSync(join(cluster.data, "baseline")));
});

/** Opens a cluster's demo, and waits for the first race to end. */
async function openDemo(t, { demo }) {
  const page = await newPage(t, browser);
  const sent = page.waitForRequest("**/api/mesh");
  await page.goto(demo);
  const right = oracle((await sent).postDataJSON());
  const bothAreRight = async () => {
    await page.getByText("All 120 tokens are identical").waitFor();
    assert.deepEqual(await page.locator(".reply").allTextContents(), [right, right]);
  };
  const press = async (name) => {
    await page.getByRole("button", { name }).click();
    await page.locator("#crash button[aria-disabled=false]").waitFor();
  };
  const draftedByPeers = () => page.locator("#mesh .reply .peer").count();
  await bothAreRight();
  return { page, bothAreRight, press, draftedByPeers };
}

// With one stream, an anchor's own drafts leave a token to a peer only by chance.
test("peers draft the race if the anchors do not, and none does once all lie", async (t) => {
  const peersAlone = await Cluster.start('--policy={"self_draft": false}');
  t.after(() => peersAlone.stop());
  const { page, bothAreRight, press, draftedByPeers } = await openDemo(t, peersAlone);
  await until("peers have drafted", async () => {
    if ((await draftedByPeers()) >= 5) return true;
    await page.getByRole("button", { name: "Race" }).click();
    await page.getByText("Both are writing").waitFor();
    await bothAreRight();
  });
  await assertAccessible(page);

  await press("Turn every peer into a liar");
  await bothAreRight();
  assert((await draftedByPeers()) < 5, "a lie is right only by chance");
});

test("the race and each button act on the real cluster, and the text never changes", async (t) => {
  const { page, bothAreRight, press, draftedByPeers } = await openDemo(t, cluster);
  await page.getByText("The model is a stand-in").waitFor();
  assert.equal(await page.locator("#baseline .reply :is(.peer, .anchor)").count(), 0);
  await assertAccessible(page);

  await press("Turn every peer into a liar");
  await bothAreRight();
  assert((await draftedByPeers()) < 5, "a lie is right only by chance");
  const isMostlyOwn =
    (await page.locator("#mesh .reply .anchor").count()) > (await draftedByPeers());
  assert.equal(await page.getByText("had time to draft for itself").isVisible(), isMostlyOwn);
  await press("Bring in honest peers");

  await press("Kill an anchor in mid-reply");
  await bothAreRight();
  const victim = (await page.locator("#crash p").textContent()).match(/anchor-\d/)[0];
  assert(!(await isAlive(victim)));
  await page.locator("#picture .down", { hasText: victim }).waitFor();
  const killAnother = async (anchor) => (await import("/api.js")).act({ kill: anchor });
  await assert.rejects(
    page.evaluate(killAnother, (Number(victim.at(-1)) + 1) % 3),
    /all are serving/,
  );
  await press(`Restart ${victim}`);
  await cluster.untilHealthy();
  const { nodes } = JSON.parse(readFileSync(join(cluster.data, "cluster.json")));
  assert.notEqual(nodes.find(({ name }) => name === victim).pid, cluster.node(victim).pid);

  await page.getByRole("button", { name: "Add the evening’s load" }).click();
  await until("patrons and peers have come", async () => {
    const { ledger, peer_counts } = await cluster.overview();
    return ledger?.running_streams > 30 && Object.values(peer_counts).some((count) => count > 30);
  });
  await page.setViewportSize({ width: 360, height: 640 });
  const overhang = () => document.documentElement.scrollWidth - innerWidth;
  assert((await page.evaluate(overhang)) <= 0);
});

test("a pair of real models gets a real peer, which is quarantined once it lies", async (t) => {
  const model = smallModel();
  const real = await Cluster.start("--anchors=1", `--model=${model}`, `--draft-model=${model}`);
  t.after(() => real.stop());
  assert.equal(real.node("peer-0").command[1], "peer");
  const headers = {
    authorization: `Bearer ${new URL(real.demo).hash.slice(1)}`,
    "content-type": "application/json",
  };
  const call = (path, request) => fetch(new URL(`api/${path}`, real.demo), { headers, ...request });
  assert.equal((await (await call("demo")).json()).charged, null);
  await call("actions", { method: "POST", body: '"start_lying"' });
  const isCaught = ({ reason }) => reason.includes("wrong draft tokens");
  await until("the liar is caught", async () => (await real.overview()).peers.some(isCaught));
});
