// As sdk_silence.py, for the JavaScript transport.

import assert from "node:assert";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import OpenAI from "openai";
import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const cluster = JSON.parse(readFileSync(process.argv[2]));
const [body] = JSON.parse(process.argv[3]);
const seconds = () => performance.now() / 1000;

function call(gateways) {
  const state = { attempts: [], hasHeard: false };
  const recording = (url, init) => {
    state.attempts.push(seconds());
    return fetch(url, init).finally(() => (state.hasHeard = true));
  };
  const options = { baseURL: `${gateways[0]}/v1`, apiKey: cluster.api_key, maxRetries: 0 };
  const client = new OpenAI({ ...options, fetch: resumingFetch(gateways, { fetch: recording }) });
  state.text = client.chat.completions.create(body).then((it) => it.choices[0].message.content);
  return state;
}

const [silent, slow] = [call(cluster.urls), call([...cluster.urls].reverse())];
while (!silent.hasHeard) await sleep(10);
process.kill(cluster.nodes.find((node) => node.name === "gateway-0").pid, "SIGSTOP");
const paused = seconds();
await slow.text;
const slowTook = seconds() - slow.attempts[0];
const texts = [await slow.text, await silent.text];
assert.equal(silent.attempts.length, 2);
console.log(
  JSON.stringify({
    texts,
    moved_after_s: silent.attempts[1] - paused,
    slow_took_s: slowTook,
    repeats_on_the_slow_gateway: slow.attempts.length - 1,
  }),
);
