// Makes the pictures in docs/images: DRAFTMESH=path/to/draftmesh node screenshots.js

import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, inRepository, launch, until } from "./rig.js";

const [cluster, browser] = await Promise.all([
  Cluster.start("--fleet", inRepository("benchmark/fleet-600.json")),
  launch(),
]);
const shoot = (page, name, options) =>
  page.screenshot({ path: inRepository(`docs/images/${name}.png`), ...options });

async function visit(path, width, height, options) {
  const page = await browser.newPage({
    viewport: { width, height },
    deviceScaleFactor: 1.5,
    ...options,
  });
  await page.goto(new URL(path, cluster.url).href);
  return page;
}

/** Makes the window as tall as the whole conversation. */
async function fit(page) {
  const hidden = await page
    .locator("#scroller")
    .evaluate((it) => it.scrollHeight - it.clientHeight);
  const { width, height } = page.viewportSize();
  await page.setViewportSize({ width, height: height + hidden });
}

async function ask(page, question) {
  await page.locator("#send").waitFor();
  await page.getByRole("textbox").fill(question);
  await page.keyboard.press("Enter");
  await until("it has begun", () => page.locator(".reply").last().textContent());
}

/** The demo page under the evening's load, on a cluster of its own with the usual two dozen peers. */
async function shootDemo() {
  const small = await Cluster.start();
  const page = await visit(small.demo, 1280, 872);
  await page.getByText("tokens are identical").waitFor();
  await page.getByRole("button", { name: "Add the evening’s load" }).click();
  await page.getByText("Their median TPOT is").waitFor({ timeout: 0 });
  await shoot(page, "demo", { fullPage: true });
  await Promise.all([page.close(), small.stop()]);
}

try {
  await shootDemo();
  await cluster.setPage({ name: { "": "Ask Tallwater Library", es: "Biblioteca de Tallwater" } });
  const desk = await visit("/", 1000, 600);
  await ask(desk, "Is there a quiet room where my daughter can study?");
  await desk.getByRole("button", { name: "Retry" }).waitFor();
  await fit(desk);
  await shoot(desk, "chat");

  const phone = await visit("/", 390, 720, {
    colorScheme: "dark",
    isMobile: true,
    locale: "es-MX",
  });
  await phone.getByRole("switch").click();
  await ask(phone, "¿Dónde puedo pedir consejo sobre deudas?");
  await phone.locator("#send").waitFor();
  await fit(phone);
  await shoot(phone, "chat-phone");

  const upTo = (most) => 1 + Math.floor(most * Math.random());
  const stop = cluster.load(300, () => {
    const content = `Question ${upTo(1e9)}. ${"Tell me about the library. ".repeat(upTo(100))}`;
    return {
      messages: [{ role: "user", content }],
      temperature: 0.7,
      max_tokens: 100 + upTo(400),
      ignore_eos: true,
    };
  });
  const dashboard = await visit("/operator", 1360, 1060);
  await dashboard.getByLabel("Operator’s key").fill(cluster.operator_key);
  await dashboard.keyboard.press("Enter");
  await sleep(240_000);
  await shoot(dashboard, "dashboard");
  await cluster.kill("anchor-1");
  await sleep(40_000);
  cluster.restart("anchor-1");
  await sleep(30_000);
  await dashboard.emulateMedia({ colorScheme: "dark" });
  await shoot(dashboard, "dashboard-failover");
  stop();
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
