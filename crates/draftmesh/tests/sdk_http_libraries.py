"""Uses both Python transports from httpx, as openai 2 does, and from httpx2, in one program.

Prints what each got for a whole answer, a stream, a refused connection and a stream that is cut.
"""

import asyncio
import gzip
import json
import sys
from pathlib import Path
from typing import Any

import httpx
import httpx2

sys.path.append(str(Path(__file__).parents[3] / "clients"))
from draftmesh_resume import AsyncResumingTransport, ResumingTransport

URLS = [f"http://one/{path}" for path in ("whole", "stream", "refused", "cut")]


def answer(request: httpx2.Request) -> httpx2.Response:
    if request.url.path == "/refused":
        raise httpx2.ConnectError("it refused")
    if request.url.path == "/whole":
        headers = {"content-encoding": "gzip"}
        return httpx2.Response(200, headers=headers, content=gzip.compress(b"whole"))
    events = b"data: [DONE]\n\n" if request.url.path == "/stream" else b""
    return httpx2.Response(200, headers={"content-type": "text/event-stream"}, content=events)


def scripted(kind: Any) -> Any:
    transport = kind(["http://one"], attempts=1)
    transport.pool = httpx2.MockTransport(answer)
    return transport


def blocking_outcome(library: Any, url: str) -> str:
    try:
        return str(library.Client(transport=scripted(ResumingTransport)).get(url).text)
    except library.TransportError as error:
        return type(error).__name__


async def async_outcome(library: Any, url: str) -> str:
    client = library.AsyncClient(transport=scripted(AsyncResumingTransport))
    try:
        return str((await client.get(url)).text)
    except library.TransportError as error:
        return type(error).__name__


def outcomes(library: Any) -> list[list[str]]:
    return [
        [blocking_outcome(library, url) for url in URLS],
        [asyncio.run(async_outcome(library, url)) for url in URLS],
    ]


print(json.dumps({library.__name__: outcomes(library) for library in (httpx, httpx2)}))
