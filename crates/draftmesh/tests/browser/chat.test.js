import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { COMPLETIONS, Patron, letters } from "./patron.js";
import { Cluster, assertAccessible, launch, markup, stopAll, until } from "./rig.js";

/** Several seconds of writing, so that a fault lands in the middle. Each test checks that it did. */
const LONG = 400;
const ENDLESS = 7000;

let cluster, browser;
before(async () => ([cluster, browser] = await Promise.all([Cluster.start(), launch()])));
after(stopAll);

const arrive = (test, tokens, options) =>
  Patron.arrive(test, { cluster, browser, tokens, ...options });

test("a whole chat can be had by keyboard, and is spoken once for each reply", async (t) => {
  assert(cluster.greeting.includes(`chat page: ${cluster.url}/\n`));
  const patron = await arrive(t, 30);
  const { page } = patron;
  const press = async (...keys) => {
    for (const key of keys) await page.keyboard.press(key);
  };
  await patron.sees("Other library computers can read this chat");
  await assertAccessible(page);

  await press("Tab", "Tab", "Tab", "Tab", "Tab");
  await page.keyboard.type("Où puis-je rendre un livre? 📚");
  await press("Enter");
  await patron.getsExactlyTheRightReply();
  const first = await patron.reply();
  const announced = await page.locator("#spoken[aria-live]").textContent();
  assert(letters(announced).startsWith(letters(first)));
  assert.equal(await page.locator(":is([aria-live], [role=status], [role=log]) .reply").count(), 0);

  await press("Shift+Tab", "Space", "Tab");
  await page.keyboard.type("And a film?");
  await press("Enter");
  await patron.getsExactlyTheRightReply();
  const { messages, privacy } = patron.asked.at(-1).body;
  assert.deepEqual([messages.length, messages[1].content, privacy], [3, first, "private"]);
  await patron.sees("Other computers may have read what came before");
  await assertAccessible(page);

  // Past Private, the last reply's five buttons, the first one's two, and the conversation.
  await press(...Array(10).fill("Shift+Tab"), "Enter");
  await patron.sees("Your chat has been erased.");
});

test("a question that has yet to reach a server is sent as private once Private is pressed", async (t) => {
  const patron = await Patron.arrive(t, { cluster, browser, tokens: 20 });
  const [tried, isOffline] = [[], (route) => (tried.push(route.request()), route.abort())];
  await patron.page.route(COMPLETIONS, isOffline);
  await patron.ask("A delicate matter");
  await until("the page has tried", () => tried.length);
  assert.equal(tried[0].postDataJSON().privacy, "open");
  await patron.page.getByRole("switch").click();
  await patron.page.unroute(COMPLETIONS, isOffline);
  await patron.getsExactlyTheRightReply();
  assert.deepEqual(new Set(patron.asked.map(({ body }) => body.privacy)), new Set(["private"]));
});

test("Private ends a reply's open stream, and the reply goes on in a private one", async (t) => {
  for (const reloads of [false, true]) {
    const patron = await arrive(t, LONG / 2);
    await patron.ask("A delicate matter");
    await patron.hasBegun();
    await patron.page.getByRole("switch").click();
    if (reloads) await patron.page.reload();
    await patron.getsExactlyTheRightReply();
    const [first, ...later] = patron.asked;
    assert.deepEqual(new Set(later.map(({ body }) => body.privacy)), new Set(["private"]));
    await until("the open stream is erased", async () => (await patron.replay(first)) === 410);
  }
});

test("on a phone, the notice about peers takes a tenth of the screen at most", async (t) => {
  const viewport = { width: 320, height: 568 };
  for (const locale of ["en-US", "es-MX"]) {
    const { page } = await arrive(t, 10, { locale, viewport, isMobile: true });
    assert((await page.locator("#privacy").boundingBox()).height < 0.1 * viewport.height);
    await assertAccessible(page);
  }
});

test("Private stays on through clicks and reloads, until the chat ends", async (t) => {
  const phone = { viewport: { width: 320, height: 568 }, isMobile: true, hasTouch: true };
  const patron = await arrive(t, 10, phone);
  const toggle = patron.page.getByRole("switch", { name: "Private" });
  await toggle.tap();
  await toggle.tap({ force: true });
  await patron.page.reload();
  await patron.ask("x".repeat(300));
  await patron.getsExactlyTheRightReply();
  await assertAccessible(patron.page);

  await patron.press("End chat");
  await patron.ask("Hello");
  await patron.hasEnded();
  assert.deepEqual(
    patron.asked.map(({ body }) => body.privacy),
    ["private", "open"],
  );
  assert.notEqual(...patron.asked.map(({ headers }) => headers.authorization));
});

test("Stop keeps what was written, and ends the stream on the servers", async (t) => {
  const patron = await arrive(t, ENDLESS);
  for (const stop of [() => patron.press("Stop"), () => patron.page.keyboard.press("Escape")]) {
    await patron.ask("Tell me everything");
    await patron.hasBegun();
    await stop();
    await patron.hasEnded();
    const written = await patron.reply();
    await until("it has ended", async () => (await patron.replay(patron.asked.at(-1))) === 410);
    await patron.page.reload();
    assert.equal(await patron.reply(), written);
  }
  assert.equal(patron.keys().size, 2);
});

test("a reply survives a reload, and then the death of its anchor", async (t) => {
  const patron = await arrive(t, LONG);
  const response = patron.page.waitForResponse(COMPLETIONS);
  await patron.ask("How do I renew a book?");
  const owner = Number((await response).headers()["x-draftmesh-anchor"]);
  await patron.hasBegun();
  await patron.page.reload();
  await until("it has resumed", () => patron.resumedAfter() > 0);

  await cluster.kill(`anchor-${owner}`);
  await patron.getsExactlyTheRightReply();
  assert.deepEqual([patron.asked.length, patron.keys().size], [2, 1]);
  const survivor = `anchor-${(owner + 1) % 3}`;
  assert(await cluster.metric(survivor, "draftmesh_ledger_moved_streams_total"), "it had ended");
  cluster.restart(`anchor-${owner}`);
  await cluster.untilHealthy();
});

test("a reply survives a connection that goes silent, and then one that is cut", async (t) => {
  const patron = await arrive(t, LONG);
  await patron.page.clock.install();
  await patron.ask("When are you open?");
  await patron.hasBegun();
  cluster.signal("gateway-0", "SIGSTOP");
  await until("the page has given the connection up", async () => {
    await patron.page.clock.fastForward(11_000);
    return patron.resumedAfter() > 0;
  });
  await patron.sees("Reconnecting");

  await cluster.kill("gateway-0");
  cluster.restart("gateway-0");
  await patron.getsExactlyTheRightReply();
  assert.equal(patron.keys().size, 1);
  assert.equal(await patron.page.getByRole("status").textContent(), "");
});

test("a reply goes on even if the servers gave it up while the patron was away", async (t) => {
  const patron = await arrive(t, LONG / 2);
  await patron.ask("Can I print here?");
  await patron.hasBegun();
  await patron.page.goto(`${cluster.url}/health`);
  const { authorization, "idempotency-key": key } = patron.asked[0].headers;
  const headers = { authorization, "idempotency-key": key };
  await fetch(`${cluster.url}/v1/chat/completions`, { method: "DELETE", headers });
  await patron.page.goto(cluster.url);
  await patron.getsExactlyTheRightReply();
  assert.equal(patron.keys().size, 2);
});

test("End chat erases it here at once, and on the servers as soon as they answer", async (t) => {
  const patron = await arrive(t, 10);
  const { page } = patron;
  for (const question of ["A secret", "Another secret"]) {
    await patron.ask(question);
    await patron.hasEnded();
  }
  const stranger = { authorization: `Bearer patron-${"0".repeat(32)}` };
  assert.equal(await patron.replay(patron.asked[0]), 200);
  assert.equal(await patron.replay(patron.asked[0], stranger), 410);
  await page.keyboard.type("An unsent secret");

  await page.context().setOffline(true);
  await patron.press("End chat");
  await patron.sees("Erasing from the library’s servers");
  await page.getByLabel("Your question").press("Control+z");
  assert.equal(await page.getByLabel("Your question").inputValue(), "");
  const stored = () =>
    page.evaluate(() => JSON.stringify([sessionStorage, localStorage, document.cookie]));
  assert.doesNotMatch((await stored()) + (await markup(page)), /secret/);

  await page.context().setOffline(false);
  await patron.sees("Your chat has been erased.");
  assert.equal(await stored(), '[{},{},""]');
  for (const request of patron.asked) assert.equal(await patron.replay(request), 410);
});

test("a busy service is waited for, and markup in its reply is only text", async (t) => {
  const patron = await arrive(t, 10);
  const content = '<img src=x onerror="alert(1)"><script>alert(2)</script>';
  const chunk = JSON.stringify({ choices: [{ delta: { content }, finish_reason: "stop" }] });
  await patron.page.route(COMPLETIONS, (route) => route.fulfill({ status: 429, json: {} }));
  await patron.ask(content);
  await patron.sees("The service is busy");
  await patron.page.route(COMPLETIONS, (route) =>
    route.fulfill({ body: `id: 1\ndata: ${chunk}\n\n` }),
  );
  await patron.hasEnded();
  assert.equal(await patron.shown(), content);
  assert.equal(await patron.page.locator("main :is(img, script)").count(), 0);
  await assert.rejects(
    patron.page.evaluate(() => (document.body.innerHTML = "<b>")),
    /TrustedHTML/,
  );
});

test("a key that the gateway offers is taken, and the unused one needs no erasing", async (t) => {
  const patron = await arrive(t, 10);
  const offer = { status: 503, json: {}, headers: { "x-draftmesh-key-prefix": "offered-" } };
  await patron.page.route(COMPLETIONS, (route) => route.fulfill(offer), { times: 1 });
  await patron.ask("Hello");
  await patron.hasEnded();
  const stored = await patron.page.evaluate(() => Object.values(sessionStorage).join());
  assert.match(stored, /"keys":\["offered-[^"]+"\]/);
});

/** Asks through a proxy that sends the request twice, and passes on an offer. Returns the copy that ran. */
async function askTwiceAndGetAnOffer(patron) {
  let copy;
  const repeatAndOffer = async (route, request) => {
    copy = { body: request.postDataJSON(), headers: request.headers() };
    await patron.replay(copy, { "last-event-id": "0" });
    await route.fulfill({ status: 503, json: {}, headers: { "x-draftmesh-key-prefix": "new-" } });
  };
  await patron.page.route(COMPLETIONS, repeatAndOffer, { times: 1 });
  await patron.ask("Hello");
  await patron.hasEnded();
  await until("the copy has a token", async () => (await patron.replay(copy)) === 200);
  return copy;
}

test("a key that was answered with an offer is erased, since a proxy may have sent it twice", async (t) => {
  const patron = await arrive(t, 10);
  const copy = await askTwiceAndGetAnOffer(patron);
  await patron.press("End chat");
  await patron.sees("Your chat has been erased.");
  assert.equal(await patron.replay(copy), 410);
});

test("a chat is not called erased while a duplicate's cell cannot be reached", async (t) => {
  const patron = await arrive(t, 10);
  const copy = await askTwiceAndGetAnOffer(patron);
  let refusals = 0;
  await patron.page.route(COMPLETIONS, (route, request) => {
    const key = request.headers()["idempotency-key"];
    if (key !== copy.headers["idempotency-key"]) return route.fallback();
    refusals++;
    return route.fulfill({ status: 503, json: {} });
  });
  await patron.press("End chat");
  const unerased = () => JSON.parse(sessionStorage["draftmesh.unerased"]).length;
  await until("only the copy is left", async () => (await patron.page.evaluate(unerased)) === 1);
  const soFar = refusals;
  await until("the page has tried again", () => refusals > soFar + 1);
  assert.equal(await patron.replay(copy), 200);
  const notices = await patron.page.getByText("Your chat has been erased.").count();
  assert.equal(notices, 0, "a chat that can be read was called erased");
  await patron.sees("The library’s servers will erase it by themselves.");
});

test("a reply that ends with an error says so, and is not asked for again", async (t) => {
  for (const code of ["stream_crashed_servers", "invalid_logits"]) {
    const patron = await arrive(t, 10);
    const body = `data: ${JSON.stringify({ error: { code } })}\n\n`;
    await patron.page.route(COMPLETIONS, (route) => route.fulfill({ body }));
    await patron.ask("Hello");
    await patron.sees("The service could not answer this");
    await patron.hasEnded();
  }
});

/** Answers the page's requests for a reply in turn: with tokens from an id, or with an error. */
async function script(patron, answers) {
  await patron.page.route(COMPLETIONS, async (route, request) => {
    if (request.method() !== "POST") return route.continue();
    const { status, error, tokens, reloads } = answers.shift() ?? { status: 503 };
    if (reloads) return patron.page.reload();
    if (status) return route.fulfill({ status, json: { error } });
    const events = tokens.map(([delta, finish_reason], index) => {
      return `id: ${index + 1}\ndata: ${JSON.stringify({ choices: [{ delta, finish_reason }] })}\n\n`;
    });
    return route.fulfill({ body: events.slice(request.headers()["last-event-id"]).join("") });
  });
}

test("a reply that is asked for again is kept, and never joined to another", async (t) => {
  const [thinks, says] = [(it) => [{ reasoning_content: it }], (it) => [{ content: it }]];
  const [begun, end] = [
    [thinks("Hm."), says("Yes")],
    [{ content: "!" }, "stop"],
  ];
  const lapsed = { status: 410, error: { code: "stream_erased" } };
  for (const repeat of [
    [{ tokens: [thinks("Hm."), thinks(""), says("No"), end] }],
    [{ tokens: [thinks("Oh."), says("Yes"), end] }],
    [{ tokens: [thinks("Hm."), [{ content: "Y" }, "stop"]] }],
    [{ reloads: true }, { tokens: [thinks("Hm."), says("No"), end] }],
    [{ status: 400, error: { code: "context_length_exceeded", param: "messages" } }],
  ]) {
    const patron = await arrive(t, 10);
    await script(patron, [{ tokens: begun }, lapsed, ...repeat]);
    await patron.ask("May I?");
    await patron.sees("The service could not answer this");
    assert.equal(await patron.reply(), "Yes");
  }
});

test("a resume names its reply, so another under the same key is not joined to it", async (t) => {
  const event = (id, content, finish_reason) =>
    `id: ${id}\ndata: ${JSON.stringify({ choices: [{ delta: { content }, finish_reason }] })}\n\n`;
  for (const reloads of [false, true]) {
    const patron = await arrive(t, 10);
    let [firstKey, isDown] = [null, true];
    await patron.page.route(COMPLETIONS, (route, request) => {
      const { "idempotency-key": key, "x-draftmesh-reply": tag } = request.headers();
      if (!firstKey) {
        firstKey = key;
        return route.fulfill({ body: event(1, "Yes"), headers: { "x-draftmesh-reply": "first" } });
      }
      if (isDown) return route.abort();
      if (tag) return route.fulfill({ status: 410, json: { error: { code: "stream_erased" } } });
      const [other, same] = [event(2, "terday", "stop"), event(1, "Yes") + event(2, "!", "stop")];
      return route.fulfill({ body: key === firstKey ? other : same });
    });
    await patron.ask("May I?");
    await patron.sees("Reconnecting");
    if (reloads) await patron.page.reload();
    isDown = false;
    await patron.hasEnded();
    assert.equal(await patron.reply(), "Yes!");
  }
});

test("the page leaves a gateway that says that it is cut off from the anchors", async (t) => {
  const patron = await arrive(t, 10);
  await patron.page.evaluate(() => {
    const send = fetch;
    globalThis.fetch = async (url, init) => {
      if (init?.method !== "POST") return send(url, init);
      globalThis.fetch = send;
      const line = init.headers["X-Draftmesh-Fails-Over"] ? ": cut off\n" : ": ping\n";
      const pull = async (output) => {
        await new Promise((wake) => setTimeout(wake, 100));
        output.enqueue(new TextEncoder().encode(line));
      };
      return new Response(new ReadableStream({ pull }));
    };
  });
  await patron.ask("Hello");
  await patron.getsExactlyTheRightReply();
});

test("the page stays with a gateway that is cut off, if no other would take its connection", async (t) => {
  const patron = await arrive(t, 10);
  await patron.page.evaluate(() => {
    const send = fetch;
    globalThis.fetch = async (url, init) => {
      if (init?.method !== "POST") return send(url, init);
      const answer = await send(url, init);
      const reply = await answer.text();
      const start = (output) => {
        const write = (text) => output.enqueue(new TextEncoder().encode(text));
        write(": cut off\n");
        // Its port is closed, and its anchors return when the page next tries that.
        globalThis.fetch = async (next) => {
          if (String(next).startsWith("health")) write(reply);
          throw new TypeError("Failed to fetch");
        };
      };
      return new Response(new ReadableStream({ start }), answer);
    };
  });
  await patron.ask("Hello");
  await patron.getsExactlyTheRightReply();
});

test("a question that is too long goes back to its box, with advice that fits", async (t) => {
  const patron = await arrive(t, 10);
  const box = patron.page.getByLabel("Your question");
  await patron.ask("📚".repeat(7000));
  await patron.sees("Your question is too long");
  assert.equal(await box.inputValue(), "📚".repeat(7000));
  await patron.ask("Hello");
  await patron.getsExactlyTheRightReply();
  assert.equal(patron.asked.at(-1).body.messages.length, 1);
  await patron.ask("📚".repeat(7000));
  await patron.sees("Your question is too long");
});

test("a gateway that is not open to patrons asks for a key", async (t) => {
  await cluster.kill("gateway-0");
  cluster.restart(
    "gateway-0",
    cluster.node("gateway-0").command.filter((flag) => flag !== "--patrons"),
  );
  await cluster.untilHealthy();
  const patron = await arrive(t, 10);
  await patron.page.getByLabel("API key").fill(cluster.operator_key);
  await patron.press("Continue");
  await patron.sees("That key was not accepted");
  await assertAccessible(patron.page);
  await patron.page.getByLabel("API key").fill(cluster.api_key);
  await patron.press("Continue");
  await patron.ask("Hello");
  await patron.getsExactlyTheRightReply();
});
