"""Sets what the clients saw beside the faults, and judges the pauses. Exits with 1 on any failure.

report.py FOLDER..     each FOLDER holds a folder of logs for each machine
"""

import gzip
import json
import math
import re
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

# The last of these is one of the clients' words. No node may log a client's text.
FORBIDDEN_IN_LOGS = re.compile("panicked|cannot be right|differed from|Traceback|図書館")
CUTS = 7  # in the scenario `split`


class Outage(NamedTuple):
    start: float
    certain_from: float | None
    end: float


class Report:
    """One scenario: the events of all its machines, and what check.py found in its records."""

    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event["t"])
        self.opening = self.events_with("t0")[0]
        self.t0 = self.opening["t0"]
        self.outages = list(self.read_outages())
        self.failures = []
        self.counts = Counter()

    def events_with(self, field):
        return [event for event in self.events if field in event]

    def read_outages(self):
        start = certain_from = None
        for event in self.events_with("outage"):
            if event["outage"]:
                start = start or event["t"]
                certain_from = event["t"] if event["certain"] else None
            else:
                yield Outage(start, certain_from, event["t"])
                start = certain_from = None

    def check(self):
        try:
            with gzip.open(self.opening["folder"] / "checked.json.gz") as file:
                self.found = json.load(file)
        except OSError:
            return self.failures.append("NO RESULT")
        self.counts.update(self.found["counts"])
        stall = max((end - start for start, end in self.found["stalls"]), default=0)
        print(
            f"\n== {self.opening['scenario']}: {self.opening['clients']} clients,",
            f"{self.counts['streams']} streams, {self.counts['tokens']} tokens,",
            f"recorder's longest stall {stall:.2f}",
        )
        self.check_tokens()
        for outage in self.outages:
            if outage.certain_from:
                self.check_nothing_is_served(outage.certain_from, outage.end)
        faults = self.events_with("fault")
        ends = [fault["t"] for fault in faults[1:]] + [math.inf]
        for fault, end in zip(faults, ends):
            self.check_fault(fault, end)
        if self.opening["scenario"] == "split":
            self.check_heals()
        self.check_machines()
        self.check_metrics()
        self.check_logs()

    def check_tokens(self):
        """Reports check.py's findings. A connection may be cut only if its gateway was killed."""
        kills = [
            event["t"]
            for event in self.events_with("action")
            if event["action"] == "kill" and event["args"] and "gateway" in event["args"][0]
        ]
        by_rule = defaultdict(list)
        for rule, time, detail, client in self.found["bad"]:
            if not (rule == "cut" and any(-0.1 < time - kill < 2 for kill in kills)):
                by_rule[rule].append((round(time - self.t0, 2), detail[:200], client))
        for rule, seen in by_rule.items():
            self.failures.append(f"{rule} x{len(seen)}, first {min(seen)}, last at {max(seen)[0]}")

    def check_nothing_is_served(self, start, end):
        """Without a quorum, nothing is accepted or delivered, and a refusal comes within 5 s."""
        found = self.found
        accepted = sum(start < sent and head < end - 0.1 for sent, head, _ in found["accepted"])
        tokens = sum(
            count
            for tick, count in found["ticks"].items()
            if start + 1.5 < int(tick) / 10 < end - 0.2
        )
        slow = sum(start < sent < end and closed - sent > 5 for sent, closed, _ in found["refused"])
        if accepted or tokens or slow:
            self.failures.append(
                f"with no quorum at {start - self.t0:.0f}: {accepted} accepted, {tokens} tokens, "
                f"{slow} refusals after over 5 s"
            )

    def wait(self, start, end):
        """The length of a wait. One that overlaps an outage counts from the outage's end."""
        overlapping = (it for it in self.outages if it.start - 0.3 < end and start < it.end)
        return end - max([start, *(min(outage.end, end) for outage in overlapping)])

    def check_fault(self, fault, end):
        """Judges the waits that ended between this fault and the next."""
        name, limit, began = fault["fault"], fault["limit"], fault["t"]
        self.counts["faults"] += name not in ("warm-up", "no fault")

        def is_during(time):
            return time is not None and began <= time < end

        gaps = [
            (self.wait(start, stop), kind, start)
            for start, stop, kind in self.found["gaps"]
            if is_during(stop)
        ]
        refusals = defaultdict(list)
        for sent, closed, status in self.found["refused"]:
            if is_during(closed) and self.wait(sent, closed) > 0:
                refusals[status].append(sent)
        ttfts = [self.wait(sent, got) for sent, _, got in self.found["accepted"] if is_during(got)]
        commands = [
            event.get("term_took") or event.get("took")
            for event in self.events
            if is_during(event["t"]) and ("term_took" in event or "took" in event)
        ]
        longest, kind, longest_from = max(gaps, default=(0, "", self.t0))
        unresumed = max((gap for gap, kind, _ in gaps if kind in ("stock", "keyed")), default=0)
        print(
            f" {began - self.t0:4.0f} {name:48} gap {longest:5.2f} (no resume {unresumed:5.2f})",
            f"limit {limit:<4g} first token {max(ttfts, default=0):5.2f}",
            f"503x{len(refusals[503])} 429x{len(refusals[429])} {commands or ''}",
        )

        where = f"{name} at {began - self.t0:.0f}"
        if too_long := sum(gap > limit for gap, *_ in gaps):
            self.failures.append(
                f"TIME {where}: {too_long} gaps over {limit:g} s, "
                f"longest {longest:.2f} ({kind}, from {longest_from - self.t0:.2f})"
            )
        # The plain loss of one anchor excuses no refusal. A worse one excuses 503s up to its limit.
        if refusals[429] and limit <= 3:
            self.failures.append(f"AVAILABLE {where}: {len(refusals[429])} 429s")
        sent = refusals[503]
        if sent and (limit <= 3 or max(self.wait(began, time) for time in sent) > limit):
            self.failures.append(
                f"AVAILABLE {where}: {len(sent)} 503s, last sent at {max(sent) - self.t0:.1f}"
            )

    def check_heals(self):
        """Three anchors must serve 1 s after the last cut has ended, and 10 s after any other."""
        times = [event["t"] for event in self.events_with("heard_again")]
        heals = [time for time, later in pairwise([*times, math.inf]) if later - time > 5]
        if len(heals) != CUTS or heals[-1] + 1 > self.opening["load_ends"]:
            return self.failures.append(
                f"HARNESS {CUTS} cuts should have ended under load: {heals}"
            )
        changes = [(event["t"], event["three_serve"]) for event in self.events_with("three_serve")]
        for heal in heals:
            limit = 1 if heal == heals[-1] else 10
            since, three_serve = max(it for it in changes if it[0] <= heal + limit)
            where = f"the heal at {heal - self.t0:.1f}"
            if three_serve:
                print(f"     three anchors served {max(0, since - heal):.2f} s after {where}")
            else:
                self.failures.append(f"three anchors did not serve {limit} s after {where}")

    def check_machines(self):
        """HARNESS marks a failure of the check itself, after which a scenario proves nothing."""
        leaders = defaultdict(set)
        for event in self.events:
            where = f"at {event['t'] - self.t0:.1f} on {event['by']}"
            if "problem" in event:
                self.failures.append(f"{where}: {event['problem']}")
            if "harness" in event:
                self.failures.append(f"HARNESS {where}: {event['harness']}")
            if "pick" in event:
                leaders[event["pick"]].add(event["leader"])
        for time, seen in leaders.items():
            if len(seen) > 1:
                self.failures.append(f"HARNESS the machines saw different leaders at {time}")

    def check_metrics(self):
        totals = Counter()
        for event in self.events_with("metrics"):
            totals.update(event["metrics"])
        shown = {
            re.sub(r'.*="|"}|_total', "", name): int(total)
            for name, total in totals.items()
            if re.search("imported|rejected|accepted|alarms", name)
        }
        print("     since last starts:", shown)
        if totals['kv_tokens_total{op="rejected"}'] or totals["ledger_alarms_total"]:
            self.failures.append("alarms or rejected copies")

    def check_logs(self):
        for folder in sorted({event["folder"] for event in self.events}):
            for path in folder.glob("*.log"):
                with open(path, errors="replace") as log:
                    if line := next(filter(FORBIDDEN_IN_LOGS.search, log), None):
                        self.failures.append(f"LOG {path}: {line[:250].strip()}")


def main(folders):
    events = defaultdict(list)
    for path in (it for folder in folders for it in sorted(Path(folder).glob("*/events.jsonl"))):
        for event in map(json.loads, path.read_text().splitlines()):
            events[event["scenario"]].append({**event, "folder": path.parent})
    counts, failures = Counter(), [] if events else ["FAIL no machine's events were found"]
    for scenario in events:
        report = Report(events[scenario])
        report.check()
        counts.update(report.counts)
        failures += [f"FAIL {scenario}: {failure}" for failure in report.failures]
    print("\n", dict(counts))
    print("\n".join(failures) or "PASS")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main(sys.argv[1:])
