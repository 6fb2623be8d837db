// The chat page: what the patron does, and what they see and hear.

import { Conversation, eraser } from "./conversation.js";
import { byId, element, setText } from "./dom.js";
import { accepts, follow } from "./service.js";

const TROUBLES = {
  busy: "The service is busy. Your question will be sent as soon as there is room.",
  offline: "Reconnecting… The reply will go on from where it stopped.",
};
const NOTES = {
  stopped: "You stopped this reply.",
  length: "This reply reached its length limit.",
  too_long: "This chat has grown too long. Please end it, and start another.",
  refused: "The service could not answer this. Please ask at the desk.",
};

let question = byId("question");
const [scroller, status, spoken] = ["scroller", "status", "spoken"].map(byId);
let chat = Conversation.restore();
/** Stops the reply that is being written. */
let writing = new AbortController();

function draw() {
  byId("turns").replaceChildren(...chat.turns.map(drawTurn));
  byId("welcome").hidden = chat.turns.length > 0 || !byId("sign-in").hidden;
  drawControls();
  scroller.scrollTop = scroller.scrollHeight;
}

function drawTurn(turn) {
  const [asked, reply] = [element("p", "question", turn.question), element("p", "reply")];
  asked.dir = reply.dir = "auto";
  reply.append(turn.reply.trimStart());
  const asker = element("h2", "asker", turn.private ? "You, in private" : "You");
  const item = element("li", "", asker, asked, element("h2", "answerer", "Assistant"), reply);
  drawEnd(item, turn);
  return item;
}

function drawEnd(item, turn) {
  item.classList.toggle("writing", !turn.end);
  if (NOTES[turn.end]) item.append(element("p", "note", NOTES[turn.end]));
}

function drawControls() {
  const isWriting = Boolean(chat.unfinished);
  const hadFocus = [byId("send"), byId("stop")].includes(document.activeElement);
  byId("send").hidden = isWriting;
  byId("stop").hidden = !isWriting;
  // Not to Stop, where a second press of Enter would end the reply.
  if (hadFocus) scroller.focus();

  byId("privacy").classList.toggle("on", chat.private);
  byId("private").setAttribute("aria-checked", chat.private);
  byId("private").setAttribute("aria-disabled", chat.private);
  const [lead, rest] = whoCanRead();
  byId("readers").replaceChildren(element("strong", "", lead), " ", rest);
}

function whoCanRead() {
  if (!chat.private) {
    return [
      "Other library computers can read this conversation.",
      "They help to write replies faster. Private keeps it from them.",
    ];
  }
  const lead = "Private for the rest of this chat.";
  return chat.turns.every((turn) => turn.private)
    ? [lead, "Only the library’s own servers can read it. Replies may be slower."]
    : [lead, "Other computers may have read what you asked before, and the replies to it."];
}

/** Makes a change, and stays at the foot of the conversation unless the patron has scrolled up. */
function keepingUp(change) {
  const wasAtFoot = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < 40;
  change();
  if (wasAtFoot) scroller.scrollTop = scroller.scrollHeight;
}

async function write(turn) {
  const { signal } = (writing = new AbortController());
  const text = byId("turns").lastChild.querySelector(".reply").firstChild;
  const tokens = follow({
    credential: chat.credential,
    body: chat.request(turn),
    key: turn.keys.at(-1),
    seen: turn.seen,
    newKey: () => chat.newKey(turn),
    onTrouble: (trouble) => keepingUp(() => setText(status, TROUBLES[trouble] ?? "")),
    signal,
  });
  setText(spoken, "Writing a reply.");
  try {
    for await (const token of tokens) {
      if (signal.aborted) return;
      turn.reply += token.text;
      turn.seen = token.id;
      keepingUp(() => text.appendData(text.length ? token.text : token.text.trimStart()));
      if (token.finish) finish(turn, token.finish);
      else chat.save();
    }
  } catch (error) {
    if (signal.aborted) return;
    if (error.status === 401) askForKey();
    finish(turn, ["messages", "max_tokens"].includes(error.param) ? "too_long" : "refused");
  }
}

function finish(turn, end) {
  turn.end = end;
  chat.save();
  keepingUp(() => {
    setText(status, "");
    drawEnd(byId("turns").lastChild, turn);
    drawControls();
  });
  // Whole, and once: a screen reader that was told of every token would only stutter.
  setText(spoken, [end === "stopped" ? "" : turn.reply, NOTES[end] ?? ""].join(" ").trim());
}

function send() {
  if (chat.unfinished || !question.value.trim()) return;
  // A lone surrogate cannot be sent as UTF-8.
  const turn = chat.ask(question.value.trim().replace(/\p{Surrogate}/gu, "\uFFFD"));
  question.value = "";
  setText(status, "");
  draw();
  write(turn);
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

async function endChat() {
  writing.abort();
  chat.end();
  const next = (chat = new Conversation());
  // A new box, since the old one's undo history would bring back what the patron typed.
  question.value = "";
  question.replaceWith((question = question.cloneNode()));
  setText(spoken, "");
  draw();
  checkCredential();
  setText(status, "Erased from this computer. Erasing from the library’s servers…");
  const allErased = await eraser.drain();
  if (chat !== next || chat.turns.length) return;
  const otherwise = "Erased from this computer. The library’s servers will erase it by themselves.";
  setText(status, allErased ? "Your chat has been erased." : otherwise);
}

function makePrivate() {
  if (chat.private) setText(spoken, "Private stays on until you end this chat.");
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
  if (!(await accepts(key))) return setText(byId("refused"), "That key was not accepted.");
  // Streams can be erased only with the credential that opened them.
  eraser.add(chat.credential, chat.turns.flatMap((turn) => turn.keys));
  eraser.drain();
  chat.credential = key;
  chat.save();
  byId("key").value = "";
  byId("sign-in").hidden = true;
  byId("composer").hidden = false;
  draw();
  question.focus();
}

for (const [form, submit] of [["composer", send], ["sign-in", signIn]]) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
}
document.addEventListener("keydown", (event) => {
  if (event.key === "Escape") stop();
  if (event.target !== question || event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  send();
});
byId("stop").addEventListener("click", stop);
byId("private").addEventListener("click", makePrivate);
byId("end").addEventListener("click", endChat);

draw();
eraser.drain();
checkCredential();
if (chat.unfinished) write(chat.unfinished);
