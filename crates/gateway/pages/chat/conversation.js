// The conversation that this tab remembers. The terminal is shared, so it is kept only in
// sessionStorage.

import { privateChats, visit, withdrawnTurns } from "./decisions.js";
import { eraser } from "./eraser.js";
import { firstSeen, firstToSend, messagesOf, withFilesFor } from "./history.js";
import { settings } from "./settings.js";
import { inThisTab } from "./storage.js";
import { streams } from "./streams.js";

const saved = inThisTab("draftmesh.chat");

const random = (words) => crypto.getRandomValues(new Uint32Array(words));
const secret = () => Array.from(random(4), (word) => word.toString(16).padStart(8, "0")).join("");
const isShared = (turn) => turn.privacy !== "private";

/** One chat: its own credential, its turns, and what has been typed and not sent. */
export class Conversation {
  /** Its copies in duplicated tabs have the same id, as do the copies of each turn. */
  id = secret();
  credential = `patron-${secret()}`;
  /** Lets another tab erase its streams. A chat under an API key has none. */
  eraser = undefined;
  private = false;
  turns = [];
  /** The turns that the last one replaces. They are kept until its reply begins. */
  replaced = [];
  /** The next question, as far as it has been typed. */
  draft = "";
  /** The `name` and `text` of the file that goes with that question. */
  file = null;
  /** While an earlier question is in the box instead: its turn's `index`, and its new `text` and `file`. */
  edit = null;
  /** The language that the patron has picked, if they have. */
  language = null;
  /** The version of the terms of use that the patron has agreed to, if any. */
  agreedTerms = null;
  /** A turn that has since been dropped was not private. */
  wasShared = false;
  /** Text that was typed and then deleted is still in the undo history. */
  wasTypedIn = false;
  /** Some of it may be on the clipboard. */
  wasCopied = false;
  /** The visit in which it was first saved. */
  visit = null;
  /** When it is to be erased, unless the patron does something first. */
  expires = null;

  /** A browser can reopen a closed tab hours later, with its storage. */
  static restore() {
    const chat = Object.assign(new Conversation(), saved.read());
    if (Date.now() < (chat.deadline ?? Infinity)) return chat;
    chat.end();
    return new Conversation();
  }

  get hasKey() {
    return !this.credential.startsWith("patron-");
  }

  get isEmpty() {
    const hasChosen = this.language || this.agreedTerms || this.file;
    return !(this.turns.length || this.wasTypedIn || this.hasKey || this.wasCopied || hasChosen);
  }

  /** Whether the service has accepted one of its questions. New terms of use are for later chats. */
  get hasBegun() {
    return [...this.turns, ...this.replaced].some((turn) => "firstSeen" in turn);
  }

  /** The time from which it must not be shown, or null while there is nothing to erase. */
  get deadline() {
    if (this.visit && this.visit !== visit.read()) return 0;
    return this.isEmpty ? null : this.expires;
  }

  save() {
    if (this.isEmpty && !this.private) return saved.write(null);
    this.joinVisit();
    if (this.private && !privateChats.has(this.id)) privateChats.add(this.id);
    this.renewLease();
    saved.write(this);
  }

  joinVisit() {
    if (!this.visit && !visit.read()) visit.write(secret());
    this.visit ??= visit.read();
  }

  /** Keeps an idle copy from erasing the stream that this one reads, until this one is idle too. */
  renewLease() {
    const turn = this.turns.at(-1);
    // Whole seconds, so that the other tabs are not woken for every token.
    const lease = { visit: this.visit, until: this.expires - (this.expires % 1000) };
    if (turn) streams.setLease(turn.keys.at(-1), turn.end ? undefined : lease);
  }

  /** The text in the box. */
  get typed() {
    return this.edit?.text ?? this.draft;
  }

  set typed(text) {
    if (this.edit) this.edit.text = text;
    else this.draft = text;
  }

  /** The file that goes with the text in the box. */
  get attached() {
    return (this.edit ?? this).file;
  }

  set attached(file) {
    (this.edit ?? this).file = file;
  }

  /** The turn whose question is back in the box, if any is. */
  get edited() {
    return this.turns[this.edit?.index];
  }

  /** The turn whose reply has not ended, if there is one. */
  get unfinished() {
    return this.turns.find((turn) => !turn.end);
  }

  /**
   * Adds a turn in place of those from `index` on. `origin` is where its question came from:
   * "draft", "edit" or "button". A turn that `continues` the reply before it is not searched for in the
   * library's documents.
   */
  ask({ question, file, origin, continues, index = this.turns.length }, privacy) {
    const [seed] = random(1);
    const wasTrusted = this.turns.some((turn) => turn.privacy === "trusted");
    const turn = {
      id: secret(),
      question,
      file,
      origin,
      continues,
      sources: continues ? this.turns[index - 1].sources : undefined,
      privacy: privacy === "open" && wasTrusted ? "trusted" : privacy,
      seed,
      sampling: { ...settings.sampling, temperature: settings.sampling.temperature ?? 0.7 },
      truncation: "auto",
      keys: [],
      reasoning: "",
      reply: "",
      seen: 0,
      end: null,
    };
    // Later turns repeat this one, so they must be as private as it was.
    this.private ||= privacy === "private";
    this.replaced = this.turns.splice(index, Infinity, turn);
    turn.firstSent = firstToSend(this.turns);
    this.newKey(turn);
    return turn;
  }

  /** Forgets the turns that the last one replaces, here and on the servers. */
  dropReplaced() {
    if (!this.replaced.length) return;
    this.wasShared ||= this.replaced.some(isShared);
    this.withdraw(this.replaced.splice(0));
  }

  /** Erases the replies of `turns` from the servers, and keeps every tab from starting them again. */
  withdraw(turns) {
    for (const { id } of turns) withdrawnTurns.add(id);
    eraser.add(this.credential, turns);
    this.eraseListedStreams(({ turn }) => turns.some(({ id }) => id === turn));
  }

  /** Erases a reply that has ended early. Other tabs give it up too only if the patron stopped it. */
  abandon(turn) {
    if (turn.end === "stopped") this.withdraw([turn]);
    else eraser.add(this.credential, [turn]);
  }

  /** Undoes `ask`: the replaced turns come back, and a typed question returns to the box. */
  takeBack() {
    const turn = this.turns.pop();
    const index = this.turns.length;
    this.turns.push(...this.replaced.splice(0));
    const { origin, question: text, file } = turn;
    if (origin === "edit" && !this.edit) this.edit = { index, text, file };
    else if (origin !== "button")
      [this.draft, this.file] = [`${text}\n\n${this.draft}`.trimEnd(), this.file ?? file];
    // A peer may have been sent a question that was accepted and then stopped.
    this.wasShared ||= turn.end === "stopped" && isShared(turn);
    this.abandon(turn);
    this.save();
  }

  /** Whether peers may have read any of it. */
  get mayHaveBeenRead() {
    return this.wasShared || [...this.turns, ...this.replaced].some(isShared);
  }

  /** Saved before it is used, so that no stream can exist that this chat could not erase. */
  newKey(turn, { prefix = "", isLastUnused = false } = {}) {
    streams.setLease(turn.keys.at(-1), undefined);
    if (isLastUnused) (turn.refusedKeys ??= []).push(turn.keys.pop());
    turn.tag = null;
    // A new stream is as private as the chat is now, whenever its question was asked.
    if (this.private && isShared(turn)) [this.wasShared, turn.privacy] = [true, "private"];
    turn.keys.push(prefix + secret());
    this.joinVisit();
    const origin = { chat: this.id, visit: this.visit, eraser: this.eraser };
    streams.add(turn.keys.at(-1), { ...origin, turn: turn.id, privacy: turn.privacy });
    // Until the new stream has been compared with what is shown, a reload must not skip its start.
    turn.isRepeat = turn.seen > 0;
    this.save();
    return turn.keys.at(-1);
  }

  /** The same every time for one key, as a resume needs. */
  request(turn) {
    const { sampling, seed, privacy, truncation } = turn;
    const reuse_sources = turn.continues ? undefined : turn.sources;
    const messages = messagesOf(this.turns, turn);
    const options = { ...sampling, seed, privacy, truncation, reuse_sources };
    return { model: "default", messages, stream: true, ...options };
  }

  /**
   * Whether the gateway should search the library's documents for `turn`. It must not for a question about
   * the patron's own file, nor for a reply that has begun, which a new stream could then not repeat.
   */
  needsSearch(turn) {
    return !(turn.continues || turn.seen || withFilesFor(this.turns, turn).length);
  }

  /** Notes how many messages the service has dropped for `turn`, and returns the turns that have newly lost their questions. */
  noteDropped(turn, count) {
    const before = this.turns.findLast((it) => "firstSeen" in it)?.firstSeen ?? 0;
    turn.firstSeen = firstSeen(this.turns, turn, count);
    this.save();
    return this.turns.slice(Math.ceil(before / 2), Math.ceil(turn.firstSeen / 2));
  }

  /** Begins to erase the streams of this copy's turns from the servers. */
  eraseOwnStreams(options) {
    eraser.add(this.credential, [...this.turns, ...this.replaced], options);
  }

  /** Begins to erase the streams that `isDue` picks, whichever copy of the chat opened them. */
  eraseListedStreams(isDue, options) {
    const listed = streams.of(this.id).filter(isDue);
    const keys = listed.map(({ key }) => key).filter((key) => !eraser.has(this.credential, key));
    // The list does not say which keys were refused.
    if (keys.length) eraser.add(this.credential, [{ keys: [], refusedKeys: keys }], options);
  }

  /** Begins to erase the streams of the visit's other chats, and returns whether it can erase them all. */
  eraseOtherChats() {
    const others = streams.ofThisVisit().filter(({ chat }) => chat !== this.id);
    for (const { key, eraser: credential = this.credential } of others)
      eraser.add(credential, [{ keys: [], refusedKeys: [key] }]);
    // A chat with no eraser has an API key, which may not be this chat's.
    return others.every(({ eraser }) => eraser);
  }

  /** A stream keeps its level to its end, so a private chat may have none that a peer could be given. */
  enforcePrivacy() {
    if (this.private) this.eraseListedStreams(isShared);
  }

  /** The privacy levels of the replies that it or its copies may still be getting. */
  get runningLevels() {
    // A private chat has begun to erase all the streams that are less private.
    const listed = this.private ? [] : streams.of(this.id);
    const running = listed.filter(({ key }) => streams.isLeased(key));
    return [this.unfinished, ...running].map((stream) => stream?.privacy);
  }

  /** Forgets the chat here at once, and begins to erase the streams of all its copies from the servers. */
  end() {
    this.eraseOwnStreams({ waitsForLease: true });
    this.eraseListedStreams(() => true, { waitsForLease: true });
    saved.write(null);
  }
}
