// As scripted_gateways.py, for the JavaScript transport.

import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const OTHER_EVENTS = `${"data: other\n\n".repeat(20)}data: [DONE]\n\n`;
const EVENT_HEADERS = { "content-type": "text/event-stream" };

let now = 1;
Date.now = () => now;
// A stream must be resumed well within the shortest grace. A longer pause never ends, so Node fails.
const startTimer = setTimeout;
globalThis.setTimeout = (then, ms) => (ms <= 500 ? startTimer(then, ms) : undefined);

function failIfAsked({ refuses, breaks, times_out }) {
  if (refuses) throw new TypeError("it refused", { cause: { code: "ECONNREFUSED" } });
  if (breaks) throw new TypeError("it broke", { cause: { code: "UND_ERR_SOCKET" } });
  if (times_out) throw new DOMException("it fell silent", "AbortError");
}

async function* events(attempt) {
  if (attempt.events) yield new TextEncoder().encode(attempt.events);
  // An error would discard what the reader has yet to take.
  for (let turn = 0; turn < (attempt.turns ?? 1); turn++) await new Promise(setImmediate);
  failIfAsked(attempt);
}

async function outcome(attempts) {
  const [{ after, method, caller }] = attempts;
  const query = new URLSearchParams(after ? { starting_after: after } : {});
  if ("events" in attempts[0]) query.set("stream", "true");
  let [made, text, beginLast] = [0, ""];
  const began = now;
  const lastBegan = new Promise((resolve) => (beginLast = resolve));
  const fetch = async (url, { headers }) => {
    if (url.pathname === "/other") return new Response(OTHER_EVENTS, { headers: EVENT_HEADERS });
    let attempt = attempts[Math.min(made, attempts.length - 1)];
    if (now - began > 1000 * (attempt.grace ?? Infinity)) attempt = { status: 410 };
    if (++made === attempts.length) beginLast();
    if (url.searchParams.get("starting_after") !== (attempt.after ?? null)) process.exit(1);
    now += 1000 * (attempt.seconds ?? 0);
    if (attempt.withholds_if_compressed && headers.get("accept-encoding") !== "identity") {
      attempt = { events: "", times_out: true };
    }
    if ("events" in attempt) {
      return new Response(events(attempt), { headers: EVENT_HEADERS });
    }
    failIfAsked(attempt);
    return new Response(attempt.body ?? String(attempt.status), { status: attempt.status });
  };
  try {
    const resuming = resumingFetch(["http://one", "http://two"], { fetch });
    const { body } = await resuming(`http://one/v1/responses/r?${query}`, { method });
    if (caller === "leaves") {
      await body.cancel();
      await new Promise(setImmediate);
      // Timers fire in order, so any pause before another attempt ends before this one.
      await new Promise((resolve) => startTimer(resolve, 600));
      return `attempts: ${made}`;
    }
    if (caller === "late") await lastBegan;
    if (caller === "elsewhere") {
      for await (const _ of (await resuming("http://one/other")).body) now += 1000;
      if (made < attempts.length) return "not resumed";
    }
    if (caller === "stuck") now += 60_000;
    for await (const chunk of body) {
      text += new TextDecoder().decode(chunk);
      if (caller !== "busy") continue;
      now += 1000;
      if (text === attempts[0].events && made < attempts.length) return "not resumed";
    }
    return text;
  } catch {
    return caller ? `${text}failed` : "failed";
  }
}

const outcomes = [];
for (const attempts of JSON.parse(process.argv[3])) outcomes.push(await outcome(attempts));
console.log(JSON.stringify(outcomes));
