// The chat page: what the patron does, and what they see and hear.

import { byId, ignoreSecondClicks, onSubmit, setText, sleep } from "../dom.js";
import { drawAttachment, isReadingFile, stopReadingFile, watchForFiles } from "./attachment.js";
import {
  askToEmptyUnattended,
  canEmptyUnattended,
  copy,
  emptyClipboardAt,
  rescheduleClipboard,
  watchClipboard,
} from "./clipboard.js";
import { Conversation } from "./conversation.js";
import { endVisit, privateChats, withdrawnTurns } from "./decisions.js";
import { eraser } from "./eraser.js";
import { adviceOnLength, isTooLong } from "./history.js";
import { watchForIdleness } from "./idle.js";
import { drawNotice, privacyOf } from "./privacy.js";
import { check, follow } from "./service.js";
import {
  loadSettings,
  pickLanguage,
  presentLanguage,
  say,
  settings,
  terms,
  termsVersion,
} from "./settings.js";
import { setProgress, setStatus } from "./status.js";
import { streams } from "./streams.js";
import {
  drawLastReply,
  drawTurns,
  keepingUp,
  lastReply,
  noteOn,
  rememberFold,
  scrollToEnd,
} from "./turns.js";

/** How often an empty chat asks for the settings again, and how often during an outage. */
const [SETTINGS_EVERY_MS, IN_OUTAGE_EVERY_MS] = [60_000, 3000];
/** How long the news of an erasure stays in the language of the patron who has left. */
const FAREWELL_MS = 20_000;

let question = byId("question");
const spoken = byId("spoken");
let chat = Conversation.restore();
/** Stops the reply that is being written. */
let writing = new AbortController();

function draw() {
  drawTurns(chat.turns, chat.edited);
  drawBox();
  byId("stand-in").hidden = !settings.is_stand_in;
  drawEntrance();
  drawControls();
  if (byId("terms").hidden) scrollToEnd();
}

/** A chat can begin once it has any key that it needs, and the patron has agreed to any terms. */
function drawEntrance() {
  const needsKey = !byId("sign-in").hidden;
  const needsConsent =
    Boolean(terms()) && chat.agreedTerms !== termsVersion() && !chat.hasBegun && !chat.unfinished;
  setText(byId("terms-text"), terms() ?? "");
  byId("terms").hidden = needsKey || !needsConsent;
  byId("composer").hidden = needsKey || needsConsent;
  byId("welcome").hidden = needsKey || needsConsent || chat.turns.length > 0;
}

function drawBox() {
  if (question.value !== chat.typed) question.value = chat.typed;
  drawAttachment(chat.attached);
  setStatus({ warning: chat.edit && "editing" });
}

function drawControls() {
  const isWriting = Boolean(chat.unfinished);
  const hadFocus = [byId("send"), byId("stop")].includes(document.activeElement);
  byId("send").hidden = isWriting;
  byId("stop").hidden = !isWriting;
  if (!isWriting) setProgress(null);
  // Move the focus to the conversation and not to Stop, where a second press of Enter would end the
  // reply.
  if (hadFocus) byId("scroller").focus({ preventScroll: true });
  drawNotice(chat);
}

function putOffErasure() {
  chat.expires = Date.now() + 1000 * settings.erase_after_s;
  if (chat.wasCopied) rescheduleClipboard(chat.expires);
  chat.save();
}

function noteCopy() {
  chat.wasCopied = true;
  putOffErasure();
  emptyClipboardAt(chat.expires);
  warnOfCopy();
  askToEmptyUnattended().then(warnOfCopy);
}

async function warnOfCopy() {
  const isSafe = !chat.wasCopied || (await canEmptyUnattended());
  keepingUp(() => (byId("copy-stays").hidden = isSafe || !chat.wasCopied));
}

/** Only the gateway knows the present terms, so it checks that a chat begins with the patron's consent. */
function conditionsOf(turn) {
  const checksTerms = !chat.hasBegun && settings.terms_version;
  // Terms whose text is empty need no consent.
  const agreed = terms() ? (chat.agreedTerms ?? "none") : termsVersion();
  return {
    ...(checksTerms && { "X-Draftmesh-Agreed-Terms": agreed }),
    ...(!chat.needsSearch(turn) && { "X-Draftmesh-No-Search": "1" }),
  };
}

async function write(turn, { isNew = false } = {}) {
  const { signal } = (writing = new AbortController());
  const body = chat.request(turn);
  const tokens = follow({
    credential: chat.credential,
    body,
    key: turn.keys.at(-1),
    tag: turn.tag,
    seen: turn.seen,
    isRepeat: turn.isRepeat,
    isUnused: isNew,
    shown: () => turn.reply,
    shownReasoning: () => turn.reasoning,
    newKey(options) {
      const key = chat.newKey(turn, options);
      body.privacy = turn.privacy;
      return key;
    },
    beforeAttempt: heedOtherTabs,
    conditions: () => conditionsOf(turn),
    onTag(tag) {
      turn.tag = tag;
      if (!chat.eraser && !chat.hasKey) checkCredential();
    },
    onDropped(count) {
      const lost = chat.noteDropped(turn, count);
      if (lost.length) setStatus({ notice: lost.some((it) => it.file) ? "forgot_file" : "forgot" });
      keepingUp(() => drawTurns(chat.turns, chat.edited));
    },
    onProgress(share) {
      setProgress(share);
      // A long prompt can take longer to read than a chat may be idle.
      if (share !== null) putOffErasure();
    },
    onRepeatedToken: putOffErasure,
    onTrouble(trouble) {
      const whileRepeating = turn.wasMadePrivate ? "making_private" : "offline";
      setStatus({ trouble: trouble === "repeating" ? whileRepeating : trouble });
    },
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
      chat.dropReplaced();
      // A new stream for this turn, as after Private, can repeat the reply only from the same passages.
      if (token.sources) body.reuse_sources = turn.sources = token.sources;
      turn.reasoning += token.reasoning;
      turn.reply += token.text;
      [turn.seen, turn.isRepeat, turn.wasMadePrivate] = [token.id, false, false];
      if (frame === null) frame = requestAnimationFrame(drawOnce);
      turn.end = token.finish ?? null;
      putOffErasure();
    }
    if (!signal.aborted) finish(turn, turn.end);
  } catch (error) {
    if (error.code === "terms_not_agreed") await loadSettings(chat.credential);
    if (signal.aborted) return;
    if (error.code === "terms_not_agreed") return takeBack("terms_first");
    if (error.code === "differs" && turn.wasMadePrivate) return startOver(turn);
    if (error.status === 401) askForKey();
    if (isTooLong(error) && !turn.seen) takeBack(adviceOnLength(chat.turns, turn, error));
    else giveUp(turn, "refused");
  }
}

/** The operator has changed the assistant, so the private stream is another reply. It is read whole. */
function startOver(turn) {
  Object.assign(turn, { reasoning: "", reply: "", seen: 0, isRepeat: false });
  chat.save();
  setStatus({ notice: "started_over" });
  keepingUp(() => drawLastReply(turn));
  write(turn);
}

/** Ends a turn whose reply is not whole. It replaces no others unless some of the reply came. */
function giveUp(turn, end) {
  turn.end = end;
  if (chat.replaced.length) return takeBack(end);
  // Hanging up is not enough: the stream would run to its end, waiting to be resumed.
  chat.abandon(turn);
  finish(turn, end);
}

function finish(turn, end) {
  turn.end = end;
  chat.save();
  setStatus({ trouble: null });
  keepingUp(() => {
    drawTurns(chat.turns, chat.edited);
    drawControls();
  });
  // Give a screen reader the whole reply, once. If it were told of every token it would only
  // stutter.
  setText(spoken, [end === "stopped" ? "" : lastReply().innerText, noteOn(turn)].join(" ").trim());
}

/** Puts the chat back as it was before its last question, and says why. */
function takeBack(notice) {
  chat.takeBack();
  setText(spoken, "");
  setStatus({ notice, trouble: null });
  draw();
}

function ask(asking) {
  const turn = chat.ask(asking, privacyOf(chat));
  putOffErasure();
  setStatus({ notice: null });
  draw();
  write(turn, { isNew: true });
}

function send() {
  // A lone surrogate cannot be sent as UTF-8.
  const text = question.value.trim().replace(/\p{Surrogate}/gu, "\uFFFD");
  const { edit, attached: file } = chat;
  if (chat.unfinished || isReadingFile()) return;
  if (!text) return file && setStatus({ notice: "file_attached" });
  [chat.typed, chat.attached, chat.edit] = ["", null, null];
  ask({ question: text, file, origin: edit ? "edit" : "draft", index: edit?.index });
}

/** People's files are often personal, and they may not think of what is in one. So no peer is sent any. */
function attach(file) {
  chat.attached = file;
  if (file && !chat.private) makePrivate();
  putOffErasure();
  keepingUp(drawBox);
  question.focus();
}

function changeLanguage() {
  pickLanguage((chat.language = byId("language").value));
  putOffErasure();
  draw();
}

function agree() {
  chat.agreedTerms = termsVersion();
  putOffErasure();
  setStatus({ notice: null });
  draw();
  question.focus();
}

function stop() {
  if (!chat.unfinished) return;
  writing.abort();
  giveUp(chat.unfinished, "stopped");
}

/** Puts a turn's question in the box, or with no turn, puts the draft back. */
function edit(turn) {
  chat.edit = turn && { index: chat.turns.indexOf(turn), text: turn.question, file: turn.file };
  chat.save();
  setStatus({ notice: null });
  drawBox();
  drawTurns(chat.turns, chat.edited);
  question.focus();
}

const ACTIONS = {
  edit,
  keep: () => edit(null),
  continue() {
    byId("scroller").focus({ preventScroll: true });
    ask({ question: say("continue_question"), origin: "button", continues: true });
  },
  async copy(turn) {
    noteCopy();
    setStatus({ notice: (await copy(turn.reply.trim())) ? "copied" : "not_copied" });
  },
  retry(turn) {
    byId("scroller").focus({ preventScroll: true });
    ask({ ...turn, origin: "button", index: chat.turns.indexOf(turn) });
  },
  print: () => print(),
};

/** The patron is leaving, so this ends the chats of all tabs. */
function endChat() {
  const erasesAll = chat.eraseOtherChats();
  endVisit();
  rescheduleClipboard(0);
  eraseChat({ erasesAll });
}

async function eraseChat({ erasesAll = true } = {}) {
  writing.abort();
  stopReadingFile();
  chat.end();
  const next = (chat = new Conversation());
  // The patron who is leaving may not read the language to which the page returns.
  const language = presentLanguage();
  pickLanguage(null);
  // Replace the input box with a new one, since the old one's undo history would bring back what
  // the patron typed.
  question.value = "";
  question.replaceWith((question = question.cloneNode()));
  byId("key").value = "";
  byId("key").replaceWith(byId("key").cloneNode());
  setText(spoken, "");
  draw();
  checkCredential();
  refreshSettings();
  warnOfCopy();
  setStatus({ notice: "erasing", trouble: null }, { language });
  const allErased = (await eraser.drain()) && erasesAll;
  if (chat === next && !chat.turns.length)
    setStatus({ notice: allErased ? "erased" : "erased_here" }, { language });
  await sleep(FAREWELL_MS);
  if (chat === next) setStatus({});
}

function makePrivate() {
  if (chat.private) setText(spoken, say("private_stays"));
  chat.private = true;
  const turn = chat.unfinished;
  // A stream keeps its level to its end, and any new peer may be given it. So it is erased, and a
  // private stream with the same seed repeats the reply and goes on.
  if (turn && turn.privacy !== "private") {
    writing.abort();
    eraser.add(chat.credential, [turn], { isSuperseded: true });
    turn.wasMadePrivate = true;
    chat.newKey(turn);
    write(turn, { isNew: true });
  }
  chat.save();
  chat.enforcePrivacy();
  keepingUp(drawControls);
}

/** End chat, Stop and Private hold in every copy of a chat, in whichever tab they were pressed. */
function heedOtherTabs() {
  if (chat.deadline === 0) eraseChat();
  if (chat.unfinished && withdrawnTurns.has(chat.unfinished.id)) stop();
  if (!chat.private && privateChats.has(chat.id)) makePrivate();
  chat.enforcePrivacy();
  keepingUp(() => drawNotice(chat));
}

async function checkCredential() {
  const checked = chat;
  const { isRefused, eraser } = await check(checked.credential);
  if (isRefused) askForKey();
  if (eraser) streams.setEraser(checked.id, (checked.eraser = eraser));
}

function askForKey() {
  byId("sign-in").hidden = false;
  drawEntrance();
  byId("key").focus();
}

async function signIn() {
  const key = byId("key").value.trim();
  setText(byId("refused"), "");
  if ((await check(key)).isRefused) return setText(byId("refused"), say("key_refused"));
  await loadSettings(key);
  // Streams can be erased only with the credential that opened them.
  chat.eraseOwnStreams();
  [chat.credential, chat.eraser] = [key, undefined];
  putOffErasure();
  byId("key").value = "";
  byId("sign-in").hidden = true;
  draw();
  question.focus();
}

/** Returns whether the settings are current. */
async function refreshSettings() {
  const areCurrent = await loadSettings(chat.credential);
  drawEntrance();
  drawControls();
  return areCurrent;
}

async function keepSettingsCurrent(areCurrent) {
  for (;;) {
    await sleep(areCurrent ? SETTINGS_EVERY_MS : IN_OUTAGE_EVERY_MS);
    if (!chat.turns.length) areCurrent = await refreshSettings();
  }
}

keepSettingsCurrent(await loadSettings(chat.credential));
pickLanguage(chat.language);
ignoreSecondClicks();
document.addEventListener("input", ({ target }) => {
  if (target === byId("language")) return changeLanguage();
  chat.wasTypedIn = true;
  chat.typed = question.value;
  putOffErasure();
});
onSubmit("composer", send);
onSubmit("sign-in", signIn);
onSubmit("terms", agree);
document.addEventListener("keydown", (event) => {
  if (event.key === "Escape" && !byId("idle").open) (chat.edit ? ACTIONS.keep : stop)();
  if (event.target !== question || event.key !== "Enter" || event.shiftKey || event.isComposing)
    return;
  event.preventDefault();
  send();
});
byId("stop").addEventListener("click", stop);
byId("private").addEventListener("click", makePrivate);
for (const id of ["end", "idle-erase"]) byId(id).addEventListener("click", endChat);
byId("turns").addEventListener("click", ({ target: { dataset } }) =>
  ACTIONS[dataset.action]?.(chat.turns[dataset.index]),
);
byId("turns").addEventListener(
  "toggle",
  ({ target }) => rememberFold(chat.turns[target.parentNode.dataset.index] ?? {}, target.open),
  { capture: true },
);
window.addEventListener("storage", heedOtherTabs);
watchClipboard(noteCopy);
watchForFiles(attach);
watchForIdleness({ deadline: () => chat.deadline, onActivity: putOffErasure, erase: eraseChat });

for (const part of document.querySelectorAll("header, main")) part.hidden = false;
draw();
eraser.drain();
warnOfCopy();
checkCredential();
if (chat.unfinished) write(chat.unfinished);
else heedOtherTabs();
