// A `fetch` for the openai SDK that carries a request on through another gateway when one fails.
//
//     const gateways = ["https://gateway-1:8080", "https://gateway-2:8080"];
//     const client = new OpenAI({ baseURL: `${gateways[0]}/v1`, apiKey, fetch: resumingFetch(gateways) });
//
// Each request gets an Idempotency-Key, so repeating it finds the same reply. A broken stream is
// asked for again after its last whole event, and the caller sees every event exactly once.
//
// Hanging up does not cancel a request that has such a key. So when the caller closes a stream early,
// or aborts a request, this cancels the reply with a request of its own.

// A gateway sends a keep-alive every 3 s, so one that is silent for this long is paused or cut off.
const SILENCE_MS = 10_000;
// A gateway says nothing while a body arrives, and allows this long for that. A small body needs less.
const UPLOAD_MS = 30_000;
const LEAST_BYTES_PER_MS = 2;
// With this header, a gateway that cannot reach the reply's anchors sends CUT_OFF as its keep-alive.
const FAILS_OVER = "x-draftmesh-fails-over";
const CUT_OFF = /(^|\n): cut off\n$/;
const HEALTH_MS = 2000;
// A stopping gateway waits for whoever else checks its health.
const NOT_A_BALANCER = "?by=client";
// Accepting this type gets keep-alives before an answer that is not streamed.
const KEEP_ALIVE_TYPE = "application/vnd.draftmesh.keep-alive";
const [NEWLINE, BRACE] = new TextEncoder().encode("\n{");
// The pause after each failure is twice the last. Twenty attempts then span at least half a minute.
const FIRST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 2000;
const ATTEMPTS = 20;
// So many cancellations can wait for the end of an outage.
const MOST_CANCELLATIONS = 10_000;
const RETRIED_STATUSES = [502, 503, 504];
// A service of several cells may refuse a request, and offer the start of a key that it would take.
const KEY_PREFIX = "x-draftmesh-key-prefix";
// A resume sends this header of the first answer back, so that it can get no other reply.
const REPLY_TAG = "x-draftmesh-reply";
// Only these end a stream. The end of the body does not, since a proxy may end it for a dead gateway.
const LAST_EVENT =
  /(^|\n)(data: \[DONE\]|data: \{"error"|event: (response\.(completed|incomplete|failed)|message_stop|error)\n)/;
const RESPONSE_ID = /(?:^|\n)event: response\.created\n.*?"id":"(resp_\w+)"/;
// Node.js 18, which Debian 12 has, lacks the global.
const crypto = globalThis.crypto ?? (await import("node:crypto"));

/** The gateway is alive, but cannot reach the anchors that have the reply. */
class Outage extends Error {}

/**
 * Options that keep the `fetch` of Node.js 26 and later to HTTP/1.1. By HTTP/2 an abort leaves the
 * connection open, so every attempt would go down one that has died. A caller's own `fetch` is left
 * alone, since it may have a dispatcher that this would displace.
 */
function onlyHttp1(fetch, { dispatcher = globalThis[Symbol.for("undici.globalDispatcher.2")] }) {
  const takesHttp2 = parseInt(globalThis.process?.versions?.undici) >= 8;
  if (!takesHttp2 || fetch !== globalThis.fetch || !dispatcher?.compose) return {};
  const interceptor = (dispatch) => (options, handler) =>
    dispatch({ ...options, allowH2: false }, handler);
  return { dispatcher: dispatcher.compose(interceptor) };
}

/** The path is set and not parsed, since one that begins with `//` would name another host. */
const onGateway = (gateway, pathname, search) =>
  Object.assign(new URL(gateway), { pathname, search });

const isEvents = (response) =>
  response.headers.get("content-type")?.startsWith("text/event-stream");

/** A pause in the background does not keep the program from exiting. */
const sleep = (ms, isInBackground) =>
  new Promise((resolve) => {
    const timer = setTimeout(resolve, ms);
    if (isInBackground) timer?.unref?.();
  });

/** The real status, headers and body, which follow the keep-alives in `bytes`. */
function afterKeepAlives(bytes) {
  const start = bytes.indexOf(BRACE);
  const end = start < 0 ? -1 : bytes.indexOf(NEWLINE, start);
  const head = end < 0 ? null : JSON.parse(new TextDecoder().decode(bytes.subarray(start, end)));
  const body = bytes.subarray(end + 1);
  if (body.length !== head?.length) throw new Error("the answer was cut short");
  return [head, body];
}

/** It gives up when so many `attempts` in a row have failed. */
export function resumingFetch(gateways, { attempts = ATTEMPTS, fetch = globalThis.fetch } = {}) {
  const shared = { gateways: [...gateways], attempts, fetch, undelivered: new Undelivered() };
  return async (url, init = {}) => {
    init.signal?.throwIfAborted();
    const call = new Call(shared, new URL(url), init);
    const close = () => call.close();
    const finish = () => init.signal?.removeEventListener("abort", close);
    init.signal?.addEventListener("abort", close);
    const response = await call.send().catch((error) => {
      finish();
      throw error;
    });
    if (!isEvents(response)) {
      finish();
      return response;
    }
    const events = call.events(response);
    const pull = async (output) => {
      const { done, value } = await events.next().catch((error) => {
        // No one else has this reply's key, so it would run to its end unread.
        close();
        finish();
        throw error;
      });
      init.signal?.throwIfAborted();
      if (!done) return output.enqueue(new TextEncoder().encode(value));
      finish();
      output.close();
    };
    const cancel = () => close().finally(finish);
    // With no queue, an error cannot discard events that the caller has yet to take.
    return new Response(new ReadableStream({ pull, cancel }, { highWaterMark: 0 }), response);
  };
}

/**
 * Cancellations that no gateway has answered. Each first makes its attempts by itself, so that those of a
 * lost cell do not delay it. They are then sent in turn, for as long as the program runs.
 */
class Undelivered {
  waiting = [];
  isSending = false;

  async add(cancellation) {
    cancellation.isInBackground = true;
    while (cancellation.failures < cancellation.shared.attempts) {
      if (await cancellation.isAnswered()) return;
      await cancellation.pause();
    }
    this.waiting.unshift(cancellation);
    this.waiting.splice(MOST_CANCELLATIONS);
    if (this.isSending) return;
    this.isSending = true;
    for (let next; (next = this.waiting.shift());) {
      if (await next.isAnswered()) continue;
      this.waiting.push(next);
      await next.pause();
    }
    this.isSending = false;
  }
}

class Call {
  closed = new AbortController();
  // The failures since a gateway last served it.
  failures = 0;
  // How many of those came before the latest news of an outage, and so do not count.
  excused = 0;
  // Whether the last attempt was abandoned, so that its body may still be taking up the link.
  sharesLink = false;
  // Events since the last one with an id. A repeat sends those again.
  unnumbered = 0;
  hasSteppedBack = false;
  hasBegun = false;
  hasEnded = false;
  isInBackground = false;

  constructor(shared, url, init) {
    Object.assign(this, { shared, url, init, headers: new Headers(init.headers) });
    this.attempts = shared.attempts;
    // A caller that brings its own key may mean to come back for the reply.
    this.ownsKey = init.method?.toUpperCase() === "POST" && !this.headers.has("idempotency-key");
    if (this.ownsKey) this.headers.set("idempotency-key", crypto.randomUUID());
    this.fields = typeof init.body === "string" ? JSON.parse(init.body) : {};
    this.isStreamed = this.fields.stream || url.searchParams.get("stream") === "true";
    if (!this.isStreamed) this.headers.set("accept", `${KEEP_ALIVE_TYPE}, */*`);
    // A proxy that compresses may hold events and keep-alives back.
    this.headers.set("accept-encoding", "identity");
    this.headers.set(FAILS_OVER, "1");
  }

  async send() {
    for (;;) {
      try {
        [this.gateway, this.attempt] = [this.shared.gateways[0], new AbortController()];
        const url = onGateway(this.gateway, this.url.pathname, this.url.search);
        this.signals = [this.init.signal, this.attempt.signal, this.closed.signal].filter(Boolean);
        const init = { ...this.init, headers: this.headers, signal: AbortSignal.any(this.signals) };
        const response = await this.unlessSilent(this.fetch(url, init), this.uploadMs());
        if (isEvents(response)) return response;
        const whole = await this.readWhole(response);
        if (!this.wantsRepeat(whole) || !(await this.mayRetry())) return whole;
      } catch (error) {
        if (!(await this.mayRetry(error))) throw this.lastError(error);
      }
    }
  }

  /** Whether to ask again after `response`. It takes a key that is offered, if no one could tell. */
  wantsRepeat(response) {
    const prefix = this.ownsKey && !this.hasBegun && response.headers.get(KEY_PREFIX);
    // An attempt that went unanswered may have started a reply under the old key.
    if (prefix && this.failures > 0 && response.status === 503 && this.isOwnReply()) {
      this.shared.undelivered.add(this.withSameKey("DELETE", this.url));
    }
    if (prefix) this.headers.set("idempotency-key", prefix + crypto.randomUUID());
    else if (response.status === 503 && this.excused) throw new Outage();
    else if (response.status === 408) return this.sharesLink;
    return Boolean(prefix) || RETRIED_STATUSES.includes(response.status);
  }

  /** Waits for all of an answer that is not a stream, and leaves out any keep-alives. */
  async readWhole(response) {
    const [chunks, reader] = [[], response.body?.getReader()];
    const isKeptAlive = response.headers.get("content-type") === KEEP_ALIVE_TYPE;
    let tail = "";
    for (let chunk; reader && !(chunk = await this.unlessSilent(reader.read())).done;) {
      chunks.push(chunk.value);
      tail = tail.slice(-16) + new TextDecoder().decode(chunk.value.subarray(-16));
      if (isKeptAlive) await this.leaveIfCutOff(tail);
    }
    const bytes = new Uint8Array(await new Blob(chunks).arrayBuffer());
    const [head, body] = isKeptAlive ? afterKeepAlives(bytes) : [response, bytes];
    return new Response(body.length ? body : null, head);
  }

  /**
   * Throws if `text` ends in news that the gateway is cut off, and another can be reached. In a general
   * outage it stays, since a load balancer may then take no new connection. One address may lead to many.
   */
  async leaveIfCutOff(text) {
    if (!CUT_OFF.test(text)) return;
    const others = this.shared.gateways.filter((gateway) => gateway !== this.gateway);
    const path = this.url.pathname.replace(/(.*)\/v1\/.*/, "$1/health");
    for (const gateway of others.length ? others : [this.gateway]) {
      const signal = AbortSignal.timeout(HEALTH_MS);
      const init = { ...this.init, method: "GET", headers: {}, body: undefined, signal };
      const url = onGateway(gateway, path, NOT_A_BALANCER);
      const answer = await this.fetch(url, init).catch(() => null);
      answer?.arrayBuffer().catch(() => {});
      if (answer && !RETRIED_STATUSES.includes(answer.status)) throw new Outage();
    }
  }

  fetch(url, init) {
    const { fetch } = this.shared;
    return fetch(url, { ...init, ...onlyHttp1(fetch, init) });
  }

  /** Stops, and cancels the reply. It waits for one attempt on each gateway, and makes any more in the background. */
  async close() {
    if (this.closed.signal.aborted) return;
    this.closed.abort(this.init.signal?.reason);
    if (this.hasEnded || !this.isOwnReply() || this.fields.background) return;
    // A response that the caller could fetch keeps its text so far. Any other reply is erased.
    const [url, isKept] = [new URL(this.url), this.responseId && this.fields.store !== false];
    if (isKept) url.pathname += `/${this.responseId}/cancel`;
    const cancellation = this.withSameKey(isKept ? "POST" : "DELETE", url);
    if (!(await cancellation.isAnswered())) this.shared.undelivered.add(cancellation);
  }

  isOwnReply() {
    return this.ownsKey && /\/(completions|responses|messages)$/.test(this.url.pathname);
  }

  withSameKey(method, url) {
    const headers = [...this.headers].filter(([name]) => !name.startsWith("content-"));
    const init = { ...this.init, method, headers, body: undefined, signal: undefined };
    return new Call(this.shared, url, init);
  }

  /** Makes one attempt on each gateway, however many it has made before. */
  isAnswered() {
    this.attempts = this.failures - this.excused + this.shared.gateways.length;
    return this.send().then(
      ({ status }) => !RETRIED_STATUSES.includes(status),
      () => false,
    );
  }

  async *events(response) {
    this.hasBegun = true;
    const tag = response.headers.get(REPLY_TAG);
    if (tag) this.headers.set(REPLY_TAG, tag);
    while (isEvents(response)) {
      try {
        return yield* this.newEvents(
          response.body.pipeThrough(new TextDecoderStream()).getReader(),
        );
      } catch (error) {
        if (this.hasEnded) return;
        if (!(await this.mayRetry(error))) throw this.lastError(error);
      }
      this.stepBack();
      response = await this.send();
    }
    throw new Error(`the stream cannot be resumed: ${response.status} ${await response.text()}`);
  }

  /** The whole events that the caller has not had. */
  async *newEvents(reader) {
    let [partial, toSkip] = ["", this.unnumbered];
    for (let chunk; !(chunk = await this.unlessSilent(reader.read())).done;) {
      const events = (partial + chunk.value).split("\n\n");
      partial = events.pop();
      if (partial.endsWith(": ping\n")) this.failures = this.excused = 0;
      for (const event of events) {
        this.hasEnded ||= LAST_EVENT.test(event);
        if (toSkip-- > 0 && !this.isEarlyEnd(event)) continue;
        const id = event.match(/(?:^|\n)id: (\d+)/)?.[1];
        if (id) this.headers.set("last-event-id", id);
        this.responseId ??= event.match(RESPONSE_ID)?.[1];
        [this.failures, this.excused, this.unnumbered] = [0, 0, id ? 0 : this.unnumbered + 1];
        yield `${event}\n\n`;
      }
      await this.leaveIfCutOff(partial);
    }
    if (this.hasEnded) return;
    throw new Error("the stream was cut short");
  }

  /** A stream that starts after its last event is empty. Asking for one event more shows that. */
  stepBack() {
    if (this.unnumbered > 0) return;
    const after = Number(this.url.searchParams.get("starting_after"));
    const seen =
      this.url.pathname.endsWith("/messages") && Number(this.headers.get("last-event-id"));
    if (after > 0) this.url.searchParams.set("starting_after", after - 1);
    else if (seen > 1) this.headers.set("last-event-id", seen - 1);
    else return;
    [this.unnumbered, this.hasSteppedBack] = [1, true];
  }

  /** A repeat may end before the point that the caller had reached, and the caller must hear. */
  isEarlyEnd(event) {
    const isExpected = this.hasSteppedBack && /event: (response\.|message_stop)/.test(event);
    return LAST_EVENT.test(event) && !isExpected;
  }

  /** A slow upload looks like silence, so it gets more time whenever every gateway has failed. */
  uploadMs() {
    const rounds = Math.floor((this.failures - this.excused) / this.shared.gateways.length);
    if (!rounds) return 0;
    return Math.min(
      UPLOAD_MS,
      (rounds * new Blob([this.init.body ?? ""]).size) / LEAST_BYTES_PER_MS,
    );
  }

  unlessSilent(promise, extraMs = 0) {
    const timer = setTimeout(() => this.attempt.abort(), SILENCE_MS + extraMs);
    return promise.finally(() => clearTimeout(timer));
  }

  /** The SDKs end a stream in silence at an AbortError, so only the caller's own abort may give one. */
  lastError(cause) {
    if (this.closed.signal.aborted || cause?.name !== "AbortError") return cause;
    return new Error("the request timed out, since no gateway answered", { cause });
  }

  /** Notes a failure. The gateway goes to the back of the list, for later requests too. */
  async mayRetry(error) {
    if (this.closed.signal.aborted) return false;
    this.attempt.abort();
    this.shared.gateways.sort((a, b) => (a === this.gateway) - (b === this.gateway));
    this.failures++;
    this.sharesLink = Boolean(error);
    if (error instanceof Outage) this.excused = this.failures;
    if (this.failures - this.excused >= this.attempts) return false;
    await this.pause();
    return true;
  }

  pause() {
    return sleep(
      Math.min(FIRST_PAUSE_MS * 2 ** (this.failures - 1), LONGEST_PAUSE_MS),
      this.isInBackground,
    );
  }
}
