"""Asks each of two gateways for a long unstreamed reply through each transport, and pauses the first.

Usage: sdk_silence.py CLUSTER_JSON BODIES. Prints the texts, and when and how often calls were repeated.
"""

import asyncio
import json
import os
import pathlib
import signal
import sys
import time

import openai

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
import draftmesh_resume
from draftmesh_resume import AsyncResumingTransport, ResumingTransport

cluster = json.loads(pathlib.Path(sys.argv[1]).read_text())
[body] = json.loads(sys.argv[2])
paused_pid = next(node["pid"] for node in cluster["nodes"] if node["name"] == "gateway-0")
options = {"base_url": cluster["url"] + "/v1", "api_key": cluster["api_key"], "max_retries": 0}
request = {"model": "default", "messages": body["messages"], "extra_body": body}
attempts = {"silent": [], "slow": [], "impatient": []}
attempt = draftmesh_resume._Call.attempt


def recorded_attempt(call):
    attempts[call.headers["x-case"]].append(time.monotonic())
    return attempt(call)


draftmesh_resume._Call.attempt = recorded_attempt


def calls(case, gateways, **more):
    """The same call through the blocking transport and through the other."""
    more = {**options, **more, "default_headers": {"x-case": case}}
    http_client = openai.DefaultHttpxClient(transport=ResumingTransport(gateways))
    blocking = openai.OpenAI(**more, http_client=http_client)
    http_client = openai.DefaultAsyncHttpxClient(transport=AsyncResumingTransport(gateways))
    other = openai.AsyncOpenAI(**more, http_client=http_client)
    return asyncio.gather(
        asyncio.to_thread(blocking.chat.completions.create, **request),
        other.chat.completions.create(**request),
        return_exceptions=True,
    )


async def main():
    urls = cluster["urls"]
    silent, slow = calls("silent", urls), calls("slow", urls[::-1])
    # Keep-alives must not keep the caller's own timeout from passing.
    for error in await calls("impatient", urls[1:], timeout=4):
        assert isinstance(error, openai.APITimeoutError), error
    os.kill(paused_pid, signal.SIGSTOP)
    paused = time.monotonic()
    replies = await slow
    slow_took_s = time.monotonic() - max(attempts["slow"])
    replies += await silent
    assert len(attempts["silent"]) == 4, (attempts, replies)
    return {
        "texts": [reply.choices[0].message.content for reply in replies],
        "moved_after_s": max(attempts["silent"]) - paused,
        "slow_took_s": slow_took_s,
        "repeats_on_the_slow_gateway": len(attempts["slow"]) - 2,
    }


print(json.dumps(asyncio.run(main())))
