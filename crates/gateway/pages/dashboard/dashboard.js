// The operator's page: asks for the overview and the history every second, and lays them out.

import { byId, ignoreSecondClicks, onSubmit, setText, sleep } from "../dom.js";
import { call, isSignedIn, signIn, signOut } from "./api.js";
import { choose, drawService } from "./cells.js";
import { drawHistory } from "./charts.js";
import "./documents.js";
import { TONES, count, ms, percent, times, wholeMs, words } from "./format.js";
import { drawKeys } from "./keys.js";
import { drawAnchors, drawGateways } from "./nodes.js";
import "./page.js";
import { refreshTerminals } from "./terminals.js";
import { refreshUsageIfDue } from "./usage.js";

let latest = null;
let answeredAt = null;
let paused = false;

function drawHealth(tone, text) {
  byId("health").hidden = false;
  byId("health").className = tone;
  setText(byId("health"), text);
}

function drawTile(name, figure, detail) {
  setText(byId(name), figure);
  setText(byId(`${name}-detail`), detail);
}

/** While no replies are being written, the last figures stay, with their time. */
function drawSpeedup({ speed: current, last_speed: last, terminals_gain }) {
  setText(byId("terminals-gain"), terminals_gain ?? "");
  const speed = current ?? last?.speed;
  const share = speed?.peers_share;
  const sources = `${percent(share)} of accepted drafts are from peers,\n${percent(1 - share)} from the anchors themselves`;
  setText(byId("speedup-sources"), typeof share === "number" ? sources : "");
  if (!speed) return drawTile("speedup", times(null), "No reply has been written yet");
  const tpot = `TPOT is ${ms(speed.tpot_ms)}, against ${ms(speed.tpot_ms_without_peers)} with no drafts`;
  const style = { dateStyle: "short", timeStyle: "short" };
  const when = current
    ? ""
    : `. Last measured ${new Date(1000 * last.at).toLocaleString([], style)}`;
  drawTile("speedup", times(speed.speedup), tpot + when);
}

function drawTiles({ speed, traffic, ledger, peer_counts }) {
  drawTile(
    "ttft",
    wholeMs(traffic.ttft_p50_ms),
    `The last minute’s median; ${wholeMs(traffic.ttft_p99_ms)} at p99`,
  );
  drawTile(
    "requests",
    count(traffic.requests),
    `${count(traffic.refusals)} were refused, and ${count(traffic.errors)} failed`,
  );
  drawTile("tokens", count(speed?.tokens_per_second ?? 0), "All anchors together");
  const reserved = ledger && `They have reserved ${percent(ledger.kv_reserved)} of the KV cache`;
  drawTile("streams", count(ledger?.running_streams), reserved ?? "The ledger cannot be reached");
  const { drafting, idle, probing, quarantined } = peer_counts;
  drawTile(
    "drafting",
    count(drafting),
    `${count(idle)} idle, ${count(probing)} probing, ${count(quarantined)} quarantined`,
  );
}

const drawNodes = (overview) => drawAnchors(drawService(overview));

function draw(overview) {
  [latest, answeredAt] = [overview, new Date()];
  drawHealth(TONES[overview.health], overview.summary);
  document.title = `${words(overview.health)} · draftmesh`;
  setText(byId("model"), overview.model ? `Model: ${overview.model}` : "");
  for (const part of [drawSpeedup, drawTiles, drawNodes, drawGateways, drawKeys]) part(overview);
  byId("overview").hidden = false;
  byId("overview").classList.remove("stale");
}

/** Figures that are not live must say so. */
function drawStale(tone, why) {
  byId("overview").classList.toggle("stale", !paused);
  drawHealth(
    tone,
    latest ? `${why} These figures are from ${answeredAt.toLocaleTimeString()}.` : why,
  );
}

function showSignIn(shown) {
  byId("sign-in").hidden = !shown;
  for (const id of ["edit-page", "edit-documents", "pause", "sign-out"]) byId(id).hidden = shown;
  if (shown) byId("key").focus();
}

async function refreshHistory() {
  const { ok, body } = await call(
    "GET",
    `history?seconds=${byId("periods").querySelector(":checked").value}`,
  );
  if (ok) drawHistory(body);
}

async function watch() {
  showSignIn(false);
  for (; ; await sleep(1000)) {
    const answer = paused ? null : await call("GET", "status");
    if (paused) continue;
    if (answer.status === 401) break;
    if (answer.ok) {
      draw(answer.body);
      // A long list must not hold up the other figures.
      refreshTerminals();
      refreshUsageIfDue();
      await refreshHistory();
    } else {
      document.title = "No answer · draftmesh";
      drawStale("bad", "This gateway does not answer.");
    }
  }
  signOut();
  // A new key's secret is shown only once, so its dialog stays.
  for (const dialog of document.querySelectorAll("dialog:not(#added)")) dialog.close();
  byId("overview").hidden = byId("health").hidden = true;
  showSignIn(true);
  setText(byId("refused"), "That is not the operator’s key.");
}

ignoreSecondClicks();
onSubmit("sign-in", () => {
  signIn(byId("key").value.trim());
  byId("key").value = "";
  setText(byId("refused"), "");
  watch();
});
byId("sign-out").addEventListener("click", () => {
  signOut();
  location.reload();
});
byId("pause").addEventListener("click", () => {
  paused = !paused;
  setText(byId("pause"), paused ? "Resume" : "Pause");
  if (paused) drawStale("plain", "Paused.");
});
byId("cells").addEventListener("click", ({ target }) => {
  if (!target.dataset.part) return;
  choose(target.dataset.part);
  drawNodes(latest);
  byId("cells").querySelector('[aria-pressed="true"]').focus();
});
byId("periods").addEventListener("change", refreshHistory);

if (isSignedIn()) watch();
else showSignIn(true);
