// Records docs/images/demo.gif, in real time and with no cuts. It needs ffmpeg, and an idle machine.
//
//   DRAFTMESH=path/to/draftmesh node animation.js

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, inRepository, launch, smallModel } from "./rig.js";

/** Long enough to read a result. */
const PAUSE_MS = 2500;
const FILTERS =
  "fps=10,split[a][b];[a]palettegen=max_colors=96[p];[b][p]paletteuse=dither=none:diff_mode=rectangle";

// As in `scripts/run --real` on a small machine, a real model is charged a large one's cost.
const cluster = await Cluster.start(
  `--model=${smallModel()}`,
  `--draft-model=${smallModel("--draft")}`,
  `--cost=${inRepository("benchmark/cost-cpu-8b.json")}`,
  "--peers=6",
);
const browser = await launch();

/** Saves each frame that the browser draws. Returns a function that stops, and lists them for ffmpeg. */
async function record(page) {
  const [session, frames] = [await page.context().newCDPSession(page), []];
  session.on("Page.screencastFrame", ({ data, metadata, sessionId }) => {
    const file = join(cluster.data, `frame-${frames.length}.png`);
    writeFileSync(file, data, "base64");
    frames.push({ file, at: metadata.timestamp });
    session.send("Page.screencastFrameAck", { sessionId }).catch(() => {});
  });
  await session.send("Page.startScreencast", { format: "png" });
  return async () => {
    await session.send("Page.stopScreencast");
    const [list, end] = [join(cluster.data, "frames.txt"), Date.now() / 1000];
    const entry = ({ file, at }, index) =>
      `file ${file}\nduration ${(frames[index + 1]?.at ?? end) - at}\n`;
    writeFileSync(list, frames.map(entry).join("") + `file ${frames.at(-1).file}\n`);
    return list;
  };
}

try {
  const page = await browser.newPage({ viewport: { width: 1280, height: 872 } });
  const raceEnds = () => page.getByText("tokens are identical").waitFor();
  const press = async (name, pauseMs) => {
    const button = page.getByRole("button", { name });
    await button.hover();
    await sleep(500);
    await button.click();
    await page.locator("#crash button[aria-disabled=false]").waitFor();
    await sleep(pauseMs);
  };
  await page.goto(cluster.demo);
  await raceEnds();

  await page.getByRole("button", { name: "Race" }).click();
  await page.getByText("Both are writing").waitFor();
  const stop = await record(page);
  await raceEnds();
  await sleep(PAUSE_MS);
  await press("Kill an anchor", PAUSE_MS);
  await press("Restart", 500);
  await press("Turn every peer into a liar", 2 * PAUSE_MS);

  const input = ["-f", "concat", "-safe", "0", "-i", await stop()];
  const output = ["-vf", FILTERS, inRepository("docs/images/demo.gif")];
  execFileSync("ffmpeg", ["-y", "-loglevel", "error", ...input, ...output]);
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
