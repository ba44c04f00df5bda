"""Faults to processes, which scenarios share."""

import random
import signal
import time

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
    for process in victims:
        process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    for process in victims:
        process.send_signal(signal.SIGCONT)
