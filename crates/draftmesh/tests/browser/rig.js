// A real cluster, started by `draftmesh up`, and a real browser.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import axe from "axe-core";
import { chromium } from "playwright-core";

const PROGRAM = process.env.DRAFTMESH ?? "draftmesh";
/** Only a failure waits this long. */
export const TIMEOUT_MS = 90_000;

export const inRepository = (path) =>
  fileURLToPath(new URL(`../../../../${path}`, import.meta.url));

/** The path of the small real model, or with `--draft`, of its coarser copy. */
export const smallModel = (...flags) =>
  execFileSync(inRepository("scripts/small-model"), flags, { encoding: "utf8" }).trim();

export async function until(what, condition) {
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline; await sleep(50)) {
    const result = await condition();
    if (result) return result;
  }
  assert.fail(`gave up waiting until ${what}`);
}

export async function freeAddress() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

/** How to stop each cluster and browser that has been asked for, even if it has yet to start. */
const stops = [];

/** Every test file ends with this, since a cluster or a browser that is left keeps Node running. */
export const stopAll = () => Promise.all(stops.splice(0).map((stop) => stop()));

export class Cluster {
  data = mkdtempSync(join(tmpdir(), "draftmesh-"));
  children = [];

  static async start(...flags) {
    const cluster = new Cluster();
    stops.push(() => cluster.stop());
    const up = ["up", "--listen=127.0.0.1:0", "--pacing=sleep", "--data", cluster.data, ...flags];
    const { stdout } = cluster.spawn([PROGRAM, ...up], "pipe");
    cluster.greeting = "";
    for await (const line of createInterface({ input: stdout })) {
      cluster.greeting += `${line}\n`;
      if (line.includes("Ctrl-C")) break;
    }
    cluster.demo = cluster.greeting.match(/http\S+/)?.[0];
    return Object.assign(cluster, JSON.parse(readFileSync(join(cluster.data, "cluster.json"))));
  }

  spawn([program, ...flags], stdout = "ignore") {
    this.children.push(spawn(program, flags, { stdio: ["ignore", stdout, "ignore"] }));
    return this.children.at(-1);
  }

  node(name) {
    return this.nodes.find((node) => node.name === name);
  }

  signal(name, signal) {
    process.kill(this.node(name).pid, signal);
  }

  async kill(name) {
    this.signal(name, "SIGKILL");
    await until(`${name} is dead`, () =>
      fetch(this.node(name).metrics).then(
        () => false,
        () => true,
      ),
    );
  }

  /** Starts a node again, from its own command unless given another. */
  restart(name, command = this.node(name).command) {
    this.node(name).pid = this.spawn(command).pid;
  }

  /** Restarts a node with more flags, and waits until the cluster is whole again. */
  async restartWith(name, ...flags) {
    await this.kill(name);
    this.restart(name, [...this.node(name).command, ...flags]);
    await this.untilHealthy();
  }

  /** Changes the chat page's settings, and waits until this gateway has them. */
  async setPage(settings) {
    const [url, headers] = [
      `${this.url}/operator/page`,
      { Authorization: `Bearer ${this.operator_key}` },
    ];
    const read = async () => (await fetch(url, { headers })).json();
    const old = await read();
    const body = JSON.stringify({ ...old, ...settings });
    assert.equal((await fetch(url, { method: "PUT", headers, body })).status, 204);
    await until("the page has changed", async () => (await read()).revision > old.revision);
  }

  /** A request to the operator's API. A `body` that is not a string is sent as JSON. */
  operate(method, path, body) {
    const headers = { Authorization: `Bearer ${this.operator_key}` };
    const text = typeof body === "string" ? body : JSON.stringify(body);
    const request = { method, headers, body: text };
    return fetch(`${this.url}/operator/${path}`, request);
  }

  /** Signs in to the dashboard on `page`. */
  async openDashboard(page, key = this.operator_key) {
    await page.goto(`${this.url}/operator`);
    await page.getByLabel("Operator’s key").fill(key);
    await page.keyboard.press("Enter");
    await page.locator("#overview").waitFor();
    return page;
  }

  async overview(url = this.url) {
    const headers = { Authorization: `Bearer ${this.operator_key}` };
    return (await fetch(`${url}/operator/status`, { headers })).json();
  }

  untilHealthy() {
    const isHealthy = ({ health }) => health === "healthy";
    return until("all anchors serve", () => this.overview().then(isHealthy, () => false));
  }

  /** The sum of a metric over its labels. */
  async metric(node, name) {
    const lines = (await (await fetch(this.node(node).metrics)).text()).split("\n");
    const samples = lines.filter((line) => line.split(/[ {]/)[0] === name);
    return samples.reduce((sum, line) => sum + Number(line.split(" ").at(-1)), 0);
  }

  /** Keeps this many replies going, until the function that it returns is called. */
  load(clients, body) {
    const stop = new AbortController();
    const client = async (_, number) => {
      const headers = { Authorization: `Bearer ${this.api_keys[number % 3]}` };
      while (!stop.signal.aborted) {
        const request = {
          method: "POST",
          headers,
          body: JSON.stringify({ model: "default", ...body() }),
        };
        await fetch(`${this.url}/v1/chat/completions`, request).then(
          (it) => it.text(),
          () => sleep(100),
        );
      }
    };
    Array.from({ length: clients }, client);
    return () => stop.abort();
  }

  async stop() {
    const running = this.children.filter((child) => child.exitCode === null && !child.signalCode);
    await Promise.all(running.map((child) => (child.kill("SIGTERM"), once(child, "exit"))));
    rmSync(this.data, { recursive: true, force: true });
  }
}

export const draftmesh = (flags, input) =>
  execFileSync(PROGRAM, flags, { input, encoding: "utf8", stdio: "pipe" });

/** The text that a request must get, by `draftmesh generate`. */
export const oracle = (body, modelFlags = []) =>
  JSON.parse(draftmesh(["generate", ...modelFlags], `${JSON.stringify(body)}\n`)).text;

/** The path in the environment's `variable`, or else that of the program `name`. */
export function findBrowser(name, variable) {
  const onPath = process.env.PATH.split(delimiter).map((folder) => join(folder, name));
  const executablePath = process.env[variable] ?? onPath.find(existsSync);
  assert(executablePath, `install ${name}, or set ${variable} to a browser's path`);
  return executablePath;
}

export function launch() {
  const executablePath = findBrowser("chromium", "CHROMIUM");
  const launched = chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  stops.push(async () => (await launched).close());
  return launched;
}

/** A tab of its own for a test, which fails if the page throws or breaks its security policy. */
export async function newPage(test, browser, options = {}) {
  const context = await browser.newContext(options);
  context.setDefaultTimeout(TIMEOUT_MS);
  const [page, faults] = [await context.newPage(), []];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => /Security Policy/.test(line.text()) && faults.push(line.text()));
  test.after(async () => {
    await context.close();
    assert.deepEqual(faults, []);
  });
  return page;
}

/** Marks the test of a known bug, as `should_panic` does in Rust. It passes only if it fails with `reason`. */
export const expectedToFail = (reason, body) => (test) => assert.rejects(body(test), reason);

/** All of a page's HTML but its script and styles, which are the same for everyone. */
export const markup = (page) =>
  page.evaluate(() => {
    const copy = document.documentElement.cloneNode(true);
    for (const code of copy.querySelectorAll("head > script, head > style")) code.remove();
    return copy.outerHTML;
  });

/** No fault that axe can find, in light or in dark, and nothing off the side of the screen. */
export async function assertAccessible(page) {
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    const { violations } = await page.evaluate(() => axe.run({ preload: false }));
    assert.deepEqual(
      violations.map(({ id, nodes }) => `${id}: ${nodes[0].html}`),
      [],
    );
  }
  const overhang = () =>
    document.documentElement.scrollWidth - document.documentElement.clientWidth;
  assert.equal(await page.evaluate(overhang), 0);
}
