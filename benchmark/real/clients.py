#!/usr/bin/env python3
"""Loads a cluster that serves a real model, and checks every reply against `draftmesh generate`.

Each client sends a prompt of about 500 tokens that no cache has seen, reads the reply, and asks
again. None retries or resumes. Prints one line of JSON, and then one for each pause of a second.
"""

import argparse
import itertools
import json
import random
import ssl
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

from compare import ASKS, TOPICS

SENTENCES = 33


def parse_flags():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", required=True, help="the gateways, separated by commas")
    parser.add_argument("--authority", help="the certificate that signed theirs")
    parser.add_argument("--api-keys", required=True, help="a file of keys, one a line")
    parser.add_argument("--model-name", default="target")
    parser.add_argument("--oracle", required=True, help="a `draftmesh generate` command line")
    parser.add_argument("--oracles", type=int, default=8, help="how many to run at once")
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--seconds", type=float, default=90)
    parser.add_argument("--reply-tokens", type=int, default=200, help="the mean")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def body(flags, client, turn):
    chance = random.Random(f"{flags.seed} {client} {turn}")
    note = "The shelf about {} is in room {}, beside {}. "
    pick = chance.choice
    notes = (
        note.format(pick(TOPICS), chance.randrange(100), pick(TOPICS)) for _ in range(SENTENCES)
    )
    return {
        "model": flags.model_name,
        "messages": [{"role": "user", "content": f"{''.join(notes)}{pick(ASKS)} {pick(TOPICS)}."}],
        "seed": chance.randrange(2**31),
        "temperature": 0.7,
        "max_tokens": round(flags.reply_tokens * chance.uniform(0.5, 1.5)),
        "ignore_eos": True,
        "stream": True,
        "stream_options": {"include_usage": True},
        "return_token_ids": True,
        "cache_salt": str(time.time_ns()),
    }


def ask(url, key, tls, request):
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
    post = Request(f"{url}/v1/chat/completions", json.dumps(request).encode(), headers)
    reply = {"request": request, "sent": time.time(), "tokens": [], "arrivals": []}
    try:
        for line in urlopen(post, context=tls, timeout=120):
            event = json.loads(line[6:]) if line.startswith(b"data: {") else {}
            reply |= event.get("usage") or {}
            for choice in event.get("choices", []):
                reply["tokens"] += (tokens := choice.get("token_ids") or [])
                reply["arrivals"] += [time.time()] * len(tokens)
    except OSError:
        time.sleep(0.5)
    return reply


def run_clients(flags):
    urls, keys = flags.urls.split(","), open(flags.api_keys).read().split()
    tls, end = ssl.create_default_context(cafile=flags.authority), time.time() + flags.seconds

    def client(number):
        time.sleep(number)
        url, key = urls[number % len(urls)], keys[number % len(keys)]
        turns = itertools.takewhile(lambda _: time.time() < end, itertools.count())
        return [ask(url, key, tls, body(flags, number, turn)) for turn in turns]

    with ThreadPoolExecutor(flags.clients) as pool:
        return [reply for replies in pool.map(client, range(flags.clients)) for reply in replies]


def count_wrong(command, oracles, replies):
    def check(share):
        lines = "".join(json.dumps(reply["request"]) + "\n" for reply in share)
        truths = subprocess.check_output(command.split(), input=lines, text=True).splitlines()
        pairs = zip(share, truths, strict=True)
        return sum(
            it["tokens"] != json.loads(truth)["token_ids"][: len(it["tokens"])]
            for it, truth in pairs
        )

    with ThreadPoolExecutor(oracles) as pool:
        return sum(pool.map(check, (replies[index::oracles] for index in range(oracles))))


def in_ms(seconds):
    """The median and the greatest."""
    return [round(1e3 * figure(seconds), 1) for figure in (statistics.median, max)]


def main():
    flags = parse_flags()
    replies = run_clients(flags)
    whole = [it for it in replies if len(it["tokens"]) == it["request"]["max_tokens"]]
    pauses = [(b - a, a) for it in replies for a, b in itertools.pairwise(it["arrivals"])]
    per_token = [(it["arrivals"][-1] - it["arrivals"][0]) / (len(it["tokens"]) - 1) for it in whole]
    report = {
        "replies": len(whole),
        "refused": sum(not it["tokens"] for it in replies),
        "cut_short": sum(bool(it["tokens"]) for it in replies) - len(whole),
        "wrong": count_wrong(flags.oracle, flags.oracles, replies),
        "prompt_tokens": statistics.median(it["prompt_tokens"] for it in whole),
        "tpot_ms": in_ms(per_token),
        "ttft_ms": in_ms([it["arrivals"][0] - it["sent"] for it in whole]),
        "longest_pause_ms": round(1e3 * max(pauses)[0]),
    }
    print(json.dumps(report))
    for length, start in sorted((it for it in pauses if it[0] >= 1), key=lambda it: it[1]):
        print(json.dumps({"at": round(start, 1), "pause_ms": round(1e3 * length)}))


if __name__ == "__main__":
    main()
