// A model that was trained to think. The smallest that the tests can fetch has 3 billion weights, so
// this test is run by hand.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Patron, letters } from "./patron.js";
import { Cluster, assertAccessible, launch, stopAll, until } from "./rig.js";

const FLAGS = ["--anchors=1", "--fleet=none", "--no-draft-model", "--context-tokens=4096"];
const MODEL = process.env.THINKING_MODEL ?? "HuggingFaceTB/SmolLM3-3B";

after(stopAll);

test("reasoning is folded, outlasts a reload, and is neither spoken nor sent again", async (t) => {
  const started = Cluster.start(...FLAGS, `--model=${MODEL}`, "--threads=8");
  const [cluster, browser] = await Promise.all([started, launch()]);
  const fields = { ignore_eos: false, temperature: 0 };
  const patron = await Patron.arrive(t, { cluster, browser, tokens: 1000, fields });
  const { page } = patron;
  page.setDefaultTimeout(600_000);
  const reasoning = page.locator(".reasoning p").first();

  await patron.ask("What is 6 times 7? Answer in one short sentence.");
  await patron.sees("Reasoning");
  await until("it has thought a little", async () => (await reasoning.textContent()).length > 40);
  assert.deepEqual([await reasoning.isVisible(), await patron.shown()], [false, ""]);
  await page.reload();
  await patron.hasEnded();
  assert(patron.resumedAfter() > 0);

  const { body, headers } = patron.asked[0];
  const whole = JSON.stringify({ ...body, stream: false });
  const request = { method: "POST", headers, body: whole };
  const { choices } = await (await fetch(`${cluster.url}/v1/chat/completions`, request)).json();
  const { content, reasoning_content: thoughts } = choices[0].message;
  assert.match(content, /42/);
  assert.doesNotMatch(await page.locator("#turns").textContent(), /think>/);
  assert.equal(await patron.reply(), content);
  assert(letters(await page.locator("#spoken").textContent()).startsWith(letters(content)));
  await page.getByText("Reasoning").first().press("Enter");
  assert.equal(await reasoning.innerText(), thoughts.trimStart());
  await assertAccessible(page);

  await patron.ask("And 7 times 8?");
  await until("it has been asked", () => patron.asked.at(-1).body.messages.length === 3);
  assert.deepEqual(patron.asked.at(-1).body.messages[1], { role: "assistant", content });
});
