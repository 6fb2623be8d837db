// @ts-check
// As queued_cancellations.py, for the JavaScript transport.

import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const [LOST, HEALTHY] = ["/v1/completions", "/v1/chat/completions"];
// The lost cell's cancellation fails for long enough to join the queue, and then gets no answer.
/** @type {Record<string, number>} */
const refusals = { [LOST]: 100, [HEALTHY]: 6 };
const reached = new Set();

// A pause passes at once. The longer wait for a silent gateway never ends.
const node = /** @type {any} */ (globalThis);
node.setTimeout = (/** @type {() => void} */ then, /** @type {number} */ ms) =>
  void (ms < 10_000 && node.setImmediate(then));

/** @type {typeof globalThis.fetch} */
async function fetch(url, init) {
  const { pathname } = new URL(String(url));
  if (init?.method === "POST") {
    return new Response("id: 1\n\n", { headers: { "content-type": "text/event-stream" } });
  }
  if (refusals[pathname]-- > 0) return new Response("", { status: 503 });
  reached.add(pathname);
  if (pathname === LOST) await new Promise(() => {});
  return new Response(null, { status: 204 });
}

const resuming = resumingFetch(["http://one", "http://two"], { fetch });

/** @param {string} path */
async function isReachedAfterClosing(path) {
  const { body } = await resuming(`http://one${path}`, { method: "POST", body: '{"stream":true}' });
  await body?.cancel();
  await new Promise((resolve) => node.process.once("beforeExit", () => node.setImmediate(resolve)));
  return reached.has(path);
}

if (!(await isReachedAfterClosing(LOST))) throw new Error("the queue never got stuck");
console.log(JSON.stringify(await isReachedAfterClosing(HEALTHY)));
