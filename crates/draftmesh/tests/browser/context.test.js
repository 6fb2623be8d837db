// What the assistant is given with a question: the patron's files, and the library's passages.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { COMPLETIONS, Patron } from "./patron.js";
import { Cluster, launch, stopAll } from "./rig.js";

const LEASE = "The rent is due on the ninth.";

let cluster, browser;
before(async () => ([cluster, browser] = await Promise.all([Cluster.start(), launch()])));
after(stopAll);

const arrive = (t, tokens = 10) => Patron.arrive(t, { cluster, browser, tokens });
const addDocument = async (name, text) =>
  assert.equal((await cluster.operate("PUT", `documents?name=${name}`, text)).status, 204);
const lastSources = ({ page }) =>
  page.locator("#turns > li").last().locator(".sources blockquote").allTextContents();

async function attachLease(patron) {
  await patron.attach("lease.txt", Buffer.from(LEASE));
  await patron.sees("The file is attached.");
}

const ENDINGS = {
  async stopped(patron) {
    await patron.page.route(COMPLETIONS, () => {}, { times: 1 });
    await patron.ask("Read this");
    await patron.press("Stop");
  },
  async refused(patron) {
    const refuse = (route) => route.fulfill({ status: 400, json: { error: {} } });
    await patron.page.route(COMPLETIONS, refuse, { times: 1 });
    await patron.ask("Read this");
    await patron.sees("could not answer");
  },
};

for (const [ending, end] of Object.entries(ENDINGS)) {
  test(`a file whose reply was ${ending} before its first word goes with later questions`, async (t) => {
    const patron = await arrive(t);
    await attachLease(patron);
    await end(patron);
    for (const question of ["When is it due?", "Are you sure?"]) {
      await patron.ask(question);
      await patron.getsExactlyTheRightReply();
      const sent = patron.asked.at(-1).body.messages.map(({ content }) => content);
      assert.equal(sent[0], `"""\n${LEASE}\n"""\n\nWhen is it due?`);
      assert.equal(sent.filter((it) => it.includes(LEASE)).length, 1);
    }
  });
}

test("the library's first document does not make Private start a reply again", async (t) => {
  const patron = await arrive(t, 400);
  await patron.page.getByRole("switch").waitFor();
  await patron.ask("What is the rent of a room?");
  await patron.hasBegun();
  await addDocument("rooms.txt", "The rent of a study room is due in advance.");
  await patron.page.getByRole("switch").click();
  await patron.getsExactlyTheRightReply();
  assert.equal(patron.asked.at(-1).body.privacy, "private");
});

test("a question about the patron's own file gets no passages", async (t) => {
  await addDocument("rooms.txt", "The rent of a study room is due in advance.");
  const patron = await arrive(t);
  await attachLease(patron);
  await patron.ask("When is the rent due?");
  await patron.hasEnded();
  assert.deepEqual(await lastSources(patron), []);
  await patron.getsExactlyTheRightReply();
  await patron.ask("And the rent of a study room?");
  await patron.hasEnded();
  assert.equal((await lastSources(patron)).length, 1);
});

test("Continue is not searched for, however often it is pressed or retried", async (t) => {
  await addDocument("pets.txt", "Parrots may not enter.");
  await addDocument("bus.txt", "Please continue on foot from where the bus has stopped.");
  const patron = await arrive(t);
  await patron.ask("May parrots enter?");
  for (const button of ["Continue", "Continue", "Retry"]) {
    await patron.hasEnded();
    await patron.press(button);
    await patron.hasEnded();
    assert.deepEqual(await lastSources(patron), ["Parrots may not enter."]);
    await patron.getsExactlyTheRightReply();
    const [first] = patron.asked.at(-1).body.messages;
    assert.equal(first.content, '"""\nParrots may not enter.\n"""\n\nMay parrots enter?');
  }
});
