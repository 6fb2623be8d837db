// The gateway's API, as the chat page uses it. See docs/api.md.

import { sleep, uploadMs } from "../dom.js";

const COMPLETIONS = "v1/chat/completions";
/** The gateway pings every 3 s, and takes at most 4 s to open a stream. */
const SILENCE_MS = 10_000;
/** A resume sends this header of the first answer back, so that it can get no other reply. */
const REPLY_TAG = "X-Draftmesh-Reply";
/** How many of the chat's first messages the service has dropped, to make it fit. */
const DROPPED = "X-Draftmesh-Dropped-Messages";
const HEALTH_MS = 2000;
/** Every key must be erased in the end, so a turn takes only so many that the gateway offers. */
const MOST_OFFERS = 8;

/** The service will not serve this request, however often it is asked. */
export class Refusal extends Error {
  constructor(status, { code, param, message }, keyPrefix) {
    super(message);
    Object.assign(this, { status, code, param, keyPrefix });
  }
}

/** Stands for the comment that the gateway sends when it has had no token for 3 s. */
const PING = Symbol("ping");

const bearer = (credential) => ({ Authorization: `Bearer ${credential}` });

/**
 * `isRefused` only if the gateway says that the credential is wrong. A patron's credential has an
 * `eraser`, which can erase its streams and do nothing else.
 */
export async function check(credential) {
  const answer = await fetch("v1/models", { headers: bearer(credential) }).catch(() => null);
  return { isRefused: answer?.status === 401, eraser: answer?.headers.get("X-Draftmesh-Eraser") };
}

/** Without its query, a stopping gateway would take this for a load balancer's check. */
function askHealth() {
  const request = { cache: "no-store", signal: AbortSignal.timeout(HEALTH_MS) };
  return fetch("health?by=client", request).catch(() => null);
}

/** False only if the gateway says that no anchor is serving. */
async function isServing() {
  const answer = await askHealth();
  // A proxy may keep this path from patrons, so only the gateway's own 503 counts.
  const explained = answer?.status === 503 && (await answer.json().catch(() => null));
  return !explained?.error || explained.error.code === "gateway_stopping";
}

/** Whether a new connection might be served. The present one may be the last to a gateway that is stopping. */
async function mayReconnect() {
  const answer = await askHealth();
  return answer !== null && answer.status < 500;
}

/** Ends a stream and erases it. Returns the HTTP status, or 0 if there was no answer. */
export async function erase({ credential, key, isSuperseded = false }) {
  const headers = { ...bearer(credential), "Idempotency-Key": key };
  if (isSuperseded) headers["X-Draftmesh-Superseded"] = "1";
  const signal = AbortSignal.timeout(SILENCE_MS);
  const request = { method: "DELETE", headers, signal, keepalive: true };
  const answer = await fetch(COMPLETIONS, request).catch(() => null);
  return answer?.status ?? 0;
}

/**
 * Yields a reply's tokens after the first `seen`, each once, through any number of broken
 * connections. Throws a Refusal, or the signal's reason.
 *
 * `shown` and `shownReasoning` return the answer and the reasoning so far. `newKey` records and
 * returns a new Idempotency-Key. `isRepeat` says that `key` came from it, and has not yet yielded a
 * token, and `isUnused` that it has never been sent. `onTrouble` hears "busy", "offline", "repeating" or null.
 * `tag` names the reply that `key` has given, and `onTag` records it. `onRepeatedToken` hears of each
 * token with which a new stream catches up. `beforeAttempt` runs before each request, and may abort.
 * `onDropped` hears how many messages the model is not shown, and `onProgress` what share of the rest it
 * has read, until that ends with null. `conditions` returns more headers for each request.
 */
export async function* follow({ key, tag, seen, isRepeat, isUnused, ...options }) {
  const { shown, shownReasoning, newKey, onTrouble, signal } = options;
  let [resumeAfter, text, reasoning] = [isRepeat ? 0 : seen, "", ""];
  const onTag = (answered) => options.onTag?.((tag = answered));
  /** The body names its seed, so a new stream repeats the old one, and then goes on. */
  const startAgain = (offer) => {
    [key, tag, resumeAfter, text, reasoning] = [newKey(offer), null, 0, "", ""];
  };
  for (let failures = 0, offers = 0; ; failures++, isUnused = false) {
    options.beforeAttempt?.();
    signal.throwIfAborted();
    let waitMs = Math.min(200 * 2 ** failures, 3000);
    try {
      for await (const token of attempt({ ...options, key, tag, resumeAfter, onTag })) {
        if (token === PING) {
          // A long prefill is silent too, so before the first token the gateway is asked why.
          const isStalled = resumeAfter > 0 || !(await isServing());
          signal.throwIfAborted();
          onTrouble(isStalled ? "offline" : resumeAfter < seen ? "repeating" : null);
          continue;
        }
        options.onProgress?.(token.shareRead ?? null);
        if (token.shareRead !== undefined) {
          onTrouble(resumeAfter < seen ? "repeating" : null);
          continue;
        }
        onTrouble(token.id <= seen ? "repeating" : null);
        resumeAfter = token.id;
        if (token.id <= seen) {
          // Collect the repeated text, to compare it with what is shown. It differs if the operator
          // has changed the model or the system prompt.
          [text, reasoning] = [text + token.text, reasoning + token.reasoning];
          const agrees = (part, all = part) =>
            token.id < seen ? all.startsWith(part) : all === part;
          const isSame = agrees(text, shown()) && agrees(reasoning, shownReasoning?.());
          if (!isSame || token.finish) throw new Refusal(409, { code: "differs" });
          options.onRepeatedToken?.();
          continue;
        }
        [seen, failures, waitMs] = [token.id, 0, 200];
        yield token;
        if (token.finish) return;
      }
      signal.throwIfAborted();
      onTrouble("offline");
    } catch (error) {
      signal.throwIfAborted();
      if (hasLapsed(error, resumeAfter)) {
        startAgain();
      } else if (error.keyPrefix && offers++ < MOST_OFFERS) {
        startAgain({ prefix: error.keyPrefix, isLastUnused: isUnused });
        waitMs = 0;
      } else if (error.status === 429) {
        waitMs = Math.max(waitMs, 1000);
        onTrouble("busy");
      } else if (error.status < 500 && error.status !== 408) {
        throw error;
      } else {
        onTrouble("offline");
      }
    }
    await sleep(waitMs * (1 + Math.random() / 2));
    signal.throwIfAborted();
  }
}

/** The stream was given up while no one read it. In the second case its key is forgotten too. */
function hasLapsed(error, resumeAfter) {
  const isGone = ["stream_cancelled", "stream_erased"].includes(error.code);
  return isGone || (resumeAfter > 0 && error.param === "Last-Event-ID");
}

/** One connection's worth of tokens, pings and reports of progress. */
async function* attempt({ credential, body, key, tag, resumeAfter, ...options }) {
  const { conditions, onTag, onDropped, signal } = options;
  const connection = new AbortController();
  const hangUp = () => connection.abort();
  signal.addEventListener("abort", hangUp);
  const json = JSON.stringify(body);
  let watchdog = setTimeout(hangUp, SILENCE_MS + uploadMs(json));
  try {
    const headers = {
      ...bearer(credential),
      "Content-Type": "application/json",
      "Idempotency-Key": key,
      "Last-Event-ID": resumeAfter,
      ...(tag && { [REPLY_TAG]: tag }),
      // Ask for the operator's system prompt, which a request with an API key would otherwise not
      // get.
      "X-Draftmesh-Assistant": "1",
      // No later turn asks for less privacy, so a chat can begin while its level cannot be recorded.
      "X-Draftmesh-Repeats-Privacy": "1",
      "X-Draftmesh-Fails-Over": "1",
      "X-Draftmesh-Progress": "1",
      ...conditions?.(),
    };
    const request = {
      method: "POST",
      headers,
      body: json,
      signal: connection.signal,
    };
    const answer = await fetch(COMPLETIONS, request);
    if (!answer.ok) {
      const explained = await answer.json().catch(() => null);
      const keyPrefix = answer.headers.get("X-Draftmesh-Key-Prefix");
      throw new Refusal(answer.status, explained?.error ?? {}, keyPrefix);
    }
    signal.throwIfAborted();
    onTag(answer.headers.get(REPLY_TAG));
    onDropped?.(Number(answer.headers.get(DROPPED)));
    const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let unfinished = ""; ;) {
      const { value, done } = await reader.read();
      if (done) return;
      clearTimeout(watchdog);
      watchdog = setTimeout(hangUp, SILENCE_MS);
      const events = (unfinished + value).split("\n\n");
      unfinished = events.pop();
      for (const event of events) {
        signal.throwIfAborted();
        yield* tokensIn(event);
      }
      if (unfinished.endsWith(": ping\n")) yield PING;
      const [, read, all] = unfinished.match(/(?:^|\n): prefill (\d+)\/(\d+)\n$/) ?? [];
      if (all) yield { shareRead: read / all };
      // A load balancer can give the next attempt to a gateway that reaches the anchors.
      if (/(^|\n): cut off\n$/.test(unfinished) && (await mayReconnect())) return;
    }
  } finally {
    clearTimeout(watchdog);
    signal.removeEventListener("abort", hangUp);
    hangUp();
  }
}

function* tokensIn(event) {
  const lines = event.split("\n");
  const field = (name) => lines.find((line) => line.startsWith(name))?.slice(name.length);
  if (!field("data: {")) return;
  const { error, choices, sources } = JSON.parse(field("data: "));
  // Asking again would replay the same error, unless it came from anchors that contradict each other.
  if (error) throw new Refusal(error.code === "stream_contradicted" ? 502 : 422, error);
  const [{ delta, finish_reason: finish }] = choices;
  yield {
    id: Number(field("id: ")),
    text: delta.content ?? "",
    reasoning: delta.reasoning_content ?? "",
    finish,
    sources,
  };
}
