"""Faults to processes, which scenarios share."""

import random
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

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
def slowed(processes: Sequence[Process], running: float = 0.05, stopped: float = 0.95) -> Iterator[None]:
    """Lets the processes run and stops them in turn, for so many seconds each."""
    over = threading.Event()

    def throttle() -> None:
        while not over.wait(running):
            with frozen(processes):
                over.wait(stopped)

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


def failing_read(number: int) -> list[str]:
    """The start of a command under which that read of each thread fails once, as on a loose cable."""
    calls = "pread64,preadv2"
    return ["strace", "-fqq", "-o/dev/null", f"--trace={calls}", f"--inject={calls}:error=EIO:when={number}"]


def wrong_clock(offset: str) -> dict[str, str]:
    """An environment that shifts the date by an offset such as `+3d`. It is empty without `faketime`."""
    settings = {
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    return settings | {"LD_PRELOAD": str(library)} if library else {}
