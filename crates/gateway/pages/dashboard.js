// The operator's page: asks for the overview every second, and lays it out.

import { byId, element, setText, sleep } from "./dom.js";
import { Trend } from "./trend.js";

const KEY = "draftmesh.operator";
const TONES = {
  healthy: "good", leader: "good", drafting: "good",
  follower: "plain", drained: "plain", idle: "plain",
  degraded: "warn", not_serving: "warn", probing: "warn",
  down: "bad", unreachable: "bad", quarantined: "bad",
};

const words = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");
const badge = (name) => element("span", `badge ${TONES[name]}`, words(name));
const fixed = (digits, unit = "") => (value) =>
  value == null ? "–" : value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }) + unit;
const [count, ms, times] = [fixed(0), fixed(1, " ms"), fixed(2, "×")];
const percent = (share) => (share == null ? "–" : `${Math.round(100 * share)}%`);
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

const trends = {};
let latest = null;
let answeredAt = null;
let paused = false;

function drawHealth(tone, text) {
  byId("health").hidden = false;
  byId("health").className = tone;
  setText(byId("health"), text);
}

function drawTile(name, value, format, detail) {
  setText(byId(name), format(value));
  setText(byId(`${name}-detail`), detail);
  (trends[name] ??= new Trend(byId(`${name}-trend`))).add(value ?? 0);
}

function drawTiles({ pace, ledger, census }) {
  const gain = pace && `${ms(pace.ms_per_token)} a token, against ${ms(pace.ms_per_token_without_peers)} with no peers`;
  drawTile("gain", pace?.gain, times, gain ?? "No replies are being written");
  drawTile("tokens", pace?.tokens_per_second ?? 0, count, "All anchors together, over the last five seconds");
  const room = ledger && `${percent(ledger.room_taken)} of the room is taken. When it is full, requests are refused`;
  drawTile("streams", ledger?.running_streams, count, room ?? "The ledger cannot be reached");
  const { drafting, idle, probing, quarantined } = census;
  drawTile("drafting", drafting, count, `${count(idle)} more are idle, ${count(probing)} probing and ${count(quarantined)} quarantined`);
}

function describeLedger(ledger) {
  if (!ledger) return "";
  const leader = ledger.leader === null ? "has no leader" : `is led by anchor-${ledger.leader}`;
  return `The ledger ${leader} in term ${ledger.term}, and keeps ${count(ledger.kept_streams)} ended streams for a resume.`;
}

const fact = (name, value, className = "") => element("div", className, element("dt", "", name), element("dd", "", value));

function drawAnchor({ id, address, role, voter, activity }) {
  const where = voter ? address : `${address}, no vote`;
  const title = element("div", "title", element("h3", "", `anchor-${id}`), element("span", "quiet", where), badge(role));
  const silence = element("p", "quiet", "It does not answer this gateway. If it has stopped, the others take over its streams and peers for as long as they have a quorum.");
  return element("article", `card anchor ${role}`, title, ...(activity ? drawActivity(activity) : [silence]));
}

function drawActivity({ running_streams, waiting_streams, peers, cache_usage, pace, time }) {
  const facts = element("dl", "facts",
    fact("Streams", count(running_streams + waiting_streams)),
    fact("Peers", count(peers)),
    fact("Cache", percent(cache_usage)),
    fact("A token", ms(pace?.ms_per_token)),
    fact("Gain", times(pace?.gain)));
  const [bar, uses] = [element("div", "bar"), element("dl", "uses")];
  for (const [use, share] of Object.entries(time)) {
    bar.appendChild(element("span", use)).style.width = `${100 * share}%`;
    if (share > 0 || use !== "own_drafts") uses.append(fact(words(use), percent(share), use));
  }
  return [facts, element("div", "time", element("p", "", "Where its time goes"), bar, uses)];
}

function drawPeer(peer) {
  const name = element("th", "", peer.name || "(no name)");
  name.scope = "row";
  const figures = [percent(peer.accuracy), count(peer.guesses_per_second), ms(peer.round_trip_ms), peer.strikes, peer.anchor];
  const cells = figures.map((figure) => element("td", "number", figure));
  return element("tr", "", name, element("td", "", badge(peer.state)), element("td", "", peer.reason), ...cells);
}

function drawPeers({ census, peers }) {
  const total = (state) => census[state] ?? sum(Object.values(census));
  for (const choice of byId("states").elements) setText(choice.nextElementSibling, count(total(choice.value)));
  const state = byId("states").querySelector(":checked").value;
  const shown = peers.filter((peer) => !state || peer.state === state);
  // By name, so that a row stays where it is when its peer takes or leaves a job.
  shown.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  byId("peers").replaceChildren(...shown.map(drawPeer));
  const hint = shown.length < total(state) ? " Any peer can be found by its name." : "";
  setText(byId("listed"), `${count(shown.length)} of ${count(total(state))} listed.${hint}`);
}

function draw(overview) {
  [latest, answeredAt] = [overview, new Date()];
  drawHealth(TONES[overview.health], overview.summary);
  document.title = `${words(overview.health)} · draftmesh`;
  drawTiles(overview);
  setText(byId("ledger"), describeLedger(overview.ledger));
  byId("anchors").replaceChildren(...overview.anchors.map(drawAnchor));
  drawPeers(overview);
  byId("overview").hidden = false;
}

/** Figures that are not live must say so. */
function drawStale(tone, why) {
  byId("overview").classList.toggle("stale", !paused);
  drawHealth(tone, latest ? `${why} These figures are from ${answeredAt.toLocaleTimeString()}.` : why);
}

function setSignedIn(signedIn) {
  byId("sign-in").hidden = signedIn;
  byId("pause").hidden = byId("sign-out").hidden = !signedIn;
  if (!signedIn) byId("key").focus();
}

/** The overview; or the HTTP status, or 0, if there is none. */
async function ask(key) {
  try {
    const query = new URLSearchParams({ peer: byId("named").value.trim() });
    const request = { headers: { Authorization: `Bearer ${key}` }, signal: AbortSignal.timeout(5000) };
    const answer = await fetch(`operator/status?${query}`, request);
    return answer.ok ? await answer.json() : answer.status;
  } catch {
    return 0;
  }
}

async function watch(key) {
  setSignedIn(true);
  for (; ; await sleep(1000)) {
    const answer = paused ? null : await ask(key);
    if (paused) continue;
    if (answer === 401) break;
    if (typeof answer === "number") {
      document.title = "No answer · draftmesh";
      drawStale("bad", "This gateway does not answer.");
    } else {
      byId("overview").classList.remove("stale");
      draw(answer);
    }
  }
  sessionStorage.removeItem(KEY);
  byId("overview").hidden = byId("health").hidden = true;
  setSignedIn(false);
  setText(byId("refused"), "That is not the operator’s key.");
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(KEY, byId("key").value.trim());
  byId("key").value = "";
  setText(byId("refused"), "");
  watch(sessionStorage.getItem(KEY));
});
byId("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(KEY);
  location.reload();
});
byId("pause").addEventListener("click", () => {
  paused = !paused;
  setText(byId("pause"), paused ? "Resume" : "Pause");
  if (paused) drawStale("plain", "Paused.");
});
byId("states").addEventListener("change", () => drawPeers(latest));

if (sessionStorage.getItem(KEY)) watch(sessionStorage.getItem(KEY));
else setSignedIn(false);
