"""Runs the Python transports against gateways that follow a script, on a clock of the script's own.

Usage: scripted_gateways.py UNUSED CASES. Prints what the caller got in each case, followed by any
request that was made to cancel the reply.

A case lists its attempts, of which the last repeats. An attempt takes its `seconds`, and happens so
many `times`. One that is `kept_alive` sends that text, keep-alives included, as a slow answer.
One that `offers` a prefix sends it with its status, and the key must begin with an attempt's `prefix`.
The erasure of a key that has had such an offer is answered outside the script.
One that `tags` its events sends that reply tag, and one that is `tagged` must be asked with that tag.
An attempt's `seen` is the Last-Event-ID that it must be asked with.
`others` is how many other requests want a connection meanwhile. The first attempt also gives the
status of any `health` check, the request's `method`, `path`, `fields` and `key`, and its `caller`:
- One that is `slow` blocks its thread for a minute before it takes each event.
- One that `leaves` closes the stream after the first event.
- One that is `interrupted` stops waiting before any answer has come.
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
from draftmesh_resume import AsyncResumingTransport, ResumingTransport, anyio, httpx

GATEWAYS = ["http://one", "http://two"]
KEEP_ALIVE_TYPE = "application/vnd.draftmesh.keep-alive"
DEFAULT_LIMITS = httpx.Limits(max_connections=100)


def pause(seconds):
    clock.now += seconds


async def pause_task(seconds):
    pause(seconds)


clock = types.SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=pause)
draftmesh_resume.time, anyio.sleep = clock, pause_task


def fail_if_asked(attempt):
    if attempt.get("refuses"):
        raise httpx.ConnectError("it refused")
    if attempt.get("breaks"):
        raise httpx.ReadError("it broke")
    if attempt.get("times_out"):
        raise httpx.ReadTimeout("it fell silent")
    if attempt.get("caller") == "interrupted":
        raise asyncio.CancelledError


class Script:
    """Takes the place of the network, and of the pools of connections to it."""

    def __init__(self, attempts):
        self.attempts = [it for it in attempts for _ in range(it.get("times", 1))]
        first, self.made, self.cancellations = attempts[0], 0, ""
        self.caller, self.refused_keys = first.get("caller"), set()
        params = {"starting_after": first["after"]} if "after" in first else {}
        if "events" in first:
            params["stream"] = "true"
        self.request = {
            "method": first.get("method", "POST" if "fields" in first else "GET"),
            "url": "http://one" + first.get("path", "/v1/responses/r"),
            "params": params,
            "json": first.get("fields"),
            "headers": {"idempotency-key": first["key"]} if "key" in first else {},
        }
        if "seen" in first:
            self.request["headers"]["last-event-id"] = first["seen"]
        httpx.HTTPTransport = httpx.AsyncHTTPTransport = self.pool

    def pool(self, limits=DEFAULT_LIMITS, http1=True, http2=False):
        assert http1 and not http2
        return httpx.MockTransport(lambda request: self.answer(request, limits.max_connections))

    def answer(self, request, max_connections):
        if request.url.host not in ("one", "two"):
            self.cancellations += f" astray at {request.url.host}"
        if request.url.path.endswith("/health"):
            return httpx.Response(self.attempts[0].get("health", 200))
        key = request.headers.get("idempotency-key")
        if request.method == "DELETE" and key in self.refused_keys:
            self.cancellations += " DELETE of an old key"
            return httpx.Response(204)
        attempt = self.attempts[min(self.made, len(self.attempts) - 1)]
        if max_connections and attempt.get("others", 0) >= max_connections:
            raise httpx.PoolTimeout("no connection came free")
        this = request.method, request.url.path, key
        assert (this[2] or "").startswith(attempt.get("prefix", ""))
        if "offers" in attempt:
            self.refused_keys.add(this[2])
        if self.made == 0 or "prefix" in attempt:
            self.first = this
        assert this[2] == self.first[2]
        if this != self.first:
            assert not request.content and request.headers.get("content-length", "0") == "0"
            self.cancellations += f" {request.method} {request.url.host}{request.url.path}"
        self.made += 1
        assert request.url.params.get("starting_after") == attempt.get("after")
        assert request.headers.get("x-draftmesh-reply") == attempt.get("tagged")
        assert "seen" not in attempt or request.headers["last-event-id"] == attempt["seen"]
        clock.now += attempt.get("seconds", 0)
        if "kept_alive" in attempt:
            assert KEEP_ALIVE_TYPE in request.headers["accept"]
            body = Body(attempt, attempt["kept_alive"].encode().splitlines(keepends=True))
            return httpx.Response(200, headers={"content-type": KEEP_ALIVE_TYPE}, stream=body)
        if "events" not in attempt:
            fail_if_asked(attempt)
            text = attempt.get("body", str(attempt["status"]))
            offer = {"x-draftmesh-key-prefix": attempt["offers"]} if "offers" in attempt else {}
            return httpx.Response(attempt["status"], text=text, headers=offer)
        headers, events = {"content-type": "text/event-stream"}, attempt["events"].encode()
        chunks = events.splitlines(keepends=True) if self.caller else [events]
        if "tags" in attempt:
            headers["x-draftmesh-reply"] = attempt["tags"]
        if attempt.get("compresses"):
            headers["content-encoding"], chunks = "gzip", [gzip.compress(events)]
        may_compress = request.headers["accept-encoding"] != "identity"
        if attempt.get("withholds_if_compressed") and may_compress:
            attempt, chunks = {"times_out": True}, []
        return httpx.Response(200, headers=headers, stream=Body(attempt, chunks))

    def all_cancellations(self):
        # The main thread and anyio's idle workers are of other classes.
        while others := [it for it in threading.enumerate() if type(it) is threading.Thread]:
            others.pop().join()
        return self.cancellations

    def takes_more(self):
        clock.now += 60 * (self.caller == "slow")
        return self.caller != "leaves"

    def failed(self, text):
        return text + "failed" if self.caller else "failed"


class Body(httpx.SyncByteStream, httpx.AsyncByteStream):
    def __init__(self, attempt, chunks):
        self.attempt, self.chunks = attempt, chunks

    def __iter__(self):
        yield from self.chunks
        fail_if_asked(self.attempt)

    async def __aiter__(self):
        for chunk in self:
            yield chunk


def blocking_outcome(attempts):
    script, text = Script(attempts), ""
    client = httpx.Client(transport=ResumingTransport(GATEWAYS, http2=True))
    try:
        with client.stream(**script.request) as response:
            for chunk in response.iter_bytes():
                text += chunk.decode()
                if not script.takes_more():
                    break
    except (httpx.TransportError, asyncio.CancelledError):
        text = script.failed(text)
    return text + script.all_cancellations()


async def async_outcome(attempts):
    script, text = Script(attempts), ""
    client = httpx.AsyncClient(transport=AsyncResumingTransport(GATEWAYS, http2=True))
    try:
        async with client.stream(**script.request) as response:
            async for chunk in response.aiter_bytes():
                text += chunk.decode()
                if not script.takes_more():
                    break
    except (httpx.TransportError, asyncio.CancelledError):
        text = script.failed(text)
    return text + script.all_cancellations()


def outcome(attempts):
    blocking, other = blocking_outcome(attempts), asyncio.run(async_outcome(attempts))
    return blocking if blocking == other else {"blocking": blocking, "async": other}


print(json.dumps([outcome(attempts) for attempts in json.loads(sys.argv[2])]))
