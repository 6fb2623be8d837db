// Chats that outgrow the context, and prompts that take long to read.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, assertAccessible, expectedToFail, launch, stopAll } from "./rig.js";

const NOTICE = "the assistant no longer sees its oldest messages";
const LINE = "The assistant no longer sees what is above this line.";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
});
after(stopAll);

const arrive = (test, tokens, options) =>
  Patron.arrive(test, { cluster, browser, tokens, ...options });
/** The stand-in has a context of 8,192 tokens, and this word is one. */
const words = (count) => " book".repeat(count);

/** The question or reply that comes just after the line. */
const firstSeen = ({ page }) =>
  page.locator(".forgotten ~ :is(.question, .reply)").first().textContent();

async function post(path, body, headers) {
  const answer = await fetch(`${cluster.url}/v1/${path}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${cluster.api_key}`, ...headers },
    body: JSON.stringify({ model: "default", seed: 1, ...body }),
  });
  const dropped = answer.headers.get("X-Draftmesh-Dropped-Messages");
  return { status: answer.status, dropped, json: await answer.json() };
}

const longChat = (name) =>
  Array.from({ length: 9 }, (_, index) => ({
    role: index % 2 ? "assistant" : "user",
    content: `${name} ${index}${words(1000)}`,
  }));

test("a chat goes on past the context, and shows what the assistant has lost", async (t) => {
  const patron = await arrive(t, 20, { viewport: { width: 320, height: 640 } });
  for (const number of [1, 2, 3, 4]) {
    await patron.ask(`Part ${number}${words(1900)}`);
    await patron.hasEnded();
  }
  assert.equal(await patron.page.getByText(LINE).count(), 0);
  await patron.ask(`Part 5${words(1900)}`);
  await patron.sees(NOTICE);
  await patron.getsExactlyTheRightReply();
  assert.match(await firstSeen(patron), /^Part 3/);
  await assertAccessible(patron.page);

  await patron.page.reload();
  await patron.ask("Hi");
  await patron.getsExactlyTheRightReply();
  assert.match(await firstSeen(patron), /^Part 3/);
  assert.equal(await patron.page.getByText(NOTICE).count(), 0);

  await patron.page.getByRole("button", { name: "Edit" }).nth(1).click();
  await patron.ask("A short one");
  await patron.getsExactlyTheRightReply();
  assert.equal(await patron.page.getByText(LINE).count(), 0);
});

test("a reply that filled the context is continued, and a lost file is named", async (t) => {
  const patron = await arrive(t, 400);
  await patron.attach("act.txt", Buffer.from(words(8100)));
  await patron.sees("The file is attached");
  await patron.ask("Explain all of this.");
  await patron.sees("reached its length limit");
  const reply = await patron.shown();
  await patron.press("Continue");
  await patron.sees("attach it again");
  await patron.getsExactlyTheRightReply();
  assert.equal(await firstSeen(patron), reply);
});

// Bug 1453. The file, both questions and a whole second reply would fit, but not the first reply too.
test(
  "a file that takes most of the context outlasts a second question",
  expectedToFail(/file was dropped/, async (t) => {
    const patron = await arrive(t, 300);
    await patron.attach("act.txt", Buffer.from(words(7700)));
    await patron.sees("The file is attached");
    for (const question of ["What is this?", "Who wrote it?"]) {
      await patron.ask(question);
      await patron.getsExactlyTheRightReply();
    }
    assert.equal(await patron.page.getByText("attach it again").count(), 0, "the file was dropped");
  }),
);

test("a chat that outgrows a request goes on too, and keeps its first question", async (t) => {
  const patron = await arrive(t, 5);
  await patron.ask("The first");
  await patron.hasEnded();
  await patron.page.evaluate((question) => {
    const chat = JSON.parse(sessionStorage["draftmesh.chat"]);
    const earlier = { ...chat.turns[0], keys: [], question };
    chat.turns.push(...Array.from({ length: 20 }, () => earlier));
    sessionStorage["draftmesh.chat"] = JSON.stringify(chat);
  }, words(6000));
  await patron.page.reload();
  await patron.ask("Hi");
  await patron.getsExactlyTheRightReply();
  assert.equal(patron.asked.at(-1).body.messages[0].content, "The first");
  assert.equal(await patron.page.locator("li:nth-last-child(-n+3) .forgotten").count(), 1);
});

test("the page shows how far the anchor has read a long prompt", async (t) => {
  const patron = await arrive(t, 5);
  await patron.page.evaluate(() => {
    const [bar, shares] = [document.querySelector("progress"), (window.shares = [])];
    const note = () => bar.checkVisibility() && shares.push(bar.value);
    new MutationObserver(note).observe(bar, { attributes: true });
  });
  // The other prompts keep this one from being read in under half a second.
  const others = ["a", "b", "c"].map((name) =>
    post("chat/completions", { messages: longChat(name).slice(2), max_tokens: 1 }),
  );
  await patron.ask(words(8000));
  await patron.getsExactlyTheRightReply();
  await Promise.all(others);
  const shares = await patron.page.evaluate(() => window.shares);
  assert(
    shares.some((share) => share > 0 && share < 1),
    `${shares}`,
  );
  assert.deepEqual(
    shares,
    shares.toSorted((one, other) => one - other),
  );
  assert(await patron.page.getByRole("progressbar").isHidden());
});

test("every API truncates if asked to, and otherwise refuses in its own words", async () => {
  const messages = longChat("Turn");
  for (const [path, body, refusal] of [
    ["chat/completions", { messages }, /^This model's maximum context length is 8192 tokens\. How/],
    ["responses", { input: messages }, /^Your input exceeds the context window of this model\./],
    ["messages", { messages }, /^prompt is too long: 90\d\d tokens > 8191 maximum$/],
  ]) {
    const { error } = (await post(path, { ...body, max_tokens: 5, truncation: "disabled" })).json;
    assert.equal(error.code, "context_length_exceeded");
    assert.match(error.message, refusal);
    const { status, dropped } = await post(path, { ...body, max_tokens: 5, truncation: "auto" });
    assert.deepEqual([status, dropped], [200, "4"]);
  }
});

test("a truncated response is stored whole, and the next one reads its prompt from the cache", async () => {
  const body = { truncation: "auto", max_output_tokens: 5 };
  const first = (await post("responses", { ...body, input: longChat("Stored") })).json;
  const headers = { Authorization: `Bearer ${cluster.api_key}` };
  const stored = await (await fetch(`${cluster.url}/v1/responses/${first.id}`, { headers })).json();
  assert.deepEqual([stored.truncation, stored.output], ["auto", first.output]);

  const next = { ...body, input: "Go on.", previous_response_id: first.id };
  assert.equal((await post("responses", { ...next, truncation: "disabled" })).status, 400);
  const { dropped, json } = await post("responses", next);
  assert.equal(dropped, "4");
  assert(json.usage.input_tokens_details.cached_tokens > 0.9 * first.usage.input_tokens);
});

test("a truncated chat still shows its sources, and both outlast a reload in mid-reply", async (t) => {
  const headers = { Authorization: `Bearer ${cluster.operator_key}` };
  const url = `${cluster.url}/operator/documents?name=hours.txt`;
  await fetch(url, { method: "PUT", headers, body: "On Saturday we close at four." });
  const patron = await arrive(t, 200);
  await patron.ask(words(7700));
  await patron.hasEnded();
  await patron.ask(`When do you close on Saturday?${words(300)}`);
  await patron.hasBegun();
  await patron.page.reload();
  await patron.hasEnded();
  assert.match(await patron.page.locator("#turns > li").last().textContent(), /hours\.txt/);
  assert.equal(await firstSeen(patron), await patron.page.locator(".reply").first().textContent());
});
