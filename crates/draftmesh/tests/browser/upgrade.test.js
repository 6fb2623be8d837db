// The pages behind a load balancer, when a gateway of another release answers all but the page itself.

import { after, before, test } from "node:test";

import { Cluster, launch, newPage, stopAll } from "./rig.js";

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--fleet=none"), launch()]);
});
after(stopAll);

/** A tab in which every request for a file fails. */
async function openWithoutFiles(test) {
  const page = await newPage(test, browser);
  await page.route("**/assets/**", (route) => route.fulfill({ status: 404 }));
  return page;
}

const call = (path, key, request) =>
  fetch(cluster.url + path, { headers: { Authorization: `Bearer ${key}` }, ...request });

/** Has `page` get what `change` makes of the present answer to `path`. */
async function changeAnswer(page, path, change) {
  const json = await (await call(path, cluster.operator_key)).json();
  change(json);
  await page.route(
    (url) => url.pathname === path,
    (route) => route.fulfill({ json }),
  );
}

async function signIn(page) {
  await page.goto(`${cluster.url}/operator`);
  await page.getByLabel("Operator’s key").fill(cluster.operator_key);
  await page.keyboard.press("Enter");
}

test("the chat page needs none of the other gateway's files or texts", async (t) => {
  const page = await openWithoutFiles(t);
  await changeAnswer(page, "/assets/settings.json", (it) => (it.languages = { en: {} }));
  const reply = { choices: [{ delta: { content: "**Hello**" }, finish_reason: "stop" }] };
  const body = `id: 1\ndata: ${JSON.stringify(reply)}\n\n`;
  await page.route("**/v1/chat/completions", (route) => route.fulfill({ body }));
  await page.goto(cluster.url);
  await page.getByLabel("Your question").fill("Hello");
  await page.getByRole("button", { name: "Send" }).click();
  await page.locator(".reply strong").getByText("Hello").waitFor();
});

test("the dashboard needs none of the other gateway's files", async (t) => {
  const page = await openWithoutFiles(t);
  await signIn(page);
  await page.getByRole("heading", { name: "anchor-0" }).waitFor();
  await page.locator(".uplot").first().waitFor({ state: "attached" });
});
