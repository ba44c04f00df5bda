#!/usr/bin/env python3
# A wait ends only if the crew's branch gains nothing between the van's question and the depot's receipt. So
# on a van where a program saves and commits more often than once in a round trip, `wait --delivered` never
# ends.
# race: it runs real processes against the clock

import itertools
import socket
import threading
import time
from queue import SimpleQueue

from lib import CONTROL, SetupError, found, main, verdict

ONE_WAY, COMMITS_EVERY = 0.3, 0.4


def in_background(job, *given):
    threading.Thread(target=job, args=given, daemon=True).start()


def distant(address):
    """An address that leads to that one with the delay of a satellite link."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")

    def carry(source, target):
        on_the_way = SimpleQueue()

        def deliver():
            for due, data in iter(on_the_way.get, None):
                time.sleep(max(0, due - time.monotonic()))
                target.sendall(data)

        in_background(deliver)
        try:
            while data := source.recv(1 << 16):
                on_the_way.put((time.monotonic() + ONE_WAY, data))
        except OSError:
            pass

    def accept():
        for _ in range(100):
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            in_background(carry, near, far), in_background(carry, far, near)

    in_background(accept)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def play():
    threading.excepthook = lambda _: None
    depot = found({"7": "orchard"})
    van = depot.admit("van").serve(distant(depot.address))

    def track():
        for n in itertools.takewhile(lambda _: not CONTROL, range(400)):
            van.http("PUT", "value", str(n), key="position/van")
            van.http("POST", "commit")
            time.sleep(COMMITS_EVERY)

    in_background(track)
    van.run("put", "7", "meadow")
    code = van.attempt("wait", "--delivered", "--timeout", 45).returncode
    if not CONTROL and depot.sides("7") != ["meadow"]:
        raise SetupError("the link does not work")
    return verdict(
        "`wait --delivered --timeout 45`, with the crew's work long in mainline",
        "exit code 0",
        code,
        code == 0,
    )


main(play)
