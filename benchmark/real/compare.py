#!/usr/bin/env python3
"""Times draftmesh and llama.cpp's own server on one real model, with the same requests.

Each arm is started in turn, on the cores that this script may use, and is given each load. A load is
a number of clients that each ask again as soon as a reply ends. Their first replies have different
lengths and are not timed, so that the clients fall out of step. Prints a line of JSON for each load.

The arms `mesh` and `both` wait for peers, which should run on other cores or machines. They join
port 7200 with the token in SECRETS.keys; see the example `paced_peers`, in crates/draftmesh.

A shared machine's speed drifts from minute to minute. So `mesh` is also given each load as private
requests, which get no drafts, just before or after. Those lines have the arm `mesh-private`.
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

URL, LINK, METRICS = "http://127.0.0.1:7080", "127.0.0.1:7100", "127.0.0.1:7101"
REPLY_TOKENS = 96
LEAST_REPLIES = 6
TOPICS = """libraries volcanoes bread chess bees railways maps glass tides comets printing tea
bridges forests clocks music""".split()
ASKS = ["Explain the history of", "Write a story about", "Teach a child about", "List facts on"]
PADDING = "The reading room closes at nine, and books may be renewed at the desk. "  # 16 tokens.
COUNTERS = {
    "passes": "draftmesh_passes_total",
    "pass_seconds": "draftmesh_pass_seconds_total",
    "decoded": 'draftmesh_pass_tokens_total{kind="decode"}',
    "drafted": "vllm:spec_decode_num_draft_tokens_total",
    "accepted": "vllm:spec_decode_num_accepted_tokens_total",
}
OUR_ARMS = ["no-peers", "mesh", "self-draft", "both"]
SERVER_ARMS = ["server", "server-flash", "server-draft", "server-flash-draft"]


def parse_flags():
    def numbers(text):
        return [int(item) for item in text.split(",")]

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--target", required=True, help="a GGUF file")
    parser.add_argument("--drafter", help="a GGUF file, for the arms that draft for themselves")
    parser.add_argument("--secrets", required=True, help="from `secrets init DIR > DIR.keys`")
    parser.add_argument("--draftmesh", default="target/release/draftmesh")
    parser.add_argument("--server", default="llama-server")
    parser.add_argument("--arms", default=",".join(OUR_ARMS + SERVER_ARMS))
    parser.add_argument("--peers", type=int, default=64, help="how many to wait for")
    parser.add_argument("--loads", type=numbers, default="1,4,16,32,64")
    parser.add_argument("--rounds", type=numbers, default="0,1,2", help="each has its own seeds")
    parser.add_argument("--context", type=int, default=0, help="cached tokens in each prompt")
    parser.add_argument("--server-flags", default="", help="more for the server")
    flags = parser.parse_args()
    flags.threads = len(os.sched_getaffinity(0))
    flags.context_tokens = flags.context + 320
    keys = Path(f"{flags.secrets}.keys").read_text().splitlines()
    flags.api_key = dict(line.split() for line in keys)["api-key"]
    return flags


def start(stack, *command):
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def wait_for(process, condition):
    while process.poll() is None:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.2)
    raise SystemExit(f"this has stopped: {' '.join(process.args)}")


def metric(prefix):
    lines = urlopen(f"http://{METRICS}/metrics").read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def start_draftmesh(flags, stack, arm):
    has_peers, self_drafts = arm in ("mesh", "both"), arm in ("self-draft", "both")
    data = stack.enter_context(tempfile.TemporaryDirectory())
    # A copy, since a secrets folder can found only one cluster.
    secrets = ["--secrets", shutil.copytree(flags.secrets, f"{data}/secrets")]
    command = [flags.draftmesh, "anchor", "--id", 0, "--anchors", f"0={LINK}", "--no-standby"]
    command += ["--listen", LINK, "--metrics-listen", METRICS, "--data", f"{data}/ledger", *secrets]
    command += ["--peer-listen", "0.0.0.0:7200" if has_peers else "127.0.0.1:0"]
    command += ["--model", flags.target, "--threads", flags.threads]
    # A caller may not fill the whole cache, so there is room for more chats than it will hold.
    command += ["--context-tokens", flags.context_tokens, "--slots", 2 * max(flags.loads) + 2]
    command += ["--policy", json.dumps({"self_draft": self_drafts})]
    anchor = start(stack, *command, *(["--draft-model", flags.drafter] if self_drafts else []))
    listen = ["--listen", URL.removeprefix("http://"), "--metrics-listen", "127.0.0.1:0"]
    start(stack, flags.draftmesh, "gateway", "--anchors", LINK, *listen, *secrets)
    start(stack, flags.draftmesh, "anchors", "found", "--anchors", LINK, *secrets)
    wait_for(anchor, lambda: urlopen(f"{URL}/health"))
    if has_peers:
        wait_for(anchor, lambda: metric('draftmesh_peers{state="idle"}') >= flags.peers)


def start_server(flags, stack, arm):
    slots = max(flags.loads)
    command = [flags.server, "--model", flags.target, "--threads", flags.threads, "--log-disable"]
    command += ["--port", URL.split(":")[-1], "--parallel", slots, "--threads-http", slots + 4]
    command += ["--ctx-size", slots * flags.context_tokens, "--cache-ram", 0]
    command += ["--flash-attn", "on" if "flash" in arm else "off", *flags.server_flags.split()]
    if "draft" in arm:
        command += ["--spec-type", "draft-simple", "--model-draft", flags.drafter]
    wait_for(start(stack, *command), lambda: urlopen(f"{URL}/health"))


def body(flags, round_, client, turn, tokens):
    chance = random.Random(f"{round_} {client} {turn}")
    system = f"Desk {client}. {PADDING * (flags.context // 16)}Be helpful."
    question = f"{chance.choice(ASKS)} {chance.choice(TOPICS)}."
    return {
        "model": Path(flags.target).stem,
        "messages": [{"role": "system", "content": system}, {"role": "user", "content": question}],
        "seed": chance.randrange(2**31),
        "max_tokens": tokens,
        "temperature": 0.7,
        "top_p": 1,
        "top_k": 256,
        "min_p": 0,
        "ignore_eos": True,
        "stream": True,
    }


def ask(flags, request, should_stop=lambda: False):
    """The reply's text, and when each piece of it came. A request that gets 429 is repeated."""
    headers = {"Authorization": f"Bearer {flags.api_key}", "Content-Type": "application/json"}
    post = Request(f"{URL}/v1/chat/completions", json.dumps(request).encode(), headers)
    text, arrivals, finished = "", [], False
    try:
        with urlopen(post) as response:
            for line in itertools.takewhile(lambda _: not should_stop(), response):
                for choice in json.loads(line[6:])["choices"] if line[:7] == b"data: {" else []:
                    finished |= choice.get("finish_reason") == "length"
                    if piece := choice["delta"].get("content"):
                        text += piece
                        arrivals.append(time.monotonic())
    except HTTPError as error:
        if error.code != 429:
            raise
        time.sleep(1)
        return ask(flags, request, should_stop)
    assert finished or should_stop(), "a reply was cut short"
    return text, arrivals


def measure(flags, round_, load, extras):
    turns, timed = -(-LEAST_REPLIES // load), {}

    def send(client, turn, tokens, should_stop=lambda: False):
        request = body(flags, round_, client, turn, tokens) | extras
        # A chat that was once private stays so. The open ones must therefore be other chats.
        request["messages"][0]["content"] += " Now." if extras else ""
        return ask(flags, request, should_stop)

    def fill_cache(client):
        send(client, "cache", 1)

    def run(client):
        send(client, "first", 8 + client * REPLY_TOKENS // (2 * load))
        for turn in itertools.takewhile(lambda _: not is_over(), itertools.count()):
            sent = time.monotonic()
            text, arrivals = send(client, turn, REPLY_TOKENS, is_over)
            if turn < turns:
                tpot = (arrivals[-1] - arrivals[0]) / (REPLY_TOKENS - 1)
                timed[client, turn] = text, 1e3 * tpot, 1e3 * (arrivals[0] - sent)

    def is_over():
        return len(timed) == turns * load

    with ThreadPoolExecutor(load) as clients:
        list(clients.map(fill_cache, range(load if flags.context else 0)))
        list(clients.map(run, range(load)))
    texts, tpots, ttfts = zip(*(timed[key] for key in sorted(timed)), strict=True)
    return {
        "tpot_p50_ms": round(statistics.median(tpots), 1),
        "tpot_p99_ms": round(statistics.quantiles(tpots, n=100, method="inclusive")[-1], 1),
        "ttft_p50_ms": round(statistics.median(ttfts)),
        # All of our arms must agree on this.
        "texts": hashlib.sha256(json.dumps(texts).encode()).hexdigest()[:8],
    }


def in_turn(items, round_):
    return items[:: -1 if round_ % 2 else 1]


def run_arm(flags, arm, round_):
    variants = [(arm, {})]
    if arm == "mesh":
        variants.append(("mesh-private", {"private": True}))
    counters = COUNTERS if arm in OUR_ARMS else {}
    with ExitStack() as stack:
        (start_draftmesh if arm in OUR_ARMS else start_server)(flags, stack, arm)
        for load, (name, extras) in itertools.product(flags.loads, in_turn(variants, round_)):
            before = {key: metric(counter) for key, counter in counters.items()}
            figures = {"arm": name, "round": round_, "load": load}
            figures |= measure(flags, round_, load, extras)
            figures |= {key: round(metric(it) - before[key]) for key, it in counters.items()}
            print(json.dumps(figures), flush=True)


def main():
    flags = parse_flags()
    for round_ in flags.rounds:
        for arm in in_turn(flags.arms.split(","), round_):
            run_arm(flags, arm, round_)


if __name__ == "__main__":
    main()
