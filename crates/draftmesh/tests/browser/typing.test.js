// Nothing that a patron has typed or been told is lost by accident, and the page says what is true.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { COMPLETIONS, Patron } from "./patron.js";
import { Cluster, assertAccessible, launch, stopAll, until } from "./rig.js";

const TOO_LONG = "📚".repeat(7000);
const WARNING = "Sending will replace that question";

/** Without its query, a stopping gateway would take the page for a load balancer to wait for. */
const HEALTH = /\/health\?by=client$/;

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--fleet=none"), launch()]);
});
after(stopAll);

const arrive = (test, tokens, options) =>
  Patron.arrive(test, { cluster, browser, tokens, ...options });
const editFirst = ({ page }) => page.getByRole("button", { name: "Edit" }).first().click();
const texts = ({ page }) => page.locator(".question, .reply").allTextContents();

async function askTwice(test) {
  const patron = await arrive(test, 10);
  for (const question of ["First", "Second"]) {
    await patron.ask(question);
    await patron.hasEnded();
  }
  return patron;
}

/** Has `answer` deal with each request for a reply. */
const intercept = ({ page }, answer) =>
  page.route(COMPLETIONS, (route, request) =>
    request.method() === "POST" ? answer(route) : route.fallback(),
  );
const refuse = (patron, status, error) =>
  intercept(patron, (route) => route.fulfill({ status, json: { error } }));

async function assertUnchanged(patron, before) {
  assert.deepEqual(await texts(patron), before);
  await patron.page.reload();
  await patron.sees("Second");
  assert.deepEqual(await texts(patron), before);
  for (const asked of patron.asked.slice(0, 2)) assert.equal(await patron.replay(asked), 200);
}

test("an edit that is too long changes nothing, and can be shortened and sent", async (t) => {
  const patron = await askTwice(t);
  const before = await texts(patron);
  await patron.box.fill("A draft");
  await editFirst(patron);
  await patron.ask(TOO_LONG);
  await patron.sees("Your question is too long");
  await assertUnchanged(patron, before);
  await patron.sees(WARNING);
  assert.equal(await patron.box.inputValue(), TOO_LONG);

  await patron.ask("Shorter");
  await patron.getsExactlyTheRightReply();
  assert.deepEqual(await patron.page.locator(".question").allTextContents(), ["Shorter"]);
  assert.equal(await patron.box.inputValue(), "A draft");
});

test("an edit or a retry that gets no reply changes nothing, even across a reload", async (t) => {
  const patron = await askTwice(t);
  const before = await texts(patron);
  await refuse(patron, 404, { code: "model_not_found" });
  await patron.press("Retry");
  await patron.sees("The service could not answer this");
  await assertUnchanged(patron, before);
  assert.equal(await patron.box.inputValue(), "");

  await refuse(patron, 429, {});
  await editFirst(patron);
  await patron.ask("Another");
  await patron.page.reload();
  await patron.sees("The service is busy");
  await patron.press("Stop");
  await assertUnchanged(patron, before);
  assert.equal(await patron.box.inputValue(), "Another");
});

test("End chat also erases the turns that an unanswered edit would replace", async (t) => {
  const patron = await askTwice(t);
  await refuse(patron, 429, {});
  await editFirst(patron);
  await patron.ask("Another");
  await patron.press("End chat");
  await patron.sees("Your chat has been erased.");
  for (const asked of patron.asked) assert.equal(await patron.replay(asked), 410);
});

test("a draft outlasts an edit, a reload and the return of a refused question", async (t) => {
  const patron = await askTwice(t);
  await patron.box.fill("A draft");
  await editFirst(patron);
  assert.equal(await patron.box.inputValue(), "First");
  await patron.press("Cancel editing");
  assert.equal(await patron.box.inputValue(), "A draft");
  await patron.page.reload();
  await patron.sees("Second");
  assert.equal(await patron.box.inputValue(), "A draft");

  await refuse(patron, 429, {});
  await patron.box.press("Enter");
  await patron.box.fill("The next one");
  await refuse(patron, 413, {});
  await patron.sees("This chat has grown too long");
  assert.equal(await patron.box.inputValue(), "A draft\n\nThe next one");
});

test("the warning about an edit stays for as long as the edit does", async (t) => {
  const patron = await arrive(t, 7000);
  await patron.ask("First");
  await patron.hasBegun();
  await patron.press("Stop");
  await patron.ask("Second");
  await patron.hasBegun();
  await editFirst(patron);
  const { length } = await patron.shown();
  await until("more has come", async () => (await patron.shown()).length > length + 20);
  const status = () => patron.page.getByRole("status").textContent();
  assert((await status()).includes(WARNING));
  await patron.page.getByRole("button", { name: "Copy" }).click();
  await patron.sees(/cop(y|ied).*Sending will replace/);
  await assertAccessible(patron.page);
  await patron.press("Cancel editing");
  assert.equal(await status(), "");
  await patron.press("Stop");
});

test("a double click presses a button once, and not the one that takes its place", async (t) => {
  const patron = await arrive(t, 7000);
  const doubleClick = (name) => patron.page.getByRole("button", { name }).dblclick();
  await patron.box.fill("Hello");
  await doubleClick("Send");
  await patron.hasBegun();
  await patron.box.fill("A draft");
  await doubleClick("Stop");
  await patron.sees("You stopped this reply");
  assert.deepEqual([patron.asked.length, await patron.box.inputValue()], [1, "A draft"]);
  await doubleClick("Edit question");
  await patron.sees(WARNING);
});

test("a limit beyond the model's context still gives a reply", async (t) => {
  await cluster.setPage({ sampling: { max_tokens: 8192 } });
  t.after(() => cluster.setPage({ sampling: {} }));
  const patron = await arrive(t, 8192, { fields: { ignore_eos: false } });
  await patron.ask("Hi");
  await patron.hasBegun();
  assert.equal(await patron.page.getByRole("status").textContent(), "");
});

/** No such prompt can be saved, but a change of model can leave one. The anchor is sent the same chat. */
async function arriveUnderOverlongPrompt(t) {
  const patron = await arrive(t, 10);
  await patron.page.route(COMPLETIONS, (route, request) => {
    if (request.method() !== "POST") return route.continue();
    const body = request.postDataJSON();
    body.messages.unshift({ role: "system", content: TOO_LONG });
    return route.continue({ postData: JSON.stringify(body) });
  });
  return patron;
}

test("a patron is not blamed for the operator's settings, and the operator sees the failure", async (t) => {
  const failures = async () => (await cluster.overview()).keys.find(({ kind }) => !kind).errors;
  const [patron, before] = [await arriveUnderOverlongPrompt(t), await failures()];
  await patron.ask("Hi");
  await patron.sees("The service could not answer this");
  assert.equal(await patron.box.inputValue(), "Hi");
  await until("the dashboard counts it", async () => (await failures()) > before);

  await refuse(patron, 400, { code: "invalid_value", param: "max_tokens" });
  await patron.ask("A long question. ".repeat(20));
  await patron.page.locator(".note").getByText("The service could not answer this").waitFor();
});

test("a longer question is not blamed for an overlong system prompt", async (t) => {
  const patron = await arriveUnderOverlongPrompt(t);
  await patron.ask("When do you open on Sundays? ".repeat(4));
  const note = patron.page.getByText(/question is too long|could not answer/).first();
  assert.doesNotMatch(await note.textContent(), /question is too long/);
});

test("Continue in a full chat says so, and puts no words in the box", async (t) => {
  const patron = await askTwice(t);
  await refuse(patron, 400, { code: "context_length_exceeded", param: "messages" });
  await patron.press("Continue");
  await patron.sees("This chat has grown too long to go on");
  assert.deepEqual([(await texts(patron)).length, await patron.box.inputValue()], [4, ""]);
});

test("a reply says Reconnecting while the anchors have no quorum, and then goes on", async (t) => {
  const patron = await arrive(t, 400);
  await patron.ask("When are you open?");
  await patron.hasBegun();
  const lost = ["anchor-0", "anchor-1"];
  for (const name of lost) await cluster.kill(name);
  await patron.sees("Reconnecting");
  for (const name of lost) cluster.restart(name);
  await patron.getsExactlyTheRightReply();
  assert.equal(await patron.page.getByRole("status").textContent(), "");
});

test("a wait for the first token is Reconnecting only if no anchor serves", async (t) => {
  const patron = await arrive(t, 10);
  const outage = { status: 503, json: { error: { code: "service_unavailable" } } };
  await patron.page.route(HEALTH, (route) => route.fulfill(outage));
  await patron.page.evaluate(() => {
    const ping = (stream) => stream.enqueue(new TextEncoder().encode(": ping\n"));
    const start = (stream) => void setInterval(ping, 100, stream);
    const real = fetch;
    window.fetch = async (url, request) =>
      request.method === "POST" ? new Response(new ReadableStream({ start })) : real(url, request);
  });
  await patron.ask("Hello");
  await patron.sees("Reconnecting");
  await patron.page.route(HEALTH, (route) => route.fulfill({ json: { status: "ok" } }));
  await patron.page.getByText("Reconnecting").waitFor({ state: "hidden" });
});

test("a button stays under the pointer while a reply grows, and the page then catches up", async (t) => {
  const patron = await arrive(t, 200, { viewport: { width: 360, height: 600 } });
  await patron.ask("First");
  await patron.hasEnded();
  const moves = await patron.page.evaluate(() => {
    const { keepingUp } = globalThis.modules["chat/turns.js"];
    const button = document.querySelector("[data-action=copy]");
    const moveAfter = (type) => {
      button.dispatchEvent(new PointerEvent(type, { bubbles: true }));
      const top = button.getBoundingClientRect().top;
      keepingUp(() => document.getElementById("turns").append("More. ".repeat(50)));
      return Math.sign(top - button.getBoundingClientRect().top);
    };
    return ["pointermove", "pointerdown", "click"].map(moveAfter);
  });
  assert.deepEqual(moves, [0, 0, 1]);
});
