// A chat begins only once its patron has agreed to the terms of use that are in force.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, launch, stopAll, until } from "./rig.js";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--anchors=1", "--fleet=none"), launch()]);
});
after(stopAll);

const arrive = (t, options) => Patron.arrive(t, { cluster, browser, tokens: 10, ...options });
const setTerms = (text) => cluster.setPage({ terms: text ? { "": text } : {} });

/** The question must have come back to the box, behind these terms, and is answered after consent. */
async function mustAgreeTo(patron, terms, question) {
  await patron.sees(terms);
  assert.equal(await patron.page.locator(".reply").count(), 0);
  await patron.press("I agree");
  assert.equal(await patron.box.inputValue(), question);
  await patron.box.press("Enter");
  await patron.getsExactlyTheRightReply();
}

test("terms that are saved or changed while the page is open must be agreed to", async (t) => {
  await setTerms(null);
  const [unasked, early] = [await arrive(t), await arrive(t)];
  await setTerms("First wording.");
  await unasked.ask("Hello");
  await mustAgreeTo(unasked, "First wording.", "Hello");

  await early.page.reload();
  await early.press("I agree");
  await setTerms("Second wording.");
  await early.ask("Good day");
  await mustAgreeTo(early, "Second wording.", "Good day");
});

test("new terms leave a chat that has begun alone, and meet the next patron at once", async (t) => {
  await setTerms(null);
  const patron = await arrive(t, { clock: true });
  await patron.ask("Hello");
  await patron.hasEnded();
  await setTerms("No running.");
  await patron.ask("And then?");
  await patron.getsExactlyTheRightReply();
  await patron.page.clock.pauseAt((await patron.page.evaluate(() => Date.now())) + 10_000);
  await patron.press("End chat");
  await patron.sees("No running.");
});

test("terms that a script has left empty keep no one from chatting", async (t) => {
  await cluster.setPage({ terms: { "": "" } });
  const patron = await arrive(t);
  await patron.ask("Hello");
  await patron.getsExactlyTheRightReply();
});

test("a gateway that starts before its anchors neither skips the terms nor removes them", async (t) => {
  await setTerms("No shouting.");
  const waiting = await arrive(t, { clock: true });
  await Promise.all(["anchor-0", "gateway-0"].map((name) => cluster.kill(name)));
  cluster.restart("gateway-0");
  await until("the gateway listens", () => fetch(cluster.url).catch(() => null));

  const polled = waiting.page.waitForEvent("requestfinished", (it) => /settings/.test(it.url()));
  await waiting.page.clock.fastForward("01:01");
  await polled;
  const hasty = await arrive(t);
  assert(await waiting.page.getByText("No shouting.").isVisible());
  await hasty.ask("Anyone there?");
  cluster.restart("anchor-0");
  await mustAgreeTo(hasty, "No shouting.", "Anyone there?");
});
