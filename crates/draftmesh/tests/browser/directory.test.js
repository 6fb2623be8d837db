// The chat page goes on while the directory is down. Set OUTAGE_S=300 to keep it down for five minutes.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, launch, stopAll, until } from "./rig.js";

const OUTAGE_MS = 1000 * (process.env.OUTAGE_S ?? 0);

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--cells=2"), launch()]);
});
after(stopAll);

test("a chat goes on, through reloads, while the directory is down and after it is back", async (t) => {
  const arrive = () => Patron.arrive(t, { cluster, browser, tokens: 300 });
  const takeTurn = async (patron, question) => {
    const asked = patron.asked.length;
    await patron.ask(question);
    await until("the question is sent", () => patron.asked.length > asked);
    await patron.hasBegun();
    await patron.page.reload();
    await patron.getsExactlyTheRightReply();
  };
  const directory = cluster.nodes.filter(({ role }) => role === "directory");

  const patron = await arrive();
  await patron.ask("Tell me about whales.");
  await patron.hasBegun();
  await Promise.all(directory.map(({ name }) => cluster.kill(name)));
  const outageEnds = Date.now() + OUTAGE_MS;
  await patron.page.reload();
  await patron.getsExactlyTheRightReply();
  assert.equal(patron.keys().size, 1);

  let chats = 0;
  do {
    // More turns than this would outgrow the model's context within five minutes.
    if (chats % 8 === 0) await takeTurn(patron, "Tell me more.");
    const newcomer = await arrive();
    await takeTurn(newcomer, `Who was king number ${++chats}?`);
    await newcomer.page.close();
  } while (Date.now() < outageEnds);
  t.diagnostic(`${chats} chats began with no directory`);

  const cautious = await arrive();
  await cautious.page.locator("#private").click();
  await takeTurn(cautious, "Who may read this?");

  directory.forEach(({ name }) => cluster.restart(name));
  await cluster.untilHealthy();
  await takeTurn(patron, "Thank you. What else?");
});
