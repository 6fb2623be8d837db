// The daily totals while a patron chats with a real model through midnight.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Patron } from "./patron.js";
import { Cluster, launch, newPage, smallModel, stopAll } from "./rig.js";

const TOKENS = 8;
/** Time for an anchor to restart and give a first reply. */
const BEFORE_MIDNIGHT_S = 25;
/** The leader notices a new day within this time. */
const LAG_MS = 3000;
const DAY_S = 86_400;

after(stopAll);

/** A time zone in which a day begins at `time`, and the dates before and after that. */
function zoneWithMidnightAt(time) {
  const behindS = (time / 1000) % DAY_S;
  const date = (seconds) => new Date(time - 1000 * seconds).toISOString().slice(0, 10);
  const offset = new Date(1000 * behindS).toISOString().slice(11, 19);
  return { zone: `LIB${offset}`, days: [date(behindS + 1), date(behindS)] };
}

test("each chat counts once, on the day on which its reply ended", async (t) => {
  const flags = ["--anchors=1", "--fleet=none", `--model=${smallModel()}`, "--threads=2"];
  const [cluster, browser] = await Promise.all([Cluster.start(...flags), launch()]);
  const patron = await Patron.arrive(t, { cluster, browser, tokens: TOKENS });
  const midnight = 1000 * (Math.ceil(Date.now() / 1000) + BEFORE_MIDNIGHT_S);
  const { zone, days } = zoneWithMidnightAt(midnight);
  process.env.TZ = zone;
  await cluster.restartWith("anchor-0");

  const chats = [];
  while (!(chats.at(-1)?.asked > midnight + LAG_MS)) {
    const asked = Date.now();
    await patron.ask("When do you close?");
    await patron.page.getByRole("button", { name: "Retry" }).waitFor();
    chats.push({ asked, ended: Date.now() });
    await patron.press("End chat");
  }

  const page = await newPage(t, browser);
  await page.goto(`${cluster.url}/operator`);
  await page.getByLabel("Operator’s key").fill(cluster.operator_key);
  await page.keyboard.press("Enter");
  const totals = page.getByRole("region", { name: "Daily totals" });
  const countIn = async (period) => {
    const row = await totals.getByRole("row", { name: period }).innerText();
    const [, count, , replyTokens] = row.replaceAll(",", "").split("\t").map(Number);
    assert.equal(replyTokens, TOKENS * count);
    return count;
  };
  const [first, second] = [await countIn(days[0]), await countIn(days[1])];
  assert.deepEqual([first + second, await countIn("Total")], [chats.length, chats.length]);
  assert(first >= chats.filter(({ ended }) => ended < midnight).length);
  assert(second >= chats.filter(({ asked }) => asked > midnight + LAG_MS).length);
  t.diagnostic(`${first} chats before midnight, and ${second} after`);
});
