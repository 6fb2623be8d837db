// @ts-check
// Which of a chat's turns a request holds, and which of those the assistant has seen.
//
// The service drops the oldest messages of a chat that outgrows the model's context. The page leaves
// turns out only to keep within the size of a request.

/**
 * `file` is attached to the question. Of the turns before `firstSent`, the turn's request holds only
 * the first, because the service knows a chat by its first question.
 * @typedef {{ question: string, reply: string, file?: { text: string } | null, firstSent?: number }} Turn
 */

/** A gateway takes a body of 512 KiB. */
const MOST_BYTES = 480 * 1024;

/** @param {Turn} turn */
const asked = ({ question, file }) => (file ? `"""\n${file.text}\n"""\n\n${question}` : question);

/** @type {(turns: Turn[], turn: Turn) => Turn[]} */
function sentBefore(turns, turn) {
  const answered = turns.slice(0, turns.indexOf(turn)).filter(({ reply }) => reply);
  return answered.filter((it, rank) => rank === 0 || turns.indexOf(it) >= (turn.firstSent ?? 0));
}

/** @type {(turns: Turn[], turn: Turn) => { role: string, content: string }[]} */
export const messagesOf = (turns, turn) => [
  ...sentBefore(turns, turn).flatMap((earlier) => [
    { role: "user", content: asked(earlier) },
    { role: "assistant", content: earlier.reply },
  ]),
  { role: "user", content: asked(turn) },
];

/**
 * The `firstSent` of the last turn. It moves seldom and far, since the service must then read the chat anew.
 * @param {Turn[]} turns
 */
export function firstToSend(turns) {
  const turn = { ...turns[turns.length - 1], firstSent: turns.at(-2)?.firstSent ?? 0 };
  const all = turns.with(-1, turn);
  const bytes = () => new Blob([JSON.stringify(messagesOf(all, turn))]).size;
  if (bytes() > MOST_BYTES)
    while (bytes() > 0.75 * MOST_BYTES && turn.firstSent < turns.length - 1) turn.firstSent++;
  return turn.firstSent;
}

/**
 * The first message that the assistant saw for `turn`, if the service `dropped` so many. The question of
 * the turn at index `i` has the place `2 * i`, and its reply the next.
 * @type {(turns: Turn[], turn: Turn, dropped: number) => number}
 */
export function firstSeen(turns, turn, dropped) {
  const kept = sentBefore(turns, turn)[Math.floor(dropped / 2)] ?? turn;
  const place = dropped && 2 * turns.indexOf(kept) + (dropped % 2);
  return Math.max(place, 2 * (turn.firstSent ?? 0));
}

/** @param {{ status: number, code?: string, param?: string }} refusal */
export const isTooLong = ({ status, code, param }) =>
  status === 413 || (code === "context_length_exceeded" && param === "messages");

/**
 * The text for such a refusal. It asks the patron to shorten a question only if that could help.
 * @type {(turns: Turn[], turn: Turn & { origin: string }, refusal: Error) => string}
 */
export function adviceOnLength(turns, turn, { message }) {
  if (message.includes("The system prompt alone")) return "refused";
  // Earlier turns count against a question only until every server can drop them.
  const isAlone = turn === turns[0] || message.includes("The last turn alone");
  if (turn.origin === "button") return isAlone ? "refused" : "chat_full";
  if (!isAlone) return "chat_too_long";
  return turn.file ? "file_does_not_fit" : "question_too_long";
}
