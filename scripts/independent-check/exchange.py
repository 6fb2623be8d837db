"""One HTTP exchange with a gateway, spoken by hand so that no library can hide a broken response.

Its record, an *attempt*, has the status, some headers, every event, and one of these as its `end`:

    done      [DONE] came                          status    the status was not 200
    error     an error event came                  left      this client hung up
    clean     the body ended with neither          timeout   the recorder gave up
    cut       the connection failed
"""

import asyncio
import json
import time
from typing import NamedTuple

PORTS = (8080, 8081)


class Event(NamedTuple):
    id: int
    at: float
    choice: int
    tokens: list[int] | None
    text: str
    finish_reason: str | None
    logprobs: list | None


def now():
    return round(time.time(), 3)


async def exchange(attempt, request, timeout, hang_up_at=None, patience=None):
    """Sends `request`, and fills in `attempt`.

    It hangs up at the event whose id is `hang_up_at`, or after a pause of `patience` seconds.
    """
    writer = None
    try:
        async with asyncio.timeout(timeout):
            port = PORTS[attempt["gw"]]
            reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 22)
            writer.write(request)
            await read_head(reader, attempt)
            if attempt["status"] == 200:
                await read_events(reader, attempt, hang_up_at, patience)
            else:
                attempt.update(end="status", error=(await reader.read()).decode()[:400])
    except TimeoutError:
        attempt["end"] = "timeout"
    except (OSError, asyncio.IncompleteReadError):
        pass
    finally:
        attempt["closed"] = now()
        if writer:
            writer.transport.abort()


def encode_request(method, headers, body):
    """Headers with no value are left out."""
    content = json.dumps(body).encode() if method == "POST" else b""
    lines = [
        f"{method} /v1/chat/completions HTTP/1.1",
        "Host: 127.0.0.1",
        "Connection: close",
        "Content-Type: application/json",
        f"Content-Length: {len(content)}",
        *(f"{name}: {value}" for name, value in headers.items() if value),
    ]
    return "\r\n".join(lines).encode() + b"\r\n\r\n" + content


def fields_of(lines):
    """Reads lines of the form `name: value`, which both HTTP and server-sent events use."""
    parts = (line.partition(":") for line in lines)
    return {name: value.strip() for name, _, value in parts}


async def read_head(reader, attempt):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
    headers = {name.lower(): value for name, value in fields_of(lines).items()}
    attempt.update(
        status=int(status_line.split()[1]),
        head=now(),
        seed=headers.get("x-draftmesh-seed"),
        anchor=headers.get("x-draftmesh-anchor"),
        retry=headers.get("retry-after"),
    )


async def read_events(reader, attempt, hang_up_at, patience):
    unread = b""
    while True:
        try:
            async with asyncio.timeout(patience if attempt["events"] else None):
                chunk_size = int(await reader.readuntil(b"\r\n"), 16)
        except TimeoutError:
            return end_unless_announced(attempt, "left")
        if not chunk_size:
            return end_unless_announced(attempt, "clean")
        unread += (await reader.readexactly(chunk_size + 2))[:-2]
        *blocks, unread = unread.split(b"\n\n")
        for block in blocks:
            event = take_event(fields_of(block.decode().split("\n")), attempt)
            if event and hang_up_at and event.id >= hang_up_at:
                attempt["end"] = "left"
                return


def end_unless_announced(attempt, end):
    if attempt["end"] == "cut":
        attempt["end"] = end


def take_event(fields, attempt):
    """Records one server-sent event. Returns it if it is a part of the reply."""
    if "data" not in fields:
        return None
    if attempt["end"] == "done":
        attempt["after_done"] = fields["data"]
    if fields["data"] == "[DONE]":
        attempt["end"] = "done"
        return None
    chunk = json.loads(fields["data"])
    if "error" in chunk:
        attempt.update(end="error", error=fields["data"])
        return None
    choice = chunk["choices"][0]
    tokens, text = choice.get("token_ids"), choice["delta"].get("content") or ""
    finish_reason, logprobs = choice.get("finish_reason"), choice.get("logprobs") or {}
    # Each choice after the first opens with an empty chunk that has no id, as does the first with
    # logprobs. Any other chunk without an id
    # is recorded as -1, which the checker will find to be out of order.
    is_empty = not (tokens or text or finish_reason or logprobs.get("content"))
    opened = attempt.setdefault("opened_choices", [])
    may_open = choice["index"] not in opened and bool(choice["index"] or logprobs)
    if choice["index"] not in opened:
        opened.append(choice["index"])
    if "id" not in fields and is_empty and may_open:
        return None
    if chunk["id"] not in attempt.setdefault("ids", []):
        attempt["ids"].append(chunk["id"])
    id, logprobs = int(fields.get("id", -1)), logprobs.get("content")
    event = Event(id, now(), choice["index"], tokens, text, finish_reason, logprobs)
    attempt["events"].append(event)
    return event
