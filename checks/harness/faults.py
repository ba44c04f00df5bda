"""Faults to processes, which scenarios share."""

import random
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from checks.harness.replica import Process, Replica


def _victims(replica: Replica, chance: random.Random) -> list[Process]:
    processes = replica.processes()
    server = [process for process in processes if process is replica.server]
    return chance.choice([processes, server, [process for process in processes if process not in server]])


def kill(replica: Replica, chance: random.Random) -> None:
    """Kills the server, the clients or both. A server is started again."""
    victims = _victims(replica, chance)
    replica.record.note("fault", replica.name, fault="kill", processes=len(victims))
    replica.kill(victims)
    if replica.server in victims:
        time.sleep(chance.uniform(0, 0.3))
        replica.serve()


def pause(replica: Replica, chance: random.Random, seconds: float) -> None:
    victims = _victims(replica, chance)
    replica.record.note("fault", replica.name, fault="pause", processes=len(victims), seconds=seconds)
    with frozen(victims):
        time.sleep(seconds)


@contextmanager
def slowed(processes: Sequence[Process]) -> Iterator[None]:
    """Lets the processes run for a twentieth of each second."""
    over = threading.Event()

    def throttle() -> None:
        while not over.wait(0.05):
            with frozen(processes):
                over.wait(0.95)

    thread = threading.Thread(target=throttle, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def frozen(processes: Sequence[Process]) -> Iterator[None]:
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)
