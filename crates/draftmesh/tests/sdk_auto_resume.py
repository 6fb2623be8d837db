"""Asks for a reply that stops at its length limit, with and without Anthropic's auto-resume middleware.

Usage: sdk_auto_resume.py CLUSTER_JSON. Prints each reply's stop reason and text, whole and streamed.
"""

import json
import sys
from pathlib import Path
from typing import Any

import anthropic

cluster = json.loads(Path(sys.argv[1]).read_text())
request: dict[str, Any] = {
    "model": "default",
    "max_tokens": 5,
    "messages": [{"role": "user", "content": "When do you close?"}],
    "extra_body": {"seed": 1, "ignore_eos": True},
}


def replies(middleware: list[Any]) -> list[tuple[str, str]]:
    client = anthropic.Anthropic(
        base_url=cluster["url"], api_key=cluster["api_key"], middleware=middleware
    )
    with client.beta.messages.stream(**request) as stream:
        messages: list[Any] = [stream.get_final_message(), client.beta.messages.create(**request)]
    return [(it.stop_reason, it.content[0].text) for it in messages]


print(json.dumps([replies([]), replies([anthropic.BetaAutoResumeMiddleware(max_resumes=3)])]))
