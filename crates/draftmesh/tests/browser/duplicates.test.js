// What the patron decides about a chat in one tab holds in that tab's duplicates.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { COMPLETIONS, Patron } from "./patron.js";
import { Cluster, launch, stopAll, until } from "./rig.js";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
});
after(stopAll);

/**
 * Two tabs that wait for the second token of one open reply, which never comes, and the privacy level
 * of each key that they have sent.
 */
async function twoTabs(t) {
  const patron = await Patron.arrive(t, { cluster, browser });
  await until("the page knows of peers", async () => {
    await patron.page.reload();
    await patron.page.getByRole("main").waitFor();
    return patron.page.getByRole("switch").isVisible();
  });
  const [levels, erased] = [new Map(), new Set()];
  await patron.page.unroute(COMPLETIONS);
  await patron.page.context().route(COMPLETIONS, (route, request) => {
    const { "idempotency-key": key, "last-event-id": seen } = request.headers();
    if (request.method() === "DELETE") {
      erased.add(key);
      return route.fulfill({ status: 204 });
    }
    levels.set(key, request.postDataJSON().privacy);
    const error = { code: "stream_erased" };
    if (erased.has(key)) return route.fulfill({ status: 410, json: { error } });
    const first = `id: 1\ndata: ${JSON.stringify({ choices: [{ delta: { content: "Well" } }] })}\n\n`;
    return route.fulfill({ body: seen === "0" ? first : "" });
  });
  await patron.ask("A secret");
  await until("the reply has begun", patron.reply);
  return { tabs: [patron.page, await patron.duplicateTab("A secret")], levels, erased };
}

for (const isAway of [false, true]) {
  /** Does `act` in the duplicate, while the first tab is running or is at another address. */
  async function afterPress(t, act) {
    const { tabs, levels, erased } = await twoTabs(t);
    if (isAway) await tabs[0].goto("about:blank");
    await act(tabs[1]);
    await until("the shared stream is erased", () => erased.size);
    if (isAway) await tabs[0].goBack();
    return { other: tabs[0], levels };
  }
  const which = isAway ? "a tab that was away" : "a running tab";

  test(`Private in its duplicate makes the chat private in ${which}`, async (t) => {
    const { other, levels } = await afterPress(t, (tab) => tab.getByRole("switch").click());
    await until("both tabs have asked again", () => levels.size >= 3);
    assert.deepEqual([...levels.values()], ["open", "private", "private"]);
    await other.getByRole("switch", { checked: true }).waitFor();
  });

  test(`Stop in its duplicate ends the reply in ${which}`, async (t) => {
    const stop = (tab) => tab.getByRole("button", { name: "Stop" }).click();
    const { other, levels } = await afterPress(t, stop);
    const send = other.getByRole("button", { name: "Send" });
    await until("it has ended or begun again", async () => levels.size > 1 || send.isVisible());
    assert.equal(levels.size, 1);
  });
}

test("End chat erases the stream of a duplicate that has been closed", async (t) => {
  const { tabs, levels, erased } = await twoTabs(t);
  await tabs[0].getByRole("switch").click();
  await until("both tabs have asked again", () => levels.size >= 3);
  await tabs[1].close();
  await tabs[0].getByRole("button", { name: "End chat" }).click();
  await tabs[0].getByText("Your chat has been erased.").waitFor();
  for (const key of levels.keys()) assert(erased.has(key), "a stream is left");
});

test("a refusal in one tab does not stop the reply in its duplicate", async (t) => {
  const { tabs, levels } = await twoTabs(t);
  await tabs[1].route(COMPLETIONS, (route, request) =>
    request.method() === "POST" ? route.fulfill({ status: 403 }) : route.fallback(),
  );
  const send = tabs[0].getByRole("button", { name: "Send" });
  await until("it has ended or begun again", async () => levels.size > 1 || send.isVisible());
  assert.equal(levels.size, 2);
});
