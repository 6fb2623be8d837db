// What the patron decides about a chat in one tab holds in that tab's duplicates.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { COMPLETIONS, Patron } from "./patron.js";
import { Cluster, draftmesh, launch, stopAll, until } from "./rig.js";

const IDLE_MS = 300_000;

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
});
after(stopAll);

const event = (id, choice) => `id: ${id}\ndata: ${JSON.stringify({ choices: [choice] })}\n\n`;

const awaitPeers = (patron) =>
  until("the page knows of peers", async () => {
    await patron.page.reload();
    await patron.page.getByRole("main").waitFor();
    return patron.page.getByRole("switch").isVisible();
  });

/**
 * Two tabs that wait for the second token of one open reply, and the privacy level of each key that
 * they have sent. That token ends a reply, and comes only once its question is in `answered`.
 */
async function twoTabs(t, options) {
  const patron = await Patron.arrive(t, { cluster, browser, ...options });
  await awaitPeers(patron);
  const [levels, erased, answered] = [new Map(), new Set(), new Set()];
  await patron.page.unroute(COMPLETIONS);
  await patron.page.context().route(COMPLETIONS, (route, request) => {
    const { "idempotency-key": key, "last-event-id": seen } = request.headers();
    if (request.method() === "DELETE") {
      erased.add(key);
      return route.fulfill({ status: 204 });
    }
    const { privacy, messages } = request.postDataJSON();
    levels.set(key, privacy);
    const error = { code: "stream_erased" };
    if (erased.has(key)) return route.fulfill({ status: 410, json: { error } });
    const events = [event(1, { delta: { content: "Well" } })];
    if (answered.has(messages.at(-1).content))
      events.push(event(2, { delta: { content: " then" }, finish_reason: "stop" }));
    return route.fulfill({ body: events.slice(Number(seen)).join("") });
  });
  await patron.ask("A secret");
  await until("the reply has begun", patron.reply);
  return { tabs: [patron.page, await patron.duplicateTab("A secret")], levels, erased, answered };
}

const hasEnded = (tab) => tab.getByRole("button", { name: "Send" }).waitFor();
const saysErased = (tab) => tab.getByText("Your chat has been erased.").waitFor();

/** Two tabs with one whole reply. Half the idle time later, the duplicate asks another question. */
async function duplicateAsks(t) {
  const chat = await twoTabs(t, { clock: true });
  const [first, duplicate] = chat.tabs;
  chat.answered.add("A secret");
  for (const tab of chat.tabs) await hasEnded(tab);
  await first.clock.fastForward(IDLE_MS / 2);
  await duplicate.getByLabel("Your question").fill("Another");
  await duplicate.keyboard.press("Enter");
  await duplicate.locator(".reply").nth(1).getByText("Well").waitFor();
  return { ...chat, first, duplicate, key: [...chat.levels.keys()].at(-1) };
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

test("End chat erases the running reply of another chat whose tab has been closed", async (t) => {
  const closed = await Patron.arrive(t, { cluster, browser, tokens: 4000 });
  const tab = await closed.page.context().newPage();
  await tab.goto(cluster.url);
  await closed.ask("A secret");
  await closed.hasBegun();
  const listed = () => tab.evaluate(() => JSON.stringify(localStorage));
  await until("its eraser is listed", async () => (await listed()).includes("eraser-"));
  assert.doesNotMatch(await listed(), /patron-/);
  await closed.page.close();
  assert.equal(await closed.replay(closed.asked[0]), 200);
  await tab.getByRole("button", { name: "End chat" }).click();
  await saysErased(tab);
  assert.equal(await closed.replay(closed.asked[0]), 410);
});

test("Private says what the reply waits for, and Escape in an edit does not stop it", async (t) => {
  const { duplicate } = await duplicateAsks(t);
  await duplicate.getByRole("button", { name: "Edit question" }).click();
  await duplicate.keyboard.press("Escape");
  await duplicate.getByRole("button", { name: "Edit question" }).waitFor();
  assert(await duplicate.getByRole("button", { name: "Stop" }).isVisible());
  await duplicate.evaluate(() => {
    const status = document.getElementById("status");
    const note = () => (globalThis.said += status.textContent);
    new MutationObserver(note).observe(status, { childList: true, characterData: true });
  });
  await duplicate.getByRole("switch").click();
  await duplicate.waitForFunction(() => globalThis.said?.includes("Moving this reply"));
});

test("Private starts a reply again if the system prompt has changed since it began", async (t) => {
  const patron = await Patron.arrive(t, { cluster, browser, tokens: 400 });
  await awaitPeers(patron);
  await patron.ask("What is new?");
  await patron.hasBegun();
  const usage = ["usage", "--data", cluster.data, "--json"];
  const chats = () => JSON.parse(draftmesh(usage)).total.chats;
  const before = chats();
  const opening = { role: "system", content: "The library closes at eight." };
  await cluster.setPage({ system_prompt: opening.content });
  t.after(() => cluster.setPage({ system_prompt: "" }));
  await patron.page.getByRole("switch").click();
  await patron.sees("this reply has started again");
  await patron.getsExactlyTheRightReply([opening]);
  assert.equal(patron.asked.at(-1).body.privacy, "private");
  assert.equal(chats(), before + 1, "one question is one chat");
});

test("Stop erases a closed duplicate's own stream of that reply", async (t) => {
  const { tabs, levels, erased } = await twoTabs(t);
  await tabs[0].getByRole("switch").click();
  await until("both tabs have asked again", () => levels.size >= 3);
  await tabs[1].close();
  await tabs[0].getByRole("button", { name: "Stop" }).click();
  await until("no stream is left", () => [...levels.keys()].every((key) => erased.has(key)));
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

const ENDINGS = {
  async "End chat"(tab) {
    await tab.getByRole("button", { name: "End chat" }).click();
    await saysErased(tab);
  },
  async "End chat in a third tab"(tab) {
    const third = await tab.context().newPage();
    await third.goto(cluster.url);
    await third.getByRole("button", { name: "End chat" }).click();
    await saysErased(tab);
  },
  async "the idle time"(tab) {
    await tab.clock.fastForward(IDLE_MS);
    await saysErased(tab);
  },
};

for (const [ending, end] of Object.entries(ENDINGS)) {
  for (const state of ["running", "whole"]) {
    test(`${ending} erases a ${state} reply that only a closed duplicate asked for`, async (t) => {
      const { first, duplicate, levels, erased, answered } = await duplicateAsks(t);
      if (state === "whole") {
        answered.add("Another");
        await hasEnded(duplicate);
      }
      await duplicate.close();
      await end(first);
      assert.deepEqual(erased, new Set(levels.keys()));
    });
  }
}

test("Private erases the open stream of a closed duplicate", async (t) => {
  const { first, duplicate, key, erased } = await duplicateAsks(t);
  await duplicate.close();
  await first.getByRole("switch").click();
  await until("its stream is erased", () => erased.has(key));
});

test("with no peers, the notice goes by a duplicate's open stream until a private question erases it", async (t) => {
  const { first, duplicate, key, erased } = await duplicateAsks(t);
  await duplicate.close();
  const settings = await (await fetch(`${cluster.url}/assets/settings.json`)).json();
  const json = { ...settings, has_peers: false };
  await first.route("**/assets/settings.json", (route) => route.fulfill({ json }));
  await first.reload();
  await first.getByRole("main").waitFor();
  assert.match(await first.locator("#readers").innerText(), /^Other library computers can read/);
  await first.getByLabel("Your question").fill("A third");
  await first.keyboard.press("Enter");
  await first.getByText("Private now.").waitFor();
  await until("its stream is erased", () => erased.has(key));
});

test("an idle tab erases the reply of a duplicate in use only once it is whole", async (t) => {
  const { first, duplicate, key, levels, erased, answered } = await duplicateAsks(t);
  await first.clock.fastForward(IDLE_MS / 2);
  await until("the idle tab has begun to erase", () => erased.size);
  await first.getByText("Erasing from the library’s servers").waitFor();
  answered.add("Another");
  await hasEnded(duplicate);
  assert.equal(await duplicate.locator(".reply").last().innerText(), "Well then");
  assert.equal(levels.size, 2, "the duplicate had to ask again");
  await saysErased(first);
  assert(erased.has(key));
});
