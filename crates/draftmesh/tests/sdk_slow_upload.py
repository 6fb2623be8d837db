"""Sends a body that takes 20 s to arrive, on a clock that runs twenty times too fast.

Prints, for each transport, the events and how many seconds of silence would have been allowed between them.
"""

import asyncio
import contextlib
import http.server
import json
import pathlib
import sys
import threading
import time

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
import draftmesh_resume
from draftmesh_resume import AsyncResumingTransport, ResumingTransport, httpx

SPEED = 20
draftmesh_resume.SILENCE_S /= SPEED
FIELDS = {"stream": True, "prompt": "a" * 100_000}
silences_s = []


class SlowLink(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        time.sleep(20 / SPEED)
        with contextlib.suppress(OSError):
            self.send_response_only(200)
            self.send_header("content-type", "text/event-stream")
            self.end_headers()
            self.wfile.write(b"data: [DONE]\n\n")


def note_silence(response: httpx.Response) -> None:
    silences_s.append(response.stream._stream.call.timeout["read"] * SPEED)


def ask(url: str) -> str:
    client = httpx.Client(transport=ResumingTransport([url], attempts=3))
    with client.stream("POST", url, json=FIELDS) as response:
        note_silence(response)
        return response.read().decode()


async def ask_async(url: str) -> str:
    client = httpx.AsyncClient(transport=AsyncResumingTransport([url], attempts=3))
    async with client.stream("POST", url, json=FIELDS) as response:
        note_silence(response)
        return (await response.aread()).decode()


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowLink)
threading.Thread(target=server.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{server.server_port}/v1/completions"
print(json.dumps({"events": [ask(url), asyncio.run(ask_async(url))], "silences_s": silences_s}))
