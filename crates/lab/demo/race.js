// One question and one seed, sent to both clusters at once, and timed here as the tokens arrive.

import { tokensOf } from "./api.js";
import { byId, element, setText } from "./dom.js";

export const REPLY_TOKENS = 120;

/** One cluster's side of the race. */
class Lane {
  tokens = [];

  constructor(name) {
    this.name = name;
    this.sent = performance.now();
    this.part(".reply").replaceChildren();
    this.draw();
  }

  part(selector) {
    return byId(this.name).querySelector(selector);
  }

  /** Time per output token, as the benchmark defines it. */
  get tpotMs() {
    return this.tokens.length > 1
      ? (this.tokens.at(-1).at - this.tokens[0].at) / (this.tokens.length - 1)
      : null;
  }

  draftedBy(source) {
    return this.tokens.filter((token) => token.drafted_by === source).length;
  }

  async run(request, signal, onToken) {
    for await (const token of tokensOf(this.name, request, signal)) {
      signal.throwIfAborted();
      this.add(token);
      onToken?.(token, this.tokens.length);
    }
  }

  add(token) {
    const previous = this.tokens.at(-1);
    if (previous && previous.anchor !== token.anchor) {
      this.handover = {
        to: token.anchor,
        afterTokens: this.tokens.length,
        pauseMs: Math.round(token.at - previous.at),
      };
      const note = element("span");
      note.dataset.note = `anchor-${token.anchor} took over in ${this.handover.pauseMs} ms`;
      this.part(".reply").append(note);
    }
    this.tokens.push(token);
    // A token begins with its space, which is left plain at the start of a coloured run.
    const space = previous?.drafted_by === token.drafted_by ? "" : token.text.match(/^\s*/)[0];
    this.part(".reply").append(
      space,
      element("span", token.drafted_by, token.text.slice(space.length)),
    );
    this.frame ??= requestAnimationFrame(() => this.draw());
  }

  draw() {
    cancelAnimationFrame(this.frame);
    this.frame = null;
    const { tokens, sent } = this;
    setText(this.part(".speed b"), this.tpotMs?.toFixed(1) ?? "–");
    const seconds = tokens.length && ((tokens.at(-1).at - sent) / 1000).toFixed(2);
    setText(this.part(".total"), tokens.length ? `${tokens.length} tokens in ${seconds} s` : "");
    this.part(".track div").style.width = `${(100 * tokens.length) / REPLY_TOKENS}%`;
    this.part(".reply").scrollTop = this.part(".reply").scrollHeight;
    if (this.name !== "mesh") return;
    for (const source of ["peer", "anchor"])
      setText(byId(`by-${source}`), `${this.draftedBy(source)}`);
  }
}

export function showVerdict(tone, text) {
  byId("verdict").className = tone;
  setText(byId("verdict"), text);
}

/** Says how the mesh's speed compares with the baseline's, whichever was faster. */
export function comparison({ mesh, baseline }) {
  const speedup = baseline.tpotMs / mesh.tpotMs;
  const slowerPercent = Math.round(100 * (1 / speedup - 1));
  return slowerPercent > 0 ? `${slowerPercent}% slower` : `${speedup.toFixed(2)}× as fast`;
}

/** A visitor who has come to see peers is told why they drafted little. */
function whoDrafted(mesh, isLoaded) {
  if (mesh.draftedBy("anchor") <= mesh.draftedBy("peer")) return "";
  return ` The anchor had time to draft for itself.${isLoaded ? "" : " Try it under load."}`;
}

/** Resolves when both replies have ended. `onToken` hears of the mesh's tokens. */
export async function race({ signal, isLoaded }, onToken) {
  const request = {
    model: "default",
    messages: [{ role: "user", content: byId("question").value }],
    seed: Number(byId("seed").value),
    temperature: 0.7,
    max_tokens: REPLY_TOKENS,
    ignore_eos: true,
    stream: true,
    return_token_ids: true,
    return_token_origins: true,
  };
  showVerdict("", "Both are writing…");
  const [mesh, baseline] = [new Lane("mesh"), new Lane("baseline")];
  await Promise.all([mesh.run(request, signal, onToken), baseline.run(request, signal)]);
  for (const lane of [mesh, baseline]) lane.draw();

  const ids = (lane) => lane.tokens.map((token) => token.id).join();
  const result = { mesh, baseline, identical: ids(mesh) === ids(baseline) };
  if (result.identical) {
    showVerdict(
      "good",
      `✓ All ${mesh.tokens.length} tokens are identical, and the mesh was ${comparison(result)}.${whoDrafted(mesh, isLoaded)}`,
    );
  } else {
    showVerdict("bad", "The two texts differ. That must never happen: please report it as a bug.");
  }
  return result;
}
