"""The words in which scenarios are written.

Every machine runs the whole of its scenario, from the same start time, and does only the actions
that name it. No machine takes orders from another: each reads the anchors' public metrics to learn
which one leads.
"""

import re
import ssl
import time
import urllib.request

from machine import CLIENT, FOUNDERS, Machine

# The metrics are public, so there is no need to check who serves them.
ANY_CERTIFICATE = ssl._create_unverified_context()


class Timetable(Machine):
    start_time = None

    @property
    def length(self):
        """The seconds for which clients ask. Cuts from outside may be late, so `split` has more."""
        return 215 if self.scenario == "split" else 205

    def at(self, seconds):
        """Sleeps until this long after the scenario's start."""
        time.sleep(max(0, self.start_time + seconds - self.now()))

    def on(self, *machines):
        """For example, `on(0, 1).kill()` kills anchors 0 and 1, and does nothing elsewhere."""
        return Actions(self if self.me in machines else None)

    def metrics(self, anchor):
        """An anchor's metrics, without their common prefix. Empty if it does not answer."""
        url = f"https://{self.hosts[anchor]}:7402/metrics"
        try:
            page = urllib.request.urlopen(url, timeout=0.5, context=ANY_CERTIFICATE).read().decode()
            samples = re.findall(r"^draftmesh_(\S+) (\S+)$", page, re.MULTILINE)
            return {name: float(value) for name, value in samples}
        except Exception:
            return {}

    def leads(self, anchor):
        return self.metrics(anchor).get("ledger_leader")

    def roles_at(self, seconds):
        """Sleeps like `at`. Returns the leader and the two followers of a second earlier."""
        self.at(seconds - 1)
        leader = next(filter(self.leads, FOUNDERS), None)
        if leader is None:
            leader = 0
            self.log(problem=f"no leader to be seen at {seconds}")
        self.log(pick=seconds, leader=leader)
        self.at(seconds)
        return leader, (leader + 1) % 3, (leader + 2) % 3

    def await_down(self, anchor):
        self.await_state(anchor, "down", lambda metrics: not metrics, within=20)

    def await_serving(self, anchor, within=20):
        self.await_state(anchor, "serving", lambda metrics: metrics.get("serving"), within)

    def await_state(self, anchor, state, holds, within):
        deadline = self.now() + within
        while self.now() < deadline:
            if holds(self.metrics(anchor)):
                return
            time.sleep(0.04)
        self.tell_checker(problem=f"anchor {anchor} was not {state} after {within} s")

    # What the checker is told. Only the client machine writes it, so that it is written once.

    def tell_checker(self, **fields):
        if self.me == CLIENT:
            self.log(**fields)

    def fault(self, what, limit):
        """From now until the next fault, no stream may pause for more than `limit` seconds."""
        self.tell_checker(fault=what, limit=float(limit))

    def outage_may_begin(self):
        """A quorum may be lost from now on, so pauses count only from the outage's end."""
        self.tell_checker(outage=True, certain=False)

    def outage_is_certain(self):
        """There is no quorum, so nothing may be accepted or delivered."""
        self.tell_checker(outage=True, certain=True)

    def outage_ends(self):
        self.tell_checker(outage=False, certain=True)

    # For `node.py do`, in the scenarios whose faults come from outside.

    def mark(self, what, limit):
        self.fault(f"{what} (leader {list(filter(self.leads, FOUNDERS))})", limit)

    def mark_outage(self, what):
        self.fault(what, limit=8.5)
        self.outage_may_begin()

    def recover(self):
        self.health("^503 .*(wait|await)")
        self.outage_ends()
        self.admin("recover", "--yes", "--never-a-cell", "--replies=keep")


class Actions:
    """Passes each call on to a machine, if it has one, and logs the call and any failure."""

    def __init__(self, machine):
        self.machine = machine

    def __getattr__(self, action):
        def act(*arguments, **options):
            if not self.machine:
                return
            self.machine.log(action=action, args=arguments, options=options)
            try:
                getattr(self.machine, action)(*arguments, **options)
            except Exception as error:
                self.machine.log(harness=f"{action}: {error!r}")

        return act
