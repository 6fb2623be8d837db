// Figures and states, as the dashboard writes them.

import { element } from "../dom.js";

export const TONES = {
  healthy: "good",
  leader: "good",
  drafting: "good",
  serving: "good",
  recovery: "good",
  follower: "plain",
  witness: "plain",
  drained: "plain",
  draining: "plain",
  joining: "plain",
  leaving: "plain",
  idle: "plain",
  starting: "plain",
  paused: "plain",
  change: "plain",
  degraded: "warn",
  not_serving: "warn",
  not_known: "warn",
  probing: "warn",
  blocked: "warn",
  missing: "bad",
  down: "bad",
  unreachable: "bad",
  quarantined: "bad",
  silent: "bad",
  failure: "bad",
};

export const words = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");
export const badge = (name) => element("span", `badge ${TONES[name]}`, words(name));

const fixed =
  (digits, unit = "") =>
  (value) =>
    value == null
      ? "–"
      : value.toLocaleString("en", {
          minimumFractionDigits: digits,
          maximumFractionDigits: digits,
        }) + unit;
export const [count, ms, wholeMs, times] = [
  fixed(0),
  fixed(1, " ms"),
  fixed(0, " ms"),
  fixed(2, "×"),
];
export const percent = (share) => (share == null ? "–" : `${Math.round(100 * share)}%`);

export function duration(seconds) {
  const [size, unit] = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
  ].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.floor(seconds / size)} ${unit}`;
}

/** A table's row: its heading, cells of text, cells of numbers, and a last cell if there is one. */
export function row(name, texts, numbers, ...last) {
  const heading = element("th", "", name);
  heading.scope = "row";
  const cells = (className, contents) =>
    contents.map((content) => element("td", className, content));
  return element("tr", "", heading, ...cells("", texts), ...cells("number", [...numbers, ...last]));
}
