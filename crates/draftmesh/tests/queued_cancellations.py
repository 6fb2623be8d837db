"""Closes a stream during a short cut, while the queue of cancellations waits for a lost cell.

Prints whether that stream was cancelled. The two cells are told apart by the paths of their requests.
"""

import collections
import json
import pathlib
import sys
import threading
import time
import types

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
import draftmesh_resume
from draftmesh_resume import ResumingTransport, httpx

LOST, HEALTHY = "/v1/completions", "/v1/chat/completions"
# The lost cell's cancellation fails for long enough to join the queue, and then gets no answer.
REFUSALS = {LOST: 100, HEALTHY: 6}
# A limit that is reached only if the test fails.
TIMEOUT_S = 60

asked: collections.Counter[str] = collections.Counter()
reached = {LOST: threading.Event(), HEALTHY: threading.Event()}


def answer(request: httpx.Request) -> httpx.Response:
    path = request.url.path
    if request.method == "POST":
        headers = {"content-type": "text/event-stream"}
        return httpx.Response(200, headers=headers, content=iter([b"id: 1\n\n"]))
    asked[path] += 1
    if asked[path] <= REFUSALS[path]:
        return httpx.Response(503)
    reached[path].set()
    if path == LOST:
        threading.Event().wait()
    return httpx.Response(204)


def is_reached_after_closing(path: str) -> bool:
    with client.stream("POST", "http://one" + path, json={"stream": True}):
        pass
    return reached[path].wait(TIMEOUT_S)


draftmesh_resume.time = types.SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: None)
httpx.HTTPTransport = lambda **_: httpx.MockTransport(answer)
client = httpx.Client(transport=ResumingTransport(["http://one", "http://two"]))
assert is_reached_after_closing(LOST)
print(json.dumps(is_reached_after_closing(HEALTHY)))
