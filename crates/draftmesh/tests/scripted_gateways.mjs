// As scripted_gateways.py, for the JavaScript transport.

import assert from "node:assert";
import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const EVENT_HEADERS = { "content-type": "text/event-stream" };
const KEEP_ALIVE_TYPE = "application/vnd.draftmesh.keep-alive";

let now = 1;
Date.now = () => now;
// A pause passes at once. The longer wait for a silent gateway never ends, since the script ends it.
globalThis.setTimeout = (then, ms) => void (ms < 10_000 && (now += ms) && setImmediate(then));

function failIfAsked({ refuses, breaks, times_out }) {
  if (refuses) throw new TypeError("it refused", { cause: { code: "ECONNREFUSED" } });
  if (breaks) throw new TypeError("it broke", { cause: { code: "UND_ERR_SOCKET" } });
  if (times_out) throw new DOMException("it fell silent", "AbortError");
}

async function* events(attempt) {
  for (const part of attempt.events.split(/(?<=: cut off\n)/)) {
    if (part) yield new TextEncoder().encode(part);
  }
  // An error would discard what the reader has yet to take.
  await new Promise(setImmediate);
  failIfAsked(attempt);
}

async function outcome(script) {
  const attempts = script.flatMap((attempt) => Array(attempt.times ?? 1).fill(attempt));
  const [{ after, method, path = "/v1/responses/r", fields, key, seen, caller }] = attempts;
  const query = new URLSearchParams(after ? { starting_after: after } : {});
  if ("events" in attempts[0]) query.set("stream", "true");
  const interruption = new AbortController();
  let [made, text, cancellations, first] = [0, "", ""];
  const refusedKeys = new Set();
  const fetch = async (url, { method, headers, body, signal }) => {
    if (!["one", "two"].includes(url.host)) cancellations += ` astray at ${url.host}`;
    if (url.pathname.endsWith("/health")) return new Response("", { status: attempts[0].health });
    if (method === "DELETE" && refusedKeys.has(headers.get("idempotency-key"))) {
      cancellations += " DELETE of an old key";
      return new Response(null, { status: 204 });
    }
    let attempt = attempts[Math.min(made++, attempts.length - 1)];
    if (attempt.prefix) first = undefined;
    first ??= { method, path: url.pathname, key: headers.get("idempotency-key") };
    assert(!attempt.prefix || first.key.startsWith(attempt.prefix));
    assert.equal(headers.get("idempotency-key"), first.key);
    if (method !== first.method || url.pathname !== first.path) {
      assert(!body);
      cancellations += ` ${method} ${url.host}${url.pathname}`;
    }
    if (url.searchParams.get("starting_after") !== (attempt.after ?? null)) process.exit(1);
    assert.equal(headers.get("x-draftmesh-reply"), attempt.tagged ?? null);
    if (attempt.seen) assert.equal(headers.get("last-event-id"), attempt.seen);
    now += 1000 * (attempt.seconds ?? 0);
    if (attempt.caller === "interrupted") interruption.abort();
    signal.throwIfAborted();
    if (attempt.withholds_if_compressed && headers.get("accept-encoding") !== "identity") {
      attempt = { events: "", times_out: true };
    }
    if ("kept_alive" in attempt) {
      assert(headers.get("accept").includes(KEEP_ALIVE_TYPE));
      const body = events({ ...attempt, events: attempt.kept_alive });
      return new Response(body, { headers: { "content-type": KEEP_ALIVE_TYPE } });
    }
    if ("events" in attempt) {
      const tag = attempt.tags ? { "x-draftmesh-reply": attempt.tags } : {};
      return new Response(events(attempt), { headers: { ...EVENT_HEADERS, ...tag } });
    }
    failIfAsked(attempt);
    const { status, offers } = attempt;
    if (offers) refusedKeys.add(first.key);
    const offer = offers ? { "x-draftmesh-key-prefix": offers } : {};
    return new Response(attempt.body ?? String(status), { status, headers: offer });
  };
  try {
    const resuming = resumingFetch(["http://one", "http://two"], { fetch });
    const { body } = await resuming(`http://one${path}?${query}`, {
      method: method ?? (fields ? "POST" : "GET"),
      headers: { ...(key && { "idempotency-key": key }), ...(seen && { "last-event-id": seen }) },
      body: JSON.stringify(fields),
      signal: interruption.signal,
    });
    for await (const chunk of body ?? []) {
      text += new TextDecoder().decode(chunk);
      if (caller === "slow") now += 60_000;
      if (caller === "leaves") break;
    }
  } catch {
    text = caller ? `${text}failed` : "failed";
  }
  // A cancellation may still be going on in the background.
  await new Promise((resolve) => process.once("beforeExit", () => setImmediate(resolve)));
  return text + cancellations;
}

const outcomes = [];
for (const attempts of JSON.parse(process.argv[3])) outcomes.push(await outcome(attempts));
console.log(JSON.stringify(outcomes));
