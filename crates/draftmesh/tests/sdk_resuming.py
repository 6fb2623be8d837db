"""Reads every body through the resuming transports, while a gateway and an anchor are killed.

Usage: sdk_resuming.py CLUSTER_JSON BODIES. Prints each reply as `draftmesh generate` would.
"""

import asyncio
import json
import os
import pathlib
import signal
import sys

import openai
from openai.lib.streaming.chat import ChatCompletionStreamState

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
from draftmesh_resume import AsyncResumingTransport, ResumingTransport

cluster = json.loads(pathlib.Path(sys.argv[1]).read_text())
nodes = {node["name"]: node for node in cluster["nodes"]}
gateways = cluster["urls"]
options = {"base_url": gateways[0] + "/v1", "api_key": cluster["api_key"], "max_retries": 0}
blocking = openai.OpenAI(
    **options, http_client=openai.DefaultHttpxClient(transport=ResumingTransport(gateways))
)
client = openai.AsyncOpenAI(
    **options,
    http_client=openai.DefaultAsyncHttpxClient(transport=AsyncResumingTransport(gateways)),
)


def request(body):
    return {"model": "default", "messages": body["messages"], "extra_body": body}


def as_generated(completion):
    def choice(it):
        reply = {"text": it.message.content or "", "finish_reason": it.finish_reason}
        if reasoning := getattr(it.message, "reasoning_content", None):
            reply["reasoning_content"] = reasoning
        if calls := it.message.tool_calls:
            fields = {"id": True, "type": True, "function": {"name", "arguments"}}
            reply["tool_calls"] = [call.model_dump(include=fields) for call in calls]
        if it.logprobs:
            reply["logprobs"] = it.logprobs.model_dump()
        return reply

    return [choice(it) for it in completion.choices]


def accumulate(chunks):
    state = ChatCompletionStreamState()
    for chunk in chunks:
        state.handle_chunk(chunk)
    return as_generated(state.current_completion_snapshot)


async def main(bodies):
    begun = asyncio.Barrier(len(bodies) + 1)

    async def read(index, body):
        if index % 2:
            stream = await asyncio.to_thread(
                blocking.chat.completions.create, **request(body), stream=True
            )
            first = await asyncio.to_thread(next, stream)
            await begun.wait()
            return accumulate([first, *await asyncio.to_thread(list, stream)])
        stream = await client.chat.completions.create(**request(body), stream=True)
        first = await anext(stream)
        await begun.wait()
        return accumulate([first] + [chunk async for chunk in stream])

    whole = asyncio.gather(*(client.chat.completions.create(**request(body)) for body in bodies))
    streamed = asyncio.gather(*(read(index, body) for index, body in enumerate(bodies)))
    await asyncio.wait([asyncio.create_task(begun.wait()), streamed], return_when="FIRST_COMPLETED")
    for name in ["gateway-0", "anchor-1"]:
        os.kill(nodes[name]["pid"], signal.SIGKILL)
    return [[reply, as_generated(it)] for reply, it in zip(await streamed, await whole)]


print(json.dumps(asyncio.run(main(json.loads(sys.argv[2])))))
