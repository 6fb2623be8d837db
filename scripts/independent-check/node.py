"""Plays one machine's part in the check.

    node.py run START_TIME        follows this machine's scenario, from that Unix time
    node.py do ACTION [ARG..]     calls one method of machine.py or timetable.py

FC_NODE is this machine's number, FC_LOGS a folder for its logs, and FC_DISK one for its data.
"""

import re
import shutil
import subprocess
import sys

import scenarios
from machine import CLIENT, FOUNDERS, HERE, LOCAL, MODEL
from timetable import Timetable

LENGTH_S = 205
RECORDERS = 4
# These run 400 clients, and the other scenarios 280. A real model has 4.
AT_PEAK = ("kills", "turns", "half", "dead", "power", "split", "upgrade")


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
    run.at(LENGTH_S)
    if run.me == CLIENT:
        finish(run, recorders)


def start_service(run):
    """Starts the gateways, founds the cluster, and starts the peers and the recording clients."""
    run.start_gateway(0)
    run.start_gateway(1)
    run.admin("found")
    start_peers(run)
    clients = 20 if LOCAL else 100 if run.scenario in AT_PEAK else 70
    clients, others = (1, 2) if run.scenario == "real" else (clients, 12)
    scripts = [("record", number, clients) for number in range(RECORDERS)]
    recorders = []
    for script, number, count in [*scripts, ("features", 0, others)]:
        output, seed = run.data / f"{script}{number}.jsonl", f"{run.scenario}{number}"
        times = [run.start_time, run.start_time + LENGTH_S]
        recorders.append(python(f"{script}.py", output, seed, count, *times, HERE / "keys.txt"))
    if run.scenario == "hostile":
        recorders.append(python("hostile.py", run.start_time + LENGTH_S, HERE / "hostile-key.txt"))
    run.log(t0=run.start_time, clients=RECORDERS * clients + others)
    return recorders


def start_peers(run):
    """Starts a fleet of simulated peers, or one real peer for the real model."""
    if run.scenario == "real":
        command = ["peer", "--cache", run.data / "cache", "--threads", "2"]
    else:
        fleet = "small" if LOCAL else "nasty" if run.scenario in ("odder", "hostile") else "600"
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
    run.health('^200 .*"anchors_serving":3')
    wanted = re.compile("kv_tokens|ledger_(alarms|term|evic)|pass_tokens|.*draft")
    for anchor in range(len(run.hosts)):
        metrics = run.metrics(anchor)
        run.log(anchor=anchor, metrics={it: metrics[it] for it in metrics if wanted.match(it)})
    for recorder in recorders:
        recorder.wait()
    for name in ("gateway0", "gateway1", "fleet"):
        run.kill(name)
    model = ["--model", MODEL, "--threads", 2] if run.scenario == "real" else []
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
