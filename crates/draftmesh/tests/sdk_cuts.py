"""Begins a long stream of each API, at each address and with each kind of client.

Usage: sdk_cuts.py CLUSTER_JSON ASKS. Prints "begun", and later how the streams ended.
"""

import itertools
import json
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

import anthropic
import openai

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
from draftmesh_resume import ResumingTransport

KEY = json.loads(pathlib.Path(sys.argv[1]).read_text())["api_key"]
ASKS = json.loads(sys.argv[2])
TOKENS = 4000
COMMON = {"model": "default", "stream": True, "extra_body": {"ignore_eos": True}}
CHAT = {**COMMON, "messages": [{"role": "user", "content": "Hello"}], "max_tokens": TOKENS}


def begin(url, kind):
    def options(sdk):
        transport = ResumingTransport([url], attempts=2) if kind == "resuming" else None
        return {
            "api_key": KEY,
            "http_client": transport and sdk.DefaultHttpxClient(transport=transport),
        }

    client = openai.OpenAI(base_url=f"{url}/v1", **options(openai))
    yield "chat", client.chat.completions.create(**CHAT)
    yield "completion", client.completions.create(**COMMON, prompt="The", max_tokens=TOKENS)
    yield "response", client.responses.create(**COMMON, input="Hello", max_output_tokens=TOKENS)
    yield "message", anthropic.Anthropic(base_url=url, **options(anthropic)).messages.create(**CHAT)


def ends_normally(stream):
    try:
        list(stream)
    except Exception:
        return False
    return True


streams = {
    f"{api} by the {kind} client at {url}": stream
    for url, kind in itertools.product(ASKS["urls"], ASKS["clients"])
    for api, stream in begin(url, kind)
}
for stream in streams.values():
    next(stream)
print("begun", flush=True)
with ThreadPoolExecutor(len(streams)) as pool:
    normal = list(itertools.compress(streams, pool.map(ends_normally, streams.values())))
print(json.dumps({"raised": len(streams) - len(normal), "ended_normally": normal}))
