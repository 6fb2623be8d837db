// The anchors and the gateways.

import { byId, element, patch, setText } from "../dom.js";
import { badge, count, duration, ms, percent, row, times, words } from "./format.js";

const fact = (name, value, className = "") =>
  element("div", className, element("dt", "", name), element("dd", "", value));

export function drawAnchors({ anchors, witnesses, ledger, addresses = [] }) {
  const leader = ledger?.leader == null ? "has no leader" : `is led by anchor-${ledger.leader}`;
  const kept =
    ledger &&
    `The ledger ${leader} in term ${ledger.term}, and keeps ${count(ledger.kept_streams)} ended ${ledger.kept_streams === 1 ? "stream" : "streams"} for a resume.`;
  setText(byId("ledger"), kept ?? "");
  const cards = anchors.length ? anchors.map(drawAnchor) : addresses.map(drawAddress);
  patch(byId("anchors"), [...cards, ...witnesses.map(drawWitness)]);
}

/** An anchor of a cell in which none answers, so that only its address is known. */
function drawAddress(address) {
  const title = element("div", "title", element("h3", "", address), badge("unreachable"));
  const silence = element("p", "quiet", "No anchor of its cell answers this gateway.");
  return element("article", "card anchor unreachable", title, silence);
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
