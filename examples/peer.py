#!/usr/bin/env python3
"""A draftmesh peer that follows docs/peer-protocol.md, and shares no code with the one that ships.

Its draft model counts which token follows which in some sample replies:

    pip install websockets
    yes '{"messages": [{"role": "user", "content": "Hello"}]}' | head -2000 | draftmesh generate >samples
    DRAFTMESH_JOIN_TOKEN=... examples/peer.py HOST:PORT VOCABULARY samples

VOCABULARY is 32 hex digits. Give any, and the anchor's refusal names its own.
"""

import base64
import collections
import io
import json
import math
import os
import random
import ssl
import struct
import sys
import time

from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

VERSION = 2
MAX_PATH = 32
MAX_STEPS = 64
SILENCE = 3
WORD = 2**64 - 1

Sampling = collections.namedtuple("Sampling", "key temperature top_k top_p banned")


def integer(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + integer(number >> 7)


def sequence(items):
    return integer(len(items)) + b"".join(items)


def text(string):
    return integer(len(string.encode())) + string.encode()


class Message(io.BytesIO):
    """What an anchor sent, read one field at a time."""

    def integer(self):
        (byte,) = self.read(1)
        return byte if byte < 128 else byte & 127 | self.integer() << 7

    def real(self):
        return struct.unpack("<f", self.read(4))[0]

    def text(self):
        return self.read(self.integer()).decode()

    def sequence(self, item):
        return [item() for _ in range(self.integer())]

    def sampling(self):
        key, temperature, top_k, top_p = self.integer(), self.real(), self.integer(), self.real()
        return Sampling(key, temperature, top_k, top_p, self.integer() if self.integer() else None)


def scramble(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & WORD
    x = (x ^ x >> 27) * 0x94D049BB133111EB & WORD
    return x ^ x >> 31


def mix(key, n):
    return scramble(key ^ scramble(n + 0x9E3779B97F4A7C15 & WORD))


def gumbel(bits):
    return -math.log(-math.log(((bits >> 12) + 0.5) / 2**52))


class Model:
    """What followed the last two tokens in the samples, or failing that the last one, or any."""

    def __init__(self, samples):
        self.followers = collections.defaultdict(collections.Counter)
        for line in samples:
            tokens = json.loads(line)["token_ids"]
            for at, token in enumerate(tokens):
                for length in range(min(at, 2) + 1):
                    self.followers[tuple(tokens[at - length : at])][token] += 1

    def choose(self, tokens, sampling):
        """The token that the anchor's noise favours, and a confidence. It does without `top_p`."""
        contexts = tuple(tokens[-2:]), tuple(tokens[-1:]), ()
        counts = next(self.followers[each] for each in contexts if each in self.followers)
        position = mix(sampling.key, len(tokens))

        def score(token):
            noise = gumbel(mix(position, token))
            return math.log(counts[token]) + sampling.temperature * noise

        likeliest = [token for token, _ in counts.most_common(sampling.top_k or 32)]
        best = max(likeliest, key=lambda token: (token != sampling.banned, score(token)))
        return best, 0.5 + 0.4 * counts[best] / counts.total()


class Job:
    """One text, and the chain of draft tokens that the anchor has been sent for it."""

    def __init__(self, start):
        self.id, self.sampling = start.integer(), start.sampling()
        self.text, self.chain = start.sequence(start.integer), []
        # This model has no cache to reuse, and no prefill for a window to spare it.
        _reuse, _window = start.integer(), start.integer() and start.integer()
        self.shape = None

    def renew(self, renewal):
        _version, tokens = renewal.integer(), renewal.sequence(renewal.integer)
        self.text += tokens
        self.chain = self.chain[len(tokens) :] if self.chain[: len(tokens)] == tokens else []

    def draft(self, orders, model):
        """This model is so quick that its whole draft is ready before any is due."""
        branch, shape, allowed = orders.sequence(orders.integer), orders.integer(), orders.integer()
        if self.chain[: len(branch)] != branch or shape != self.shape:
            self.chain, self.shape = branch, shape
        steps = []
        while len(steps) < min(allowed, MAX_STEPS) and len(self.chain) <= MAX_PATH:
            token, confidence = model.choose(self.text + self.chain, self.sampling)
            choice = integer(token) + struct.pack("<f", confidence)
            steps.append(sequence([integer(each) for each in self.chain]) + sequence([choice]))
            self.chain.append(token)
        return steps and integer(1) + integer(self.id) + integer(len(self.text)) + sequence(steps)


def refused(message):
    """Exits if asking again will not help, and otherwise fails like any other connection."""
    reason, lasting = message.text(), message.integer()
    if lasting:
        sys.exit(f"refused: {reason}")
    raise ConnectionRefusedError(f"refused for now: {reason}")


def work(socket, model, anchors):
    """Drafts until the anchor hangs up, or returns the one to move to."""
    job = None
    for message in map(Message, socket):
        match message.integer():
            case 0:
                anchors.update(message.sequence(message.text))
            case 1:
                refused(message)
            case 2:
                return message.text()
            case 3:
                match message.integer():
                    case 0:
                        job = Job(message)
                    case 1:
                        job.renew(message)
                    case 2:
                        job = None
                if job and (draft := job.draft(message, model)):
                    socket.send(draft)


def main(anchor, vocabulary, samples):
    token = os.environ["DRAFTMESH_JOIN_TOKEN"]
    authority = base64.urlsafe_b64decode(token.partition(".")[2] + "==")
    tls = dict(ssl=ssl.create_default_context(cadata=authority))
    tls.update(server_hostname="anchor.draftmesh.internal")
    hello = (
        integer(0)
        + integer(VERSION)
        + text(token)
        + bytes.fromhex(vocabulary)
        + text("python")
        + integer(0)
    )
    with open(samples, encoding="utf-8") as lines:
        model = Model(lines)

    anchors, jitter, reported = {anchor}, 0.5, {}
    while True:
        try:
            with connect(
                f"wss://{anchor}/", ping_interval=1, ping_timeout=SILENCE, **tls
            ) as socket:
                socket.send(hello)
                first = Message(socket.recv())
                if first.integer() != 0:
                    refused(first)
                anchors.update(first.sequence(first.text))
                jitter, reported = 0.5, {}
                if elsewhere := work(socket, model, anchors):
                    anchor = elsewhere
                    continue
        except (OSError, WebSocketException) as error:
            if reported.get(anchor) != str(error):
                reported[anchor] = str(error)
                print(f"{anchor}: {error}", file=sys.stderr)
        time.sleep(random.uniform(0, jitter))
        anchor, jitter = random.choice(sorted(anchors - {anchor}) or [anchor]), min(2 * jitter, 4)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) == 4 else sys.exit(__doc__)
