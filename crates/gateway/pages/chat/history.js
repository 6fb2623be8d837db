// @ts-check
// Which of a chat's turns a request holds, and which of those the assistant has seen.
//
// The service drops the oldest messages of a chat that outgrows the model's context. The page leaves
// turns out only to keep within the size of a request.

/**
 * `file` is attached to the question. Of the turns before `firstSent`, the turn's request holds only
 * the first, because the service knows a chat by its first question.
 * @typedef {{ text: string }} Quoted
 * @typedef {{ question: string, reply: string, file?: Quoted | null, firstSent?: number,
 *   continues?: boolean, sources?: { passages: Quoted[] } }} Turn
 */

/** A gateway takes a body of 512 KiB. */
const MOST_BYTES = 480 * 1024;

/**
 * The turns whose files go with the question of `turn`. A turn that got no reply is left out of later
 * requests, so its file goes with the next question.
 * @type {(turns: Turn[], turn: Turn) => Turn[]}
 */
export function withFilesFor(turns, turn) {
  const before = turns.slice(0, turns.indexOf(turn));
  const unanswered = before.slice(before.findLastIndex(({ reply }) => reply) + 1);
  return [...unanswered, turn].filter(({ file }) => file);
}

/**
 * The turn whose question `turn` goes on answering, if it was made by Continue.
 * @type {(turns: Turn[], turn: Turn) => Turn | undefined}
 */
const continuedBy = (turns, turn) =>
  turn.continues ? turns.slice(0, turns.indexOf(turn)).findLast((it) => !it.continues) : undefined;

/**
 * The question of `asker`, as the request of `turn` has it. The gateway gives a question's passages only to
 * its first reply, so the page quotes them for the rest of that reply.
 * @type {(turns: Turn[], asker: Turn, turn: Turn) => string}
 */
function asked(turns, asker, turn) {
  const passages = asker === continuedBy(turns, turn) ? (asker.sources?.passages ?? []) : [];
  const quoted = [...passages, ...withFilesFor(turns, asker).map(({ file }) => file)];
  return quoted.map((it) => `"""\n${it?.text}\n"""\n\n`).join("") + asker.question;
}

/** @type {(turns: Turn[], turn: Turn) => Turn[]} */
function sentBefore(turns, turn) {
  const answered = turns.slice(0, turns.indexOf(turn)).filter(({ reply }) => reply);
  return answered.filter((it, rank) => rank === 0 || turns.indexOf(it) >= (turn.firstSent ?? 0));
}

/** @type {(turns: Turn[], turn: Turn) => { role: string, content: string }[]} */
export const messagesOf = (turns, turn) => [
  ...sentBefore(turns, turn).flatMap((earlier) => [
    { role: "user", content: asked(turns, earlier, turn) },
    { role: "assistant", content: earlier.reply },
  ]),
  { role: "user", content: asked(turns, turn, turn) },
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
  const first = dropped % 2 ? kept : (withFilesFor(turns, kept)[0] ?? kept);
  const place = dropped && 2 * turns.indexOf(first) + (dropped % 2);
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
  if (withFilesFor(turns, turn).some((it) => it !== turn)) return "chat_too_long";
  // Earlier turns count against a question only until every server can drop them.
  const isAlone = turn === turns[0] || message.includes("The last turn alone");
  if (turn.origin === "button") return isAlone ? "refused" : "chat_full";
  if (!isAlone) return "chat_too_long";
  return turn.file ? "file_does_not_fit" : "question_too_long";
}
