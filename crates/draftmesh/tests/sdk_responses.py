"""Reads many responses at once through the official SDK's helpers, while an anchor and then a
gateway are killed. Prints the texts that came, and whether both deaths came in the middle of every
reply. Then tries cancelling and deleting.

Usage: sdk_responses.py CLUSTER_JSON BODIES
"""

import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import openai

with open(sys.argv[1]) as manifest:
    cluster = json.load(manifest)
bodies = json.loads(sys.argv[2])
pids = {node["name"]: node["pid"] for node in cluster["nodes"]}


def responses(gateway, key=cluster["api_key"]):
    url = cluster["urls"][gateway] + "/v1"
    return openai.OpenAI(base_url=url, api_key=key, max_retries=0).responses


doomed, survivor = responses(0), responses(1)


def arguments(body):
    extras = {name: value for name, value in body.items() if name != "input"}
    return {
        "model": cluster["model"],
        "input": body["input"],
        "background": True,
        "extra_body": extras,
    }


def until(condition):
    while not condition():
        time.sleep(0.02)


def raises(error, call):
    try:
        call()
    except error:
        return True
    return False


class Reader:
    """Begins on the gateway that will be killed, and resumes on the other."""

    def __init__(self, pool, body):
        self.events = []
        self.ended_too_soon = False
        self.done = pool.submit(self.read, body)

    @property
    def id(self):
        return self.events[0].response.id

    def has(self, events):
        ended, enough = self.done.done(), len(self.events) >= events
        if ended and self.done.exception():
            raise AssertionError(
                f"it ended after {len(self.events)} events"
            ) from self.done.exception()
        if ended and not enough:
            self.ended_too_soon = True
        return ended or enough

    def read(self, body):
        with doomed.stream(**arguments(body)) as stream:
            if not raises(openai.APIConnectionError, lambda: self.take(stream)):
                assert self.events[-1].type == "response.completed"
                self.ended_too_soon = True
        cursor = self.events[-1].sequence_number
        with survivor.stream(response_id=self.id, starting_after=cursor) as stream:
            self.take(stream)
            final = stream.get_final_response()
        assert [event.sequence_number for event in self.events] == list(range(len(self.events)))

        # The helper asks for every event and drops the old ones. Here the gateway drops them.
        rest = list(survivor.retrieve(self.id, stream=True, starting_after=cursor))
        assert [event.sequence_number for event in rest] == list(
            range(cursor + 1, len(self.events))
        )
        stored = survivor.retrieve(self.id)
        before = self.events[: cursor + 1]
        return [text(self.events), text(before + rest), final.output_text, stored.output_text]

    def take(self, stream):
        for event in stream:
            self.events.append(event)


def text(events):
    return "".join(event.delta for event in events if event.type == "response.output_text.delta")


def kill_in_mid_reply(node, readers):
    """Returns once every reader has gone on by far more than can have been on its way."""
    os.kill(pids[node], signal.SIGKILL)
    for reader in readers:
        status = survivor.retrieve(reader.id).status
        assert status in ("in_progress", "completed")
        if status == "completed":
            reader.ended_too_soon = True
    goals = [len(reader.events) + 50 for reader in readers]
    until(lambda: all(reader.has(goal) for reader, goal in zip(readers, goals)))


def build_the_sdks_types():
    """The SDK builds its types when it first needs them. If all the readers did that at once, a slow
    machine would take so long that their replies had ended before the first kill."""
    with survivor.stream(**arguments({"input": "Hello.", "max_output_tokens": 16})) as stream:
        stream.until_done()


def through_two_deaths():
    build_the_sdks_types()
    unread = doomed.create(**arguments(bodies[0]))
    with ThreadPoolExecutor(len(bodies) - 1) as pool:
        readers = [Reader(pool, body) for body in bodies[1:]]
        until(lambda: all(reader.has(20) for reader in readers))
        owner = survivor.with_raw_response.retrieve(readers[0].id).headers["x-draftmesh-anchor"]
        kill_in_mid_reply(f"anchor-{owner}", readers)
        kill_in_mid_reply("gateway-0", readers)
        texts = [reader.done.result() for reader in readers]
    until(lambda: survivor.retrieve(unread.id).status != "in_progress")
    return {
        "texts": [[survivor.retrieve(unread.id).output_text], *texts],
        "in_mid_reply": not any(reader.ended_too_soon for reader in readers),
    }


def cancel_and_delete():
    endless = arguments({"input": "Go on.", "ignore_eos": True, "max_output_tokens": 8000})
    with survivor.stream(**endless) as stream:
        events = [next(stream) for _ in range(10)]
        response_id = events[0].response.id
        stranger = responses(1, key=cluster["api_keys"][1])
        for attempt in (stranger.retrieve, stranger.cancel, stranger.delete):
            assert raises(openai.NotFoundError, lambda: attempt(response_id))
        assert survivor.retrieve(response_id).status == "in_progress"
        cancelled = survivor.cancel(response_id)
        events.extend(stream)
    assert cancelled.status == events[-1].response.status == "cancelled"
    assert cancelled.output_text == text(events)

    with survivor.stream(**endless) as stream:
        response_id = next(stream).response.id
        survivor.delete(response_id)
        assert raises(openai.APIError, stream.until_done)
    assert raises(openai.NotFoundError, lambda: survivor.retrieve(response_id))


json.dump(through_two_deaths(), sys.stdout)
cancel_and_delete()
