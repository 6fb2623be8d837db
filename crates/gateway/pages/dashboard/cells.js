// The cells, the directory and the sites of a service. A cluster on its own shows none of this.

import { button, byId, element, patch, setText } from "../dom.js";
import { badge, count, ms, percent, row, times } from "./format.js";

/** The number of the cell whose anchors are shown, or "directory". */
let chosen = null;

export function choose(part) {
  chosen = part;
}

/** Draws the two tables, and returns the cluster whose anchors are to be shown. */
export function drawService(overview) {
  const { service } = overview;
  byId("cells-section").hidden = !service;
  byId("sites-section").hidden = !service?.sites.length;
  if (!service) return overview;
  const parts = [
    ...service.cells.map((cell) => ({ ...cell, key: `${cell.id}`, name: `cell-${cell.id}` })),
    { ...service.directory, key: "directory", name: "directory", stage: "serving" },
  ];
  const shown = parts.find(({ key }) => key === chosen) ?? parts[0];
  chosen = shown.key;
  patch(byId("cells"), parts.map(drawPart));
  patch(byId("sites"), service.sites.map(drawSite));
  setText(byId("anchors-heading"), shown.model ? `Anchors of ${shown.name}` : "The directory");
  const withNoModel = ({ activity, ...node }) => ({ ...node, routes: Boolean(activity) });
  return shown.model ? shown : { ...shown, ledger: null, anchors: shown.anchors.map(withNoModel) };
}

function drawPart({ key, name, stage, health, model, is_default, anchors, ...figures }) {
  const all = anchors.length || figures.addresses?.length;
  const states = [stage === "serving" ? null : stage, health === "healthy" ? null : health];
  const badges = states.filter(Boolean).flatMap((state) => [badge(state), " "]);
  const serving = anchors.filter(({ role }) => role === "leader" || role === "follower");
  const { ledger, speed, peer_counts } = model ? figures : {};
  return row(
    Object.assign(button("action", name, { part: key }), { ariaPressed: key === chosen }),
    [
      element("span", "", ...(badges.length ? badges : [badge("serving")])),
      `${model ?? ""}${is_default ? " (default)" : ""}`,
      [...new Set(anchors.map(({ site }) => site))].filter(Boolean).sort().join(", "),
    ],
    [
      all ? `${serving.length} of ${all}` : "–",
      count(ledger?.running_streams),
      count(ledger && Object.values(peer_counts).reduce((sum, each) => sum + each)),
      percent(ledger?.kv_reserved),
      ms(speed?.tpot_ms),
      times(speed?.speedup),
    ],
  );
}

function drawSite({ name, anchors, serving, streams, peers, vital_to }) {
  const figures = [`${serving} of ${anchors}`, count(streams), count(peers)];
  return row(name, [vital_to.join(", ") || "Nothing"], figures);
}
