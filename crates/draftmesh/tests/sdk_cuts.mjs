// As sdk_cuts.py, for the SDKs of Node.

import { readFileSync } from "node:fs";
import Anthropic from "@anthropic-ai/sdk";
import OpenAI from "openai";
import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const apiKey = JSON.parse(readFileSync(process.argv[2])).api_key;
const { urls, clients } = JSON.parse(process.argv[3]);
const TOKENS = 4000;
const COMMON = { model: "default", stream: true, ignore_eos: true };
const CHAT = { ...COMMON, messages: [{ role: "user", content: "Hello" }], max_tokens: TOKENS };

const [ends, readers] = [{ raised: 0, ended_normally: [] }, []];

async function readToEnd(name, events) {
  try {
    while (!(await events.next()).done);
    ends.ended_normally.push(name);
  } catch {
    ends.raised++;
  }
}

for (const url of urls) {
  for (const kind of clients) {
    const fetch = kind === "resuming" ? resumingFetch([url], { attempts: 2 }) : undefined;
    const client = new OpenAI({ baseURL: `${url}/v1`, apiKey, fetch });
    const streams = {
      chat: client.chat.completions.create(CHAT),
      completion: client.completions.create({ ...COMMON, prompt: "The", max_tokens: TOKENS }),
      response: client.responses.create({ ...COMMON, input: "Hello", max_output_tokens: TOKENS }),
      message: new Anthropic({ baseURL: url, apiKey, fetch }).messages.create(CHAT),
    };
    for (const [api, stream] of Object.entries(streams)) {
      const events = (await stream)[Symbol.asyncIterator]();
      await events.next();
      readers.push(readToEnd(`${api} by the ${kind} client at ${url}`, events));
    }
  }
}
console.log("begun");
await Promise.all(readers);
console.log(JSON.stringify(ends));
