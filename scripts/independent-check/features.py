"""Records the parts of the API that record.py leaves out, and judges those records.

    features.py OUTPUT SEED CLIENTS START_TIME END_TIME KEY_FILE

Its clients use tools, reasoning, replies that are not streamed, private chats, Completions and
Responses. All that stream hang up every few events, and resume on the other gateway. A response
that is not stored is resumed by repeating its request, since nothing else may read it.
"""

import gc
import http.client
import json
import random
import sys
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from exchange import PORTS, now
from workload import text

RENEW = {
    "name": "renew",
    "parameters": {
        "type": "object",
        "required": ["card", "titles"],
        "properties": {
            "card": {"type": "integer"},
            "titles": {"type": "array", "minItems": 3, "maxItems": 8, "items": {"type": "string"}},
        },
    },
}
CHAT = "/v1/chat/completions"
LAST_EVENTS = ("response.completed", "response.incomplete")


def draw(rng):
    """A kind of request, its path and its body."""
    kind = rng.choice(["whole", "tools", "private", "completion", "response", "response"])
    question, length = text(rng, rng.randint(5, 80)), rng.randint(30, 200)
    body = {"model": "default", "seed": rng.getrandbits(50), "temperature": 0.7}
    body["stream"] = kind != "whole"
    has_tools = kind == "tools" or (kind in ("whole", "response") and rng.random() < 0.4)
    if has_tools:
        body["tool_choice"] = rng.choice(["auto", "required"])
        question += " Use a tool."
    if kind == "response":
        body.update(input=question, max_output_tokens=length, background=True)
        # This follows from the seed and needs no draw, so that the other requests do not depend on it.
        if body["seed"] % 3 == 0:
            body.update(background=False, store=False)
        if has_tools:
            body.update(tools=[{"type": "function", **RENEW}], reasoning={"effort": "low"})
        return kind, "/v1/responses", body
    body.update(max_tokens=length, return_token_ids=True)
    if kind == "completion":
        return kind, "/v1/completions", {**body, "prompt": question}
    body.update(messages=[{"role": "user", "content": question}], private=kind == "private")
    body["return_token_origins"] = True
    if has_tools:
        body.update(tools=[{"type": "function", "function": RENEW}], reasoning_effort="low")
    return kind, CHAT, body


class Client:
    def __init__(self, seed, end, api_keys):
        self.rng, self.end, self.api_keys = random.Random(seed), end, api_keys
        self.gateway = 0

    def run(self):
        records = []
        while time.time() < self.end:
            kind, path, body = draw(self.rng)
            record = {"feature": kind, "body": body, "events": [], "times": [], "calls": []}
            record.update(caller=self.rng.randrange(len(self.api_keys)), key=uuid.uuid4().hex)
            records.append(record)
            self.read_reply(record, path)
            if kind == "response" and record["events"]:
                self.revisit(record, may_erase=True)
        for record in records[::3]:
            if record["feature"] == "response" and record["events"]:
                self.revisit(record, may_erase=False)
        return records

    def read_reply(self, record, path):
        events = record["events"]
        while time.time() < self.end + 60:
            if events and record["body"].get("background"):
                cursor = f"?stream=true&starting_after={events[-1][0]}"
                call = self.call(record, "resume", "GET", response_path(record) + cursor)
            elif events:
                after = None if is_sealed(record) else events[-1][0]
                call = self.call(record, "resume", "POST", path, after=after)
            else:
                call = self.call(record, "ask", "POST", path)
            if call["end"] in ("done", "error") or call["status"] not in (None, 200, 429, 503):
                return
            if call["end"] != "left":
                time.sleep(0.3)

    def revisit(self, record, may_erase):
        """Retrieves a response with its own key and with another. Erases one in three."""
        path, stranger = response_path(record), record["caller"] - 1
        self.until_answered(record, "stranger", "GET", path, caller=stranger)
        if is_sealed(record):
            self.until_answered(
                record, "sealed", "GET", path + self.rng.choice(["", "?stream=true"])
            )
            return
        if may_erase and self.rng.random() < 0.3:
            self.until_answered(record, "erase", "DELETE", path)
        was_erased = any(call["why"] == "erase" for call in record["calls"])
        self.until_answered(record, "erased" if was_erased else "retrieve", "GET", path)

    def until_answered(self, *request, **options):
        while time.time() < self.end + 60:
            call = self.call(*request, **options)
            if call["end"] != "cut" and call["status"] != 503:
                return
            time.sleep(0.3)

    def call(self, record, why, method, path, after=None, caller=None):
        call = {"why": why, "sent": now(), "status": None, "end": "cut"}
        record["calls"].append(call)
        api_key = self.api_keys[record["caller"] if caller is None else caller]
        headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json"}
        if method == "POST":
            headers["Idempotency-Key"] = record["key"]
        if after:
            headers["Last-Event-ID"] = after
        self.gateway ^= 1
        connection = http.client.HTTPConnection("127.0.0.1", PORTS[self.gateway], timeout=90)
        try:
            body = json.dumps(record["body"]) if method == "POST" else None
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            call.update(status=response.status, head=now(), retry=response.getheader("Retry-After"))
            if "event-stream" in response.getheader("Content-Type", ""):
                call["end"] = read_events(response, record, self.rng.randint(1, 80))
            else:
                call["answer"] = json.loads(response.read() or "null")
                call["end"] = "done" if response.status == 200 else "status"
        except TimeoutError:
            call["end"] = "timeout"
        except (OSError, http.client.HTTPException):
            pass
        call["closed"] = now()
        connection.close()
        return call


def is_sealed(record):
    return record["body"].get("store") is False


def response_path(record):
    return "/v1/responses/" + record["events"][0][1]["response"]["id"]


def read_events(response, record, most):
    """Appends up to `most` events, each as its number and its data. Returns how it ended."""
    events = record["events"]
    id, stop_at = None, len(events) + most
    repeated = events[:] if is_sealed(record) else []
    for line in response:
        if not line.endswith(b"\n"):
            break
        name, _, value = line.decode().rstrip("\n").partition(": ")
        if name == "id":
            id = int(value)
        elif name == "data" and value == "[DONE]":
            return "done"
        elif name == "data":
            data = json.loads(value)
            if repeated:
                if repeated.pop(0)[1] != data:
                    return "error"
                continue
            events.append([data.get("sequence_number", id), data])
            record["times"].append(now())
            if data.get("error") or data.get("type") == "error":
                return "error"
            if data.get("type") in LAST_EVENTS:
                return "done"
            if len(events) >= stop_at:
                return "left"
    return "cut"


# The rest judges a record.

# A repeat of an erasure whose answer was lost finds nothing to erase.
STATUSES = {
    "ask": (200, 429),
    "resume": (200,),
    "retrieve": (200,),
    "erase": (200, 404),
    "erased": (404,),
    "stranger": (404,),
    "sealed": (404,),
}


def violations(record, expected, counts):
    """The rules that a record breaks, with details. `expected` is from `draftmesh generate`."""
    for call in record["calls"]:
        if call["status"] not in (None, 503, *STATUSES[call["why"]]):
            yield "status", f"{call['why']}: {call['status']} {call.get('answer')}"
        if call["status"] in (429, 503) and not call["retry"]:
            yield "refusal", "no Retry-After"
        if call["end"] == "timeout":
            yield "finishes", f"{call['why']}: nothing came for 90 s"
    reads = [call for call in record["calls"] if call["why"] in ("ask", "resume")]
    if reads[-1]["end"] != "done":
        yield "finishes", f"{reads[-1]} {record['events'][-1:]}"
        return
    first = 0 if record["feature"] == "response" else 1
    numbers, events = ([event[part] for event in record["events"]] for part in (0, 1))
    if numbers != list(range(first, first + len(numbers))):
        yield "in-order", f"{numbers}"

    if record["feature"] == "response":
        kept = [it for it in record["calls"] if it["why"] == "retrieve" and it["end"] == "done"]
        readings = [from_response(it["answer"]) for it in kept]
        readings += [from_response(events[-1]["response"]), from_response_events(events)]
    else:
        choices = [chunk["choices"][0] for chunk in events or [reads[-1]["answer"]]]
        readings = [from_choices(choices)]
        for origin in (it for choice in choices for it in choice.get("token_origins", [])):
            is_private = record["body"]["private"]
            counts[f"{'private' if is_private else 'open'} by {origin['drafted_by']}"] += 1
            if is_private and origin["drafted_by"] == "peer":
                yield "private", "a peer drafted for a private chat"
    calls = [(it["id"], *it["function"].values()) for it in expected.get("tool_calls", [])]
    expected = {"reasoning_content": "", **expected, "tool_calls": calls}
    for reading in readings:
        for field, seen in reading.items():
            if seen != expected[field]:
                yield "exact", f"{field}: {seen!r}, not {expected[field]!r}"
    counts[record["feature"]] += 1
    counts["sealed responses"] += is_sealed(record)
    counts["tool calls"] += len(calls)


def pauses(record):
    """The start and the end of each wait from one token to the next, across resumes too.

    A chat has an event for every token. A response has none for the tokens of a tool call, so only
    the waits between two pieces of its text or its reasoning are known.
    """

    def is_token(event):
        return record["feature"] != "response" or event[1]["type"].endswith("_text.delta")

    for before, after in pairwise(zip(record["events"], record["times"])):
        if is_token(before[0]) and is_token(after[0]):
            yield before[1], after[1]


def plant_errors(record, expected):
    """Spoils a record, or the reply that it is compared with. `violations` must notice."""
    events = record["events"]
    cases = [(record, {**expected, "text": expected["text"] + "x"})]
    if len(events) > 4:
        cases.append(({**record, "events": events[:2] + events[3:]}, expected))
        cases.append(({**record, "events": events[:3] + events[2:]}, expected))
    for case in cases:
        assert any(violations(*case, Counter())), "the checker missed an error"


def from_choices(choices):
    parts = [it.get("delta") or it.get("message") or {"content": it["text"]} for it in choices]
    calls = [call for part in parts for call in part.get("tool_calls", [])]
    return {
        "token_ids": [token for choice in choices for token in choice["token_ids"]],
        "finish_reason": "".join(choice["finish_reason"] or "" for choice in choices),
        "text": "".join(part.get("content") or "" for part in parts),
        "reasoning_content": "".join(part.get("reasoning_content") or "" for part in parts),
        "tool_calls": [(it["id"], *it["function"].values()) for it in calls],
    }


def from_response(response):
    def items(type):
        return [item for item in response["output"] if item["type"] == type]

    def text_of(type):
        return "".join(part["text"] for item in items(type) for part in item["content"])

    calls = [(it["call_id"], it["name"], it["arguments"]) for it in items("function_call")]
    thoughts = text_of("reasoning")
    return {"text": text_of("message"), "reasoning_content": thoughts, "tool_calls": calls}


def from_response_events(events):
    def joined(type):
        return "".join(it["delta"] for it in events if it["type"] == f"response.{type}.delta")

    return {"text": joined("output_text"), "reasoning_content": joined("reasoning_text")}


def main(path, seed, clients, start, end, key_file):
    gc.disable()  # A collection would stall every client.
    api_keys = Path(key_file).read_text().split()
    clients = [Client(f"{seed}/{it}", float(end), api_keys) for it in range(int(clients))]
    time.sleep(max(0, float(start) + 4 - time.time()))
    with ThreadPoolExecutor(len(clients)) as threads, open(path, "w") as output:
        for records in threads.map(Client.run, clients):
            output.writelines(json.dumps(record) + "\n" for record in records)
        print(json.dumps({"complete": True}), file=output)


if __name__ == "__main__":
    main(*sys.argv[1:])
