// Patrons ask from the documents while those change and nodes are killed. This needs no browser.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, test } from "node:test";

import { Cluster, stopAll, until } from "./rig.js";

const PATRONS = 12;
const TOKENS = 30;

after(stopAll);

test("a reply has the latest documents, and is the same wherever it is resumed or repeated", async () => {
  const cluster = await Cluster.start("--gateways=2", "--fleet=none", "--cost=fast");
  let [isOver, turn, replies] = [false, 0, 0];
  /** The edition of the hours that was last confirmed, and the last that was sent. */
  let [confirmed, sent] = [0, 0];

  /** Sends a request to one gateway after the other, until one has answered it whole. */
  const insist = (path, request) =>
    until(`${path} is answered`, async () => {
      const read = async (answer) => ({ status: answer.status, text: await answer.text() });
      const url = cluster.urls[turn++ % 2] + path;
      const answer = await fetch(url, request)
        .then(read)
        .catch(() => null);
      return answer && answer.status < 429 && answer;
    });

  async function saveNextEdition() {
    const headers = { Authorization: `Bearer ${cluster.operator_key}` };
    const body = `Edition ${++sent}: on Saturday we close at four.`;
    const path = "/operator/documents?name=hours.txt";
    assert.equal((await insist(path, { method: "PUT", headers, body })).status, 204);
    confirmed = sent;
  }

  async function ask() {
    const least = confirmed;
    const messages = [{ role: "user", content: "When do you close on Saturday?" }];
    const options = { stream: true, ignore_eos: true, max_tokens: TOKENS };
    const body = JSON.stringify({ model: "default", messages, ...options });
    const patron = `Bearer patron-${randomBytes(16).toString("hex")}`;
    const eventsAfter = async (seen) => {
      const headers = { Authorization: patron, "Idempotency-Key": "1", "Last-Event-ID": `${seen}` };
      const { status, text } = await insist("/v1/chat/completions", {
        method: "POST",
        headers,
        body,
      });
      assert.equal(status, 200, text);
      return text.split("\n").filter((line) => line.startsWith("data: {"));
    };
    const events = await eventsAfter(0);
    assert.equal(events.length, TOKENS);
    const [passage] = JSON.parse(events[0].slice("data: ".length)).sources.passages;
    const edition = Number(passage.text.match(/\d+/)[0]);
    assert(least <= edition && edition <= sent, `${edition} is not from ${least} to ${sent}`);
    await until("the documents have changed", () => confirmed > edition || isOver);
    assert.deepEqual(await eventsAfter(0), events);
    assert.deepEqual(await eventsAfter(10), events.slice(10));
    replies++;
  }

  async function failEveryNode() {
    const letRepliesEnd = (wanted = replies + PATRONS) =>
      until("replies end", () => replies >= wanted);
    for (const name of ["anchor-0", "gateway-1", "anchor-1", "anchor-2"]) {
      await letRepliesEnd();
      await cluster.kill(name);
      await letRepliesEnd();
      cluster.restart(name);
      await cluster.untilHealthy();
    }
    await letRepliesEnd();
  }

  const repeat = async (work) => {
    while (!isOver) await work();
  };
  await saveNextEdition();
  const clients = [saveNextEdition, ...Array(PATRONS).fill(ask)].map(repeat);
  const end = () => (isOver = true);
  await Promise.all([failEveryNode().then(end), ...clients]).finally(end);
});
