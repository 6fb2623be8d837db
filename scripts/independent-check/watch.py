"""What the machines record in `split`, so that a recovery is timed from the heal itself."""

import contextlib
import re
import socket
import time

from machine import THREE_SERVE

BEACON_PORT = 7410


def links(run):
    """Sends the other anchors a datagram every 20 ms, and logs when one is heard after a silence."""
    addresses = [(socket.gethostbyname(host), BEACON_PORT) for host in run.hosts]
    del addresses[run.me]
    beacon, last_heard = socket.socket(type=socket.SOCK_DGRAM), {}
    beacon.bind(("0.0.0.0", BEACON_PORT))
    beacon.setblocking(False)
    while run.now() < run.start_time + run.length:
        for address in addresses:
            with contextlib.suppress(OSError):
                beacon.sendto(bytes([run.me]), address)
        with contextlib.suppress(BlockingIOError):
            while sender := beacon.recv(1):
                silence = run.now() - last_heard.get(sender, run.now())
                if silence > 5:
                    run.log(heard_again=sender[0], silence=round(silence, 2))
                last_heard[sender] = run.now()
        time.sleep(0.02)


def health(run):
    """Asks for /health ten times a second, and logs whenever three anchors start or stop serving."""
    before = None
    while run.now() < run.start_time + run.length:
        three_serve = False
        with contextlib.suppress(OSError):
            three_serve = bool(re.search(THREE_SERVE, run.ask_health()))
        if three_serve != before:
            run.log(three_serve=three_serve)
        before = three_serve
        time.sleep(0.1)
