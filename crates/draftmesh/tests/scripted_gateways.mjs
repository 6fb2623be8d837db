// As scripted_gateways.py, for the JavaScript transport.

import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

let now = 1;
Date.now = () => now;
// A stream must be resumed well within the shortest grace. A longer pause never ends, so Node fails.
const startTimer = setTimeout;
globalThis.setTimeout = (then, ms) => (ms <= 500 ? startTimer(then, ms) : undefined);

function failIfAsked({ breaks, times_out }) {
  if (breaks) throw new TypeError("it broke", { cause: { code: "UND_ERR_SOCKET" } });
  if (times_out) throw new DOMException("it fell silent", "AbortError");
}

async function* events(attempt) {
  if (attempt.events) yield new TextEncoder().encode(attempt.events);
  // An error would discard what the reader has yet to take.
  await new Promise(setImmediate);
  failIfAsked(attempt);
}

async function outcome(attempts) {
  const query = attempts[0].after ? `?starting_after=${attempts[0].after}` : "";
  const fetch = async (url) => {
    const attempt = attempts.length > 1 ? attempts.shift() : attempts[0];
    if (url.searchParams.get("starting_after") !== (attempt.after ?? null)) process.exit(1);
    now += 1000 * (attempt.seconds ?? 0);
    if ("events" in attempt) {
      return new Response(events(attempt), { headers: { "content-type": "text/event-stream" } });
    }
    failIfAsked(attempt);
    return new Response(String(attempt.status), { status: attempt.status });
  };
  const answer = resumingFetch(["http://one", "http://two"], { fetch })(`http://one/${query}`);
  return answer.then((it) => it.text()).catch(() => "failed");
}

const outcomes = [];
for (const attempts of JSON.parse(process.argv[3])) outcomes.push(await outcome(attempts));
console.log(JSON.stringify(outcomes));
