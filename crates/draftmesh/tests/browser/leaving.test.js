// What the next patron at a terminal can find of the last one's chat: nothing.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, expectedToFail, launch, markup, stopAll, until } from "./rig.js";

const IDLE_MS = 300_000;

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--fleet=none"), launch()]);
});
after(stopAll);

/** A patron who has had one reply. The page has no permissions that a browser would ask about. */
async function chat(test, options) {
  const patron = await Patron.arrive(test, { cluster, browser, tokens: 20, ...options });
  await patron.ask("A secret");
  await patron.hasEnded();
  return patron;
}

/** A page of some other site in the same browser, through which to use the clipboard. */
async function notepad(test) {
  const page = await browser.newPage();
  test.after(() => page.close());
  await page.setContent("<textarea></textarea>");
  const box = page.getByRole("textbox");
  return {
    async paste() {
      await box.fill("");
      await box.press("Control+v");
      return box.inputValue();
    },
    async copy(text) {
      await box.fill(text);
      await box.press("Control+a");
      await box.press("Control+c");
    },
  };
}

async function holdsNothing(page) {
  await page.getByText("What would you like to know?").waitFor();
  const box = page.getByLabel("Your question");
  await box.press("Control+z");
  const stored = await page.evaluate(() => JSON.stringify([sessionStorage, localStorage]));
  assert.doesNotMatch(stored + (await markup(page)) + (await box.inputValue()), /secret/);
}

const COPYING = {
  async "the Copy button"(patron) {
    await patron.press("Copy");
    await patron.sees("The reply was copied.");
  },
  async "Ctrl+C"({ page }) {
    await page.locator(".question").selectText();
    await page.keyboard.press("Control+c");
  },
  async "Ctrl+X"({ box }) {
    await box.fill("An unsent secret");
    await box.press("Control+a");
    await box.press("Control+x");
  },
};

for (const [way, copy] of Object.entries(COPYING)) {
  test(`End chat empties the clipboard after ${way}, with or without a reload`, async (t) => {
    const elsewhere = await notepad(t);
    for (const reloads of [false, true]) {
      const patron = await chat(t);
      await copy(patron);
      assert.notEqual(await elsewhere.paste(), "");
      if (reloads) await patron.page.reload();
      await patron.press("End chat");
      await until("the clipboard is empty", async () => (await elsewhere.paste()) === "");
      await holdsNothing(patron.page);
    }
  });
}

test("End chat empties the clipboard for a closed tab, and with no Clipboard API", async (t) => {
  const [patron, elsewhere] = [await chat(t), await notepad(t)];
  await COPYING["Ctrl+C"](patron);
  const other = await patron.page.context().newPage();
  await patron.page.close();
  await other.addInitScript(() => delete Navigator.prototype.clipboard);
  await other.goto(cluster.url);
  assert.equal((await elsewhere.paste()).trim(), "A secret");
  await other.getByRole("button", { name: "End chat" }).click();
  await until("the clipboard is empty", async () => (await elsewhere.paste()) === "");
});

test("End chat leaves the clipboard alone if nothing was copied from the page", async (t) => {
  const [patron, elsewhere] = [await chat(t), await notepad(t)];
  await elsewhere.copy("A shelf mark");
  await patron.press("End chat");
  await patron.sees("Your chat has been erased.");
  assert.equal(await elsewhere.paste(), "A shelf mark");
});

test("an idle chat's clipboard is emptied with no one there, if the browser permits", async (t) => {
  const patron = await chat(t, { clock: true, permissions: ["clipboard-read", "clipboard-write"] });
  const elsewhere = await notepad(t);
  await COPYING["Ctrl+C"](patron);
  await patron.page.addInitScript(() => {
    // Every command of the test's would otherwise count as a click.
    Object.defineProperty(UserActivation.prototype, "isActive", { value: false });
  });
  await patron.page.reload();
  await patron.sees("A secret");
  await patron.page.clock.fastForward(IDLE_MS);
  await until("the clipboard is empty", async () => (await elsewhere.paste()) === "");
});

test("a copy makes the browser ask for that permission, and without it the patron is warned", async (t) => {
  const patron = await chat(t);
  await patron.page.evaluate(() => {
    navigator.clipboard.readText = async () => void (window.wasAsked = true);
  });
  await patron.press("Copy");
  await patron.sees("the next person can paste what you copied");
  await patron.page.waitForFunction(() => window.wasAsked);
  await patron.press("End chat");
  await patron.page.getByText("the next person can paste").waitFor({ state: "hidden" });

  const permitted = await chat(t, { permissions: ["clipboard-read", "clipboard-write"] });
  await COPYING["the Copy button"](permitted);
  assert(await permitted.page.getByText("the next person can paste").isHidden());
});

test(
  "an idle chat's clipboard is emptied although the permission was denied",
  expectedToFail(/the next patron can paste it/, async (t) => {
    const [patron, elsewhere] = [await chat(t, { clock: true }), await notepad(t)];
    await COPYING["Ctrl+C"](patron);
    await patron.page.evaluate(() => {
      Object.defineProperty(UserActivation.prototype, "isActive", { value: false });
    });
    await patron.page.clock.fastForward(IDLE_MS);
    await patron.sees("Your chat has been erased.");
    assert.equal(await elsewhere.paste(), "", "the next patron can paste it");
  }),
);

test("if the browser refuses, the clipboard cannot be pasted, and is emptied when it can be", async (t) => {
  const [patron, elsewhere] = [await chat(t, { clock: true }), await notepad(t)];
  await COPYING["Ctrl+C"](patron);
  await patron.page.evaluate(() => {
    navigator.clipboard.writeText = () => Promise.reject(new Error("no focus"));
    document.execCommand = () => false;
  });
  await patron.page.clock.fastForward(IDLE_MS);
  await patron.sees("Your chat has been erased.");
  await patron.box.press("Control+v");
  assert.equal(await patron.box.inputValue(), "");
  assert.equal((await elsewhere.paste()).trim(), "A secret");

  await patron.page.reload();
  await patron.box.click();
  await until("the clipboard is empty", async () => (await elsewhere.paste()) === "");
  await elsewhere.copy("A shelf mark");
  await patron.box.press("Control+v");
  assert.equal(await patron.box.inputValue(), "A shelf mark");
});

test("End chat in one tab ends the chat in its duplicate, and any other tab's", async (t) => {
  const patron = await chat(t);
  const [twin, other] = [
    await patron.duplicateTab("A secret"),
    await patron.page.context().newPage(),
  ];
  await twin.getByLabel("Your question").fill("An unsent secret");
  await other.goto(cluster.url);
  await other.getByLabel("Your question").fill("Another secret");
  const [request] = await Promise.all([
    other.waitForRequest("**/completions"),
    other.keyboard.press("Enter"),
  ]);
  await other.getByRole("button", { name: "Retry" }).waitFor();

  await patron.press("End chat");
  for (const tab of [patron.page, twin, other]) {
    await tab.getByText("Your chat has been erased.").waitFor();
    await holdsNothing(tab);
    await tab.reload();
    await holdsNothing(tab);
  }
  const asked = { body: request.postDataJSON(), headers: request.headers() };
  assert.equal(await patron.replay(asked), 410);
});

test("a tab that was frozen or away at End chat erases its copy, and spares the next chat", async (t) => {
  const patron = await chat(t);
  const [frozen, away] = [
    await patron.duplicateTab("A secret"),
    await patron.duplicateTab("A secret"),
  ];
  const session = await frozen.context().newCDPSession(frozen);
  await session.send("Page.setWebLifecycleState", { state: "frozen" });
  // Like a discarded or a closed tab, this one has its storage and runs no script of the page's.
  await away.goto("about:blank");
  await away.addInitScript(() => {
    const look = () => (window.wasShown ||= document.body?.textContent.includes("A secret"));
    new MutationObserver(look).observe(document, { subtree: true, childList: true });
  });

  await patron.press("End chat");
  await patron.ask("The next patron's question");
  await patron.hasEnded();
  await session.send("Page.setWebLifecycleState", { state: "active" });
  await away.goBack();
  for (const tab of [frozen, away]) await holdsNothing(tab);
  assert.equal(await away.evaluate(() => window.wasShown), false);
  await patron.page.reload();
  await patron.sees("The next patron's question");
});

test("Back and Forward bring nothing back after End chat, not even a draft or an edit", async (t) => {
  const patron = await chat(t);
  const { page, box } = patron;
  await box.pressSequentially("An unsent secret");
  await patron.press("Edit question");
  await box.pressSequentially(", an edited secret");
  await page.goto(`${cluster.url}/?again`);
  await patron.press("End chat");
  await page.goBack();
  await holdsNothing(page);
  await page.goForward();
  await holdsNothing(page);
});

test("the idle time erases a duplicate and a saved draft, but not a tab that is in use", async (t) => {
  const patron = await chat(t, { clock: true });
  const [twin, used] = [
    await patron.duplicateTab("A secret"),
    await patron.page.context().newPage(),
  ];
  await twin.getByLabel("Your question").fill("An unsent secret");
  await twin.goto("about:blank");
  await patron.page.clock.fastForward(IDLE_MS / 2);
  await used.goto(cluster.url);
  await used.getByLabel("Your question").fill("Still here");
  await patron.page.clock.fastForward(IDLE_MS / 2);
  await twin.goBack();
  for (const tab of [patron.page, twin]) await holdsNothing(tab);
  await used.reload();
  await used.getByRole("main").waitFor();
  assert.equal(await used.getByLabel("Your question").inputValue(), "Still here");
});

test("the idle time erases a question that was typed and deleted, which Undo would bring back", async (t) => {
  const patron = await Patron.arrive(t, { cluster, browser, clock: true });
  await patron.box.pressSequentially("An unsent secret");
  await patron.box.press("Control+a");
  await patron.box.press("Delete");
  await patron.page.clock.fastForward(IDLE_MS);
  await patron.sees("Your chat has been erased.");
  await holdsNothing(patron.page);
});
