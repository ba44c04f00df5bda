"""Waves: saves of so many keys that the step which carries one has several blocks.

Each wave replaces all of `wave/`, so any read of that range must show exactly one of them.
"""

import random

from checks.harness.clients import Client
from checks.record import Event

PREFIX = "wave/"
KEYS = 66_000
VALUE_SIZE = 32
DELETED_EVERY = 11


def rows(number: int) -> dict[str, str | None]:
    """Changes most keys, deletes some, and puts back those that the wave before deleted."""
    return {
        f"{PREFIX}{n:05}": None if (n + number) % DELETED_EVERY == 0 else f"w{number}/{n}"
        for n in range(KEYS)
    }


def glimpse(client: Client, chance: random.Random) -> Event:
    """Reads ten keys from any part of the range, or now and then all of it."""
    branch = chance.choice([None, "main"])
    if chance.random() < 0.02:
        return client.scan(PREFIX, branch, listed=False)
    return client.scan(f"{PREFIX}{chance.randrange(KEYS // 10):04}", branch)
