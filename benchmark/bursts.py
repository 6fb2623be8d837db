#!/usr/bin/env python3
"""Prints a trace in which whole classes send their prompts within seconds.

    benchmark/bursts.py class 1 > class.csv
    draftmesh bench trace --replay class.csv --rate 22 --streams 2000 --arm no-peers,both

Each shape has a rate at which about 400 streams run with no drafts. It is printed on standard error.
"""

import argparse
import math
import random
import sys
from collections.abc import Iterator
from dataclasses import dataclass

SECONDS = 600.0


@dataclass(frozen=True)
class Lengths:
    """A log-normal law of lengths, in tokens."""

    median: float
    sigma: float
    least: int
    most: int

    def draw(self, rng: random.Random) -> int:
        length = round(rng.lognormvariate(math.log(self.median), self.sigma))
        return min(max(length, self.least), self.most)


@dataclass(frozen=True)
class Task:
    """The lengths of one kind of request."""

    prompt: Lengths
    reply: Lengths


@dataclass(frozen=True)
class Shape:
    """Steady arrivals of the `usual` task, and bursts that each have one of `tasks`."""

    per_second: float
    usual: Task
    tasks: tuple[Task, ...]
    burst_every_s: float = 15.0
    burst_lasts_s: tuple[float, float] = (1.0, 4.0)


CHAT = Task(Lengths(200, 0.9, 16, 3000), Lengths(320, 0.7, 32, 800))
LOOKUP = Task(Lengths(600, 1.0, 16, 6000), Lengths(160, 0.9, 16, 800))
ESSAY = Task(Lengths(500, 0.5, 64, 3000), Lengths(320, 0.7, 32, 800))
DOCUMENT = Task(Lengths(1400, 0.5, 256, 6000), Lengths(200, 0.7, 32, 800))
QUIZ = Task(Lengths(700, 0.7, 64, 4000), Lengths(60, 0.6, 16, 300))
EXAM = Task(Lengths(1500, 0.6, 128, 7000), Lengths(48, 0.7, 16, 300))

SHAPES = {
    "class": Shape(22, CHAT, (CHAT, ESSAY)),
    "documents": Shape(21, CHAT, (DOCUMENT,), burst_every_s=20),
    "quiz": Shape(26, CHAT, (QUIZ,)),
    "exam": Shape(23, CHAT, (EXAM,), 20, (0.3, 2.0)),
    # The scheduler was not tuned on these two.
    "mixed": Shape(23, CHAT, (CHAT, ESSAY, DOCUMENT, QUIZ, EXAM), 10, (0.5, 6.0)),
    "lookups": Shape(21, LOOKUP, (CHAT, LOOKUP), 12, (2.0, 5.0)),
}


def arrivals(shape: Shape, rng: random.Random) -> Iterator[tuple[float, Task]]:
    """Every request's time and task, in no order."""
    start, in_bursts = 0.0, 0
    while (start := start + shape.burst_every_s * rng.uniform(0.5, 1.5)) < SECONDS:
        task, lasts = rng.choice(shape.tasks), rng.uniform(*shape.burst_lasts_s)
        for _ in range(rng.randint(40, 120)):
            in_bursts += 1
            yield start + rng.uniform(0, lasts), task
    for _ in range(round(shape.per_second * SECONDS) - in_bursts):
        yield rng.uniform(0, SECONDS), shape.usual


def main() -> None:
    parser = argparse.ArgumentParser(description="Prints a trace with bursts of prompts, as CSV.")
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("seed", type=int)
    flags = parser.parse_args()
    shape, rng = SHAPES[flags.shape], random.Random(flags.seed)
    print(f"replay it with --rate {shape.per_second:g}", file=sys.stderr)
    print("seconds,prompt,reply")
    for time, task in sorted(arrivals(shape, rng), key=lambda it: it[0]):
        print(f"{time:.3f},{task.prompt.draw(rng)},{task.reply.draw(rng)}")


if __name__ == "__main__":
    main()
