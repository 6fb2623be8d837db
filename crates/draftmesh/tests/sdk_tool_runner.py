"""Runs Anthropic's tool runner with its defaults for two turns, and prints each prompt's length.

Usage: sdk_tool_runner.py CLUSTER_JSON
"""

import json
import sys
from pathlib import Path

import anthropic


@anthropic.beta_tool
def closing_time(weekend: bool) -> str:
    """Says when the library closes."""
    return "At four." if weekend else "At eight."


cluster = json.loads(Path(sys.argv[1]).read_text())
client = anthropic.Anthropic(base_url=cluster["url"], api_key=cluster["api_key"])
turns = client.beta.messages.tool_runner(
    model="default",
    max_tokens=500,
    max_iterations=2,
    messages=[{"role": "user", "content": "When do you close?"}],
    tools=[closing_time],
    tool_choice={"type": "tool", "name": "closing_time"},
    extra_body={"seed": 1},
)
print(json.dumps([it.usage.input_tokens + it.usage.cache_read_input_tokens for it in turns]))
