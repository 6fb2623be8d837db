"""Plays one machine's part in the check.

    node.py run START_TIME        follows this machine's scenario, from that Unix time
    node.py do ACTION [ARG..]     calls one method of machine.py or timetable.py

FC_SCENARIOS lists the scenarios that run at once. FC_NODE is this machine's number, FC_LOGS a folder
for its logs, and FC_DISK one for its data. FC_HOSTS may list the machines' names. FC_LIGHT asks for
80 clients and a small fleet, in place of the full load.
"""

import os
import re
import shutil
import subprocess
import sys

import scenarios
from machine import CLIENT, FOUNDERS, HERE, MODEL, THREE_SERVE
from timetable import Timetable

# With a fifth of the load, many scenarios fit on a small machine. It is off because the report's
# times then say nothing of the peak. Turn it on to check only the tokens. The gain was not
# measured. See journal/chaos.md.
LIGHT = os.environ.get("FC_LIGHT")
RECORDERS = 4
# These run 400 clients, and the other scenarios 280. A real model has 4.
AT_PEAK = ("kills", "turns", "half", "dead", "power", "split", "upgrade", "replace")
# What the hostile caller sends, in the scenarios that have one. No names means every attack.
ATTACKS = {"hostile": [], "costly": ["costly sampling", "costly pattern"]}


def follow_scenario(run, start_time):
    run.start_time = start_time
    shutil.copytree(HERE / "secrets", run.secrets)
    if run.me in FOUNDERS:
        run.start()
    if run.me == CLIENT:
        recorders = start_service(run)
        run.fault("warm-up", limit=99)
        run.at(12)
        run.fault("no fault", limit=1)
    getattr(scenarios, run.scenario)(run)
    run.at(run.length)
    if run.me == CLIENT:
        finish(run, recorders)


def start_service(run):
    """Starts the gateways, founds the cluster, and starts the peers and the recording clients."""
    run.start_gateway(0)
    run.start_gateway(1)
    run.admin("found")
    start_peers(run)
    clients = 20 if LIGHT else 100 if run.scenario in AT_PEAK else 70
    clients, others = (1, 2) if run.has_real_model else (clients, 12)
    groups = [("record", number, clients) for number in range(RECORDERS)]
    groups += [("features", 0, others), ("record", RECORDERS, others, "costly")]
    recorders, end = [], run.start_time + run.length
    for script, number, count, *workload in groups:
        output, seed = run.data / f"{script}{number}.jsonl", f"{run.scenario}{number}"
        arguments = [output, seed, count, run.start_time, end, HERE / "keys.txt", *workload]
        recorders.append(python(f"{script}.py", *arguments))
    if run.scenario in ATTACKS:
        key_file = HERE / "hostile-key.txt"
        recorders.append(python("hostile.py", end, key_file, *ATTACKS[run.scenario]))
    run.log(t0=run.start_time, load_ends=end, clients=RECORDERS * clients + 2 * others)
    return recorders


def start_peers(run):
    """Starts a fleet of simulated peers, or one real peer for the real model."""
    if run.has_real_model:
        command = ["peer", "--cache", run.data / "cache", "--threads", "2"]
    else:
        fleet = "small" if LIGHT else "nasty" if run.scenario in ("odder", "hostile") else "600"
        command = ["fleet", "--fleet", HERE / f"prog/fleet-{fleet}.json"]
    run.spawn(
        "fleet",
        *command,
        *("--join", ",".join(f"{host}:7401" for host in run.hosts[:3])),
        *("--join-token-file", HERE / "token.txt"),
    )


def python(script, *arguments):
    return subprocess.Popen([sys.executable, HERE / script, *map(str, arguments)])


def finish(run, recorders):
    run.health(THREE_SERVE)
    wanted = re.compile("kv_tokens|ledger_(alarms|term|evic)|pass_tokens|.*draft")
    for anchor in range(len(run.hosts)):
        metrics = run.metrics(anchor)
        run.log(anchor=anchor, metrics={it: metrics[it] for it in metrics if wanted.match(it)})
    for recorder in recorders:
        if recorder.wait():
            run.log(problem=f"{recorder.args[1]} failed")
    for name in ("gateway0", "gateway1", "fleet"):
        run.kill(name)
    model = ["--model", MODEL, "--threads", 2] if run.has_real_model else []
    python("check.py", run.data, run.logs, *model).wait()
    (run.logs / "done").touch()


if __name__ == "__main__":
    run = Timetable()
    match sys.argv[1:]:
        case ["run", start_time]:
            follow_scenario(run, float(start_time))
        case ["do", action, *arguments]:
            getattr(run.on(run.me), action)(*arguments)
        case _:
            sys.exit(__doc__)
