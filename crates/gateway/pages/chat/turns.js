// Draws the questions and replies, and keeps the newest text in view.

import { button, byId, element, patch } from "../dom.js";
import { render } from "./markdown.js";
import { say } from "./settings.js";
import { sourcesOf } from "./sources.js";

/** Ways for a reply to end that have a text of the same name. */
const NOTES = ["stopped", "length", "refused"];

export const noteOn = (turn) => (NOTES.includes(turn.end) ? say(turn.end) : "");

/** The turns whose reasoning the patron has unfolded. */
const unfolded = new WeakSet();

/** A thinking model's reasoning, folded. It is hidden for a model that has none. */
function reasoningOf(turn) {
  const text = element("p", "", turn.reasoning.trimStart());
  text.dir = "auto";
  const fold = element("details", "reasoning", element("summary", "", say("reasoning")), text);
  return Object.assign(fold, { hidden: !turn.reasoning, open: unfolded.has(turn) });
}

const forgotten = () => element("p", "forgotten", say("forgotten"));

export const rememberFold = (turn, isOpen) => (isOpen ? unfolded.add(turn) : unfolded.delete(turn));

function actionsOf(turn, index, { isLast, isEdited }) {
  const actions = [
    isLast && turn.end === "length" && turn.reply && "continue",
    turn.reply && "copy",
    isEdited ? "keep" : "edit",
    ...(isLast ? ["retry", "print"] : []),
  ];
  const draw = (action) => button("action", say(action), { action, index });
  return element("div", "actions", ...actions.filter(Boolean).map(draw));
}

/** `edited` is the turn whose question is back in the box, if any is. */
export function drawTurns(turns, edited) {
  const firstSeen = turns.findLast((turn) => "firstSeen" in turn)?.firstSeen;
  const draw = (turn, index) => {
    const [isLast, isEdited] = [index === turns.length - 1, turn === edited];
    const asker = element(
      "h2",
      "asker",
      say(turn.privacy === "private" ? "you_in_private" : "you"),
    );
    const question = element("p", isEdited ? "question edited" : "question", turn.question);
    const answerer = element("h2", "answerer", say("assistant"));
    const reply = element("div", "reply", ...render(turn.reply));
    question.dir = reply.dir = "auto";
    const item = element("li", "", asker, question, answerer, reasoningOf(turn), reply);
    item.dataset.index = index;
    if (turn.file) question.before(element("bdi", "file", turn.file.name));
    if (firstSeen) [asker, answerer][firstSeen - 2 * index]?.before(forgotten());
    if (noteOn(turn)) item.append(element("p", "note", noteOn(turn)));
    item.append(...sourcesOf(turn, index));
    item.append(turn.end ? actionsOf(turn, index, { isLast, isEdited }) : element("p", "writing"));
    return item;
  };
  patch(byId("turns"), turns.map(draw));
}

/** The last reply as it is shown, without Markdown's marks. */
export const lastReply = () => byId("turns").lastChild.querySelector(".reply");

export function drawLastReply(turn) {
  const fold = lastReply().previousSibling;
  fold.hidden = !turn.reasoning;
  patch(fold.lastChild, [new Text(turn.reasoning.trimStart())]);
  patch(lastReply(), render(turn.reply));
}

/** On a low screen nothing is pinned, and the whole page scrolls. */
const scroller = () =>
  getComputedStyle(byId("scroller")).overflowY === "auto"
    ? byId("scroller")
    : document.scrollingElement;

export const scrollToEnd = () => scroller().scrollTo(0, scroller().scrollHeight);

/** How long the conversation holds still after the pointer has moved or pressed on one of its buttons. */
const AIMING_MS = 1500;
let aimedAt = -Infinity;
/** Where the conversation was held still, if it would otherwise be at its end. */
let heldAt = null;

/** Makes a change, and stays at the end of the conversation unless the patron has scrolled up. */
export function keepingUp(change) {
  const { scrollHeight, scrollTop, clientHeight } = scroller();
  const isAtEnd = scrollHeight - scrollTop - clientHeight < 40 || scrollTop === heldAt;
  const isAiming = performance.now() - aimedAt < AIMING_MS;
  change();
  heldAt = isAtEnd && isAiming ? scrollTop : null;
  if (isAtEnd && !isAiming) scrollToEnd();
}

for (const type of ["pointermove", "pointerdown"]) {
  byId("turns").addEventListener(type, ({ target }) => {
    if (target.closest("button, summary, a")) aimedAt = performance.now();
  });
}
byId("turns").addEventListener("click", () => (aimedAt = -Infinity));

// Turning a phone changes which element scrolls.
matchMedia("(orientation: landscape)").addEventListener("change", scrollToEnd);
