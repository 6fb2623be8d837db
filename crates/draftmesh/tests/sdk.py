"""Asks a cluster for one reply in several ways, through the official SDK, and prints what came.

Usage: sdk.py CLUSTER_JSON BODY
"""

import itertools
import json
import sys

import openai

with open(sys.argv[1]) as manifest:
    cluster = json.load(manifest)
body = json.loads(sys.argv[2])

client = openai.OpenAI(base_url=cluster["url"] + "/v1", api_key=cluster["api_key"], max_retries=0)
extras = {"ignore_eos": body.pop("ignore_eos"), "return_token_ids": True}
request = {**body, "model": client.models.list().data[0].id, "extra_body": extras}
create = client.chat.completions.create


def joined(chunks):
    choices = [choice for chunk in chunks for choice in chunk.choices]
    return {
        "token_ids": [token for choice in choices for token in choice.token_ids],
        "text": "".join(choice.delta.content for choice in choices),
        "finish_reason": choices[-1].finish_reason,
    }


def whole(completion):
    choice = completion.choices[0]
    assert choice.message.role == "assistant"
    assert completion.usage.completion_tokens == len(choice.token_ids)
    return {
        "token_ids": choice.token_ids,
        "text": choice.message.content,
        "finish_reason": choice.finish_reason,
    }


def accumulated():
    with client.chat.completions.stream(
        **request, stream_options={"include_usage": True}
    ) as stream:
        chunks = [event.chunk for event in stream if event.type == "chunk"]
        completion = stream.get_final_completion()
    # The helper joins only the fields that OpenAI defines.
    completion.choices[0].token_ids = joined(chunks)["token_ids"]
    return whole(completion)


def resumed():
    key = {"Idempotency-Key": "resumed"}
    with create(**request, stream=True, extra_headers=key) as stream:
        seen = list(itertools.islice(stream, 7))
    # The SDK hides events' ids, but they only count the events.
    rest = create(**request, stream=True, extra_headers={**key, "Last-Event-ID": str(len(seen))})
    return joined([*seen, *rest])


def refused_field(**changes):
    try:
        create(**{**request, **changes})
    except openai.BadRequestError as error:
        return error.param


replies = {
    "streamed": joined(create(**request, stream=True)),
    "whole": whole(create(**request)),
    "accumulated": accumulated(),
    "resumed": resumed(),
}
too_long = [{"role": "user", "content": "A very long question. " * 5000}]
refused = [refused_field(n=200), refused_field(messages=too_long)]
json.dump({"replies": replies, "refused": refused}, sys.stdout)
