"""Streams each API with the stock SDK, first to its end and then while its gateway is killed.

Usage: sdk_cut_replies.py CLUSTER_JSON UNUSED. Prints how each stream ended.
"""

import json
import os
import pathlib
import signal
import sys

import openai

cluster = json.loads(pathlib.Path(sys.argv[1]).read_text())
client = openai.OpenAI(base_url=cluster["urls"][0] + "/v1", api_key=cluster["api_key"])


def starts(tokens):
    common = {"model": "default", "stream": True, "extra_body": {"ignore_eos": True}}
    messages = [{"role": "user", "content": "Hello"}]
    return {
        "chat": lambda: client.chat.completions.create(
            **common, messages=messages, max_tokens=tokens
        ),
        "completion": lambda: client.completions.create(**common, prompt="The", max_tokens=tokens),
        "response": lambda: client.responses.create(
            **common, input="Hello", max_output_tokens=tokens
        ),
    }


def end_of(stream):
    try:
        last = list(stream)[-1:]
    except Exception:
        return "raised"
    text = "".join(event.to_json() for event in last)
    return "whole" if '"length"' in text or '"response.incomplete"' in text else "cut in silence"


def end_if_accepted(start):
    try:
        return end_of(start())
    except openai.BadRequestError as refusal:
        return refusal.message


# A reply that is not streamed has a length, so it is served on every route.
assert client.completions.create(model="default", prompt="The").usage.completion_tokens > 0
ends = {"well": {api: end_if_accepted(start) for api, start in starts(20).items()}}
if set(ends["well"].values()) == {"whole"}:
    streams = {api: start() for api, start in starts(7000).items()}
    for stream in streams.values():
        next(stream)
    gateway = next(node for node in cluster["nodes"] if node["name"] == "gateway-0")
    os.kill(gateway["pid"], signal.SIGKILL)
    ends["killed"] = {api: end_of(stream) for api, stream in streams.items()}
print(json.dumps(ends))
