"""Transports for the openai and anthropic SDKs that move to another gateway when one fails.

    gateways = ["https://gateway-1:8080", "https://gateway-2:8080"]
    http_client = openai.DefaultHttpxClient(transport=ResumingTransport(gateways))
    client = openai.OpenAI(base_url=gateways[0] + "/v1", api_key=key, http_client=http_client)

Each request gets an Idempotency-Key, so repeating it finds the same reply. A broken stream is asked
for again after its last whole event, and the caller sees every event exactly once.

Hanging up does not cancel a request that has such a key. So when the caller closes a stream early,
or stops waiting for a reply, the transport cancels it with a request of its own.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import importlib
import json
import math
import re
import threading
import time
import uuid
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import Any

import anyio

try:
    import httpx2 as httpx
except ImportError:  # Releases of the SDK before 3.
    import httpx  # type: ignore[import-not-found, no-redef]

# A gateway sends a keep-alive every 3 s, so one that is silent for this long is paused or cut off.
SILENCE_S = 10
# A gateway says nothing while a body arrives, and allows this long for that. A small body needs less.
UPLOAD_S = 30
LEAST_BYTES_PER_S = 2000
# With this header, a gateway that cannot reach the reply's anchors sends CUT_OFF as its keep-alive.
FAILS_OVER = "x-draftmesh-fails-over"
CUT_OFF = b": cut off\n"
# A stopping gateway waits for whoever else checks its health.
NOT_A_BALANCER = {"by": "client"}
KEEP_ALIVES = re.compile(rb"\A(\s|%b)*" % CUT_OFF)
# Accepting this type gets keep-alives before an answer that is not streamed.
KEEP_ALIVE_TYPE = "application/vnd.draftmesh.keep-alive"
CONNECT_S = 2
# The pause after each failure is twice the last. Twenty attempts then span at least half a minute.
FIRST_PAUSE_S = 0.1
LONGEST_PAUSE_S = 2
ATTEMPTS = 20
# So many cancellations can wait for the end of an outage.
MOST_CANCELLATIONS = 10_000
RETRIED_STATUSES = (502, 503, 504)
# A service of several cells may refuse a request, and offer the start of a key that it would take.
KEY_PREFIX = "x-draftmesh-key-prefix"
# A resume sends this header of the first answer back, so that it can get no other reply.
REPLY_TAG = "x-draftmesh-reply"
# By HTTP/2 a connection is shared, so one gateway's silence behind a proxy would go unnoticed.
ONLY_HTTP_1 = {"http1": True, "http2": False}
# The SDK's own limits, which it does not apply to a transport that it is given.
LIMITS = httpx.Limits(max_connections=1000, max_keepalive_connections=100)
# A repeat or a cancellation must not wait for a connection behind new requests.
REPEAT_LIMITS = httpx.Limits(max_connections=None, max_keepalive_connections=100)
REPLY_PATHS = ("/completions", "/responses", "/messages")
# Only these end a stream. The end of the body does not, since a proxy may end it for a dead gateway.
LAST_EVENT = re.compile(
    rb'^(data: \[DONE\]|data: \{"error"'
    rb"|event: (response\.(completed|incomplete|failed)|message_stop|error)$)",
    re.MULTILINE,
)
RESPONSE_ID = re.compile(rb'^event: response\.created\n.*?"id":"(resp_\w+)"', re.MULTILINE)


class _Outage(httpx.ReadTimeout):
    """The gateway is alive, but cannot reach the anchors that have the reply."""


class _Call:
    """One request, and how much of its answer the caller has. It does no I/O."""

    def __init__(self, request: httpx.Request, gateways: list[httpx.URL], attempts: int) -> None:
        self.request, self.gateways, self.attempts = request, gateways, attempts
        self.library = _Library(request)
        self.headers = {name: value for name, value in request.headers.items() if name != "host"}
        self.url, self.fields = httpx.URL(str(request.url)), _fields(request)
        # A caller that brings its own key may mean to come back for the reply.
        self.owns_key = request.method == "POST" and "idempotency-key" not in self.headers
        if self.owns_key:
            self.headers["idempotency-key"] = str(uuid.uuid4())
        self.is_streamed = self.fields.get("stream") or self.url.params.get("stream") == "true"
        if not self.is_streamed:
            self.headers["accept"] = f"{KEEP_ALIVE_TYPE}, */*"
        # A proxy that compresses may hold events and keep-alives back.
        self.headers["accept-encoding"] = "identity"
        self.headers[FAILS_OVER] = "1"
        self.callers_timeout = callers = request.extensions.get("timeout", {})
        # How long the caller would wait for one gateway's whole answer. A stream has no such limit.
        self.patience_s = (not self.is_streamed and callers.get("read")) or math.inf
        self.timeout = dict(callers)
        # The failures since a gateway last served it, and how often the caller's timeout has passed.
        self.failures, self.timeouts = 0, 0.0
        # How many of those failures came before the latest news of an outage, and so do not count.
        self.excused = 0
        # Whether the last attempt was abandoned, so that its body may still be taking up the link.
        self.shares_link = False
        self.is_repeat = self.is_closed = self.has_stepped_back = self.has_ended = False
        # Whether the caller has had any of the answer.
        self.has_begun = False
        # Events since the last one with an id. A repeat sends those again.
        self.unnumbered = 0
        self.response_id: str | None = None
        # Calls that erase the keys which it has given up, and that have yet to be sent.
        self.erasures: list[_Call] = []

    def attempt(self) -> httpx.Request:
        self.partial, self.to_skip, self.gateway = b"", self.unnumbered, self.gateways[0]
        self.began = time.monotonic()
        # A slow upload looks like silence, so it gets more time whenever every gateway has failed.
        rounds = (self.failures - self.excused) // len(self.gateways)
        upload_s = min(UPLOAD_S, rounds * len(self.request.content) / LEAST_BYTES_PER_S)
        self.allow_silence(SILENCE_S + upload_s)
        # The handshake may queue behind the rest of the last attempt's body.
        self.timeout["connect"] = min(CONNECT_S + upload_s, SILENCE_S)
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

    def allow_silence(self, seconds: float) -> None:
        """This applies to the present attempt too, since httpx reads the timeout again for the body."""
        self.timeout["write"] = min(self.callers_timeout.get("write") or math.inf, seconds)
        self.timeout["read"] = min(self.patience_s, seconds)

    def wants_repeat(self, response: httpx.Response) -> bool:
        """Whether to ask again after `response`. It takes a key that is offered, if no one could tell."""
        self.has_begun |= _is_events(response)
        if _is_events(response) and (tag := response.headers.get(REPLY_TAG)):
            self.headers.setdefault(REPLY_TAG, tag)
        if self.owns_key and not self.has_begun and (prefix := response.headers.get(KEY_PREFIX)):
            # An attempt that went unanswered may have started a reply under the old key.
            if self.is_repeat and response.status_code == 503 and self.is_own_reply():
                self.erasures.append(self.with_same_key("DELETE", self.url))
            self.headers["idempotency-key"] = f"{prefix}{uuid.uuid4()}"
            return True
        if response.status_code == 503 and self.excused:
            raise _Outage("no gateway can reach the anchors")
        return response.status_code in RETRIED_STATUSES or (
            response.status_code == 408 and self.shares_link
        )

    def may_retry(self, error: Exception | None = None) -> bool:
        """Notes a failure. The gateway goes to the back of the list, for later requests too."""
        # A wait for one of our own connections is no gateway's failure.
        if self.is_closed or isinstance(error, httpx.PoolTimeout):
            return False
        self.gateways[:] = sorted(self.gateways, key=lambda gateway: gateway == self.gateway)
        self.is_repeat = True
        self.failures += 1
        self.shares_link = error is not None
        if isinstance(error, _Outage):
            self.excused = self.failures
            self.timeouts += (time.monotonic() - self.began + self.pause_s()) / self.patience_s
        elif isinstance(error, httpx.ReadTimeout):
            # A gateway that fell silent early has used up only part of the caller's timeout.
            took_s = max(time.monotonic() - self.began, self.timeout["read"])
            self.timeouts += min(took_s / self.patience_s, 1)
        return self.failures - self.excused < self.attempts and not self.has_timed_out()

    def has_timed_out(self) -> bool:
        """The caller's own timeout may be minutes long, so each gateway gets it only once."""
        return self.timeouts >= len(self.gateways)

    def in_time(self, chunk: bytes) -> bytes:
        """Applies the caller's timeout at each keep-alive, since those keep httpx from doing so."""
        self.partial = KEEP_ALIVES.sub(b"", self.after_partial(chunk))[: len(CUT_OFF)]
        if not self.partial and time.monotonic() - self.began >= self.patience_s:
            raise httpx.ReadTimeout("the answer did not come in time")
        return chunk

    def after_partial(self, chunk: bytes) -> bytes:
        """The unfinished text with `chunk` added. It notes whether that ends in news of an outage."""
        text = self.partial + chunk
        self.is_cut_off = text == CUT_OFF or text.endswith(b"\n" + CUT_OFF)
        return text

    def health_checks(self) -> Iterator[httpx.Request]:
        """What to ask if the gateway is cut off. It is left only if another can be reached, since in
        a general outage a load balancer may take no new connection. One address may lead to many."""
        if not self.is_cut_off:
            return
        for gateway in [it for it in self.gateways if it != self.gateway] or [self.gateway]:
            url = gateway.copy_with(path=self.url.path.rpartition("/v1/")[0] + "/health")
            timeout = httpx.Timeout(CONNECT_S).as_dict()
            yield httpx.Request("GET", url, params=NOT_A_BALANCER, extensions={"timeout": timeout})

    def pause_s(self) -> float:
        return min(FIRST_PAUSE_S * 2 ** min(self.failures - 1, 16), LONGEST_PAUSE_S)

    def is_given_up_by_caller(self, error: BaseException) -> bool:
        return self.has_timed_out() or not isinstance(error, httpx.TransportError)

    def close(self) -> _Call | None:
        """Stops any further attempt. Returns the call that cancels the reply, if one is needed."""
        was_closed, self.is_closed = self.is_closed, True
        if was_closed or self.has_ended or not self.is_own_reply() or self.fields.get("background"):
            return None
        # A response that the caller could fetch keeps its text so far. Any other reply is erased.
        method, url = "DELETE", self.url
        if self.response_id and self.fields.get("store") is not False:
            method, url = "POST", url.copy_with(path=f"{url.path}/{self.response_id}/cancel")
        return self.with_same_key(method, url)

    def is_own_reply(self) -> bool:
        return self.owns_key and self.url.path.endswith(REPLY_PATHS)

    def with_same_key(self, method: str, url: httpx.URL) -> _Call:
        headers = {name: it for name, it in self.headers.items() if not name.startswith("content-")}
        timeout = {"read": SILENCE_S, "write": SILENCE_S}
        request = httpx.Request(method, url, headers=headers, extensions={"timeout": timeout})
        cancellation = _Call(request, self.gateways, self.attempts)
        cancellation.is_repeat = True
        return cancellation

    def allow_one_round(self) -> None:
        """Leaves it one attempt on each gateway, however many it has made."""
        self.attempts = self.failures - self.excused + len(self.gateways)

    def step_back(self) -> None:
        """A stream that starts after its last event is empty. Asking for one event more shows that."""
        if self.unnumbered > 0:
            return
        after = int(self.url.params.get("starting_after", 0))
        if after > 0:
            self.url = self.url.copy_set_param("starting_after", after - 1)
        elif (
            self.url.path.endswith("/messages") and int(self.headers.get("last-event-id") or 0) > 1
        ):
            self.headers["last-event-id"] = str(int(self.headers["last-event-id"]) - 1)
        else:
            return
        self.unnumbered, self.has_stepped_back = 1, True

    def is_early_end(self, event: bytes) -> bool:
        """A repeat may end before the point that the caller had reached, and the caller must hear."""
        is_expected = self.has_stepped_back and re.search(
            rb"event: (response\.|message_stop)", event
        )
        return bool(LAST_EVENT.search(event)) and not is_expected

    def new_events(self, chunk: bytes) -> bytes:
        """The whole events that `chunk` completes, and that the caller has not had."""
        *events, self.partial = self.after_partial(chunk).split(b"\n\n")
        self.has_ended |= any(map(LAST_EVENT.search, events))
        if self.partial.endswith(b": ping\n"):
            self.failures = self.excused = 0
        skipped = sum(not self.is_early_end(event) for event in events[: self.to_skip])
        self.to_skip -= skipped
        for event in events[skipped:]:
            self.failures, self.excused, self.unnumbered = 0, 0, self.unnumbered + 1
            if created := RESPONSE_ID.search(event):
                self.response_id = created[1].decode()
            for line in event.split(b"\n"):
                if line.startswith(b"id: "):
                    self.headers["last-event-id"], self.unnumbered = line[4:].decode(), 0
        return b"".join(event + b"\n\n" for event in events[skipped:])


def _fields(request: httpx.Request) -> dict[str, Any]:
    try:
        fields = json.loads(request.content)
    except ValueError:
        return {}
    return fields if isinstance(fields, dict) else {}


def _is_events(response: httpx.Response) -> bool:
    return response.headers.get("content-type", "").startswith("text/event-stream")


def _is_kept_alive(response: httpx.Response) -> bool:
    return response.headers.get("content-type") == KEEP_ALIVE_TYPE


def _after_keep_alives(chunks: Iterable[bytes]) -> httpx.Response:
    """The real answer, which is a line of JSON with its status and headers, and then its body."""
    line, newline, body = KEEP_ALIVES.sub(b"", b"".join(chunks)).partition(b"\n")
    head = json.loads(line) if newline else {}
    if head.get("length") != len(body):
        raise httpx.ReadError("the answer was cut short")
    return httpx.Response(head["status"], headers=head["headers"], content=body)


class _Library:
    """The caller's HTTP library, which knows only its own responses, streams and errors. One program
    may have an SDK that uses httpx and another that uses httpx2."""

    def __init__(self, request: object) -> None:
        is_ours = isinstance(request, httpx.Request)
        self.module: Any = httpx if is_ours else importlib.import_module("httpx")

    def whole(self, response: httpx.Response) -> httpx.Response:
        if self.module is httpx:
            return response
        return self.decoded(response, self.module.ByteStream(response.content))

    def decoded(self, response: httpx.Response, stream: object) -> httpx.Response:
        """The response for the caller, with a body that has been decoded already."""
        headers = [it for it in response.headers.raw if it[0].lower() != b"content-encoding"]
        answer: httpx.Response = self.module.Response(
            response.status_code, headers=headers, stream=stream
        )
        return answer

    @contextlib.contextmanager
    def errors(self) -> Iterator[None]:
        try:
            yield
        except httpx.RequestError as error:
            if self.module is httpx:
                raise
            kind = getattr(self.module, type(error).__name__, self.module.TransportError)
            raise kind(str(error)) from error


@functools.cache
def _with_base(kind: type, base: type) -> type:
    return type(kind.__name__, (kind, base), {})


def _cannot_resume(response: httpx.Response) -> httpx.ReadError:
    return httpx.ReadError(f"the stream cannot be resumed: {response.status_code} {response.text}")


class ResumingTransport(httpx.BaseTransport):
    """For `openai.OpenAI`. It gives up when so many `attempts` in a row have failed. Other options,
    such as `verify`, are those of `HTTPTransport`. `limits` applies only to a first attempt,
    and `http2` has no effect."""

    def __init__(self, gateways: Iterable[str], attempts: int = ATTEMPTS, **options: Any) -> None:
        self.gateways, self.attempts = [httpx.URL(url) for url in gateways], attempts
        options |= ONLY_HTTP_1
        self.pool = httpx.HTTPTransport(**{"limits": LIMITS, **options})
        self.repeat_pool = httpx.HTTPTransport(**{**options, "limits": REPEAT_LIMITS})
        self.streams: set[_Events] = set()
        # Cancellations that no gateway has answered. One thread sends them in turn while there are any.
        self.undelivered: collections.deque[_Call] = collections.deque(maxlen=MOST_CANCELLATIONS)
        self.sender: threading.Thread | None = None
        self.sender_lock = threading.RLock()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        request.read()
        call = _Call(request, self.gateways, self.attempts)
        try:
            with call.library.errors():
                response = self.send(call)
        except BaseException as error:
            if call.is_given_up_by_caller(error):
                self.cancel(call)
            raise
        if not _is_events(response):
            return call.library.whole(response)
        events = _with_base(_Events, call.library.module.SyncByteStream)
        return call.library.decoded(response, events(self, call, response))

    def send(self, call: _Call) -> httpx.Response:
        while True:
            pool = self.repeat_pool if call.is_repeat else self.pool
            try:
                response = pool.handle_request(call.attempt())
                call.allow_silence(SILENCE_S)
                if _is_kept_alive(response):
                    with contextlib.closing(response):
                        chunks = self.chunks(call, response)
                        response = _after_keep_alives(map(call.in_time, chunks))
                elif not _is_events(response):
                    response.read()
                if not call.wants_repeat(response) or not call.may_retry():
                    return response
            except httpx.TransportError as error:
                if not call.may_retry(error):
                    raise
            finally:
                self.erase_old_keys(call)
            time.sleep(call.pause_s())

    def chunks(self, call: _Call, response: httpx.Response) -> Iterator[bytes]:
        """The body, unless its gateway is cut off and another is not."""
        for chunk in response.iter_bytes():
            yield chunk
            if any(map(self.passes, call.health_checks())):
                raise _Outage("the gateway cannot reach the anchors")

    def passes(self, health_check: httpx.Request) -> bool:
        try:
            response = self.repeat_pool.handle_request(health_check)
        except httpx.TransportError:
            return False
        response.close()
        return response.status_code not in RETRIED_STATUSES

    def erase_old_keys(self, call: _Call) -> None:
        while call.erasures:
            self.deliver_later(call.erasures.pop())

    def cancel(self, call: _Call) -> None:
        if cancellation := call.close():
            self.deliver(cancellation)

    def deliver(self, cancellation: _Call) -> None:
        """Asks each gateway once. If none can cancel, a thread goes on asking until one does."""
        if not self.is_answered(cancellation):
            self.deliver_later(cancellation)

    def deliver_later(self, cancellation: _Call) -> None:
        # No thread can be started while the interpreter exits.
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=self.keep_asking, args=[cancellation], daemon=True).start()

    def keep_asking(self, cancellation: _Call) -> None:
        """It joins the queue only after its own attempts, so a lost cell's do not delay it."""
        while cancellation.failures < self.attempts:
            if self.is_answered(cancellation):
                return
            time.sleep(cancellation.pause_s())
        with self.sender_lock:
            self.undelivered.appendleft(cancellation)
            if self.sender and self.sender.is_alive():
                return
            self.sender = threading.current_thread()
        self.deliver_all()

    def deliver_all(self) -> None:
        while True:
            with self.sender_lock:
                if not self.undelivered:
                    self.sender = None
                    return
                cancellation = self.undelivered.popleft()
            if not self.is_answered(cancellation):
                self.undelivered.append(cancellation)
                time.sleep(cancellation.pause_s())

    def is_answered(self, cancellation: _Call) -> bool:
        cancellation.allow_one_round()
        try:
            return self.send(cancellation).status_code not in RETRIED_STATUSES
        except httpx.TransportError:
            return False

    def close(self) -> None:
        for stream in self.streams.copy():
            stream.close()
        self.pool.close()
        self.repeat_pool.close()


class _Events(httpx.SyncByteStream):
    """A stream's events, from as many connections as it takes."""

    def __init__(self, transport: ResumingTransport, call: _Call, response: httpx.Response) -> None:
        self.transport, self.call, self.response = transport, call, response
        transport.streams.add(self)

    def __iter__(self) -> Iterator[bytes]:
        with self.call.library.errors(), contextlib.closing(self):
            while _is_events(self.response):
                try:
                    for chunk in self.transport.chunks(self.call, self.response):
                        yield self.call.new_events(chunk)
                    raise httpx.ReadError("the stream was cut short")
                except (httpx.TransportError, httpx.DecodingError) as error:
                    self.response.close()
                    if self.call.has_ended:
                        return
                    if not self.call.may_retry(error):
                        raise
                self.call.step_back()
                time.sleep(self.call.pause_s())
                self.response = self.transport.send(self.call)
            raise _cannot_resume(self.response)

    def close(self) -> None:
        self.transport.streams.discard(self)
        try:
            self.transport.cancel(self.call)
        finally:
            self.response.close()


class AsyncResumingTransport(httpx.AsyncBaseTransport):
    """As `ResumingTransport`, for `openai.AsyncOpenAI`."""

    def __init__(self, gateways: Iterable[str], attempts: int = ATTEMPTS, **options: Any) -> None:
        self.gateways, self.attempts = [httpx.URL(url) for url in gateways], attempts
        options |= ONLY_HTTP_1
        self.pool = httpx.AsyncHTTPTransport(**{"limits": LIMITS, **options})
        self.repeat_pool = httpx.AsyncHTTPTransport(**{**options, "limits": REPEAT_LIMITS})
        self.streams: set[_AsyncEvents] = set()
        self.canceller = ResumingTransport([], attempts, **options)

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        await request.aread()
        call = _Call(request, self.gateways, self.attempts)
        try:
            with call.library.errors():
                response = await self.send(call)
        except BaseException as error:
            if call.is_given_up_by_caller(error):
                await self.cancel(call)
            raise
        if not _is_events(response):
            return call.library.whole(response)
        events = _with_base(_AsyncEvents, call.library.module.AsyncByteStream)
        return call.library.decoded(response, events(self, call, response))

    async def send(self, call: _Call) -> httpx.Response:
        while True:
            pool = self.repeat_pool if call.is_repeat else self.pool
            try:
                response = await pool.handle_async_request(call.attempt())
                call.allow_silence(SILENCE_S)
                if _is_kept_alive(response):
                    try:
                        chunks = [
                            call.in_time(chunk) async for chunk in self.chunks(call, response)
                        ]
                    finally:
                        await response.aclose()
                    response = _after_keep_alives(chunks)
                elif not _is_events(response):
                    await response.aread()
                if not call.wants_repeat(response) or not call.may_retry():
                    return response
            except httpx.TransportError as error:
                if not call.may_retry(error):
                    raise
            finally:
                self.canceller.erase_old_keys(call)
            await anyio.sleep(call.pause_s())

    async def chunks(self, call: _Call, response: httpx.Response) -> AsyncIterator[bytes]:
        async for chunk in response.aiter_bytes():
            yield chunk
            for health_check in call.health_checks():
                if await self.passes(health_check):
                    raise _Outage("the gateway cannot reach the anchors")

    async def passes(self, health_check: httpx.Request) -> bool:
        try:
            response = await self.repeat_pool.handle_async_request(health_check)
        except httpx.TransportError:
            return False
        await response.aclose()
        return response.status_code not in RETRIED_STATUSES

    async def cancel(self, call: _Call) -> None:
        """A thread sends the cancellation, since this task may be cancelled any number of times."""
        if cancellation := call.close():
            thread = threading.Thread(
                target=self.canceller.deliver, args=[cancellation], daemon=False
            )
            thread.start()
            with anyio.CancelScope(shield=True):
                # The default limiter's few places are for the application's own work.
                await anyio.to_thread.run_sync(thread.join, limiter=anyio.CapacityLimiter(1))

    async def aclose(self) -> None:
        for stream in self.streams.copy():
            await stream.aclose()
        await self.pool.aclose()
        await self.repeat_pool.aclose()
        self.canceller.close()


class _AsyncEvents(httpx.AsyncByteStream):
    """As `_Events`."""

    def __init__(
        self, transport: AsyncResumingTransport, call: _Call, response: httpx.Response
    ) -> None:
        self.transport, self.call, self.response = transport, call, response
        transport.streams.add(self)

    async def __aiter__(self) -> AsyncIterator[bytes]:
        try:
            with self.call.library.errors():
                while _is_events(self.response):
                    try:
                        async for chunk in self.transport.chunks(self.call, self.response):
                            yield self.call.new_events(chunk)
                        raise httpx.ReadError("the stream was cut short")
                    except (httpx.TransportError, httpx.DecodingError) as error:
                        await self.response.aclose()
                        if self.call.has_ended:
                            return
                        if not self.call.may_retry(error):
                            raise
                    self.call.step_back()
                    await anyio.sleep(self.call.pause_s())
                    self.response = await self.transport.send(self.call)
                raise _cannot_resume(self.response)
        finally:
            await self.aclose()

    async def aclose(self) -> None:
        self.transport.streams.discard(self)
        try:
            await self.transport.cancel(self.call)
        finally:
            await self.response.aclose()
