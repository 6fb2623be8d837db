// The demo page. Each button changes the real cluster, runs the race again, and reports the result.

import { act, read } from "./api.js";
import { byId, element, onSubmit, setText, sleep } from "./dom.js";
import { counted, drawCluster } from "./picture.js";
import { REPLY_TOKENS, comparison, race, showVerdict } from "./race.js";

const POLL_MS = 300;
/** The longest wait for the cluster to settle after a button. The race then runs anyway. */
const SETTLE_MS = 30_000;

/** The latest answers of `api/demo` and `api/status`. */
let demo, overview;
/** Stops the race that is running. */
let racing = new AbortController();
/** The anchor that is writing the mesh's reply. */
let racingOn = null;
/** The experiment whose button is at work. */
let working = null;
/** What each experiment last measured, or what it is doing now. */
const reports = new Map();

const isServing = ({ role }) => role === "leader" || role === "follower";
const deadAnchor = () => overview.anchors.find(({ role }) => role === "unreachable");
const sameText = ({ identical }) => (identical ? "the text is identical" : "THE TEXT DIFFERS");
const speeds = (result) => `the mesh was ${comparison(result)}, and ${sameText(result)}`;

const EXPERIMENTS = {
  evening: {
    isOn: () => Boolean(demo.conditions.patrons),
    label: (isOn) => (isOn ? "End the evening’s load" : "Add the evening’s load"),
    about() {
      const { patrons, peers } = demo.evening;
      const more = peers ? `, and ${peers} more peers join` : "";
      return `${counted(patrons, "patron")} keep asking${more}. The anchor with no drafts gets an equal share.`;
    },
    async start(report) {
      report("The patrons are arriving…");
      await act("start_evening");
      await until(() => overview.ledger?.running_streams >= 0.9 * demo.evening.patrons);
      report("Racing under load…");
      const result = await runRace();
      const handicaps = [
        deadAnchor() && ", with an anchor down",
        demo.conditions.lying && ", with every peer lying",
      ];
      const patrons = counted(demo.evening.patrons, "patron");
      return `Among ${patrons}${handicaps.filter(Boolean).join("")}, ${speeds(result)}.`;
    },
    end: () => act("end_evening"),
    live() {
      const { mesh, baseline } = demo.conditions.patrons ?? {};
      if (!mesh?.tpot_ms || !baseline?.tpot_ms) return "";
      const [ours, theirs] = [mesh, baseline].map((it) => it.tpot_ms.toFixed(0));
      return ` Their median TPOT is ${ours} ms, against ${theirs}; ${mesh.failed} of ${(mesh.finished + mesh.failed).toLocaleString("en")} failed.`;
    },
  },

  liars: {
    isOn: () => demo.conditions.lying,
    obstacle: () => !demo.simulated_peers && !demo.real_peers && "This cluster has no peers.",
    label: (isOn) => (isOn ? "Bring in honest peers" : "Turn every peer into a liar"),
    about: () => "Every peer starts to send random tokens, and claims to be sure of each one.",
    async start(report) {
      report("Every peer is lying…");
      await act("start_lying");
      const result = await runRace();
      const own = result.mesh.draftedBy("anchor") ? " The anchor drafted for itself." : "";
      return `With every peer lying, ${speeds(result)}.${own}`;
    },
    end: () => act("end_lying"),
    live() {
      if (!demo.conditions.lying) return "";
      return ` Peers in quarantine: ${overview.peer_counts.quarantined}.`;
    },
  },

  crash: {
    isOn: () => Boolean(deadAnchor()),
    obstacle: () =>
      demo.anchors_per_cell < 3 && "It takes three anchors to survive the loss of one.",
    label: (isOn) => (isOn ? `Restart anchor-${deadAnchor().id}` : "Kill an anchor in mid-reply"),
    about: () => "The anchor that is writing the reply gets SIGKILL a third of the way through.",
    async start(report) {
      let victim, killing;
      const result = await runRace(({ anchor }, count) => {
        if (count !== REPLY_TOKENS / 3) return;
        report(`Killing anchor-${(victim = anchor)}…`);
        killing = act({ kill: victim }).catch((error) => error);
      });
      if ((await killing) instanceof Error) throw await killing;
      await until(deadAnchor);
      const { handover } = result.mesh;
      if (!handover)
        return `The reply was over before anchor-${victim} died, and ${sameText(result)}.`;
      const { afterTokens, to, pauseMs } = handover;
      return `anchor-${victim} died after token ${afterTokens}. anchor-${to} went on ${pauseMs} ms later, and ${sameText(result)}.`;
    },
    async end(report) {
      const [{ id }, began] = [deadAnchor(), performance.now()];
      report(`anchor-${id} is catching up…`);
      await act({ restart: id });
      const isBack = await until(() => overview.anchors.every(isServing));
      const seconds = ((performance.now() - began) / 1000).toFixed(1);
      return `anchor-${id} was ${isBack ? "serving again" : "still not serving"} ${seconds} s after its restart.`;
    },
  },
};

/** A label, and one sentence on what is not as it would be in production. */
function whatIsSimulated({ real_model, model, charged, simulated_peers }) {
  if (!real_model) {
    const speed = charged ? `, slowed to ${charged}` : "";
    const peers = simulated_peers ? ", and the peers are simulated" : "";
    const real = "the servers, crashes and timings are real";
    return ["Simulated", `The model is a stand-in that writes nonsense${speed}${peers}; ${real}.`];
  }
  const real = "its text, the peers, the servers and the crashes are real";
  if (charged) return ["Simulated cost", `${model} is slowed to ${charged}; ${real}.`];
  return ["Nothing is simulated", `${model} runs at its own speed, on this one machine.`];
}

async function until(condition) {
  const deadline = performance.now() + SETTLE_MS;
  while (!condition() && performance.now() < deadline) await sleep(50);
  return condition();
}

function draw() {
  drawCluster(overview, racingOn);
  for (const [name, experiment] of Object.entries(EXPERIMENTS)) {
    const [button, text] = byId(name).children;
    const [isOn, obstacle] = [experiment.isOn(), experiment.obstacle?.()];
    byId(name).classList.toggle("on", isOn);
    button.ariaDisabled = Boolean(working || obstacle);
    setText(button, experiment.label(isOn));
    text.classList.toggle("measured", reports.has(name));
    setText(text.firstChild, obstacle || (reports.get(name) ?? experiment.about()));
    setText(text.lastChild, (working !== name && experiment.live?.()) || "");
  }
}

async function refresh() {
  [demo, overview] = await Promise.all([read("demo"), read("status")]);
  // A service lists its anchors by cell. `up` numbers them through all the cells.
  overview.cells = (overview.service?.cells ?? [overview]).map(({ anchors }) => anchors);
  overview.anchors = overview.cells.flat();
  draw();
}

/** Stops any earlier race first. */
async function runRace(onToken) {
  racing.abort();
  const { signal } = (racing = new AbortController());
  await act("start_baseline");
  signal.throwIfAborted();
  return race({ signal, isLoaded: EXPERIMENTS.evening.isOn() }, (token, count) => {
    const anchor = count < REPLY_TOKENS ? token.anchor : null;
    if (racingOn !== anchor) drawCluster(overview, (racingOn = anchor));
    onToken?.(token, count);
  });
}

function showFailure(error) {
  if (error.name === "AbortError") return;
  racing.abort();
  racingOn = null;
  showVerdict("bad", error.message);
}

async function press(name) {
  const experiment = EXPERIMENTS[name];
  if (working || experiment.obstacle?.()) return;
  const report = (text) => {
    if (typeof text === "string") reports.set(name, text);
    else reports.delete(name);
    draw();
  };
  working = name;
  report("Working…");
  try {
    const measured = await (experiment.isOn() ? experiment.end(report) : experiment.start(report));
    await refresh();
    working = null;
    report(measured);
  } catch (error) {
    working = null;
    report(null);
    showFailure(error);
  }
}

/** Polls for as long as the page is open and in view. */
async function watch() {
  for (; ; await sleep(POLL_MS)) {
    if (document.hidden && !working) continue;
    const trouble = await refresh().catch((error) => error.message);
    setText(byId("trouble"), trouble ?? "");
  }
}

async function open() {
  for (const name of Object.keys(EXPERIMENTS)) {
    const [button, text] = byId(name).children;
    // The second part changes all the time, so a screen reader is not told of it.
    text.append(element("span"), Object.assign(element("span"), { ariaLive: "off" }));
    button.addEventListener("click", () => press(name));
  }
  onSubmit("ask", () => working || runRace().catch(showFailure));
  await refresh();
  const [label, sentence] = whatIsSimulated(demo);
  byId("simulated").append(element("b", "", label), " ", sentence);
  Object.assign(byId("chat-link"), { href: `${demo.url}/`, hidden: false });
  Object.assign(byId("dashboard-link"), { href: `${demo.url}/operator`, hidden: false });
  byId("demo").hidden = false;
  watch();
  showVerdict("", "Starting a separate anchor with no drafts, to race against…");
  runRace().catch(showFailure);
}

addEventListener("hashchange", () => location.reload());
open().catch((error) => setText(byId("trouble"), error.message));
