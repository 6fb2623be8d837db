// Open WebUI, at its defaults, holds a conversation of two turns in a real browser, and answers from documents.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const { OPEN_WEBUI, OPENAI_BASE_URL, OPENAI_API_KEY, EMBEDDING_MODEL } = process.env;
const { CHROMIUM, SCREENSHOT, PORT = "18080" } = process.env;
const url = `http://127.0.0.1:${PORT}`;
const data = mkdtempSync(join(tmpdir(), "open-webui-"));
// No sign-in, and no downloads: the cluster embeds its documents.
const settings = {
  WEBUI_AUTH: "false",
  OFFLINE_MODE: "true",
  RAG_EMBEDDING_ENGINE: "openai",
  RAG_EMBEDDING_MODEL: EMBEDDING_MODEL,
  RAG_OPENAI_API_BASE_URL: OPENAI_BASE_URL,
  RAG_OPENAI_API_KEY: OPENAI_API_KEY,
};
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

/** Calls Open WebUI's own API, as its page does. */
async function post(path, request) {
  const headers = { authorization: `Bearer ${await page.evaluate("localStorage.token")}` };
  const options = { ...request, headers, failOnStatusCode: true, timeout: 120_000 };
  return (await page.request.post(`${url}/api/${path}`, options)).json();
}

async function answersFromDocuments() {
  const files = [];
  for (const name of ["cafe.txt", "fines.txt", "parking.txt"]) {
    const buffer = readFileSync(new URL(`documents/${name}`, import.meta.url));
    const multipart = { file: { name, mimeType: "text/plain", buffer } };
    const { id } = await post("v1/files/?process_in_background=false", { multipart });
    files.push({ type: "file", id });
  }
  const messages = [{ role: "user", content: "What do I pay for a late return?" }];
  const data = { model: process.env.MODEL, messages, files };
  const { choices, sources } = await post("chat/completions", { data });
  // Its "distances" are similarities.
  sources.sort((one, other) => other.distances[0] - one.distances[0]);
  assert.match(sources[0].document[0], /Overdue books/);
  assert.ok(choices[0].message.content);
}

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
  await answersFromDocuments();
  console.log("ok open-webui");
} finally {
  if (SCREENSHOT) await page.screenshot({ path: SCREENSHOT });
  await browser.close();
  server.kill();
  rmSync(data, { recursive: true, force: true, maxRetries: 5 });
}
