// A `fetch` for the openai SDK that carries a request on through another gateway when one fails.
//
//     const gateways = ["https://gateway-1:8080", "https://gateway-2:8080"];
//     const client = new OpenAI({ baseURL: `${gateways[0]}/v1`, apiKey, fetch: resumingFetch(gateways) });
//
// Each request gets an Idempotency-Key, so repeating it finds the same reply. A broken stream is
// asked for again after its last whole event, and the caller sees every event exactly once.
//
// A stream is read as fast as it comes, and kept until the caller takes it. Otherwise a slow caller
// would reach a break only after the events before it, when the anchors might have ended the stream.

// A gateway sends a keep-alive every 3 s, so one that is silent for this long is paused or cut off.
const SILENCE_MS = 10_000;
const PAUSE_MS = 100;
const RETRIED_STATUSES = [502, 503, 504];
// A gateway that cannot serve a request says so within this time.
const REFUSAL_MS = 5000;
// The codes of a connection that was made, and then broke.
const BREAKS = ["UND_ERR_SOCKET", "ECONNRESET", "EPIPE", "CUT_SHORT"];
// The codes of an attempt that sent nothing.
const UNSENT = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];
// Only these end a stream. The end of the body does not, since a proxy may end it for a dead gateway.
const LAST_EVENT =
  /(^|\n)(data: \[DONE\]|data: \{"error"|event: (response\.(completed|incomplete|failed)|error)\n)/;
// Node.js 18, which Debian 12 has, lacks the global.
const crypto = globalThis.crypto ?? (await import("node:crypto"));

const isEvents = (response) =>
  response.headers.get("content-type")?.startsWith("text/event-stream");

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const isBreak = (error) => BREAKS.includes(error.cause?.code);

const isUnsent = ({ cause }) => UNSENT.includes(cause?.code) || cause?.syscall === "connect";

/** It gives up after failing for `giveUpMs`, which should be less than the anchors' --grace. */
export function resumingFetch(gateways, { giveUpMs = 25_000, fetch = globalThis.fetch } = {}) {
  const shared = { gateways: [...gateways], giveUpMs, fetch, reading: new Set() };
  return async (url, init = {}) => {
    const call = new Call(shared, new URL(url), init);
    const response = await call.send();
    if (!isEvents(response)) return call.answer(response);
    return new Response(readAhead(call, response), response);
  };
}

/** The body for the caller. The size of the reply bounds what is kept for it. */
function readAhead(call, response) {
  const events = call.events(response);
  const { reading } = call.shared;
  reading.add(call);
  let lastTurn = Date.now();
  // Each step holds the next. In a stream's own queue, an error would discard the events before it.
  const read = async () => {
    const step = await events.next().catch((error) => ({ done: true, error }));
    lastTurn = Date.now();
    if (step.done) reading.delete(call);
    return step.done ? step : { ...step, next: read() };
  };
  let next = read();
  const pull = async (output) => {
    // A caller that kept the event loop busy would hide a break, and make attempts time out.
    if (Date.now() - lastTurn > PAUSE_MS) {
      await yieldToReaders(reading);
      lastTurn = Date.now();
    }
    while (call.isResuming()) {
      await sleep(PAUSE_MS);
      lastTurn = Date.now();
    }
    const step = await next;
    call.init.signal?.throwIfAborted();
    next = step.next;
    if (step.error) throw step.error;
    if (step.done) output.close();
    else output.enqueue(new TextEncoder().encode(step.value));
  };
  return new ReadableStream({ pull, cancel: () => call.cancelled.abort() }, { highWaterMark: 0 });
}

/** Lets every stream be read, and waits for those that then turn out to be broken. */
async function yieldToReaders(reading) {
  await sleep(0);
  for (const call of [...reading].filter((call) => call.isResuming())) {
    while (call.isResuming()) await sleep(PAUSE_MS);
  }
}

class Call {
  cancelled = new AbortController();
  deadline;
  // Events since the last one with an id. A repeat sends those again.
  unnumbered = 0;
  hasSteppedBack = false;
  hasEnded = false;
  // Whether an attempt that failed may yet have been carried out.
  mayHaveActed = false;

  constructor(shared, url, init) {
    Object.assign(this, { shared, url, init, headers: new Headers(init.headers) });
    if (init.method?.toUpperCase() === "POST" && !this.headers.has("idempotency-key")) {
      this.headers.set("idempotency-key", crypto.randomUUID());
    }
    const body = typeof init.body === "string" ? JSON.parse(init.body) : {};
    this.isStreamed = body.stream || url.searchParams.get("stream") === "true";
    // A proxy that compresses may hold events and keep-alives back.
    if (this.isStreamed) this.headers.set("accept-encoding", "identity");
  }

  isResuming() {
    return this.deadline && this.shared.reading.has(this);
  }

  async send() {
    for (;;) {
      try {
        [this.gateway, this.attempt] = [this.shared.gateways[0], new AbortController()];
        this.began = Date.now();
        const url = new URL(this.url.pathname + this.url.search, this.gateway);
        this.signals = [this.attempt.signal, this.cancelled.signal, this.init.signal].filter(
          Boolean,
        );
        const init = { ...this.init, headers: this.headers, signal: AbortSignal.any(this.signals) };
        const response = await this.unlessSilent(this.shared.fetch.call(undefined, url, init));
        if (isEvents(response)) return response;
        const body = await response.arrayBuffer();
        const { status } = response;
        if (!RETRIED_STATUSES.includes(status) || !(await this.mayRetry(status === 502))) {
          return new Response(body.byteLength ? body : null, response);
        }
        this.mayHaveActed = true;
      } catch (error) {
        this.mayHaveActed ||= !isUnsent(error);
        if (!(await this.mayRetry(isBreak(error)))) throw error;
      }
    }
  }

  /** A deletion finds nothing if an earlier attempt carried it out, and that is a success. */
  async answer(response) {
    const isDeletion = this.init.method?.toUpperCase() === "DELETE";
    if (!(isDeletion && this.mayHaveActed && response.status === 404)) return response;
    if (!(await response.clone().text()).includes('"response_not_found"')) return response;
    const id = this.url.pathname.split("/").at(-1);
    return Response.json({ id, object: "response", deleted: true });
  }

  async *events(response) {
    while (isEvents(response)) {
      try {
        return yield* this.newEvents(
          response.body.pipeThrough(new TextDecoderStream()).getReader(),
        );
      } catch (error) {
        if (this.hasEnded) return;
        if (!(await this.mayRetry(isBreak(error)))) throw error;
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
      if (partial.endsWith(": ping\n")) this.deadline = undefined;
      for (const event of events) {
        this.hasEnded ||= LAST_EVENT.test(event);
        if (toSkip-- > 0 && !this.isEarlyEnd(event)) continue;
        const id = event.match(/(?:^|\n)id: (\d+)/)?.[1];
        if (id) this.headers.set("last-event-id", id);
        [this.deadline, this.unnumbered] = [undefined, id ? 0 : this.unnumbered + 1];
        yield `${event}\n\n`;
      }
    }
    if (this.hasEnded) return;
    throw new Error("the stream was cut short", { cause: { code: "CUT_SHORT" } });
  }

  /** A stream that starts after its last event is empty. Asking for one event more shows that. */
  stepBack() {
    const after = Number(this.url.searchParams.get("starting_after"));
    if (!(after > 0) || this.unnumbered > 0) return;
    this.url.searchParams.set("starting_after", after - 1);
    [this.unnumbered, this.hasSteppedBack] = [1, true];
  }

  /** A repeat may end before the point that the caller had reached, and the caller must hear. */
  isEarlyEnd(event) {
    const isExpected = this.hasSteppedBack && event.includes("event: response.");
    return LAST_EVENT.test(event) && !isExpected;
  }

  unlessSilent(promise) {
    const timer = this.isStreamed && setTimeout(() => this.attempt.abort(), SILENCE_MS);
    return promise.finally(() => clearTimeout(timer));
  }

  /** Notes a failure. The gateway goes to the back of the list, for later requests too. */
  async mayRetry(isBroken) {
    if (this.init.signal?.aborted || this.cancelled.signal.aborted) return false;
    this.shared.gateways.sort((a, b) => (a === this.gateway) - (b === this.gateway));
    // A connection that lasted before it broke was being served, so this failure is a new one.
    const { giveUpMs } = this.shared;
    const hasLasted = Date.now() - this.began > Math.min(REFUSAL_MS, giveUpMs / 2);
    if (!this.deadline || (isBroken && hasLasted)) this.deadline = Date.now() + giveUpMs;
    await sleep(PAUSE_MS);
    return Date.now() < this.deadline;
  }
}
