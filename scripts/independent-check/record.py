"""Runs clients that each ask again as their reply ends, and writes down all that they saw.

    record.py OUTPUT SEED CLIENTS START_TIME END_TIME KEY_FILE [costly]

Each line of the output is one request with all its attempts, or a stall of this process.
"""

import asyncio
import gc
import json
import random
import sys
import time
from pathlib import Path

from exchange import encode_request, exchange, now
from workload import draw_costly_request, draw_request


class Recorder:
    def __init__(self, output, seed, start, end, api_keys, draw):
        self.output, self.seed, self.api_keys, self.draw = output, seed, api_keys, draw
        self.start, self.end, self.give_up = start, end, end + 60
        self.revisits = []

    def write(self, line):
        print(json.dumps(line, separators=(",", ":")), file=self.output)

    async def run(self, clients):
        stalls = asyncio.create_task(self.record_own_stalls())
        await asyncio.gather(*(self.client(number) for number in range(clients)))
        await asyncio.gather(*self.revisits)
        stalls.cancel()
        self.write({"complete": True})

    async def record_own_stalls(self):
        """A stall here looks like a pause of the service, so the report shows the longest."""
        while True:
            before = now()
            await asyncio.sleep(0.02)
            if now() - before > 0.12:
                self.write({"stall": [before, now()]})

    async def client(self, number):
        rng, history = random.Random(f"{self.seed}/{number}"), None
        await asyncio.sleep(self.start - time.time() + rng.uniform(0, 8))
        while time.time() < self.end:
            record = self.draw(rng, len(self.api_keys), history)
            is_done = await self.ask(record, rng)

            can_revisit = record["key"] and record["got"]
            if can_revisit and (not is_done if record["kind"] == "eraser" else rng.random() < 0.1):
                revisit = self.revisit(record, random.Random(rng.random()))
                self.revisits.append(asyncio.create_task(revisit))
            else:
                self.write(record)

            history, messages = None, record["body"]["messages"]
            if is_done and len(messages) < 4 and rng.random() < 0.15:
                reply = "".join(event.text for it in record["attempts"] for event in it["events"])
                history = record["caller"], [*messages, {"role": "assistant", "content": reply}]

    async def ask(self, record, rng):
        """Reads a reply, in as many attempts as this kind of client makes. True if it ended."""
        kind, gateway, record["got"] = record["kind"], rng.randrange(2), 0
        patience = 0.15 if kind == "impatient" else None
        while time.time() < self.give_up:
            got = record["got"]
            hang_up_at = got + rng.randint(1, 150) if kind in ("hopper", "eraser") else None
            attempt = await self.attempt(
                record, gateway, "ask", got, hang_up_at=hang_up_at, patience=patience
            )
            if attempt["events"]:
                record["got"] = attempt["events"][-1].id
            if attempt["end"] in ("done", "error") or attempt["status"] in (400, 410, 422):
                return attempt["end"] == "done"
            if kind == "eraser" and record["got"]:
                await self.until_answered(record, gateway ^ 1, "erase")
                break
            if attempt["end"] != "left":
                await asyncio.sleep(0.1 if record["got"] else rng.uniform(0.3, 1))
            if kind == "stock":
                break
            gateway ^= 1
        return False

    async def revisit(self, record, rng):
        """Asks for a stream again: soon, and once more after the last fault.

        An erased stream must be gone. Any other must be the same as it was.
        """

        async def ask_again():
            gateway = rng.randrange(2)
            if record["kind"] == "eraser":
                await self.until_answered(record, gateway, "erased", hang_up_at=1)
            else:
                after = rng.choice([None, record["got"], record["got"] // 2])
                await self.until_answered(record, gateway, "replay", after)

        for wait in [0, 2, 10] if record["kind"] == "eraser" else [rng.uniform(0, 20)]:
            await asyncio.sleep(wait)
            await ask_again()
        await asyncio.sleep(max(0, self.end - time.time()) + rng.uniform(0, 8))
        await ask_again()
        self.write(record)

    async def until_answered(self, record, gateway, why, after=None, **options):
        while True:
            attempt = await self.attempt(record, gateway, why, after, **options)
            is_answered = attempt["status"] not in (None, 503) and attempt["end"] != "cut"
            if is_answered or time.time() > self.give_up:
                return
            gateway ^= 1
            await asyncio.sleep(0.3)

    async def attempt(self, record, gateway, why, after, **options):
        """Sends the request once, or erases it. `after` is the id of the last event received."""
        attempt = {"why": why, "gw": gateway, "after": after, "sent": now()}
        attempt.update(status=None, events=[], end="cut")
        record["attempts"].append(attempt)
        headers = {
            "Authorization": f"Bearer {self.api_keys[record['caller']]}",
            "Idempotency-Key": record["key"],
            "Last-Event-ID": after,
        }
        request = encode_request("DELETE" if why == "erase" else "POST", headers, record["body"])
        await exchange(attempt, request, max(self.give_up - time.time(), 15), **options)
        return attempt


if __name__ == "__main__":
    path, seed, clients, start, end, key_file, *costly = sys.argv[1:]
    draw = draw_costly_request if costly else draw_request
    gc.disable()  # A collection would stall every client.
    with open(path, "w") as output:
        api_keys = Path(key_file).read_text().split()
        recorder = Recorder(output, seed, float(start), float(end), api_keys, draw)
        asyncio.run(recorder.run(int(clients)))
