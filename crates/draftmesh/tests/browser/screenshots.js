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

async function ask(page, question) {
  await page.getByRole("button", { name: "Send" }).waitFor();
  await page.getByLabel("Your question").fill(question);
  await page.keyboard.press("Enter");
  await until("it has begun", async () => (await page.locator(".reply").last().textContent()).length > 90);
}

try {
  const desk = await visit("/", 1000, 720);
  await ask(desk, "How do I renew a book?");
  await ask(desk, "Is there a quiet room where my daughter can study?");
  await shoot(desk, "chat");

  const phone = await visit("/", 390, 720, { colorScheme: "dark", isMobile: true });
  await phone.getByRole("switch").click();
  await ask(phone, "Where can I get advice about debt?");
  await phone.getByRole("button", { name: "Send" }).waitFor();
  await shoot(phone, "chat-phone");

  const messages = [{ role: "user", content: "Tell me about the library. ".repeat(30) }];
  const length = () => 100 + Math.floor(400 * Math.random());
  const stop = cluster.load(150, () => ({ messages, temperature: 0.7, max_tokens: length(), ignore_eos: true }));
  const dashboard = await visit("/operator", 1360, 1000);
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
