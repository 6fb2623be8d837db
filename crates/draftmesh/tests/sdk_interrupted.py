"""Cancels a task again and again while its stream is being closed, as asyncio does after Ctrl-C.

Prints the requests that the gateway had answered by the time that the program could exit.
"""

import asyncio
import atexit
import json
import pathlib
import sys
import time

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
from draftmesh_resume import AsyncResumingTransport, anyio, httpx

answered = []
atexit.register(lambda: print(json.dumps(answered)))


async def endless():
    await asyncio.Future()
    yield b""


def answer(request):
    answered.append(request.method)
    if request.method == "DELETE":
        return httpx.Response(204)
    return httpx.Response(200, headers={"content-type": "text/event-stream"}, content=endless())


def answer_later(request):
    time.sleep(0.1)
    return answer(request)


async def answer_task_later(request):
    await asyncio.sleep(0.1)
    return answer(request)


async def main():
    client = httpx.AsyncClient(transport=AsyncResumingTransport(["http://one"]))
    task = asyncio.create_task(client.post("http://one/v1/completions", json={"stream": True}))
    while not answered:
        await asyncio.sleep(0.01)
    task.cancel()
    await asyncio.sleep(0.02)
    assert anyio.to_thread.current_default_thread_limiter().borrowed_tokens == 0
    while task.cancel():
        await asyncio.sleep(0)


httpx.HTTPTransport = lambda **_: httpx.MockTransport(answer_later)
httpx.AsyncHTTPTransport = lambda **_: httpx.MockTransport(answer_task_later)
asyncio.run(main())
