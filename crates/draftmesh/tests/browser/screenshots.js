// Makes the pictures in docs/images: DRAFTMESH=path/to/draftmesh node screenshots.js

import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Cluster, launch, until } from "./rig.js";

const inRepository = (path) => fileURLToPath(new URL(`../../../../${path}`, import.meta.url));
const [cluster, browser] = await Promise.all([
  Cluster.start("--fleet", inRepository("benchmark/fleet-600.json")),
  launch(),
]);
const shoot = (page, name) => page.screenshot({ path: inRepository(`docs/images/${name}.png`) });

async function visit(path, width, height, options) {
  const page = await browser.newPage({ viewport: { width, height }, deviceScaleFactor: 1.5, ...options });
  await page.goto(cluster.url + path);
  return page;
}

/** Makes the window as tall as the whole conversation. */
async function fit(page) {
  const hidden = await page.locator("#scroller").evaluate((it) => it.scrollHeight - it.clientHeight);
  const { width, height } = page.viewportSize();
  await page.setViewportSize({ width, height: height + hidden });
}

async function ask(page, question) {
  await page.getByRole("button", { name: "Send" }).waitFor();
  await page.getByLabel("Your question").fill(question);
  await page.keyboard.press("Enter");
  await until("it has begun", async () => (await page.locator(".reply").last().textContent()).length > 90);
}

try {
  const desk = await visit("/", 1000, 600);
  await ask(desk, "Is there a quiet room where my daughter can study?");
  await until("it is well under way", async () => (await desk.locator(".reply").textContent()).length > 180);
  await shoot(desk, "chat");

  const phone = await visit("/", 390, 720, { colorScheme: "dark", isMobile: true });
  await phone.getByRole("switch").click();
  await ask(phone, "Where can I get advice about debt?");
  await phone.getByRole("button", { name: "Send" }).waitFor();
  await fit(phone);
  await shoot(phone, "chat-phone");

  const upTo = (most) => 1 + Math.floor(most * Math.random());
  const stop = cluster.load(300, () => {
    const content = `Question ${upTo(1e9)}. ${"Tell me about the library. ".repeat(upTo(100))}`;
    return { messages: [{ role: "user", content }], temperature: 0.7, max_tokens: 100 + upTo(400), ignore_eos: true };
  });
  const dashboard = await visit("/operator", 1360, 1050);
  await dashboard.getByLabel("Operator’s key").fill(cluster.operator_key);
  await dashboard.keyboard.press("Enter");
  await sleep(70_000);
  await shoot(dashboard, "dashboard");
  await cluster.kill("anchor-1");
  await sleep(15_000);
  await dashboard.emulateMedia({ colorScheme: "dark" });
  await dashboard.getByRole("radio", { name: /Drafting/ }).check();
  await shoot(dashboard, "dashboard-failover");
  stop();
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
