"""Crews attach photos and read each other's, and depots purge some. A photo's size tells which it is."""

import re
from random import Random

from checks.harness.replica import Replica
from checks.harness.sides import Refused, checked, command
from checks.harness.stage import eventually
from checks.record import Event
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.fleet import Fleet
from checks.turmoil.registers import token

FIRST_SIZES = (40_000, 70_000)
"""The founder's photos, which are never purged."""

LEAST_SIZES = (0, 0, 100_000, 100_000, 400_000)


def photo(size: int) -> bytes:
    return Random(f"photo {size}").randbytes(size)


class Attachments(Feature):
    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._keys: list[str] = []
        self._purged: set[str] = set()

    def _attach(self, replica: Replica, size: int) -> None:
        key, data = f"photo/{size}", photo(size)
        self._keys.append(key)
        puts = {key: {"value": str(size), "saw": [None]}}
        with self.fleet.recording("write", replica, puts=puts, attaches=key, digest=token(data)):
            command(replica, "attach", key, "-", data=data)

    def _fetch(self, replica: Replica, key: str, is_last_word: bool = False) -> Event:
        path = self.fleet.scratch("photo")
        with self.fleet.record.timing(replica.event("fetch", key=key, is_last_word=is_last_word)) as event:
            answer, lines = replica.execute(["attachment", key, "-o", str(path)])
            details = {"digest": token(path.read_bytes())} if answer == "ok" else lines[0] if lines else {}
            event.got = {"answer": answer, **details}
        path.unlink(missing_ok=True)
        return event

    @staticmethod
    def _purge(depot: Replica, key: str) -> None:
        try:
            command(depot, "attachment", key, "--purge")
        except Refused as refusal:
            # The bytes can come before their commit. The refusal then names the key's only reference.
            named = re.findall(rf"larch-attachment:\w+:\w+:{key.removeprefix('photo/')}\b", str(refusal))
            if refusal.kind != "invalid" or len(named) != 1:
                raise
            outcome, lines = depot.execute(["attachment", key, named[0], "--purge"])
            assert outcome != "not_found", f"{depot.name} cannot purge {named[0]}, which it has just named"
            checked(f"{depot.name} purges {named[0]}", (outcome, lines[0] if lines else {}))

    def found(self, founder: Replica) -> None:
        for size in FIRST_SIZES:
            self._attach(founder, size)

    def use(self, crew: Crew) -> None:
        replica, dice = crew.replica, crew.chance.random()
        first, later = self._keys[: len(FIRST_SIZES)], self._keys[len(FIRST_SIZES) :]
        if dice < 0.35 or not later:
            with crew.writers.held():
                self._attach(replica, crew.chance.choice(LEAST_SIZES) + next(self.fleet.numbers) * 2 + 1)
        elif dice < 0.5 and replica.is_depot:
            key = crew.chance.choice(later)
            with self.fleet.tolerating(replica, "not_found"), self.fleet.recording("purge", replica, key=key):
                self._purge(replica, key)
                self._purged.add(key)
        else:
            with self.fleet.tolerating(replica, "not_found", "peer", "refused"):
                got = self._fetch(replica, crew.chance.choice(first if dice > 0.9 else later)).got
                checked(f"{replica.name} reads an attachment", (got["answer"], got))

    def _unsettled(self) -> dict[str, object]:
        statuses = {it.name: it.must("status")[0]["attachments"] for it in self.fleet.members}
        places = ("undelivered", "carried", "on_one_depot")
        return {name: it for name, it in statuses.items() if any(it[place]["count"] for place in places)}

    def inspect(self) -> None:
        fleet = self.fleet
        for replica in fleet.vans + fleet.devices:
            replica.must("wait", "--delivered", "--except-local", "--timeout", "150")
        if not eventually(lambda: not self._unsettled()):
            fleet.record.claim("every attachment comes to two depots", self._unsettled(), equals={})
        for number, key in enumerate(self._keys):
            for depot in fleet.depots if key in self._purged else [fleet.depots[number % len(fleet.depots)]]:
                self._fetch(depot, key, is_last_word=True)
