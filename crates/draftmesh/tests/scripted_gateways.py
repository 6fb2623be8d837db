"""Runs the Python transports against gateways that follow a script, on a clock of the script's own.

Usage: scripted_gateways.py UNUSED CASES. Prints what the caller got in each case.

A case lists its attempts, of which the last repeats. `others` is how many other requests want a
connection during an attempt. With `turns`, the events come at once, and the event loop must turn
that often to find what follows them. An attempt gets 410 if it comes after `grace` seconds.
The first attempt also gives the request's `method`, and its `caller`:
- One that is `late` takes nothing until the last attempt has begun.
- One that is `busy` waits for nothing but the stream, which must be resumed before it catches up.
- One that is `elsewhere` is first busy with another stream, whose events have all come.
- One that is `stuck` blocks the event loop for a minute before it takes anything.
- One that `leaves` closes the stream before it breaks.
"""

import asyncio
import gzip
import json
import pathlib
import sys
import threading
import types

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
import draftmesh_resume
from draftmesh_resume import AsyncResumingTransport, ResumingTransport, httpx

GATEWAYS = ["http://one", "http://two"]
# A limit that is reached only if something hangs.
TIMEOUT_S = 120
DEFAULT_LIMITS = httpx.Limits(max_connections=100)
OTHER_EVENTS = b"data: other\n\n" * 20 + b"data: [DONE]\n\n"


def pause(seconds):
    assert seconds <= 0.5, "a stream must be resumed well within the shortest grace"


clock = types.SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=pause)
draftmesh_resume.time = clock


def fail_if_asked(attempt):
    if attempt.get("refuses"):
        raise httpx.ConnectError("it refused")
    if attempt.get("breaks"):
        raise httpx.ReadError("it broke")
    if attempt.get("times_out"):
        raise httpx.ReadTimeout("it fell silent")


class Script:
    """Takes the place of the network, and of the pools of connections to it."""

    def __init__(self, attempts, event_type):
        self.attempts, self.caller = attempts, attempts[0].get("caller")
        self.made, self.last_began, self.has_left = 0, event_type(), event_type()
        self.began = clock.now
        params = {"starting_after": attempts[0]["after"]} if "after" in attempts[0] else {}
        if "events" in attempts[0]:
            params["stream"] = "true"
        method = attempts[0].get("method", "GET")
        self.request = {"method": method, "url": "http://one/v1/responses/r", "params": params}
        httpx.HTTPTransport = httpx.AsyncHTTPTransport = self.pool

    def pool(self, limits=DEFAULT_LIMITS):
        return httpx.MockTransport(lambda request: self.answer(request, limits.max_connections))

    def answer(self, request, max_connections):
        headers = {"content-type": "text/event-stream"}
        if request.url.path == "/other":
            return httpx.Response(200, headers=headers, content=OTHER_EVENTS)
        attempt = self.attempts[min(self.made, len(self.attempts) - 1)]
        if "grace" in attempt and clock.now - self.began > attempt["grace"]:
            attempt = {"status": 410}
        if max_connections and attempt.get("others", 0) >= max_connections:
            clock.now += 600
            raise httpx.PoolTimeout("no connection came free")
        self.made += 1
        if self.made == len(self.attempts):
            self.last_began.set()
        assert request.url.params.get("starting_after") == attempt.get("after")
        clock.now += attempt.get("seconds", 0)
        if "events" not in attempt:
            fail_if_asked(attempt)
            text = attempt.get("body", str(attempt["status"]))
            return httpx.Response(attempt["status"], text=text)
        chunks = attempt["events"].encode().splitlines(keepends=True)
        if not self.caller or "turns" in attempt:
            chunks = [b"".join(chunks)]
        if attempt.get("compresses"):
            headers["content-encoding"], chunks = "gzip", [gzip.compress(b"".join(chunks))]
        may_compress = request.headers["accept-encoding"] != "identity"
        if attempt.get("withholds_if_compressed") and may_compress:
            attempt, chunks = {"times_out": True}, []
        return httpx.Response(200, headers=headers, stream=Body(self, attempt, chunks))


class Body(httpx.SyncByteStream, httpx.AsyncByteStream):
    def __init__(self, script, attempt, chunks):
        self.script, self.attempt, self.chunks = script, attempt, chunks

    def __iter__(self):
        yield from self.chunks
        if self.script.caller == "leaves":
            assert self.script.has_left.wait(TIMEOUT_S)
        fail_if_asked(self.attempt)

    async def __aiter__(self):
        for chunk in self.chunks:
            yield chunk
        for _ in range(self.attempt.get("turns", 0)):
            await asyncio.sleep(0)
        if self.script.caller == "leaves":
            await self.script.has_left.wait()
        fail_if_asked(self.attempt)


def blocking_outcome(attempts):
    script, text = Script(attempts, threading.Event), ""
    client = httpx.Client(transport=ResumingTransport(GATEWAYS))
    try:
        with client.stream(**script.request) as response:
            if script.caller == "leaves":
                response.close()
                script.has_left.set()
                for thread in set(threading.enumerate()) - {threading.current_thread()}:
                    thread.join()
                return f"attempts: {script.made}"
            # A thread cannot keep another from running, so a busy caller is only a late one.
            if script.caller and not script.last_began.wait(TIMEOUT_S):
                return "not resumed"
            for chunk in response.iter_bytes():
                text += chunk.decode()
        return text
    except httpx.TransportError:
        return text + "failed" if script.caller else "failed"


async def async_outcome(attempts):
    script, text = Script(attempts, asyncio.Event), ""
    client = httpx.AsyncClient(transport=AsyncResumingTransport(GATEWAYS))
    try:
        async with client.stream(**script.request) as response:
            if script.caller == "leaves":
                await response.aclose()
                script.has_left.set()
                await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
                return f"attempts: {script.made}"
            if script.caller == "late":
                await asyncio.wait_for(script.last_began.wait(), TIMEOUT_S)
            if script.caller == "elsewhere":
                async with client.stream("GET", "http://one/other") as other:
                    async for _ in other.aiter_bytes():
                        clock.now += 1
                if not script.last_began.is_set():
                    return "not resumed"
            if script.caller == "stuck":
                clock.now += 60
            async for chunk in response.aiter_bytes():
                text += chunk.decode()
                if script.caller == "busy":
                    clock.now += 1
                has_caught_up = text == attempts[0].get("events")
                if script.caller == "busy" and has_caught_up and not script.last_began.is_set():
                    return "not resumed"
        return text
    except TimeoutError:
        return "not resumed"
    except httpx.TransportError:
        return text + "failed" if script.caller else "failed"


def outcome(attempts):
    blocking, other = blocking_outcome(attempts), asyncio.run(async_outcome(attempts))
    return blocking if blocking == other else {"blocking": blocking, "async": other}


print(json.dumps([outcome(attempts) for attempts in json.loads(sys.argv[2])]))
