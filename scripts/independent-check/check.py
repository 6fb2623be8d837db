"""Compares one cluster's records with `draftmesh generate`, and gathers the times for report.py.

check.py DATA LOGS [FLAG..]

It reads DATA/*.jsonl, and writes LOGS/checked.json.gz. The flags are for `generate`.
"""

import gzip
import json
import multiprocessing
import subprocess
import sys
from collections import Counter
from pathlib import Path

import features
from exchange import Event
from machine import PROGRAM
from rules import judge, plant_errors


def empty_findings():
    return {
        "bad": [],  # rule, time, detail and client of each violation
        "evidence": [],  # the whole records of the first few
        "gaps": [],  # start, end and kind of client of each pause over 0.2 s
        "refused": [],  # when sent, when answered, and the status
        "accepted": [],  # when sent, when answered, and when the first token came
        "stalls": [],  # start and end of each stall of the recorder itself
        "counts": Counter(),
        "ticks": Counter(),  # the tokens that stock clients got, by tenth of a second
    }


def choices_of(record):
    """A request for each of a record's choices. There are none if its seed was never learnt."""
    told = (int(attempt["seed"]) for attempt in record["attempts"] if attempt.get("seed"))
    body = record["body"]
    seed = body.get("seed", next(told, None))
    if seed is None:
        return []
    # Choice i has the seed plus i, which wraps around as a signed 64-bit number does.
    seeds = ((seed + choice + 2**63) % 2**64 - 2**63 for choice in range(body.get("n", 1)))
    return [{**body, "n": 1, "seed": seed} for seed in seeds]


def generate(bodies):
    lines = "".join(json.dumps(body) + "\n" for body in bodies).encode()
    command = [PROGRAM, "generate", *sys.argv[3:]]
    done = subprocess.run(command, input=lines, capture_output=True, check=True)
    return map(json.loads, done.stdout.splitlines())


def check_file(path):
    with open(path) as file:
        lines = [json.loads(line) for line in file]
    records = [line for line in lines if "attempts" in line]
    found = empty_findings()
    found["stalls"] = [line["stall"] for line in lines if "stall" in line]
    if not lines[-1].get("complete"):
        found["bad"].append(["harness", 0, "the recorder did not finish", ""])

    oracle = generate(body for record in records for body in choices_of(record))
    for record in records:
        replies = [next(oracle) for _ in choices_of(record)]
        violations = judge(record, replies)
        found["bad"] += [[*each, f"{record['kind']} {record['key']}"] for each in violations]
        if any(rule != "cut" for rule, *_ in violations) and len(found["evidence"]) < 4:
            found["evidence"].append([violations, record])
        is_plain = record["kind"] == "stock" and record["attempts"][0]["end"] == "done"
        if is_plain and record["got"] > 9 and not violations and not found["counts"]["planted"]:
            found["counts"]["planted"] = plant_errors(record, replies)
        count(record, found["counts"])
        gather_times(record, found)
    check_features([line for line in lines if "feature" in line], found)
    return found


def check_features(records, found):
    for record, reply in zip(records, generate(it["body"] for it in records), strict=True):
        for rule, detail in features.violations(record, reply, found["counts"]):
            client = f"{record['feature']} {record['key']}"
            found["bad"].append([rule, record["calls"][0]["sent"], detail, client])
            if len(found["evidence"]) < 4:
                found["evidence"].append([[rule], record])
        features.plant_errors(record, reply)
        gather_times_of_feature(record, found)


def gather_times_of_feature(record, found):
    """These clients are held to the same limits on pauses, refusals and cuts as the others."""
    kind = record["feature"]
    found["gaps"] += [
        [start, end, kind] for start, end in features.pauses(record) if end - start > 0.2
    ]
    for call in record["calls"]:
        if call["status"] in (429, 503):
            found["refused"].append([call["sent"], call["closed"], call["status"]])
        if call["status"] == 200 and call["end"] == "cut":
            found["bad"].append(["cut", call["closed"], call["why"], f"{kind} {record['key']}"])
        if call["status"] == 200 and (call is record["calls"][0] or call["why"] == "erase"):
            found["accepted"].append([call["sent"], call["head"], None])


def count(record, counts):
    """Counts what was exercised, so that a run which tested little cannot pass unnoticed."""
    has_begun = record["got"] > 0
    counts["streams"] += has_begun
    for field in ("logprobs", "response_format", "frequency_penalty", "n", "stop"):
        counts[field] += has_begun and field in record["body"]
    counts["costly sampling"] += has_begun and record["body"].get("top_logprobs") == 20
    for attempt in record["attempts"]:
        counts["tokens"] += len(attempt["events"])
        counts["resumes"] += bool(attempt["after"]) and attempt["status"] == 200
        counts["erasures"] += attempt["status"] == 204
        counts["replays"] += attempt["why"] == "replay"


def gather_times(record, found):
    previous = None
    for number, attempt in enumerate(record["attempts"]):
        status, times = attempt["status"], [Event._make(it).at for it in attempt["events"]]
        if status in (429, 503):
            found["refused"].append([attempt["sent"], attempt["closed"], status])
        if status == 204 or (status == 200 and number == 0):
            found["accepted"].append([attempt["sent"], attempt["head"], next(iter(times), None)])
        if attempt["why"] != "ask":
            continue
        for time in times:
            if previous and time - previous > 0.2:
                found["gaps"].append([previous, time, record["kind"]])
            if record["kind"] == "stock":
                found["ticks"][str(int(time * 10))] += 1
            previous = time


def main(data, logs):
    total = empty_findings()
    with multiprocessing.Pool(5) as pool:
        for found in pool.map(check_file, sorted(Path(data).glob("*.jsonl"))):
            for name in total:
                total[name] += found[name]
    if not total["counts"]:
        sys.exit(f"{data} has no records")
    with gzip.open(Path(logs, "checked.json.gz"), "wt") as file:
        json.dump(total, file)
    print(dict(total["counts"]), Counter(rule for rule, *_ in total["bad"]))


if __name__ == "__main__":
    main(*sys.argv[1:3])
