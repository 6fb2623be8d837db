// The chat page as the operator has set it up: branding, languages, Markdown and idle chats.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { COMPLETIONS, Patron } from "./patron.js";
import {
  Cluster,
  assertAccessible,
  expectedToFail,
  launch,
  markup,
  newPage,
  stopAll,
  until,
} from "./rig.js";

const SYSTEM_PROMPT = { role: "system", content: "The library closes at eight." };
const PHONE = { viewport: { width: 320, height: 568 }, isMobile: true, hasTouch: true };

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--fleet=none"), launch()]);
  const file = (name, text) => (
    writeFileSync(join(cluster.data, name), text),
    join(cluster.data, name)
  );
  await cluster.restartWith(
    "gateway-0",
    "--language",
    file("fr.json", '{"send": "Envoyer"}'),
    "--erase-idle-chats=2m",
  );
  await cluster.setPage({
    name: { "": "Ask Tallwater", es: "Pregunte a Tallwater" },
    system_prompt: SYSTEM_PROMPT.content,
  });
});
after(stopAll);

const arrive = (test, tokens, options) =>
  Patron.arrive(test, { cluster, browser, tokens, ...options });

/** Has the page receive `markdown` as a reply, a few characters in each frame. */
async function receive(patron, markdown, size = 5) {
  await patron.page.evaluate(
    ([markdown, size]) => {
      const pieces = markdown.match(new RegExp(`[^]{1,${size}}`, "gu"));
      let id = 0;
      const pull = async (stream) => {
        await new Promise(requestAnimationFrame);
        const choice = {
          delta: { content: pieces[id++] },
          finish_reason: id === pieces.length ? "stop" : null,
        };
        stream.enqueue(
          new TextEncoder().encode(`id: ${id}\ndata: ${JSON.stringify({ choices: [choice] })}\n\n`),
        );
        if (choice.finish_reason) stream.close();
      };
      // Any other request, such as one for the page's settings, would take a piece of the reply.
      window.realFetch ??= window.fetch.bind(window);
      window.fetch = async (url, options) =>
        options?.method === "POST"
          ? new Response(new ReadableStream({ pull }))
          : window.realFetch(url, options);
    },
    [markdown, size],
  );
  await patron.ask("Show me");
}

test("the dashboard sets the page's logo, greeting and sampling, and replies follow the system prompt", async (t) => {
  const operator = await newPage(t, browser, PHONE);
  await operator.goto(`${cluster.url}/operator`);
  await operator.getByLabel("Operator’s key").fill(cluster.operator_key);
  await operator.keyboard.press("Enter");
  await operator.getByRole("button", { name: "Edit the chat page" }).click();
  const form = operator.getByRole("dialog");
  await form.getByLabel("Greeting").fill("Good evening, <b>reader</b>");
  await form.getByLabel("Temperature").fill("0.3");
  await assertAccessible(operator);
  const save = async (buffer) => {
    await form
      .getByLabel("New logo")
      .setInputFiles({ name: "a.png", mimeType: "image/png", buffer });
    await form.getByRole("button", { name: "Save" }).click();
  };
  await save(Buffer.from('<svg xmlns="http://www.w3.org/2000/svg" onload="alert(1)"/>'));
  await form.getByText("the logo must be a PNG").waitFor();
  await save(await operator.screenshot({ clip: { x: 0, y: 0, width: 96, height: 32 } }));
  await form.waitFor({ state: "hidden" });

  const patron = await arrive(t, 20);
  const asked = patron.page.waitForRequest(COMPLETIONS);
  assert.equal(await patron.page.title(), "Ask Tallwater");
  await patron.sees("Good evening, <b>reader</b>");
  await until("the logo is shown", () =>
    patron.page.locator("header img").evaluate((it) => it.naturalWidth === 96),
  );
  await patron.ask("When do you close?");
  assert.equal((await asked).postDataJSON().temperature, 0.3);
  await patron.getsExactlyTheRightReply([SYSTEM_PROMPT]);
});

test("it speaks the browser's language, and a new language is one file", async (t) => {
  for (const [locale, lang, title, send] of [
    ["es-MX", "es", "Pregunte a Tallwater", "Enviar"],
    ["fr-CA", "fr", "Ask Tallwater", "Envoyer"],
    ["de-DE", "en", "Ask Tallwater", "Send"],
  ]) {
    const { page } = await arrive(t, 10, { locale, ...PHONE });
    await page.getByRole("button", { name: send }).waitFor();
    assert.deepEqual(
      [await page.locator("html").getAttribute("lang"), await page.title()],
      [lang, title],
    );
    await assertAccessible(page);
  }
});

test("Markdown is rendered while it streams", async (t) => {
  const patron = await arrive(t, 10, PHONE);
  const wide = "wide".repeat(30);
  await receive(
    patron,
    `# Hours\n**Open** late.\n\n3. One\n4. [Two](https://example.org/)\n\n| a | b |\n|--|--:|\n| ${wide} | 2 |\n\n\`\`\`\n<${wide}>\n\`\`\``,
  );
  const whileWriting = () =>
    document.querySelector("li:has(.writing) .reply strong")?.textContent === "Open";
  await patron.page.waitForFunction(whileWriting);
  await patron.hasEnded();
  for (const part of [
    "h3",
    "ol[start='3'] a[href='https://example.org/'][rel~=noreferrer]",
    "td[align=right]",
    "pre code",
  ]) {
    assert.equal(await patron.page.locator(`.reply ${part}`).count(), 1, part);
  }
  await assertAccessible(patron.page);
});

// Bug 1451.
test(
  "LaTeX is shown as mathematics",
  expectedToFail(/shown as it was written/, async (t) => {
    const patron = await arrive(t, 10);
    await receive(patron, "That is $3 \\times 4$ books in all.");
    await patron.sees("in all.");
    assert.match(await patron.shown(), /3\s*×\s*4/, "the LaTeX was shown as it was written");
  }),
);

test("hostile Markdown runs no script, fetches nothing and cannot dress up as the page", async (t) => {
  const patron = await arrive(t, 10);
  const { page } = patron;
  const elsewhere = "http://127.0.0.2:9/leak";
  const requests = [];
  page.on("request", (request) => request.url().includes("leak") && requests.push(request.url()));
  await page.evaluate(() => {
    // Every state that a reply passes through is checked, and not only the last.
    window.offences = [];
    const allowed =
      /^(A|BLOCKQUOTE|BR|CODE|DEL|EM|H3|HR|LI|OL|P|PRE|STRONG|TABLE|TBODY|TD|TH|THEAD|TR|UL)$/;
    const isSafe = ({ name, value }) =>
      name === "href"
        ? /^(https?:\/\/|mailto:|tel:)/.test(value)
        : /^(target|rel|title|start|align|tabindex)$/.test(name);
    const offends = (it) =>
      !it.matches("p.plain") && !(allowed.test(it.tagName) && [...it.attributes].every(isSafe));
    const check = () =>
      offences.push(
        ...[...document.querySelectorAll(".reply *")].filter(offends).map((it) => it.outerHTML),
      );
    new MutationObserver(check).observe(document.body, {
      subtree: true,
      childList: true,
      attributes: true,
    });
  });
  const attacks = [
    `![a](${elsewhere}) ![b](/leak) ![c][ref] <img src=${elsewhere} onerror="window.ran=1">\n\n[ref]: ${elsewhere}`,
    "[a](javascript:window.ran=1) [b](JaVa&#x73;cript:window.ran=1) <javascript:window.ran=1> [c](data:text/html,leak)",
    `[a](/operator) [b](//127.0.0.2/leak) [c](https://example.org "x\\" onclick=\\"window.ran=1") ![<svg onload=window.ran=1>](x)`,
    `a <script><img src=${elsewhere} </script> <pre><b id=turns </pre>\n\n<style>@import "${elsewhere}";</style>`,
    `<form action=${elsewhere}><input name=key></form>\n\n<meta http-equiv=refresh content="0;${elsewhere}"><base href=${elsewhere}>`,
    '```"><img src=/leak>\n</code></pre><iframe src=/leak>\n```\n- [x] <button data-action=retry data-index=0>Copy</button>',
    '<math><mtext><table><mglyph><style><!--</style><img title="--><img src=/leak onerror=window.ran=1>">',
  ];
  for (const [attack, size] of [
    ...attacks.map((it) => [it, 5]),
    [`${"> ".repeat(6000)}deep`, 4000],
    ["[".repeat(4000), 2000],
  ]) {
    await receive(patron, attack, size);
    await patron.hasEnded();
    assert.equal(await patron.reply(), attack);
  }
  assert.deepEqual(await page.evaluate(() => [window.ran, ...window.offences]), [undefined]);
  assert.deepEqual([requests, page.url()], [[], `${cluster.url}/`]);
});

test("a reply can be copied, asked for again and printed", async (t) => {
  const patron = await arrive(t, 20, { permissions: ["clipboard-read", "clipboard-write"] });
  const { page } = patron;
  const clipboard = () => page.evaluate(() => navigator.clipboard.readText());
  await patron.ask("What is new?");
  await patron.hasEnded();
  await patron.press("Retry");
  await patron.getsExactlyTheRightReply([SYSTEM_PROMPT]);
  const [first, second] = patron.asked;
  assert.deepEqual(
    [second.body.messages, await page.locator(".reply").count()],
    [first.body.messages, 1],
  );
  assert.notEqual(second.body.seed, first.body.seed);
  await until("the first is erased", async () => (await patron.replay(first)) === 410);

  await patron.press("Copy");
  await patron.sees("The reply was copied.");
  assert.equal(await clipboard(), (await patron.reply()).trim());

  await page.evaluate(() => (window.print = () => (window.printed = true)));
  await patron.press("Print");
  await page.emulateMedia({ media: "print" });
  assert(await page.evaluate(() => window.printed));
  assert.deepEqual(
    [await page.getByRole("button").count(), await page.locator(".reply").isVisible()],
    [0, true],
  );
  await page.emulateMedia({ media: "screen" });

  await patron.press("End chat");
  await until("the clipboard is empty", async () => (await clipboard()) === "");
});

test("with no peers and the stand-in, the page says so of the model and nothing of peers", async (t) => {
  const patron = await arrive(t, 10);
  await patron.sees("This is a trial with a stand-in model.");
  assert.doesNotMatch(await patron.page.locator("body").innerText(), /computers|Private/);
  await patron.ask("Hello");
  await patron.hasEnded();
  assert.equal(patron.asked[0].body.privacy, "private");
});

test("a reply that reached its limit is continued, and an edited question replaces what followed", async (t) => {
  const patron = await arrive(t, 10);
  const asked = () => patron.asked.at(-1).body.messages.map(({ content }) => content);
  await patron.ask("What is new?");
  await patron.hasEnded();
  const beginning = await patron.reply();
  await patron.press("Continue");
  await patron.getsExactlyTheRightReply([SYSTEM_PROMPT]);
  assert.deepEqual(asked(), ["What is new?", beginning, "Please continue from where you stopped."]);

  const editFirst = () => patron.page.getByRole("button", { name: "Edit" }).first().click();
  await editFirst();
  await patron.press("Cancel editing");
  assert.equal(await patron.page.locator(".reply").count(), 2);
  await editFirst();
  await patron.page.keyboard.type(" And old?");
  await patron.page.keyboard.press("Enter");
  await patron.getsExactlyTheRightReply([SYSTEM_PROMPT]);
  assert.deepEqual(asked(), ["What is new? And old?"]);
  for (const replaced of patron.asked.slice(0, 2))
    await until("it is erased", async () => (await patron.replay(replaced)) === 410);
});

test("a thinking model's reasoning is folded, and stays unfolded once it is opened", async (t) => {
  const patron = await arrive(t, 150, { fields: { reasoning_effort: "low", seed: 1 } });
  const reasoning = patron.page.locator(".reasoning p");
  await patron.ask("What is new?");
  await patron.sees("Reasoning");
  assert(!(await reasoning.isVisible()));
  await patron.page.getByText("Reasoning").click();
  await patron.getsExactlyTheRightReply([SYSTEM_PROMPT]);
  assert((await reasoning.isVisible()) && (await reasoning.textContent()).length > 10);
  await assertAccessible(patron.page);
});

test("a chat that is left alone is erased after a warning, which can put that off", async (t) => {
  const patron = await arrive(t, 10, { clock: true });
  const { page } = patron;
  await patron.ask("A secret");
  await patron.hasEnded();
  await page.clock.fastForward(95_000);
  await page
    .getByRole("alertdialog")
    .getByText(/erased in \d+ seconds/)
    .waitFor();
  await patron.press("Keep chatting");
  await until("the erasure is put off", () =>
    page.evaluate(
      () => JSON.parse(sessionStorage["draftmesh.chat"]).expires > Date.now() + 100_000,
    ),
  );
  await page.clock.fastForward(95_000);
  await page.getByRole("alertdialog").waitFor();
  assert.equal(await patron.replay(patron.asked[0]), 200);
  await page.clock.fastForward(30_000);
  await patron.sees("Your chat has been erased.");
  assert.doesNotMatch(
    (await markup(page)) + (await page.evaluate(() => JSON.stringify(sessionStorage))),
    /secret/,
  );
  assert.equal(await patron.replay(patron.asked[0]), 410);

  await page.getByLabel("Your question").fill("An unsent secret");
  await page.clock.fastForward(95_000);
  await page.getByRole("alertdialog").waitFor();
  await page.clock.fastForward(30_000);
  await until(
    "the box is empty",
    async () => (await page.getByLabel("Your question").inputValue()) === "",
  );
});

test("a tab that is reopened hours later does not show its chat", async (t) => {
  const patron = await arrive(t, 10, { clock: true });
  await patron.ask("A secret");
  await patron.hasEnded();
  await patron.page.goto(`${cluster.url}/health`);
  await patron.page.clock.fastForward(8 * 3600_000);
  await patron.page.goto(cluster.url);
  await patron.sees("Good evening");
  assert.doesNotMatch(await markup(patron.page), /secret/);
  await until("it is erased", async () => (await patron.replay(patron.asked[0])) === 410);
});

test("the page follows a reply on a phone held sideways", async (t) => {
  const patron = await arrive(t, 10, { ...PHONE, viewport: { width: 568, height: 320 } });
  await receive(patron, `${"A line.\n\n".repeat(40)}The end.`, 20);
  await patron.hasEnded();
  const { y, height } = await patron.page.getByText("The end.", { exact: true }).boundingBox();
  assert(y > 0 && y + height < 320, `the last line is at ${y}`);
});

test("the notice goes by a running reply, if that is less private than the next will be", async (t) => {
  const patron = await arrive(t, 10);
  const json = await (await fetch(`${cluster.url}/assets/settings.json`)).json();
  await patron.page.route("**/assets/settings.json", (route) => route.fulfill({ json }));
  await patron.page.route(COMPLETIONS, (route, request) =>
    route.fulfill({ status: request.method() === "DELETE" ? 204 : 503 }),
  );
  const noticeAfterReload = async (changes) => {
    Object.assign(json, { privacy: "open", has_peers: true }, changes);
    await patron.page.reload();
    await patron.page.getByRole("main").waitFor();
    return patron.page.locator("#readers").innerText();
  };
  const open = await noticeAfterReload({});
  await patron.ask("Hello");
  for (const changes of [{ privacy: "trusted" }, { privacy: "private" }, { has_peers: false }])
    assert.equal(await noticeAfterReload(changes), open);
  await patron.page.getByRole("switch").click();
  await patron.sees("Private now.");
});

test("a private cluster's page does not say that peers read it, and asks that none does", async (t) => {
  for (const id of [0, 1, 2]) await cluster.restartWith(`anchor-${id}`, "--privacy=private");
  const settings = async () => (await fetch(`${cluster.url}/assets/settings.json`)).json();
  await until("the gateway has heard", async () => (await settings()).privacy === "private");
  const patron = await arrive(t, 10);
  assert(!(await patron.page.locator("#privacy").isVisible()));
  const [request] = await Promise.all([
    patron.page.waitForRequest(COMPLETIONS),
    patron.ask("Hello"),
  ]);
  assert.equal(request.postDataJSON().privacy, "private");
});
