// The conversation that this tab remembers. The terminal is shared, so it is kept only in
// sessionStorage.

import { sleep } from "../dom.js";
import { erase } from "./service.js";
import { settings } from "./settings.js";

const CHAT = "draftmesh.chat";
const UNERASED = "draftmesh.unerased";

const random = (words) => crypto.getRandomValues(new Uint32Array(words));
const secret = () => Array.from(random(4), (word) => word.toString(16).padStart(8, "0")).join("");

// Where storage is forbidden or full, the page still works until it is reloaded.
function recall(name) {
  try {
    return JSON.parse(sessionStorage.getItem(name));
  } catch {
    return null;
  }
}

function store(name, value) {
  try {
    if (value === null) sessionStorage.removeItem(name);
    else sessionStorage.setItem(name, JSON.stringify(value));
  } catch {}
}

/** One chat: its own credential, and its turns. */
export class Conversation {
  credential = `patron-${secret()}`;
  private = false;
  turns = [];
  /** A turn that has since been dropped was not private. */
  wasShared = false;
  /** When it is to be erased, unless the patron does something first. */
  expires = null;

  /** A browser can reopen a closed tab hours later, with its storage. */
  static restore() {
    const chat = Object.assign(new Conversation(), recall(CHAT));
    if (Date.now() < (chat.expires ?? Infinity)) return chat;
    chat.end();
    return new Conversation();
  }

  get hasKey() {
    return !this.credential.startsWith("patron-");
  }

  save() {
    store(CHAT, this);
  }

  /** The turn whose reply has not ended, if there is one. */
  get unfinished() {
    return this.turns.find((turn) => !turn.end);
  }

  ask(question, privacy) {
    const [seed] = random(1);
    const turn = {
      question,
      privacy,
      seed,
      sampling: { ...settings.sampling, temperature: settings.sampling.temperature ?? 0.7 },
      keys: [],
      reasoning: "",
      reply: "",
      seen: 0,
      end: null,
    };
    // Later turns repeat this one, so they must be as private as it was.
    this.private ||= privacy === "private";
    this.turns.push(turn);
    this.newKey(turn);
    return turn;
  }

  /** Forgets the last turn, here and on the servers. */
  dropLastTurn() {
    const turn = this.turns.pop();
    this.wasShared ||= turn.privacy !== "private" && turn.end !== null;
    this.save();
    eraser.add(this.credential, turn.keys);
    eraser.drain();
  }

  /** Forgets a turn and all that followed it. */
  dropFrom(turn) {
    while (this.turns.includes(turn)) this.dropLastTurn();
  }

  /** Whether peers may have read any of it. */
  get mayHaveBeenRead() {
    return this.wasShared || this.turns.some((turn) => turn.privacy !== "private");
  }

  /** Saved before it is used, so that no stream can exist that this chat could not erase. */
  newKey(turn) {
    turn.keys.push(secret());
    // Until the new stream has been compared with what is shown, a reload must not skip its start.
    turn.isRepeat = turn.seen > 0;
    this.save();
    return turn.keys.at(-1);
  }

  /** The same every time for one turn, as a resume needs. */
  request(turn) {
    const earlier = this.turns.slice(0, this.turns.indexOf(turn)).filter(({ reply }) => reply);
    const messages = earlier.flatMap(({ question, reply }) => [
      { role: "user", content: question },
      { role: "assistant", content: reply },
    ]);
    messages.push({ role: "user", content: turn.question });
    const { sampling, seed, privacy } = turn;
    return { model: "default", messages, stream: true, ...sampling, seed, privacy };
  }

  /** Forgets the chat here at once, and queues its erasure from the servers. */
  end() {
    eraser.add(
      this.credential,
      this.turns.flatMap((turn) => turn.keys),
    );
    store(CHAT, null);
  }
}

/** Streams that the servers have yet to erase. The list holds no text, and outlives a reload. */
export const eraser = {
  waiting: recall(UNERASED) ?? [],
  round: null,

  add(credential, keys) {
    this.keep([...this.waiting, ...keys.map((key) => ({ credential, key }))]);
  },

  keep(waiting) {
    this.waiting = waiting;
    store(UNERASED, waiting.length ? waiting : null);
  },

  /** Resolves once none is waiting: to false if the gateway no longer took the credential. */
  drain() {
    this.round ??= this.persist().finally(() => (this.round = null));
    return this.round;
  },

  async persist() {
    let allErased = true;
    const attempt = async (stream) => {
      const status = await erase(stream.credential, stream.key);
      if (status !== 204 && status !== 401) return sleep(1000);
      allErased &&= status === 204;
      this.keep(this.waiting.filter((other) => other !== stream));
    };
    while (this.waiting.length) await Promise.all(this.waiting.map(attempt));
    return allErased;
  },
};
