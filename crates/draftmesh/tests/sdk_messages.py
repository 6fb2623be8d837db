"""Asks for each body through Anthropic's official SDK, and prints the replies as `generate` would.

Each is asked for whole. Then it is streamed with the stock client, and with our transport from a
gateway that is killed in mid-reply, as is an anchor.

Usage: sdk_messages.py CLUSTER_JSON BODIES
"""

import contextlib
import json
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import anthropic

sys.path.insert(0, str(Path(__file__).parents[3] / "clients"))
from draftmesh_resume import ResumingTransport

cluster = json.loads(Path(sys.argv[1]).read_text())
bodies = json.loads(sys.argv[2])
HELLO = {"model": "default", "messages": [{"role": "user", "content": "Hello."}], "max_tokens": 200}


def connect(url, key=cluster["api_key"], **options):
    return anthropic.Anthropic(base_url=url, api_key=key, max_retries=0, **options)


stock = connect(cluster["urls"][1])
transport = ResumingTransport(cluster["urls"])
resuming = connect(
    cluster["urls"][0], http_client=anthropic.DefaultHttpxClient(transport=transport)
)


def arguments(body, without=()):
    extras = {name: body[name] for name in ("seed", "ignore_eos")}
    named = {name: value for name, value in body.items() if name not in (*extras, *without)}
    return {**named, "model": cluster["model"], "extra_body": extras}


def describe(message):
    def blocks(kind):
        return [block for block in message.content if block.type == kind]

    return {
        "text": "".join(block.text for block in blocks("text")),
        "thinking": "".join(block.thinking for block in blocks("thinking")),
        "calls": [[block.id, block.name, block.input] for block in blocks("tool_use")],
        "end": [message.stop_reason, message.stop_sequence],
        "tokens": message.usage.output_tokens,
    }


def stream_through_two_deaths():
    with contextlib.ExitStack() as stack:
        streams = [
            [stack.enter_context(it.messages.stream(**arguments(body))) for it in (stock, resuming)]
            for body in bodies
        ]
        # The last stream has only just begun, and has the longest reply.
        last = streams[-1][-1]
        next(last.text_stream)
        doomed = ("gateway-0", f"anchor-{last.response.headers['x-draftmesh-anchor']}")
        pids = [node["pid"] for node in cluster["nodes"] if node["name"].endswith(doomed)]
        assert len(pids) >= 2, cluster["nodes"]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        return [[stream.get_final_message() for stream in pair] for pair in streams]


def prompt_tokens(message: anthropic.types.Message | anthropic.types.beta.BetaMessage) -> int:
    return message.usage.input_tokens + message.usage.cache_read_input_tokens


def whole(body):
    message = stock.messages.create(**arguments(body))
    counted = stock.messages.count_tokens(
        **arguments(body, without=["max_tokens", "stop_sequences"])
    )
    assert counted.input_tokens == prompt_tokens(message)
    return anthropic.types.Message.model_validate(message.to_dict())


def answer_a_call(body, message):
    calls = [block for block in message.content if block.type == "tool_use"]
    results = [{"type": "tool_result", "tool_use_id": it.id, "content": "Filed."} for it in calls]
    turns = [
        {"role": "assistant", "content": message.content},
        {"role": "user", "content": results},
    ]
    more = {**body, "messages": body["messages"] + turns, "max_tokens": 5}
    answer = stock.beta.messages.create(**arguments(more), betas=["prompt-caching-2024-07-31"])
    assert prompt_tokens(answer) > prompt_tokens(message)


def error_of(client, **fields):
    try:
        client.messages.create(**{**HELLO, **fields})
    except anthropic.APIStatusError as error:
        return [type(error).__name__, error.body["error"]["type"]]
    return None


models = [anthropic.types.ModelInfo.model_validate(it.to_dict()) for it in stock.models.list()]
assert [it.id for it in models] == [stock.models.retrieve("default").id] == [cluster["model"]]
stranger = connect(cluster["urls"][1], key="wrong")
assert error_of(stranger) == ["AuthenticationError", "authentication_error"]
assert error_of(stock, model="another") == ["NotFoundError", "not_found_error"]
assert error_of(stock, messages=[]) == ["BadRequestError", "invalid_request_error"]

with ThreadPoolExecutor(len(bodies)) as pool:
    unstreamed = list(pool.map(whole, bodies))
for body, message in zip(bodies, unstreamed):
    if message.stop_reason == "tool_use":
        answer_a_call(body, message)
replies = zip(unstreamed, stream_through_two_deaths())
json.dump([[describe(it) for it in (first, *pair)] for first, pair in replies], sys.stdout)
