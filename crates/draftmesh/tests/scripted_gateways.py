"""Runs the Python transport against gateways that follow a script, on a clock of the script's own.

Usage: scripted_gateways.py UNUSED CASES. Each case lists its attempts, of which the last repeats.
Prints what the caller got in each.
"""

import json
import pathlib
import sys
import types

sys.path.append(str(pathlib.Path(__file__).parents[3] / "clients"))
import draftmesh_resume
from draftmesh_resume import ResumingTransport, httpx


def pause(seconds):
    assert seconds <= 0.5, "a stream must be resumed well within the shortest grace"


clock = types.SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=pause)
draftmesh_resume.time = clock


def fail_if_asked(attempt):
    if attempt.get("breaks"):
        raise httpx.ReadError("it broke")
    if attempt.get("times_out"):
        raise httpx.ReadTimeout("it fell silent")


def events(attempt):
    yield attempt["events"].encode()
    fail_if_asked(attempt)


def outcome(attempts):
    def answer(request):
        attempt = attempts.pop(0) if len(attempts) > 1 else attempts[0]
        assert request.url.params.get("starting_after") == attempt.get("after")
        clock.now += attempt.get("seconds", 0)
        if "events" in attempt:
            headers = {"content-type": "text/event-stream"}
            return httpx.Response(200, headers=headers, content=events(attempt))
        fail_if_asked(attempt)
        return httpx.Response(attempt["status"], text=str(attempt["status"]))

    transport = ResumingTransport(["http://one", "http://two"])
    transport.inner = httpx.MockTransport(answer)
    params = {"starting_after": attempts[0]["after"]} if "after" in attempts[0] else {}
    try:
        return httpx.Client(transport=transport).get("http://one/", params=params).text
    except httpx.TransportError:
        return "failed"


print(json.dumps([outcome(attempts) for attempts in json.loads(sys.argv[2])]))
