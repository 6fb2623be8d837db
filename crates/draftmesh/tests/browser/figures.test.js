// What the dashboard says when terminals or anchors have gone, or when little is happening.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster, launch, newPage, stopAll, until } from "./rig.js";

let cluster, browser;
before(async () => ([cluster, browser] = await Promise.all([Cluster.start(), launch()])));
after(stopAll);

const openDashboard = async (t) => cluster.openDashboard(await newPage(t, browser));

/** Changes what the gateway answers at `path` before the page gets it. */
const amend = (page, path, change) =>
  page.route(`**/operator/${path}?*`, async (route) => {
    const json = await (await cluster.operate("GET", path)).json();
    await route.fulfill({ json: { ...json, ...change(json) } });
  });

test("a figure that has no neighbour in time is drawn on its chart", async (t) => {
  const page = await newPage(t, browser);
  await amend(page, "history", ({ to }) => ({
    step_s: 5,
    events: [],
    points: [null, 40, null].map((ttft_p50_ms, step) => ({ at: to - 60 + 5 * step, ttft_p50_ms })),
  }));
  await cluster.openDashboard(page);
  const hasColour = (canvas) => {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return data.some((red, at) => at % 4 === 0 && data[at + 3] > 200 && data[at + 1] > red + 60);
  };
  await until("there is a dot", () => page.locator("#ttft-chart canvas").evaluate(hasColour));
  await page.unrouteAll({ behavior: "wait" });
});

test("a terminal that a restarted anchor only awaits is not shown as present", async (t) => {
  const page = await newPage(t, browser);
  await until("one is listed", async () => {
    return (await (await cluster.operate("GET", "terminals")).json()).matching;
  });
  const awaited = { name: "desk-1", state: "starting", anchor: null, measured: null };
  await amend(page, "terminals", ({ terminals }) => ({
    terminals: [{ ...terminals[0], ...awaited }],
  }));
  await cluster.openDashboard(page);
  const row = await page.locator("#terminals tr", { hasText: "desk-1" }).textContent();
  assert.doesNotMatch(row, /Starting|Now/);
  await page.unrouteAll({ behavior: "wait" });
});

test("terminals that have all gone are credited with no gain", async (t) => {
  const page = await openDashboard(t);
  const messages = [{ role: "user", content: "Hello" }];
  const endLoad = cluster.load(6, () => ({ messages, max_tokens: 100, ignore_eos: true }));
  t.after(endLoad);
  await page.locator("#terminals-gain").getByText("times as fast").waitFor();
  endLoad();
  await until("no reply runs", async () => !(await cluster.overview()).ledger.running_streams);
  const fleets = cluster.nodes.filter(({ role }) => role === "fleet");
  await Promise.all(fleets.map(({ name }) => cluster.kill(name)));
  await page.locator("#terminals-gain").getByText("are not making replies faster").waitFor();
});

test("in an outage, nothing is said to fail over, to be unset or never to have been seen", async (t) => {
  const page = await openDashboard(t);
  const eventOf = (name) => page.locator("#events").getByText(`${name} stopped answering`);
  await cluster.kill("anchor-0");
  await eventOf("anchor-0").waitFor();
  await cluster.kill("anchor-1");
  assert.equal(await eventOf("anchor-1").innerText(), "anchor-1 stopped answering.");
  await cluster.kill("anchor-2");
  await page.getByText("None can be listed just now.").waitFor();
  await page.getByRole("button", { name: "Edit the chat page" }).click();
  await page
    .getByRole("dialog")
    .getByRole("alert")
    .getByText(/anchor/)
    .waitFor();
  assert.equal(await page.getByRole("dialog").getByRole("textbox").count(), 0);
});
