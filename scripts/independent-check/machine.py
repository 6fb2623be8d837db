"""What one machine of the check can do to its own processes, disk, clock and packets."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = HERE / "prog/draftmesh"
OLDER_PROGRAM = HERE / "prog/older/draftmesh"
MODEL, DRAFT_MODEL = HERE / "prog/model.gguf", HERE / "prog/draft.gguf"
SHARED_MEMORY = Path("/dev/shm/independent-check")
# If all the machines are really one, its disk and clock are left alone.
LOCAL = os.environ.get("FC_LOCAL")
SCENARIOS = os.environ["FC_SCENARIOS"].split(",")
WITH_REAL_MODEL = ("real", "costly")
# Each cluster has one machine for its gateways, peers and clients. The others are its anchors.
CLIENT = "client"
FOUNDERS = (0, 1, 2)
LINK_PORT = 7400
THREE_SERVE = '^200 .*"anchors_serving":3'


def layout():
    """For each scenario, the number of its client machine and the numbers of its anchors'."""
    machines, first = {}, len(SCENARIOS)
    for client, scenario in enumerate(SCENARIOS):
        anchors = {"retire": 6, "replace": 5}.get(scenario, 3)
        machines[scenario] = (client, list(range(first, first + anchors)))
        first += anchors
    return machines


def host_name(number):
    names = os.environ.get("FC_HOSTS")
    return names.split(",")[number] if names else f"machine{number}"


class Machine:
    def __init__(self):
        number = int(os.environ["FC_NODE"])
        self.logs, self.data = Path(os.environ["FC_LOGS"]), Path(os.environ["FC_DISK"])
        for scenario, (client, anchors) in layout().items():
            if number == client or number in anchors:
                self.scenario = scenario
                self.me = CLIENT if number == client else anchors.index(number)
                self.hosts = [host_name(anchor) for anchor in anchors]
        self.program = OLDER_PROGRAM if self.scenario == "upgrade" else PROGRAM
        self.has_real_model = self.scenario in WITH_REAL_MODEL
        self.secrets = self.logs / "secrets"
        self.disk, self.backup = self.data / "a", self.data / "a.old"
        self.clock_offset = time.time() - time.monotonic()

    def now(self):
        """The true time, even while a fault has set this machine's clock wrong."""
        return round(time.monotonic() + self.clock_offset, 3)

    def log(self, **fields):
        event = {"t": self.now(), "scenario": self.scenario, "by": self.me, **fields}
        with open(self.logs / "events.jsonl", "a") as events:
            print(json.dumps(event), file=events)

    # Processes

    def spawn(self, name, *arguments):
        with open(self.logs / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                [self.program, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
                start_new_session=True,
                env={**os.environ, "NO_COLOR": "1"},
            )
        (self.logs / f"{name}.pid").write_text(str(process.pid))

    def change_release(self):
        """What is started from now on comes from the other of the two builds."""
        self.program = PROGRAM if self.program == OLDER_PROGRAM else OLDER_PROGRAM

    def running_pid(self, name="anchor"):
        """The id of a process that `spawn` started, or None once all its threads have ended."""
        try:
            pid = int((self.logs / f"{name}.pid").read_text())
            if len(os.listdir(f"/proc/{pid}/task")) > 1:
                return pid
            is_zombie = Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[1][0] == "Z"
            return None if is_zombie else pid
        except OSError:
            return None

    def signal(self, number, name, await_exit=False):
        pid = self.running_pid(name)
        if not pid:
            return self.log(problem=f"{name} had exited unasked")
        sent = self.now()
        os.kill(pid, number)
        while await_exit and self.running_pid(name) and self.now() < sent + 20:
            time.sleep(0.01)
        if await_exit and number == signal.SIGTERM:
            self.log(term_took=round(self.now() - sent, 2))

    def kill(self, name="anchor"):
        self.signal(signal.SIGKILL, name, await_exit=True)

    def terminate(self, await_exit=True):
        self.signal(signal.SIGTERM, "anchor", await_exit)

    def freeze(self, name="anchor"):
        self.signal(signal.SIGSTOP, name)

    def wake(self, name="anchor"):
        self.signal(signal.SIGCONT, name)

    def kill_if_running(self, name="anchor"):
        self.log(note=f"{name} still ran: {bool(self.running_pid(name))}")
        if self.running_pid(name):
            self.kill(name)

    def kill_sandbox(self):
        """Kills every process that the anchor has started, as a kernel short of memory might."""
        anchor, killed = self.running_pid(), 0
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(ProcessLookupError):
                if pid != anchor and os.getsid(pid) == anchor:
                    os.kill(pid, signal.SIGKILL)
                    killed += 1
        self.log(killed=killed)
        if not killed:
            self.log(harness="the anchor had no sandbox to kill")

    def start_after_power_loss(self):
        shutil.rmtree(SHARED_MEMORY)
        self.start()

    def start_if_stopped(self):
        self.log(note=f"still ran: {bool(self.running_pid())}")
        if not self.running_pid():
            self.start()

    def addresses(self, anchors):
        return ",".join(f"{self.hosts[anchor]}:{LINK_PORT}" for anchor in anchors)

    def start(self, join=None, id=None, clone=False):
        """Starts a founder, or an anchor that will `join` some others.

        A `clone` runs beside this machine's anchor, with the same id, from its backup.
        """
        port = 7500 if clone else LINK_PORT
        if join:
            members = ["--join", self.addresses(join), "--address", f"{self.hosts[self.me]}:{port}"]
        else:
            members = ["--anchors", ",".join(f"{it}={self.addresses([it])}" for it in FOUNDERS)]
        models = ["--model", MODEL, "--draft-model", DRAFT_MODEL] if self.has_real_model else []
        SHARED_MEMORY.mkdir(exist_ok=True)
        self.spawn(
            "clone" if clone else "anchor",
            *("anchor", "--id", str(self.me if id is None else id), *members),
            *("--listen", f"0.0.0.0:{port}"),
            *("--peer-listen", f"0.0.0.0:{port + 1}"),
            *("--metrics-listen", f"0.0.0.0:{port + 2}"),
            *("--data", self.backup if clone else self.disk),
            *("--secrets", self.secrets),
            *("--shared-memory", SHARED_MEMORY),
            *(("--pacing", "sleep", "--threads", "3") if LOCAL else ("--pacing", "spin")),
            *models,
        )

    def start_gateway(self, number):
        self.spawn(
            f"gateway{number}",
            *("gateway", "--anchors", self.addresses(FOUNDERS)),
            *("--listen", f"127.0.0.1:{8080 + number}"),
            *("--secrets", self.secrets),
        )

    # What an operator does

    def admin(self, verb, *arguments):
        """Runs `draftmesh anchors VERB`, which must succeed."""
        anchors, wait = (FOUNDERS, "40s") if verb == "found" else (range(len(self.hosts)), "18s")
        command = [PROGRAM, "anchors", verb, *map(str, arguments)]
        command += ["--anchors", self.addresses(anchors), "--secrets", self.secrets, "--wait", wait]
        began = self.now()
        done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        took, said = round(self.now() - began, 2), (done.stdout + done.stderr)[-700:]
        self.log(admin=(verb, *arguments), rc=done.returncode, took=took, said=said)
        if done.returncode:
            self.log(problem=f"anchors {verb} {arguments} failed: {done.stderr[-200:]}")

    def ask_health(self, path="/health?for=new"):
        """The status and the body of the first gateway's health check, as one string."""
        try:
            response = urllib.request.urlopen(f"http://127.0.0.1:8080{path}", timeout=5)
        except urllib.error.HTTPError as error:
            response = error
        return f"{response.status} {response.read().decode()}"

    def health(self, pattern):
        for path in ("/health", "/health?for=new"):
            answer = self.ask_health(path)
            self.log(health=answer)
            if not re.search(pattern, answer):
                self.log(problem=f"{path} should match {pattern}: {answer}")

    # The disk and the clock

    def wipe(self):
        shutil.rmtree(self.disk)

    def back_up(self):
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.copytree(self.disk, self.backup)

    def restore(self):
        self.wipe()
        shutil.copytree(self.backup, self.disk)

    def largest_file(self):
        return max(filter(Path.is_file, self.disk.rglob("*")), key=os.path.getsize)

    def truncate(self):
        path = self.largest_file()
        os.truncate(path, path.stat().st_size // 2)

    def damage(self):
        """Overwrites eight bytes in every seventh page of the ledger's file."""
        path, rng = self.largest_file(), random.Random(1)
        with open(path, "r+b") as file:
            for page in range(1, path.stat().st_size // 4096, 7):
                file.seek(page * 4096 + rng.randrange(4000))
                file.write(rng.randbytes(8))

    def fill_disk(self):
        if not LOCAL:
            disk = os.statvfs(self.data)
            nearly_all = disk.f_bavail * disk.f_frsize - (1 << 22)
            command = f"fallocate -l {nearly_all} fill; cat /dev/zero > fill2"
            subprocess.run(command, shell=True, cwd=self.data, stderr=subprocess.DEVNULL)

    def free_disk(self):
        for name in ("fill", "fill2"):
            (self.data / name).unlink(missing_ok=True)

    def set_clock(self, ahead=0, to=None):
        if not LOCAL:
            time.clock_settime(time.CLOCK_REALTIME, to or self.now() + ahead)

    # Packets

    def drop(self, fault, host=None):
        """Inflicts a fault of scripts/drop-packets, on all links or on those to one `host`."""
        tools = HERE / "nft"
        command = [tools / "drop-packets", fault, str(LINK_PORT)]
        command += [socket.gethostbyname(host)] if host else []
        environment = {"PATH": f"{tools}:{os.defpath}", "LD_LIBRARY_PATH": str(tools)}
        subprocess.run(command, check=True, env=environment)

    def heal(self):
        self.drop("heal")
