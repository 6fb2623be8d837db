// The history that the gateway keeps: a chart under each headline figure, and the events.

import * as uplot from "../uplot.js";
import { byId, element, patch } from "../dom.js";
import { badge, count } from "./format.js";

/** Each chart's lines: the field of a point, its label, and its colour's CSS variable. */
const CHARTS = {
  speedup: [
    ["tpot_ms", "TPOT, ms", "--accent"],
    ["tpot_ms_without_peers", "with no drafts", "--edge"],
  ],
  ttft: [
    ["ttft_p50_ms", "p50, ms", "--accent"],
    ["ttft_p99_ms", "p99", "--amber"],
  ],
  requests: [
    ["requests_per_minute", "a minute", "--accent"],
    ["refusals_per_minute", "refused", "--amber"],
    ["errors_per_minute", "failed", "--bad"],
  ],
  tokens: [["tokens_per_second", "a second", "--accent"]],
  streams: [["streams", "running", "--accent"]],
  drafting: [["drafting_peers", "drafting", "--accent"]],
};
const EVENT_COLOURS = { failure: "--bad", recovery: "--good", change: "--edge" };
const TICKS_S = [1, 2, 5, 10, 15, 30, 60, 120, 240, 360, 720].map((minutes) => 60 * minutes);
const HEIGHT = 130;
/** A gateway that has just started has less history than this to fill a chart with. */
const SHORTEST_S = 180;

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(name);
const clock = (seconds, timeStyle = "short") =>
  new Date(1000 * seconds).toLocaleTimeString([], { timeStyle });
const compact = new Intl.NumberFormat("en", { notation: "compact" });
const charts = {};
let shown = null;

export function drawHistory(history) {
  shown = history;
  const items = history.events
    .toReversed()
    .map(({ at, kind, text }) =>
      element(
        "li",
        "",
        element("span", "quiet", clock(at, "medium")),
        badge(kind),
        element("span", "", text),
      ),
    );
  patch(
    byId("events"),
    items.length ? items : [element("li", "quiet", "Nothing happened in this period.")],
  );
  // The gateway may have been built without the library.
  if (!uplot.default) return;
  // An empty point breaks the line where the gateway took no samples.
  const points = history.points.flatMap((point, index, all) =>
    point.at - all[index - 1]?.at > 3 * history.step_s ? [{ at: point.at - 1 }, point] : [point],
  );
  for (const [name, lines] of Object.entries(CHARTS)) {
    const fields = ["at", ...lines.map(([field]) => field)];
    (charts[name] ??= makeChart(byId(`${name}-chart`), lines)).setData(
      fields.map((field) => points.map((it) => it[field] ?? null)),
    );
  }
}

function makeChart(target, lines) {
  const axis = {
    stroke: () => colour("--quiet"),
    grid: { stroke: () => colour("--line"), width: 1 },
    ticks: { show: false },
    font: "11px system-ui",
  };
  const chart = new uplot.default(
    {
      width: target.clientWidth,
      height: HEIGHT,
      // A time is centred on its tick, so half of the last one can lie beyond the plot.
      padding: [8, 32, 0, 0],
      cursor: { y: false, drag: { x: false }, sync: { key: "history" } },
      // Start the axis at zero, so that a small variation does not look like an event.
      scales: {
        x: {
          range: () => [
            Math.min(shown.points[0]?.at ?? shown.from, shown.to - SHORTEST_S),
            shown.to,
          ],
        },
        y: { range: (_, __, most) => [0, 1.1 * (most || 1)] },
      },
      axes: [
        {
          ...axis,
          size: 22,
          space: 70,
          incrs: TICKS_S,
          values: (_, ticks) => ticks.map((tick) => clock(tick)),
        },
        { ...axis, size: 36, space: 24, values: (_, ticks) => ticks.map(compact.format) },
      ],
      series: [
        { label: "", value: (_, at) => (at ? clock(at, "medium") : "") },
        ...lines.map(([, label, name]) => ({
          label,
          width: 2,
          stroke: () => colour(name),
          points: { show: false, size: 4, fill: () => colour(name), filter: lonePoints },
          value: (_, it) => (it == null ? "" : count(it)),
        })),
      ],
      legend: { markers: { stroke: (_, index) => `var(${lines[index - 1][2]})` } },
      hooks: { draw: [markEvents] },
    },
    [[], ...lines.map(() => [])],
    target,
  );
  new ResizeObserver(() => chart.setSize({ width: target.clientWidth, height: HEIGHT })).observe(
    target,
  );
  return chart;
}

/** The indices of a line's values that have no neighbour to be joined to, and so are drawn as dots. */
function lonePoints(chart, line) {
  const has = (index) => chart.data[line][index] != null;
  return [...chart.data[line].keys()].filter((it) => has(it) && !has(it - 1) && !has(it + 1));
}

function markEvents(chart) {
  const { ctx, bbox } = chart;
  ctx.save();
  ctx.setLineDash([6, 6]);
  ctx.lineWidth = devicePixelRatio;
  // Failures are drawn last, and so on top.
  for (const kind of ["change", "recovery", "failure"]) {
    ctx.beginPath();
    for (const { at } of shown.events.filter((event) => event.kind === kind)) {
      const x = chart.valToPos(at, "x", true);
      ctx.moveTo(x, bbox.top);
      ctx.lineTo(x, bbox.top + bbox.height);
    }
    ctx.strokeStyle = colour(EVENT_COLOURS[kind]);
    ctx.stroke();
  }
  ctx.restore();
}

matchMedia("(prefers-color-scheme: dark)").addEventListener(
  "change",
  () => shown && drawHistory(shown),
);
