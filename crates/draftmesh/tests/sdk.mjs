// Asks a cluster for replies in several ways, through the official Node SDK, and prints their texts.
//
// Usage: sdk.mjs CLUSTER_JSON BODIES

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import OpenAI from "openai";
import { ChatCompletionStream } from "openai/lib/ChatCompletionStream";

const cluster = JSON.parse(readFileSync(process.argv[2]));
const bodies = JSON.parse(process.argv[3]);
const [client, elsewhere] = cluster.urls.map(
  (url) => new OpenAI({ baseURL: `${url}/v1`, apiKey: cluster.api_key, maxRetries: 0 }),
);

async function joined(stream, textOf) {
  let text = "";
  for await (const event of await stream) text += textOf(event) ?? "";
  return text;
}

async function checkLogprobs(body) {
  const { completions } = client.chat;
  const summary = ({ choices }) => choices.map((it) => [it.message.role, it.logprobs.content]);
  const whole = summary(await completions.create(body));
  assert.deepEqual(summary(await completions.stream(body).finalChatCompletion()), whole);
  const chunks = await completions.create({ ...body, stream: true });
  const relayed = ChatCompletionStream.fromReadableStream(chunks.toReadableStream());
  assert.deepEqual(summary(await relayed.finalChatCompletion()), whole);
}

async function chat(body) {
  const { completions } = client.chat;
  await checkLogprobs({ ...body, logprobs: true, n: 2 });
  return [
    (await completions.create(body)).choices[0].message.content,
    await joined(
      completions.create({ ...body, stream: true }),
      (it) => it.choices[0].delta.content,
    ),
    await completions.stream(body).finalContent(),
  ];
}

async function completion(body) {
  return [
    (await client.completions.create(body)).choices[0].text,
    await joined(client.completions.create({ ...body, stream: true }), (it) => it.choices[0].text),
  ];
}

async function response(body) {
  let id, cursor;
  let seen = "";
  for await (const event of client.responses.stream({ ...body, background: true })) {
    id ??= event.response.id;
    seen += event.delta ?? "";
    cursor = event.sequence_number;
    if (cursor === 10) break;
  }
  const resumed = elsewhere.responses.stream({ response_id: id, starting_after: cursor });
  const rest = elsewhere.responses.retrieve(id, { stream: true, starting_after: cursor });
  const texts = [
    seen + (await joined(resumed, (event) => event.delta)),
    seen + (await joined(rest, (event) => event.delta)),
    (await resumed.finalResponse()).output[0].content[0].text,
    (await client.responses.retrieve(id)).output_text,
    (await client.responses.create(body)).output_text,
  ];

  const endless = { ...body, stop: [], max_output_tokens: 8000, background: true };
  const doomed = await client.responses.create(endless);
  assert.equal((await elsewhere.responses.cancel(doomed.id)).status, "cancelled");
  await elsewhere.responses.delete(id);
  await assert.rejects(client.responses.retrieve(id), OpenAI.NotFoundError);
  return texts;
}

const ways = [chat, completion, response];
console.log(JSON.stringify(await Promise.all(ways.map((ask, index) => ask(bodies[index])))));
