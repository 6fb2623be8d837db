"""Checks a cluster's embeddings through the official SDK, and runs the example that uses them.

Usage: embeddings.py CLUSTER_JSON MODEL

embeddings.json has the vectors that sentence-transformers 6.4.0 gives for its texts, to four places.
"""

import json
import math
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import openai

HERE = Path(__file__).parent
cluster, model = json.loads(Path(sys.argv[1]).read_text()), sys.argv[2]
reference = json.loads((HERE / "embeddings.json").read_text())
os.environ.update(OPENAI_BASE_URL=cluster["url"] + "/v1", OPENAI_API_KEY=cluster["api_key"])
client = openai.OpenAI(max_retries=0)


def matches_the_reference():
    texts = [text * times for text, times in reference["texts"]]
    data = client.embeddings.create(model=model, input=texts).data
    assert [item.truncated for item in data] == [False, False, True]
    for item, expected in zip(data, reference[model], strict=True):
        # Between vectors of length 1, this distance is a cosine of 0.99995.
        assert math.dist(item.embedding, expected) < 0.01


def outlives_its_worker():
    before = client.embeddings.create(model=model, input="Hello")
    gateway = next(node["pid"] for node in cluster["nodes"] if node["name"] == "gateway-0")
    lists = Path(f"/proc/{gateway}/task").glob("*/children")
    [worker] = [int(pid) for children in lists for pid in children.read_text().split()]
    os.kill(worker, signal.SIGKILL)
    assert client.embeddings.create(model=model, input="Hello") == before


def the_example_finds_the_document(folder):
    (folder / "Hours.TXT").write_text("The café closes at nine.\r\n", encoding="utf-16")
    (folder / "fines.md").write_text("Overdue books cost 10 cents a day.", encoding="utf-8-sig")
    (folder / "broken.pdf").write_bytes(b"%PDF")
    example = [sys.executable, HERE.parents[2] / "examples/ask_documents.py", folder]
    for question, sources in [
        ("When does the coffee shop shut?", "Hours.TXT, fines.md"),
        ("What do I pay for a late book?", "fines.md, Hours.TXT"),
    ]:
        ran = subprocess.run([*example, question], capture_output=True, text=True, check=False)
        assert ran.stdout.endswith(f"Sources: {sources}\n"), ran
        assert "Skipped broken.pdf" in ran.stderr


assert [it.id for it in client.models.list()] == [cluster["model"], model.split("/")[1]]
matches_the_reference()
outlives_its_worker()
with tempfile.TemporaryDirectory() as documents:
    the_example_finds_the_document(Path(documents))
