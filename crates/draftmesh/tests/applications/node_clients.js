// Node libraries at their defaults: each holds a chat of two turns, calls a tool and gets a typed result.

import assert from "node:assert/strict";
import test from "node:test";
import { openai } from "@ai-sdk/openai";
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { generateText, Output, stepCountIs, streamText, tool } from "ai";
import OpenAI from "openai";
import { zodFunction, zodTextFormat } from "openai/helpers/zod";
import { z } from "zod";

const { MODEL, OPENAI_BASE_URL: baseURL, OPENAI_API_KEY: apiKey } = process.env;
const question = { role: "user", content: "What is the weather in Paris?" };
const hello = { role: "user", content: "Hello" };
const Book = z.object({ title: z.string(), year: z.number().int() });
const Place = z.object({ city: z.string() });

test("openai", async (t) => {
  const [client, weather] = [new OpenAI(), t.mock.fn(() => "Sunny")];
  const first = await client.chat.completions.create({ model: MODEL, messages: [hello] });
  const tools = [zodFunction({ name: "get_weather", parameters: Place, function: weather })];
  const messages = [hello, first.choices[0].message, question];
  assert.ok(
    await client.chat.completions
      .runTools({ model: MODEL, messages, tools, stream: true })
      .finalContent(),
  );
  assert.ok(weather.mock.callCount());
  const text = { format: zodTextFormat(Book, "book") };
  Book.parse((await client.responses.parse({ model: MODEL, input: "A book", text })).output_parsed);
});

// This provider sends no schema unless it is told that the server takes one.
const compatible = createOpenAICompatible({
  name: "mesh",
  baseURL,
  apiKey,
  supportsStructuredOutputs: true,
});

for (const [name, model] of [
  ["@ai-sdk/openai", openai(MODEL)],
  ["@ai-sdk/openai-compatible", compatible(MODEL)],
]) {
  test(name, async (t) => {
    const weather = t.mock.fn(async () => "Sunny");
    const first = await generateText({ model, messages: [hello] });
    const second = streamText({
      model,
      messages: [hello, ...first.response.messages, question],
      tools: { get_weather: tool({ inputSchema: Place, execute: weather }) },
      stopWhen: stepCountIs(3),
    });
    assert.ok(await second.text);
    assert.ok(weather.mock.callCount());
    Book.parse(
      (await generateText({ model, prompt: "A book", output: Output.object({ schema: Book }) }))
        .output,
    );
  });
}
