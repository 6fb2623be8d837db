// As sdk_closing.py, for the JavaScript transport.

import { readFileSync } from "node:fs";
import OpenAI from "openai";
import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const cluster = JSON.parse(readFileSync(process.argv[2]));
let post, cancellation;

function recordingFetch(url, init) {
  const answer = fetch(url, init);
  if (init.body) [post, cancellation] = [{ url, init }, undefined];
  else cancellation = answer;
  return answer;
}

const client = new OpenAI({
  baseURL: `${cluster.urls[0]}/v1`,
  apiKey: cluster.api_key,
  maxRetries: 0,
  fetch: resumingFetch(cluster.urls, { fetch: recordingFetch }),
});
const common = { model: "default", ignore_eos: true, stream: true };
const chat = { ...common, messages: [{ role: "user", content: "Hello" }], max_tokens: 7000 };
const response = { ...common, input: "Hello", max_output_tokens: 7000 };
const starts = {
  chat: () => client.chat.completions.create(chat),
  completion: () => client.completions.create({ ...common, prompt: "The", max_tokens: 7000 }),
  stored: () => client.responses.create(response),
  unstored: () => client.responses.create({ ...response, store: false }),
};

async function fate() {
  await cancellation;
  const body = JSON.stringify({ ...JSON.parse(post.init.body), stream: false });
  const headers = [...post.init.headers].filter(([name]) => name !== "last-event-id");
  const repeat = await fetch(post.url, { method: "POST", headers, body });
  const answer = await repeat.json();
  return answer.status ?? answer.error.code;
}

const fates = {};
for (const [name, start] of Object.entries(starts)) {
  for await (const _ of await start()) break;
  fates[name] = await fate();
}
await client.chat.completions.create({ ...chat, stream: false }, { timeout: 500 }).catch(() => {});
console.log(JSON.stringify([{ ...fates, unstreamed: await fate() }]));
