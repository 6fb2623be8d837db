// The chat page: what the patron does, and what they see and hear.

import { byId, element, onSubmit, setText } from "../dom.js";
import { Conversation, eraser } from "./conversation.js";
import { watchForIdleness } from "./idle.js";
import { accepts, follow } from "./service.js";
import { loadSettings, say, settings } from "./settings.js";
import {
  drawLastReply,
  drawTurns,
  keepingUp,
  lastReply,
  noteOn,
  rememberFold,
  scrollToEnd,
} from "./turns.js";

/** How often an empty chat asks whether the cluster has peers by now. */
const SETTINGS_EVERY_MS = 60_000;

let question = byId("question");
const [status, spoken] = ["status", "spoken"].map(byId);
let chat = Conversation.restore();
/** Stops the reply that is being written. */
let writing = new AbortController();
let hasCopied = false;
/** The turn whose question is back in the box. The next question that is sent replaces it. */
let edited = null;

function draw() {
  drawTurns(chat.turns, edited);
  byId("stand-in").hidden = !settings.is_stand_in;
  byId("welcome").hidden = chat.turns.length > 0 || !byId("sign-in").hidden;
  drawControls();
  scrollToEnd();
}

function drawControls() {
  const isWriting = Boolean(chat.unfinished);
  const hadFocus = [byId("send"), byId("stop")].includes(document.activeElement);
  byId("send").hidden = isWriting;
  byId("stop").hidden = !isWriting;
  // Move the focus to the conversation and not to Stop, where a second press of Enter would end the
  // reply.
  if (hadFocus) byId("scroller").focus({ preventScroll: true });

  const [lead, why] = whoCanRead();
  byId("privacy").hidden = clusterPrivacy() === "private" && lead === "readers_none";
  byId("privacy").classList.toggle("on", chat.private);
  byId("private").ariaChecked = byId("private").ariaDisabled = chat.private;
  byId("readers").replaceChildren(say(lead), element("span", "why", why ? ` ${say(why)}` : ""));
}

/** With no peers the page says nothing of them, so none that joins later may read this chat. */
const clusterPrivacy = () => (settings.has_peers ? settings.privacy : "private");

/** The request asks for this level too, so the notice is true even if the cluster's has changed. */
const privacy = () => (chat.private ? "private" : clusterPrivacy());

function whoCanRead() {
  if (privacy() !== "private") return [`readers_${privacy()}`, "readers_why"];
  return chat.mayHaveBeenRead ? ["readers_earlier"] : ["readers_none", "readers_none_why"];
}

function putOffErasure() {
  chat.expires = Date.now() + 1000 * settings.erase_after_s;
  if (chat.turns.length) chat.save();
}

async function write(turn) {
  const { signal } = (writing = new AbortController());
  const tokens = follow({
    credential: chat.credential,
    body: chat.request(turn),
    key: turn.keys.at(-1),
    seen: turn.seen,
    isRepeat: turn.isRepeat,
    shown: () => turn.reply,
    shownReasoning: () => turn.reasoning,
    newKey: () => chat.newKey(turn),
    onTrouble: (trouble) => keepingUp(() => setText(status, trouble ? say(trouble) : "")),
    signal,
  });
  let frame = null;
  const drawOnce = () => {
    frame = null;
    if (!signal.aborted && !turn.end) keepingUp(() => drawLastReply(turn));
  };
  setText(spoken, say("writing"));
  try {
    for await (const token of tokens) {
      if (signal.aborted) return;
      turn.reasoning += token.reasoning;
      turn.reply += token.text;
      [turn.seen, turn.isRepeat] = [token.id, false];
      if (frame === null) frame = requestAnimationFrame(drawOnce);
      turn.end = token.finish ?? null;
      putOffErasure();
    }
    if (!signal.aborted) finish(turn, turn.end);
  } catch (error) {
    if (signal.aborted) return;
    if (!turn.seen && ["messages", "max_tokens"].includes(error.param)) return takeBack(turn);
    if (error.status === 401) askForKey();
    finish(turn, "refused");
  }
}

function finish(turn, end) {
  turn.end = end;
  chat.save();
  keepingUp(() => {
    setText(status, edited ? say("editing") : "");
    drawTurns(chat.turns, edited);
    drawControls();
  });
  // Give a screen reader the whole reply, once. If it were told of every token it would only
  // stutter.
  setText(spoken, [end === "stopped" ? "" : lastReply().innerText, noteOn(turn)].join(" ").trim());
}

/** Returns a question that is too long to its box, to be shortened. */
function takeBack(turn) {
  chat.dropLastTurn();
  question.value ||= turn.question;
  setText(spoken, "");
  setText(status, say(chat.turns.length ? "chat_too_long" : "question_too_long"));
  draw();
}

function ask(text) {
  edited = null;
  putOffErasure();
  const turn = chat.ask(text, privacy());
  setText(status, "");
  draw();
  write(turn);
}

function send() {
  // A lone surrogate cannot be sent as UTF-8.
  const text = question.value.trim().replace(/\p{Surrogate}/gu, "\uFFFD");
  if (chat.unfinished || !text) return;
  question.value = "";
  chat.dropFrom(edited);
  ask(text);
}

function stop() {
  const turn = chat.unfinished;
  if (!turn) return;
  writing.abort();
  // Hanging up is not enough: the stream would run on, waiting to be resumed.
  eraser.add(chat.credential, turn.keys);
  eraser.drain();
  finish(turn, "stopped");
}

/** Puts a turn's question back in the box, or with no turn, stops editing. */
function edit(turn) {
  edited = turn;
  question.value = turn?.question ?? "";
  setText(status, turn ? say("editing") : "");
  drawTurns(chat.turns, edited);
  question.focus();
}

const ACTIONS = {
  edit,
  keep: () => edit(null),
  continue() {
    byId("scroller").focus({ preventScroll: true });
    ask(say("continue_question"));
  },
  async copy(turn) {
    const copying = navigator.clipboard?.writeText(turn.reply.trim());
    const copied = await copying?.then(
      () => true,
      () => false,
    );
    hasCopied ||= copied;
    setText(status, say(copied ? "copied" : "not_copied"));
  },
  retry(turn) {
    chat.dropLastTurn();
    byId("scroller").focus({ preventScroll: true });
    ask(turn.question);
  },
  print: () => print(),
};

async function endChat() {
  writing.abort();
  chat.end();
  edited = null;
  const next = (chat = new Conversation());
  // Replace the input box with a new one, since the old one's undo history would bring back what
  // the patron typed.
  question.value = "";
  question.replaceWith((question = question.cloneNode()));
  if (hasCopied)
    navigator.clipboard.writeText("").then(
      () => (hasCopied = false),
      () => {},
    );
  setText(spoken, "");
  draw();
  checkCredential();
  setText(status, say("erasing"));
  const allErased = await eraser.drain();
  if (chat === next && !chat.turns.length)
    setText(status, say(allErased ? "erased" : "erased_here"));
}

function makePrivate() {
  if (chat.private) setText(spoken, say("private_stays"));
  chat.private = true;
  chat.save();
  keepingUp(drawControls);
}

async function checkCredential() {
  if (!(await accepts(chat.credential))) askForKey();
}

function askForKey() {
  byId("sign-in").hidden = false;
  byId("composer").hidden = byId("welcome").hidden = true;
  byId("key").focus();
}

async function signIn() {
  const key = byId("key").value.trim();
  setText(byId("refused"), "");
  if (!(await accepts(key))) return setText(byId("refused"), say("key_refused"));
  await loadSettings(key);
  // Streams can be erased only with the credential that opened them.
  eraser.add(
    chat.credential,
    chat.turns.flatMap((turn) => turn.keys),
  );
  eraser.drain();
  chat.credential = key;
  chat.save();
  byId("key").value = "";
  byId("sign-in").hidden = true;
  byId("composer").hidden = false;
  draw();
  question.focus();
}

await loadSettings(chat.credential);
onSubmit("composer", send);
onSubmit("sign-in", signIn);
document.addEventListener("keydown", (event) => {
  if (event.key === "Escape" && !byId("idle").open) stop();
  if (event.target !== question || event.key !== "Enter" || event.shiftKey || event.isComposing)
    return;
  event.preventDefault();
  send();
});
byId("stop").addEventListener("click", stop);
byId("private").addEventListener("click", makePrivate);
byId("end").addEventListener("click", endChat);
byId("turns").addEventListener("click", ({ target: { dataset } }) =>
  ACTIONS[dataset.action]?.(chat.turns[dataset.index]),
);
byId("turns").addEventListener(
  "toggle",
  ({ target }) => rememberFold(chat.turns[target.parentNode.dataset.index] ?? {}, target.open),
  { capture: true },
);
setInterval(async () => {
  if (chat.turns.length) return;
  await loadSettings(chat.credential);
  drawControls();
}, SETTINGS_EVERY_MS);
watchForIdleness({
  deadline: () => (chat.turns.length || chat.hasKey || question.value ? chat.expires : null),
  onActivity: putOffErasure,
  erase: endChat,
});

for (const part of document.querySelectorAll("header, main")) part.hidden = false;
draw();
eraser.drain();
checkCredential();
if (chat.unfinished) write(chat.unfinished);
