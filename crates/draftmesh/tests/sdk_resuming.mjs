// Streams every body through the resuming fetch, and kills the gateway once they have all begun.
//
// Usage: sdk_resuming.mjs CLUSTER_JSON BODIES. Prints each reply's text, as a list of one.

import { readFileSync } from "node:fs";
import OpenAI from "openai";
import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const cluster = JSON.parse(readFileSync(process.argv[2]));
const nodes = cluster.nodes.filter((node) => node.role === "gateway");
const gateways = cluster.urls;
const fetch = resumingFetch(gateways);
const client = new OpenAI({
  baseURL: `${gateways[0]}/v1`,
  apiKey: cluster.api_key,
  maxRetries: 0,
  fetch,
});

const bodies = JSON.parse(process.argv[3]);
let begun = 0;

async function read(body) {
  const api = body.messages ? client.chat.completions : client.responses;
  const pieces = [];
  for await (const event of await api.create({ ...body, stream: true })) {
    const piece = event.choices?.[0].delta.content ?? event.delta;
    if (piece !== undefined && pieces.push(piece) === 5 && ++begun === bodies.length) {
      process.kill(nodes[0].pid, "SIGKILL");
    }
  }
  return [pieces.join("")];
}

console.log(JSON.stringify(await Promise.all(bodies.map(read))));
