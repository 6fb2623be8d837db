// Draws the cluster from the operator's status: the gateway, each anchor, and a mark for each peer.

import { byId, element, patch } from "./dom.js";

const [GATEWAY_Y, ANCHOR_Y] = [24, 100];
/** The picture has room for at least three anchors. With more, it is drawn wider and shown smaller. */
const [SPACING, LEAST_WIDTH] = [200, 780];
/** From nearest to its anchor to farthest. */
const STATES = ["drafting", "idle", "probing", "quarantined"];
/** An anchor with more peers than this has no room for a line to each. */
const CROWD = 30;
const GOLDEN_RATIO = 0.618034;

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export const counted = (count, noun) =>
  `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

function box(x, y, title, detail, className) {
  return shape(
    "g",
    { class: className },
    shape("rect", { x: x - 58, y: y - 20, width: 116, height: 40, rx: 9 }),
    shape("text", { x, y: y - 2 }, title),
    shape("text", { x, y: y + 12, class: "detail" }, detail),
  );
}

/** Spreads `count` places evenly over a fan below an anchor, the nearest first. */
function fan(x, halfWidth, count) {
  return Array.from({ length: count }, (_, index) => {
    const radius = Math.sqrt(0.2 + (0.8 * (index + 0.5)) / count);
    const angle = Math.PI * (0.09 + 0.82 * ((0.5 + index * GOLDEN_RATIO) % 1));
    return [
      x + halfWidth * radius * Math.cos(angle),
      ANCHOR_Y + 12 + 126 * radius * Math.sin(angle),
    ].map(Math.round);
  });
}

/** All the peers in one state are one path, so that hundreds cost little to draw. */
function peers(x, halfWidth, counts) {
  const total = STATES.reduce((sum, state) => sum + (counts[state] ?? 0), 0);
  const places = fan(x, halfWidth, total);
  const r = Math.min(7, Math.max(1.5, Math.round(70 / Math.sqrt(total)) / 2));
  const dot = ([x, y]) => `M${x - r} ${y}a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`;
  const arm = 0.75 * r;
  const cross = ([x, y]) =>
    `M${x - arm} ${y - arm}l${2 * arm} ${2 * arm}m0 ${-2 * arm}l${-2 * arm} ${2 * arm}`;
  const lines = (className, ends) =>
    shape("path", { class: className, d: ends.map((end) => `M${end}L${x} ${ANCHOR_Y}`).join("") });
  const isCrowd = total > CROWD;
  const connections = lines("connections", isCrowd ? [] : places.slice(counts.drafting));
  const drafts = lines(isCrowd ? "drafts many" : "drafts", places.slice(0, counts.drafting));
  const marks = STATES.map((state) => {
    const d = places
      .splice(0, counts[state])
      .map(state === "quarantined" ? cross : dot)
      .join("");
    return shape("path", { class: `peers ${state}`, d, "stroke-width": r / 2.2 });
  });
  return shape("g", {}, connections, drafts, ...marks);
}

function anchor({ id, role, activity }, { x, halfWidth, middle }, racingOn) {
  const streams = activity?.running_streams ?? 0;
  const d = `M${x} ${ANCHOR_Y - 20}C${x} ${GATEWAY_Y + 30} ${middle} ${ANCHOR_Y - 30} ${middle} ${GATEWAY_Y + 20}`;
  const trouble = { unreachable: "not answering", not_serving: "not serving yet" }[role];
  const isRacing = id === racingOn && !trouble;
  return shape(
    "g",
    {},
    shape("path", {
      d,
      class: streams ? "streams running" : "streams",
      "stroke-width": activity ? 1.5 + Math.sqrt(streams) : 0,
    }),
    shape("path", { d: isRacing ? d : "", class: "streams raced" }),
    peers(x, halfWidth, activity?.peer_counts ?? {}),
    box(
      x,
      ANCHOR_Y,
      `anchor-${id}`,
      trouble ?? counted(streams, "stream"),
      trouble ? "down" : isRacing ? "racing" : "",
    ),
  );
}

/** The line that joins the anchors of one cell, which are at `places`. */
function ledger(places) {
  if (!places.length) return [];
  const label = (x, gap) =>
    shape("text", { class: "detail", x: (x + places[gap]) / 2, y: ANCHOR_Y - 6 }, "shared ledger");
  const d = `M${places[0]} ${ANCHOR_Y}H${places.at(-1)}`;
  return [shape("path", { class: "ledger", d }), ...places.slice(1).map(label)];
}

/** `racingOn` is the number of the anchor that is writing the race's reply, if any is. */
export function drawCluster({ anchors, cells, peer_counts, summary }, racingOn) {
  const width = Math.max(LEAST_WIDTH, SPACING * anchors.length);
  byId("picture").viewBox.baseVal.width = width;
  const spacing = width / Math.max(1, anchors.length);
  const [halfWidth, middle] = [Math.min(126, spacing / 2), width / 2];
  const placeOf = (index) => spacing * (index + 0.5);
  const streams = anchors.reduce((sum, { activity }) => sum + (activity?.running_streams ?? 0), 0);
  patch(byId("picture"), [
    ...cells.flatMap((cell) => ledger(cell.map((it) => placeOf(anchors.indexOf(it))))),
    ...anchors.map((it, index) => anchor(it, { x: placeOf(index), halfWidth, middle }, racingOn)),
    box(middle, GATEWAY_Y, "gateway", counted(streams, "stream"), ""),
  ]);
  byId("picture").setAttribute(
    "aria-label",
    `${summary} They are running ${counted(streams, "stream")}.`,
  );
  const entry = (state) =>
    element("li", state, element("b", "", `${peer_counts[state]}`), ` ${state}`);
  patch(byId("legend"), STATES.map(entry));
}
