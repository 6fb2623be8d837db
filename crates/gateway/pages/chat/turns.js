// Draws the questions and replies, and keeps the newest text in view.

import { button, byId, element, patch } from "../dom.js";
import { render } from "./markdown.js";
import { say } from "./settings.js";

/** Ways for a reply to end that have a text of the same name. */
const NOTES = ["stopped", "length", "refused"];

export const noteOn = (turn) => (NOTES.includes(turn.end) ? say(turn.end) : "");

export function drawTurns(turns) {
  patch(
    byId("turns"),
    turns.map((turn, index) => {
      const [question, reply] = [
        element("p", "question", turn.question),
        element("div", "reply", ...render(turn.reply)),
      ];
      question.dir = reply.dir = "auto";
      const asker = element(
        "h2",
        "asker",
        say(turn.privacy === "private" ? "you_in_private" : "you"),
      );
      const item = element(
        "li",
        "",
        asker,
        question,
        element("h2", "answerer", say("assistant")),
        reply,
      );
      if (!turn.end) item.append(element("p", "writing"));
      if (noteOn(turn)) item.append(element("p", "note", noteOn(turn)));
      const actions = [
        turn.reply && "copy",
        ...(index === turns.length - 1 ? ["retry", "print"] : []),
      ];
      const buttons = actions
        .filter(Boolean)
        .map((action) => button("action", say(action), { action, index }));
      if (turn.end) item.append(element("div", "actions", ...buttons));
      return item;
    }),
  );
}

/** The last reply as it is shown, without Markdown's marks. */
export const lastReply = () => byId("turns").lastChild.querySelector(".reply");

export const drawLastReply = (turn) => patch(lastReply(), render(turn.reply));

/** On a low screen nothing is pinned, and the whole page scrolls. */
const scroller = () =>
  getComputedStyle(byId("scroller")).overflowY === "auto"
    ? byId("scroller")
    : document.scrollingElement;

export const scrollToEnd = () => scroller().scrollTo(0, scroller().scrollHeight);

/** Makes a change, and stays at the end of the conversation unless the patron has scrolled up. */
export function keepingUp(change) {
  const { scrollHeight, scrollTop, clientHeight } = scroller();
  change();
  if (scrollHeight - scrollTop - clientHeight < 40) scrollToEnd();
}

// Turning a phone changes which element scrolls.
matchMedia("(orientation: landscape)").addEventListener("change", scrollToEnd);
