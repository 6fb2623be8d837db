"""Closes a very long reply of each API early, through each of the resuming transports.

Usage: sdk_closing.py CLUSTER_JSON UNUSED. Prints what became of the replies, which it learns by
repeating each request with the Idempotency-Key that the transport gave it.
"""

import asyncio
import json
import pathlib
import sys

import openai

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
import draftmesh_resume
from draftmesh_resume import AsyncResumingTransport, ResumingTransport, httpx

cluster = json.loads(pathlib.Path(sys.argv[1]).read_text())
gateways = cluster["urls"]
options = {"base_url": gateways[0] + "/v1", "api_key": cluster["api_key"], "max_retries": 0}
COMMON = {"model": "default", "extra_body": {"ignore_eos": True}}
CHAT = {**COMMON, "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 7000}
RESPONSE = {**COMMON, "input": "Hello", "max_output_tokens": 7000, "stream": True}
posts = []


def recording(attempt):
    def record(call):
        request = attempt(call)
        posts.extend([request] if request.content else [])
        return request

    return record


draftmesh_resume._Call.attempt = recording(draftmesh_resume._Call.attempt)


def starts(client):
    return {
        "chat": lambda: client.chat.completions.create(**CHAT, stream=True),
        "completion": lambda: client.completions.create(
            **COMMON, prompt="The", max_tokens=7000, stream=True
        ),
        "stored": lambda: client.responses.create(**RESPONSE),
        "unstored": lambda: client.responses.create(**RESPONSE, store=False),
    }


def fate():
    headers = {name: posts[-1].headers[name] for name in ("authorization", "idempotency-key")}
    body = {**json.loads(posts[-1].content), "stream": False}
    answer = httpx.post(posts[-1].url, headers=headers, json=body, timeout=None).json()
    return answer.get("status") or answer["error"]["code"]


def blocking_fates():
    http_client = openai.DefaultHttpxClient(transport=ResumingTransport(gateways))
    client, fates = openai.OpenAI(**options, http_client=http_client), {}
    for name, start in starts(client).items():
        with start() as stream:
            next(stream)
        fates[name] = fate()
    try:
        client.chat.completions.create(**CHAT, timeout=0.5)
    except openai.APITimeoutError:
        fates["unstreamed"] = fate()
    return fates


async def async_fates():
    http_client = openai.DefaultAsyncHttpxClient(transport=AsyncResumingTransport(gateways))
    client, fates = openai.AsyncOpenAI(**options, http_client=http_client), {}
    for name, start in starts(client).items():
        async with await start() as stream:
            await anext(stream)
        fates[name] = fate()
    asked = len(posts)
    task = asyncio.create_task(client.chat.completions.create(**CHAT))
    while len(posts) == asked:
        await asyncio.sleep(0.1)
    task.cancel()
    await asyncio.wait([task])
    return {**fates, "unstreamed": fate()}


print(json.dumps([blocking_fates(), asyncio.run(async_fates())]))
