// Open WebUI, at its defaults, holds a conversation of two turns in a real browser.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const { OPEN_WEBUI, OPENAI_BASE_URL, CHROMIUM, SCREENSHOT, PORT = "18080" } = process.env;
const url = `http://127.0.0.1:${PORT}`;
const data = mkdtempSync(join(tmpdir(), "open-webui-"));
// No sign-in, and no downloads: its embedding model serves only documents.
const settings = { WEBUI_AUTH: "false", OFFLINE_MODE: "true", RAG_EMBEDDING_ENGINE: "openai" };
const env = { ...process.env, ...settings, DATA_DIR: data, OPENAI_API_BASE_URL: OPENAI_BASE_URL };
const server = spawn(OPEN_WEBUI, ["serve", "--host", "127.0.0.1", "--port", PORT], {
  env,
  cwd: data,
  stdio: process.env.VERBOSE ? "inherit" : "ignore",
});
const browser = await chromium.launch({
  executablePath: CHROMIUM ?? `${execSync("command -v chromium")}`.trim(),
});
const page = await browser.newPage();
page.setDefaultTimeout(120_000);

try {
  while (!(await fetch(`${url}/health`).catch(() => null))?.ok) {
    assert.equal(server.exitCode, null, "Open WebUI stopped; set VERBOSE=1 to see why");
    await sleep(500);
  }
  await page.goto(url);
  await page.getByRole("button", { name: "Okay, Let's Go!" }).click();
  for (const [turn, question] of ["How do I renew a book?", "And when are you open?"].entries()) {
    await page.locator("#chat-input").fill(question);
    await page.keyboard.press("Enter");
    await page
      .getByRole("button", { name: "Good Response" })
      .nth(turn)
      .waitFor({ state: "attached" });
    // An error is shown in the same place, but not as a paragraph.
    const paragraphs = page.locator("#response-content-container").nth(turn).locator("p");
    assert.ok(
      (await paragraphs.allInnerTexts()).join(" ").split(" ").length > 10,
      "there is no reply",
    );
  }
  console.log("ok open-webui");
} finally {
  if (SCREENSHOT) await page.screenshot({ path: SCREENSHOT });
  await browser.close();
  server.kill();
  rmSync(data, { recursive: true, force: true, maxRetries: 5 });
}
