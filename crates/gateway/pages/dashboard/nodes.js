// The anchors, the gateways and the peers.

import { byId, element, patch, setText } from "../dom.js";
import { badge, count, duration, ms, percent, row, times, words } from "./format.js";

const fact = (name, value, className = "") =>
  element("div", className, element("dt", "", name), element("dd", "", value));

export function drawAnchors({ anchors, witnesses, ledger }) {
  const leader = ledger?.leader == null ? "has no leader" : `is led by anchor-${ledger.leader}`;
  const kept =
    ledger &&
    `The ledger ${leader} in term ${ledger.term}, and keeps ${count(ledger.kept_streams)} ended streams for a resume.`;
  setText(byId("ledger"), kept ?? "");
  patch(byId("anchors"), [...anchors.map(drawAnchor), ...witnesses.map(drawWitness)]);
}

function drawCard({ id, address, site, voter, slowness }, role, contents) {
  const slow = slowness > 1.2 && `${times(slowness)} as slow`;
  const notes = [address, site && `at ${site}`, !voter && "no vote", slow];
  const where = notes.filter(Boolean).join(", ");
  const title = element(
    "div",
    "title",
    element("h3", "", `anchor-${id}`),
    element("span", "quiet", where),
    badge(role),
  );
  return element("article", `card anchor ${role}`, title, ...contents);
}

function drawAnchor(anchor) {
  if (anchor.routes)
    return drawCard(anchor, anchor.role, [element("p", "quiet", "It runs no model.")]);
  const silence = element(
    "p",
    "quiet",
    "It does not answer this gateway. If it has stopped, the others take over its streams and peers for as long as they have a quorum.",
  );
  return drawCard(anchor, anchor.role, anchor.activity ? drawActivity(anchor.activity) : [silence]);
}

function drawWitness(witness) {
  const [role, text] = witness.answering
    ? ["witness", "It keeps the ledger, and runs no model."]
    : ["silent", "This witness does not answer the anchors. Start it again, or remove it."];
  return drawCard(witness, role, [element("p", "quiet", text)]);
}

function drawActivity({ running_streams, waiting_streams, peers, cache_usage, speed, time }) {
  const facts = element(
    "dl",
    "facts",
    fact("Streams", count(running_streams + waiting_streams)),
    fact("Peers", count(peers)),
    fact("KV cache", percent(cache_usage)),
    fact("TPOT", ms(speed?.tpot_ms)),
    fact("Speed-up", times(speed?.speedup)),
  );
  const [bar, uses] = [element("div", "bar"), element("dl", "uses")];
  for (const [use, share] of Object.entries(time)) {
    bar.appendChild(element("span", use)).style.width = `${100 * share}%`;
    if (share > 0 || use !== "self_drafting") uses.append(fact(words(use), percent(share), use));
  }
  return [facts, element("div", "time", element("p", "", "Where its time goes"), bar, uses)];
}

export function drawGateways({ gateways }) {
  patch(
    byId("gateways"),
    gateways.map(({ name, answering, uptime_s, connections, streams }) => {
      const figures = [duration(uptime_s), count(connections), count(streams)].map((it) =>
        answering ? it : "–",
      );
      return row(name, [badge(answering ? "serving" : "silent")], figures);
    }),
  );
}

export function drawPeers({ peer_counts, peers }) {
  const total = (state) =>
    peer_counts[state] ?? Object.values(peer_counts).reduce((sum, each) => sum + each);
  for (const choice of byId("states").elements)
    setText(choice.nextElementSibling, count(total(choice.value)));
  const state = byId("states").querySelector(":checked").value;
  const shown = peers.filter((peer) => !state || peer.state === state);
  // Sort by name, so that a row stays where it is when its peer takes or leaves a job.
  shown.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  patch(
    byId("peers"),
    shown.map((peer) => {
      const figures = [
        percent(peer.accuracy),
        count(peer.steps_per_second),
        ms(peer.round_trip_ms),
        peer.strikes,
        peer.cell == null ? peer.anchor : `${peer.anchor} of cell-${peer.cell}`,
      ];
      return row(peer.name || "(no name)", [badge(peer.state), peer.reason], figures);
    }),
  );
  const named = byId("named").value.trim();
  const hint = shown.length < total(state) && !named ? " Any peer can be found by its name." : "";
  const listed = `${count(shown.length)} of ${count(total(state))} listed.${hint}`;
  setText(byId("listed"), named && !peers.length ? `No peer’s name contains “${named}”.` : listed);
}
