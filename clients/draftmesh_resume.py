"""Transports for the openai SDK that carry a request on through another gateway when one fails.

    gateways = ["https://gateway-1:8080", "https://gateway-2:8080"]
    http_client = openai.DefaultHttpxClient(transport=ResumingTransport(gateways))
    client = openai.OpenAI(base_url=gateways[0] + "/v1", api_key=key, http_client=http_client)

Each request gets an Idempotency-Key, so repeating it finds the same reply. A broken stream is asked
for again after its last whole event, and the caller sees every event exactly once.

A stream is read as fast as it comes, and kept until the caller takes it. Otherwise a slow caller
would reach a break only after the events before it, when the anchors might have ended the stream.
"""

import asyncio
import json
import math
import queue
import re
import threading
import time
import uuid

import anyio

try:
    import httpx2 as httpx
except ImportError:  # Releases of the SDK before 3.
    import httpx

# A gateway sends a keep-alive every 3 s, so one that is silent for this long is paused or cut off.
SILENCE_S = 10
CONNECT_S = 2
PAUSE_S = 0.1
# How long the event loop is left to the readers, after a caller has had it for `PAUSE_S` or more.
READING_S = 0.01
RETRIED_STATUSES = (502, 503, 504)
# A gateway that cannot serve a request says so within this time.
REFUSAL_S = 5
# The errors of a connection that was made, and then broke.
BREAKS = (httpx.ReadError, httpx.WriteError, httpx.RemoteProtocolError)
# The errors of an attempt that sent nothing.
UNSENT = (httpx.ConnectError, httpx.ConnectTimeout)
# The SDK's own limits, which it does not apply to a transport that it is given.
LIMITS = httpx.Limits(max_connections=1000, max_keepalive_connections=100)
# A repeat that waited for a connection behind new requests could miss the grace.
REPEAT_LIMITS = httpx.Limits(max_connections=None, max_keepalive_connections=100)
# Only these end a stream. The end of the body does not, since a proxy may end it for a dead gateway.
LAST_EVENT = re.compile(
    rb'^(data: \[DONE\]|data: \{"error"|event: (response\.(completed|incomplete|failed)|error)$)',
    re.MULTILINE,
)


class _Call:
    """One request, and how much of its answer the caller has. It does no I/O."""

    def __init__(self, request, gateways, give_up_s):
        self.request, self.gateways, self.give_up_s = request, gateways, give_up_s
        self.headers = {name: value for name, value in request.headers.items() if name != "host"}
        self.timeout = {**request.extensions.get("timeout", {}), "connect": CONNECT_S}
        if request.method == "POST":
            self.headers.setdefault("idempotency-key", str(uuid.uuid4()))
        if _is_streamed(request):
            self.timeout["read"] = SILENCE_S
            # A proxy that compresses may hold events and keep-alives back.
            self.headers["accept-encoding"] = "identity"
        self.deadline, self.is_repeat, self.is_closed = None, False, False
        # Whether an attempt that failed may yet have been carried out.
        self.may_have_acted = False
        # Events since the last one with an id. A repeat sends those again.
        self.unnumbered = 0
        self.url, self.has_stepped_back, self.has_ended = request.url, False, False

    def attempt(self):
        self.began = time.monotonic()
        self.partial, self.to_skip, self.gateway = b"", self.unnumbered, self.gateways[0]
        url = self.url.copy_with(
            scheme=self.gateway.scheme, host=self.gateway.host, port=self.gateway.port
        )
        return httpx.Request(
            self.request.method,
            url,
            headers=self.headers,
            content=self.request.content,
            extensions={"timeout": self.timeout},
        )

    def may_retry(self, is_broken):
        """Notes a failure. The gateway goes to the back of the list, for later requests too."""
        if self.is_closed:
            return False
        self.gateways[:] = sorted(self.gateways, key=lambda gateway: gateway == self.gateway)
        self.is_repeat = True
        # A connection that lasted before it broke was being served, so this failure is a new one.
        now = time.monotonic()
        has_lasted = now - self.began > min(REFUSAL_S, self.give_up_s / 2)
        if self.deadline is None or (is_broken and has_lasted):
            self.deadline = now + self.give_up_s
        return now < self.deadline

    def answer(self, response):
        """A deletion finds nothing if an earlier attempt carried it out, and that is a success."""
        is_missing = response.status_code == 404 and b'"response_not_found"' in response.content
        if not (is_missing and self.request.method == "DELETE" and self.may_have_acted):
            return response
        deleted = {"id": self.url.path.split("/")[-1], "object": "response", "deleted": True}
        content = json.dumps(deleted, separators=(",", ":"))
        return httpx.Response(200, headers={"content-type": "application/json"}, content=content)

    def step_back(self):
        """A stream that starts after its last event is empty. Asking for one event more shows that."""
        after = int(self.url.params.get("starting_after", 0))
        if after > 0 and self.unnumbered == 0:
            self.url, self.unnumbered = self.url.copy_set_param("starting_after", after - 1), 1
            self.has_stepped_back = True

    def is_early_end(self, event):
        """A repeat may end before the point that the caller had reached, and the caller must hear."""
        is_expected = self.has_stepped_back and b"event: response." in event
        return LAST_EVENT.search(event) and not is_expected

    def new_events(self, chunk):
        """The whole events that `chunk` completes, and that the caller has not had."""
        *events, self.partial = (self.partial + chunk).split(b"\n\n")
        self.has_ended |= any(map(LAST_EVENT.search, events))
        if self.partial.endswith(b": ping\n"):
            self.deadline = None
        skipped = sum(not self.is_early_end(event) for event in events[: self.to_skip])
        self.to_skip -= skipped
        for event in events[skipped:]:
            self.deadline, self.unnumbered = None, self.unnumbered + 1
            for line in event.split(b"\n"):
                if line.startswith(b"id: "):
                    self.headers["last-event-id"], self.unnumbered = line[4:].decode(), 0
        return b"".join(event + b"\n\n" for event in events[skipped:])


def _is_streamed(request):
    try:
        return request.url.params.get("stream") == "true" or json.loads(request.content)["stream"]
    except (ValueError, KeyError, TypeError):
        return False


def _is_events(response):
    return response.headers.get("content-type", "").startswith("text/event-stream")


def _with_events(response, stream):
    """The response for the caller, whose events have been decoded already."""
    headers = response.headers.copy()
    headers.pop("content-encoding", None)
    return httpx.Response(200, headers=headers, stream=stream)


def _cannot_resume(response):
    return httpx.ReadError(f"the stream cannot be resumed: {response.status_code} {response.text}")


class ResumingTransport(httpx.BaseTransport):
    """For `openai.OpenAI`. It gives up after failing for `give_up_s`, which should be less than
    the anchors' --grace. Other options, such as `verify`, are those of `HTTPTransport`.
    `limits` applies only to a request's first attempt."""

    def __init__(self, gateways, give_up_s=25, **options):
        self.gateways, self.give_up_s = [httpx.URL(url) for url in gateways], give_up_s
        self.pool = httpx.HTTPTransport(**{"limits": LIMITS, **options})
        self.repeat_pool = httpx.HTTPTransport(**{**options, "limits": REPEAT_LIMITS})
        self.streams = set()

    def handle_request(self, request):
        request.read()
        call = _Call(request, self.gateways, self.give_up_s)
        response = self.send(call)
        if not _is_events(response):
            return call.answer(response)
        return _with_events(response, _Events(self, call, response))

    def send(self, call):
        while True:
            pool = self.repeat_pool if call.is_repeat else self.pool
            try:
                response = pool.handle_request(call.attempt())
                if not _is_events(response):
                    response.read()
                status = response.status_code
                if status not in RETRIED_STATUSES or not call.may_retry(status == 502):
                    return response
                call.may_have_acted = True
            except httpx.PoolTimeout:
                raise  # No gateway has failed.
            except httpx.TransportError as error:
                call.may_have_acted |= not isinstance(error, UNSENT)
                if not call.may_retry(isinstance(error, BREAKS)):
                    raise
            time.sleep(PAUSE_S)

    def close(self):
        streams = self.streams.copy()
        for stream in streams:
            stream.close()
        # A thread whose socket was closed under it could read another that got the same descriptor.
        for stream in streams:
            stream.is_read.wait(CONNECT_S + SILENCE_S)
        self.pool.close()
        self.repeat_pool.close()


class _Events(httpx.SyncByteStream):
    """A thread of its own reads the stream. The size of the reply bounds the queue."""

    def __init__(self, transport, call, response):
        self.transport, self.call, self.response = transport, call, response
        self.chunks, self.error, self.is_read = queue.SimpleQueue(), None, threading.Event()
        transport.streams.add(self)
        threading.Thread(target=self.read_ahead, daemon=True).start()

    def __iter__(self):
        try:
            yield from iter(self.chunks.get, None)
        finally:
            self.close()
        if self.error:
            raise self.error

    def read_ahead(self):
        try:
            self.read()
        except Exception as error:
            self.error = error
        finally:
            self.chunks.put(None)
            self.response.close()
            self.transport.streams.discard(self)
            self.is_read.set()

    def read(self):
        while _is_events(self.response):
            try:
                for chunk in self.response.iter_bytes():
                    self.chunks.put(self.call.new_events(chunk))
                    if self.call.is_closed and not self.call.has_ended:
                        raise httpx.ReadError("the stream was closed")
                raise httpx.ReadError("the stream was cut short")
            except (httpx.TransportError, httpx.DecodingError) as error:
                self.response.close()
                if self.call.has_ended:
                    return
                if not self.call.may_retry(isinstance(error, BREAKS)):
                    raise
            self.call.step_back()
            time.sleep(PAUSE_S)
            self.response = self.transport.send(self.call)
        raise _cannot_resume(self.response)

    def close(self):
        # Only the thread may close the socket that it reads. A keep-alive wakes it, if nothing else.
        self.call.is_closed = True


class AsyncResumingTransport(httpx.AsyncBaseTransport):
    """As `ResumingTransport`, for `openai.AsyncOpenAI`."""

    def __init__(self, gateways, give_up_s=25, **options):
        self.gateways, self.give_up_s = [httpx.URL(url) for url in gateways], give_up_s
        self.pool = httpx.AsyncHTTPTransport(**{"limits": LIMITS, **options})
        self.repeat_pool = httpx.AsyncHTTPTransport(**{**options, "limits": REPEAT_LIMITS})
        self.streams = set()

    async def handle_async_request(self, request):
        await request.aread()
        call = _Call(request, self.gateways, self.give_up_s)
        response = await self.send(call)
        if not _is_events(response):
            return call.answer(response)
        return _with_events(response, _AsyncEvents(self, call, response))

    async def send(self, call):
        while True:
            pool = self.repeat_pool if call.is_repeat else self.pool
            try:
                response = await pool.handle_async_request(call.attempt())
                if not _is_events(response):
                    await response.aread()
                status = response.status_code
                if status not in RETRIED_STATUSES or not call.may_retry(status == 502):
                    return response
                call.may_have_acted = True
            except httpx.PoolTimeout:
                raise  # No gateway has failed.
            except httpx.TransportError as error:
                call.may_have_acted |= not isinstance(error, UNSENT)
                if not call.may_retry(isinstance(error, BREAKS)):
                    raise
            await anyio.sleep(PAUSE_S)

    async def aclose(self):
        for stream in self.streams.copy():
            await stream.aclose()
        await self.pool.aclose()
        await self.repeat_pool.aclose()


def _start_task(function, on_done):
    """Starts a task that outlives its caller, which anyio has no way to do."""
    try:
        task = asyncio.get_running_loop().create_task(function())
    except RuntimeError:
        import trio

        async def run():
            try:
                await function()
            finally:
                on_done()

        return trio.lowlevel.spawn_system_task(run)
    task.add_done_callback(lambda _: on_done())
    return task


class _AsyncEvents(httpx.AsyncByteStream):
    """A task of its own reads the stream. The size of the reply bounds the queue."""

    def __init__(self, transport, call, response):
        self.transport, self.call, self.response = transport, call, response
        self.sender, self.chunks = anyio.create_memory_object_stream(math.inf)
        self.error = httpx.ReadError("the stream was closed")
        self.scope, self.is_read = anyio.CancelScope(), anyio.Event()
        transport.streams.add(self)
        self.task = _start_task(self.read_ahead, self.finish)

    async def __aiter__(self):
        worked_s = 0
        try:
            async for chunk in self.chunks:
                # A caller that kept the event loop busy would hide a break, and make attempts time out.
                for event in chunk.split(b"\n\n")[:-1]:
                    if worked_s > PAUSE_S:
                        await self.yield_to_readers()
                        worked_s = 0
                    await self.wait_while_resuming()
                    began = time.monotonic()
                    yield event + b"\n\n"
                    worked_s += time.monotonic() - began
        except anyio.ClosedResourceError:
            raise httpx.ReadError("the stream was closed") from None
        finally:
            self.scope.cancel()
            self.chunks.close()
        if self.error:
            raise self.error

    def is_resuming(self):
        return self.call.deadline is not None and not self.is_read.is_set()

    async def yield_to_readers(self):
        """Lets every stream be read, and waits for those that then turn out to be broken."""
        await anyio.sleep(READING_S)
        for stream in [stream for stream in self.transport.streams if stream.is_resuming()]:
            await stream.wait_while_resuming()

    async def wait_while_resuming(self):
        while self.is_resuming():
            await anyio.sleep(PAUSE_S)

    async def read_ahead(self):
        try:
            with self.scope:
                await self.read()
                self.error = None
        except Exception as error:
            self.error = error
        finally:
            with anyio.CancelScope(shield=True):
                await self.response.aclose()

    def finish(self):
        self.transport.streams.discard(self)
        self.sender.close()
        self.is_read.set()

    async def read(self):
        while _is_events(self.response):
            try:
                async for chunk in self.response.aiter_bytes():
                    if events := self.call.new_events(chunk):
                        self.sender.send_nowait(events)
                raise httpx.ReadError("the stream was cut short")
            except (httpx.TransportError, httpx.DecodingError) as error:
                await self.response.aclose()
                if self.call.has_ended:
                    return
                if not self.call.may_retry(isinstance(error, BREAKS)):
                    raise
            self.call.step_back()
            await anyio.sleep(PAUSE_S)
            self.response = await self.transport.send(self.call)
        raise _cannot_resume(self.response)

    async def aclose(self):
        self.call.is_closed = True
        self.scope.cancel()
        self.chunks.close()
        await self.is_read.wait()
