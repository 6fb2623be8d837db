#!/usr/bin/env python3
"""Times draftmesh and llama.cpp's own server on one real model, with the same requests.

Each load is a wave: that many requests are sent at once, and all are read to their end. A load of
one sends two, one after the other, and the replies to those are compared with the same requests'
replies under every other load. A load of 0 is one long prompt, timed to its first token. The arm
`control` is `no-peers` again, to show the noise. Prints one line of JSON for each wave. Linux only.
"""

import argparse
import json
import socket
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.request import Request, urlopen

SOLO_REQUESTS = 2
REPLY_TOKENS = 96
PREFILL_SENTENCES = 30  # About 500 tokens.
TOPICS = """libraries volcanoes bread chess bees railways maps glass tides comets printing tea
bridges forests clocks music""".split()
ASKS = ["Explain the history of", "Write a story about", "Teach a child about", "List facts on"]
COUNTERS = {
    "passes": "draftmesh_passes_total",
    "pass_seconds": "draftmesh_pass_seconds_total",
    "drafted": "vllm:spec_decode_num_draft_tokens_total",
    "accepted": "vllm:spec_decode_num_accepted_tokens_total",
    "steps_in_time": 'draftmesh_draft_steps_total{fate="merged"}',
}


def parse_flags():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--target", required=True, help="a GGUF file")
    parser.add_argument("--drafter", required=True, help="a GGUF file")
    parser.add_argument("--draftmesh", default="target/release/draftmesh")
    parser.add_argument("--server", default="llama-server")
    parser.add_argument("--arms", default="no-peers,mesh,server,control,server-draft")
    parser.add_argument("--cores", default="0-15", help="for the target")
    parser.add_argument("--peer-cores", default="16-31")
    parser.add_argument("--peer-threads", type=int, default=4, help="the most for one peer")
    parser.add_argument("--loads", default="0,1,4,8,16")
    parser.add_argument("--rounds", default="0,1,2", help="each has its own prompts and seeds")
    parser.add_argument("--padding", type=int, default=0, help="sentences to add to each prompt")
    parser.add_argument("--up-flags", default="--anchors 1", help="more for `draftmesh up`")
    parser.add_argument("--server-flags", default="", help="more for the server")
    flags = parser.parse_args()
    flags.arms = flags.arms.split(",")
    for name in ("cores", "peer_cores"):
        first, last = map(int, getattr(flags, name).split("-"))
        setattr(flags, name, list(range(first, last + 1)))
    for name in ("loads", "rounds"):
        setattr(flags, name, [int(item) for item in getattr(flags, name).split(",")])
    flags.slots = max(2, *flags.loads)
    flags.context = 768 + 256 * (flags.padding // 16)
    return flags


@contextmanager
def running(cores, *command):
    command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    # In a session of its own, or a peer's low priority would yield its cores to any stray process.
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    process = subprocess.Popen(command, start_new_session=True, **quiet)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def wait_for(process, condition):
    while process.poll() is None:
        try:
            if result := condition():
                return result
        except OSError:
            pass
        time.sleep(0.1)
    raise SystemExit(f"this has stopped: {' '.join(process.args)}")


def body(sentences, round_, number):
    question = f"{ASKS[number // 16 % 4]} {TOPICS[(number + 5 * round_) % 16]}."
    padding = "The reading room closes at nine, and books may be renewed at the desk. "
    system = f"Desk {round_}. " + padding * sentences + "Be helpful."
    return {
        "messages": [{"role": "system", "content": system}, {"role": "user", "content": question}],
        "seed": 1000 * round_ + number,
        "temperature": 0.7,
        "top_p": 1,
        "top_k": 256,
        "ignore_eos": True,
        "stream": True,
    }


def ask(url, key, request):
    """The reply's text, and when each piece of it came."""
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
    post = Request(f"{url}/v1/chat/completions", json.dumps(request).encode(), headers)
    text, arrivals, finished = "", [], False
    for line in urlopen(post):
        for choice in json.loads(line[6:])["choices"] if line.startswith(b"data: {") else []:
            finished |= choice.get("finish_reason") == "length"
            if choice["delta"].get("content"):
                text += choice["delta"]["content"]
                arrivals.append(time.monotonic())
    assert finished, "a reply was cut short"
    return text, arrivals


class Waves:
    """Sends waves to one service, and reports on them."""

    def __init__(self, flags, url, keys, extras):
        self.flags, self.url, self.keys, self.extras = flags, url, keys, extras
        self.solo, self.sent = {}, 0

    def send(self, arm, round_, load):
        tokens, count = REPLY_TOKENS, max(load, SOLO_REQUESTS)
        self.sent += 1

        def one(number, sentences=self.flags.padding, tokens=tokens):
            key = self.keys[number % len(self.keys)]
            # Another salt each time, so that no prompt is found in a cache.
            extras = self.extras | {"max_tokens": tokens, "cache_salt": f"{self.sent}-{number}"}
            return ask(self.url, key, body(sentences, round_, number) | extras)

        began = time.monotonic()
        if load == 0:
            one(0, PREFILL_SENTENCES, tokens=1)
            return {
                "arm": arm,
                "round": round_,
                "load": 0,
                "ms": round(1e3 * (time.monotonic() - began)),
            }
        with ThreadPoolExecutor(load) as clients:
            texts, arrivals = zip(*clients.map(one, range(count)))
        seconds = time.monotonic() - began
        solo = self.solo.setdefault(round_, texts) if load == 1 else self.solo.get(round_, [])
        between = statistics.median((times[-1] - times[0]) / (tokens - 1) for times in arrivals)
        return {
            "arm": arm,
            "round": round_,
            "load": load,
            "ms": round(1e3 * between, 1),
            "ms_with_prompts": round(1e3 * seconds * load / (count * tokens), 1),
            "compared": len(solo),
            "changed": sum(not alone.startswith(text) for alone, text in zip(solo, texts)),
        }


def metric(anchors, prefix):
    pages = (urlopen(anchor["metrics"]).read().decode() for anchor in anchors)
    lines = (line for page in pages for line in page.splitlines())
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))


@contextmanager
def peers(flags, cluster, anchors, load):
    """One for each stream, as far as the cores go."""
    count = min(max(load, 1), len(flags.peer_cores))
    command = anchors[0]["command"]
    door = command[command.index("--peer-listen") + 1]
    with ExitStack() as stack:
        for number in range(count):
            share = len(flags.peer_cores) // count
            cores = flags.peer_cores[number * share :][: min(share, flags.peer_threads)]
            join = ["--join", door, "--join-token", cluster["join_token"]]
            model = ["--model", flags.drafter, "--threads", len(cores)]
            peer = stack.enter_context(running(cores, f"{flags.draftmesh}-peer", *join, *model))
        wait_for(peer, lambda: metric(anchors, 'draftmesh_peers{state="idle"}') >= count)
        yield


def start_draftmesh(flags, stack):
    """Returns a function that sends a wave, for either of our arms."""
    data = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    command = [flags.draftmesh, "up", "--model", flags.target, "--threads", len(flags.cores)]
    # The last slots are kept for callers who have none.
    command += ["--slots", flags.slots + 2, "--context-tokens", flags.context, "--data", data]
    command += ["--listen", "127.0.0.1:0", *flags.up_flags.split()]
    up = stack.enter_context(running(flags.cores, *command))
    cluster = wait_for(up, lambda: json.loads((data / "cluster.json").read_text()))
    anchors = [node for node in cluster["nodes"] if node["role"] == "anchor"]
    waves = Waves(flags, cluster["url"], cluster["api_keys"], {"model": cluster["model"]})

    def send(arm, round_, load):
        with peers(flags, cluster, anchors, load) if arm == "mesh" else ExitStack():
            before = {key: metric(anchors, name) for key, name in COUNTERS.items()}
            figures = waves.send(arm, round_, load)
            for key, name in COUNTERS.items():
                figures[key] = round(metric(anchors, name) - before[key], 1)
            return figures

    return send


def start_server(flags, stack, arm):
    """Returns a function that sends a wave."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = [flags.server, "--model", flags.target, "--threads", len(flags.cores)]
    command += ["--host", "127.0.0.1", "--port", port, "--parallel", flags.slots]
    command += ["--ctx-size", flags.slots * flags.context, "--cache-ram", 0]
    command += ["--threads-http", flags.slots + 4, *flags.server_flags.split()]
    if arm == "server-draft":
        command += ["--spec-type", "draft-simple", "--model-draft", flags.drafter]
    server = stack.enter_context(running(flags.cores, *command))
    url = f"http://127.0.0.1:{port}"
    wait_for(server, lambda: urlopen(f"{url}/health"))
    return Waves(flags, url, ["none"], {"cache_prompt": False, "min_p": 0}).send


def main():
    flags = parse_flags()
    with ExitStack() as stack:
        # All stay up and take turns, so that the machine's moods fall on them alike.
        senders = {arm: start_server(flags, stack, arm) for arm in flags.arms if "server" in arm}
        if ours := [arm for arm in flags.arms if arm not in senders]:
            senders |= dict.fromkeys(ours, start_draftmesh(flags, stack))
        for round_ in flags.rounds:
            for load in flags.loads:
                for arm in flags.arms[:: -1 if round_ % 2 else 1]:
                    print(json.dumps(senders[arm](arm, round_, load)), flush=True)


if __name__ == "__main__":
    main()
