import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";

import {
  Cluster,
  assertAccessible,
  draftmesh,
  freeAddress,
  launch,
  markup,
  newPage,
  stopAll,
  until,
} from "./rig.js";

const HOSTILE_NAME = "<img src=x onerror=alert(1)>";
const messages = [{ role: "user", content: "Is my secret safe?" }];

let cluster, browser, stopLoad;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--gateways=2"), launch()]);
  stopLoad = cluster.load(6, () => ({
    messages,
    temperature: 0.7,
    max_tokens: 200,
    ignore_eos: true,
  }));
});
after(() => (stopLoad?.(), stopAll()));

const status = (...flags) => draftmesh(["status", "--data", cluster.data, ...flags]);

async function signIn(test, key, options) {
  const page = await newPage(test, browser, options);
  await page.goto(`${cluster.url}/operator`);
  await page.getByLabel("Operator’s key").fill(key);
  await page.keyboard.press("Enter");
  return page;
}

test("nothing is shown without the operator's key, or after signing out", async (t) => {
  assert(cluster.greeting.includes(`dashboard: ${cluster.url}/operator`));
  const page = await signIn(t, cluster.api_key);
  await page.getByText("That is not the operator’s key").waitFor();
  assert.doesNotMatch(await markup(page), /anchor-0/);
  await assertAccessible(page);
  assert.throws(
    () => status("--url", cluster.url, "--operator-key", cluster.api_key),
    /refused the key/,
  );
  assert.throws(() => status("--url", "http://192.0.2.1"), /unencrypted/);

  await page.getByLabel("Operator’s key").fill(cluster.operator_key);
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "anchor-0" }).waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Operator’s key").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

// Bug 1531.
test("the sentence about the terminals is clear of the tiles, and a chart's last time is whole", async (t) => {
  const page = await newPage(t, browser, { locale: "en-US", timezoneId: "UTC" });
  await page.addInitScript(() => {
    const { prototype } = CanvasRenderingContext2D;
    const { fillText } = prototype;
    prototype.fillText = function (text, x, y) {
      if (String(text).startsWith("12:00"))
        window.overhang = x + this.measureText(text).width / 2 - this.canvas.width;
      fillText.call(this, text, x, y);
    };
  });
  const noon = Date.UTC(2027, 0, 1, 12) / 1000;
  const json = { from: noon - 600, to: noon, step_s: 5, points: [{ at: noon - 600 }], events: [] };
  await page.route("**/operator/history*", (route) => route.fulfill({ json }));
  await page.goto(`${cluster.url}/operator`);
  await page.getByLabel("Operator’s key").fill(cluster.operator_key);
  await page.keyboard.press("Enter");
  await page.waitForFunction(() => "overhang" in window);
  const { overhang, gap } = await page.evaluate(() => {
    const [sentence, tiles] = document.querySelectorAll("#terminals-gain, .tiles");
    sentence.textContent = "Terminals have lately made replies faster.";
    const gap = tiles.getBoundingClientRect().top - sentence.getBoundingClientRect().bottom;
    return { overhang: window.overhang, gap };
  });
  assert(
    overhang <= 0 && gap >= 8,
    `the time overhangs by ${overhang} px, and the gap is ${gap} px`,
  );
});

function startPeer(...own) {
  const [program, , ...flags] = cluster.node("fleet-0").command;
  const borrowed = ["--join", "--join-token-file"].flatMap((flag) => [
    flag,
    flags[flags.indexOf(flag) + 1],
  ]);
  return cluster.spawn([program, "peer", ...borrowed, ...own]);
}

test("a bad peer is shown quarantined with the reason, and its name is only text", async (t) => {
  startPeer("--name", HOSTILE_NAME, "--agreement=0.1");
  const page = await signIn(t, cluster.operator_key, { viewport: { width: 360, height: 700 } });
  await page
    .getByRole("row", { name: /Drafting Its draft tokens.* \d+% / })
    .first()
    .waitFor();
  await page.getByLabel("Find a terminal by name").fill("onerror");
  const rows = page.locator("#terminals tr");
  await until("only that peer is listed", async () => (await rows.count()) === 1);
  await rows.filter({ hasText: HOSTILE_NAME }).getByText("too many wrong draft tokens").waitFor();
  assert.equal(await page.locator("main img").count(), 0);
  assert.match(status("--peer", "<img"), /<img .* quarantined .* Failed its probe/);
  const logs = () => [0, 1, 2].map((id) => readFileSync(cluster.node(`anchor-${id}`).log)).join();
  const strike = /quarantined peer="<img [^"]*" strikes=1 wait=500ms why="Failed its probe/;
  await until("its anchor has logged why", () => strike.test(logs()));

  await page.getByRole("radio", { name: /All/ }).press("ArrowRight");
  await page.getByText("No terminal matches.").waitFor();
  assert.equal(await rows.count(), 0);
  await page.getByRole("radio", { name: /Drafting/ }).press("ArrowLeft");
  await rows.waitFor();
  assert.doesNotMatch(await page.locator("#terminals").textContent(), /Trusted/);
  await page.getByRole("button", { name: "Pause" }).click();
  await assertAccessible(page);
});

test("a stopped terminal is found by state, branch and date, exported, and forgotten", async (t) => {
  const peer = startPeer("--name==1+1");
  const page = await signIn(t, cluster.operator_key);
  const rows = page.locator("#terminals tr");
  await page.getByLabel("Find a terminal by name").fill("1+1");
  await rows.filter({ hasText: "=1+1" }).getByText("Now", { exact: true }).waitFor();
  peer.kill("SIGTERM");
  await page.getByRole("radio", { name: /Missing/ }).check();
  await page.getByLabel("Show one branch").selectOption({ index: 1 });
  await page.getByLabel("Not seen since").fill("2020-01-03");
  await page.getByText("No terminal matches.").waitFor();
  await page.getByLabel("Not seen since").fill("2999-01-01");
  await rows.getByText("The peer was stopped").waitFor();
  assert.notEqual(await page.getByLabel("Show one branch").inputValue(), "");

  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download CSV of terminals" }).click();
  const csv = readFileSync(await (await download).path(), "utf8");
  assert.match(csv, /tokens_supplied\r?\n'=1\+1,[^,]+,missing,[^\n]+\n$/);
  await page.getByRole("button", { name: "Pause" }).click();
  await assertAccessible(page);
  await page.getByRole("button", { name: "Forget =1+1" }).click();
  await page.getByText("No terminal matches.").waitFor();
});

test("a bad request for terminals is refused by name, and only an operator may make one", async () => {
  const ask = (method, query, key = cluster.operator_key) =>
    fetch(`${cluster.url}/operator/terminals${query}`, {
      method,
      headers: { Authorization: `Bearer ${key}` },
    });
  for (const [method, query, param] of [
    ["GET", "?state=lost", "state"],
    ["GET", ".csv?unseen_since=friday", "unseen_since"],
    ["DELETE", "?brnach=east", "brnach"],
    ["DELETE", "?branch=east&limit=1", "limit"],
    ["DELETE", "", "name"],
  ]) {
    const answer = await ask(method, query);
    assert.deepEqual([answer.status, (await answer.json()).error.param], [400, param]);
    assert.equal((await ask(method, query, cluster.api_key)).status, 401);
  }
});

test("every gateway gives the same view, which holds no text and no stream", async () => {
  await until("the mesh helps", async () => (await cluster.overview()).speed?.speedup > 1.1);
  const views = cluster.urls.map((url) => status("--json", "--url", url));
  const outline = (view) => JSON.parse(view).anchors.map(({ id, address }) => [id, address]);
  assert.deepEqual(outline(views[0]), outline(views[1]));
  assert.doesNotMatch(views.join(), /secret|[0-9a-f]{32}|\d{24}/);
  for (const { activity } of JSON.parse(views[1]).anchors) {
    const shares = Object.values(activity.time);
    assert(
      Math.abs(shares.reduce((sum, share) => sum + share) - 1) < 1e-6 && Math.min(...shares) >= 0,
    );
  }
  assert.match(status(), /speed-up about \d\.\d\dx/);
});

test("one gateway's dashboard counts what went through another, by key", async (t) => {
  const headers = { Authorization: `Bearer ${cluster.api_keys[3]}` };
  const body = JSON.stringify({ model: "default", messages, max_tokens: 7, ignore_eos: true });
  const { usage } = await (
    await fetch(`${cluster.urls[1]}/v1/chat/completions`, { method: "POST", headers, body })
  ).json();
  const page = await signIn(t, cluster.operator_key);
  await page.getByRole("row", { name: `caller-3 None 1 0 0 ${usage.prompt_tokens} 7` }).waitFor();
  assert.equal(await page.locator("#gateways").getByText("Serving").count(), 2);
  await page.locator("#ttft", { hasText: /\d ms/ }).waitFor();
  await page.getByText("Model: stand-in").waitFor();
});

test("a key and a join token are added and revoked, and a branch's reading is counted", async (t) => {
  const page = await signIn(t, cluster.operator_key);
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  const add = async (button, name, limit) => {
    await press(button);
    await page.getByRole("textbox", { name: "Name" }).fill(name);
    await page.getByLabel(limit).fill("7");
    await press("Add");
  };
  const opens = async (key) =>
    (await fetch(`${cluster.urls[1]}/v1/models`, { headers: { Authorization: `Bearer ${key}` } }))
      .ok;
  await page
    .locator("#branches")
    .getByRole("row", { name: /^terminals None( [1-9][\d,]*){3}/ })
    .waitFor();

  await add("Add an API key", "caller-0", "Most streams at once");
  await page.getByRole("dialog").getByRole("alert").getByText("has that name already").waitFor();
  await assertAccessible(page);
  await press("Cancel");
  await add("Add an API key", "catalogue", "Most streams at once");
  await page.locator("#secret").waitFor();
  const key = await page.locator("#secret").inputValue();
  await press("Done");
  await page.getByRole("row", { name: "catalogue 7 at once" }).waitFor();
  await until("the other gateway takes the key", () => opens(key));
  assert.equal(await page.locator("#secret").inputValue(), "");
  await press("Revoke catalogue");
  await press("Revoke");
  await until("the other gateway refuses it", async () => !(await opens(key)));

  await add("Add a join token", "east", "Most terminals");
  await press("Done");
  await page.getByRole("row", { name: "east 7 terminals 0 0 0" }).waitFor();
  await press("Revoke east");
  await press("Revoke");
  await page.getByRole("row", { name: /^east/ }).waitFor({ state: "detached" });
});

test("a room full of dashboards does not make an anchor look dead", async () => {
  const views = await Promise.all(Array.from({ length: 24 }, () => cluster.overview()));
  const answered = views.flatMap(({ anchors }) => anchors).filter(({ activity }) => activity);
  assert.equal(answered.length, 24 * 3);
});

test("status speaks HTTPS, and only to a gateway whose authority it trusts", () => {
  const url = ["--url", cluster.url.replace("http:", "https:")];
  assert.match(status(...url, "--authority", `${cluster.data}/secrets/authority.pem`), /anchor-0/);
  assert.throws(() => status(...url), /UnknownIssuer/);
});

test("every metric that an alert rule or the Grafana dashboard names is one that a node exports", async () => {
  const read = (file) =>
    readFileSync(new URL(`../../../../deploy/${file}`, import.meta.url), "utf8");
  const boards = ["grafana.json", "grafana-cells.json"].map((file) => JSON.parse(read(file)));
  const rules = read("alerts.yml") + JSON.stringify(boards);
  // A counter with labels appears only once it has counted.
  const headers = {
    Authorization: `Bearer ${cluster.api_key}`,
    "Idempotency-Key": "unknown",
    "Last-Event-ID": "1",
  };
  const body = JSON.stringify({ model: "default", messages, stream: true });
  await fetch(`${cluster.url}/v1/chat/completions`, { method: "POST", headers, body });
  const others = await Promise.all(
    ["--witness", "--cells=1"].map((flag) => Cluster.start(flag, "--fleet=none")),
  );
  const nodes = [cluster, ...others].flatMap(({ nodes }) => nodes);
  const stop = () => Promise.all(others.map((other) => other.stop()));
  const scrape = async (node) => (await fetch(node.metrics)).text();
  const pages = await Promise.all(nodes.map(scrape)).finally(stop);
  const names = rules.match(/\b(draftmesh_|vllm:)[\w:]+/g);
  const isExported = (name) => new RegExp(`^${name}[ {]`, "m").test(pages.join("\n"));
  assert(names.length > 10);
  assert.deepEqual(
    names.filter((name) => !isExported(name)),
    [],
  );
});

test("the dashboard follows an anchor that joins, is drained and is removed", async (t) => {
  const page = await signIn(t, cluster.operator_key);
  const sees = (text) => page.getByText(text).first().waitFor();
  const [program] = cluster.node("anchor-0").command;
  const known = (await cluster.overview()).anchors[0].address;
  const [link, door] = await Promise.all([freeAddress(), freeAddress()]);
  const secrets = `--secrets=${cluster.data}/secrets`;
  cluster.spawn([
    program,
    "anchor",
    "--id=7",
    `--join=${known}`,
    `--address=${link}`,
    `--listen=${link}`,
    `--peer-listen=${door}`,
    `--data=${cluster.data}/anchor-7`,
    secrets,
    "--metrics-listen=127.0.0.1:0",
    "--pacing=sleep",
  ]);
  await sees("All 4 anchors are serving.");
  await sees(`${link}, no vote`);
  draftmesh(["anchors", "drain", "7", `--anchors=${known}`, secrets]);
  await sees("3 of 4 anchors are serving; 1 drained.");
  draftmesh(["anchors", "remove", "7", `--anchors=${known}`, secrets]);
  await sees("All 3 anchors are serving.");
});

test("the dashboard follows the leader's death, a reload, a lost quorum and the recovery", async (t) => {
  const page = await signIn(t, cluster.operator_key);
  const sees = (text) => page.locator("#health, #ledger").getByText(text).waitFor();
  const card = (name) => page.getByRole("article").filter({ hasText: name });
  await sees("All 3 anchors are serving.");
  await page.locator("#speedup", { hasText: /\d×/ }).waitFor();
  await page.getByText(/\d+% of accepted drafts are from peers/).waitFor();
  const leader = await card("Leader").getByRole("heading").textContent();

  await cluster.kill(leader);
  await sees("2 of 3 anchors are serving. One more failure would stop the service.");
  await page.reload();
  await card(leader).getByText("Unreachable").waitFor();
  const successor = await card("Leader").getByRole("heading").textContent();
  await sees(`The ledger is led by ${successor}`);
  assert.match(status(), new RegExp(`${leader} .* UNREACHABLE`));
  await page.getByRole("radio", { name: "Day" }).check();
  for (const event of [
    `${leader} stopped answering, and its streams fail over`,
    `${successor} leads the ledger`,
  ]) {
    await page.locator("#events").getByText(event).first().waitFor();
  }
  assert.equal(await page.locator(".chart canvas").count(), 6);
  await assertAccessible(page);

  await cluster.kill(successor);
  await sees(
    new RegExp(
      `No anchor is serving: waiting for 2 of the voters \\(.*${successor}.*\\) to reach each other`,
    ),
  );
  assert.throws(status, /No anchor is serving/);

  await page.reload();
  await page.getByText("Last measured").waitFor();
  assert.match(await page.locator("#speedup").textContent(), /\d×/);

  for (const name of [leader, successor]) cluster.restart(name);
  await sees("All 3 anchors are serving.");
  await cluster.kill("gateway-0");
  await sees(/This gateway does not answer. These figures are from/);
});
