"""An old fleet loses a depot at the peak of a night, and later has every depot restored from an old backup.

Nothing may be lost. The fleet grows from a copy of the depot in $LARCH_KEEP, which `benches/age` leaves.
"""

import itertools
import os
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from checks.harness.network import Link
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.record import Json
from checks.run import play_alone

OLD_KEYS_TRACED = 20


class AgedFleet:
    def __init__(self, stage: Stage, aged: Path) -> None:
        self.stage = stage
        first = stage.replica("depot-1")
        shutil.copytree(aged, first.directory)
        self.reopen(first)
        self.depots = [first, stage.join(first, "depot-2")]
        self.vans = [stage.join(first, f"crew-{number}") for number in range(stage.options.vans)]
        self.saved: dict[str, str] = {}
        self.numbers = itertools.count()
        self.old_keys = [row["key"] for row in first.must("scan", "--limit", str(OLD_KEYS_TRACED))]
        self.old_history = self.history(first)
        self.connect()
        self.backups = {self.depots[1]: self.back_up(self.depots[1])}

    def reopen(self, depot: Replica) -> None:
        depot.must("members", "--confirm")
        self.stage.hide(depot)
        depot.serve()

    def connect(self) -> None:
        """Each link leads to a place, and so to whichever depot stands there."""
        for number, replica in enumerate([*self.depots, *self.vans]):
            if not replica.peers:
                places = [1 - number] if replica.is_depot else [number % 2, 1 - number % 2]
                replica.peers = [self.link(replica, place) for place in places]
                replica.stop()
                replica.serve()

    def link(self, replica: Replica, place: int) -> str:
        link = Link((replica.name, f"place-{place}"), lambda: self.depots[place].port, 1e9, 0.0)
        return self.stage.network.add(link).address

    def history(self, depot: Replica) -> list[list[Json]]:
        parts = ("commit", "old", "new")
        lines = [depot.must("history", key) for key in self.old_keys]
        return [[{part: line.get(part) for part in parts} for line in writes] for writes in lines]

    def save(self, van: Replica) -> None:
        key = f"tonight/{next(self.numbers)}"
        van.must("put", key, van.name)
        self.saved[key] = van.name
        van.must("commit")

    def replace_first_depot(self) -> None:
        lost, survivor = self.depots
        lost.restore(None)
        self.stage.record.note("fault", lost.name, fault="destroyed")
        with self.timing("a new depot is cloned"):
            self.depots[0] = self.stage.join(survivor, "depot-3")
        self.connect()
        self.backups[self.depots[0]] = self.back_up(self.depots[0])

    @contextmanager
    def timing(self, what: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.stage.record.note("figure", text=f"{what} in {time.monotonic() - began:.1f} s")

    def night_with(self, what: str, mishap: Callable[[], object]) -> None:
        record = self.stage.record
        for van in self.vans:
            self.stage.repeat(van, partial(self.save, van), 0.05)
        time.sleep(self.stage.options.seconds / 4)
        mishap()
        time.sleep(self.stage.options.seconds / 4)
        self.stage.rest()
        with self.timing(f"after the night with {what}, the fleet agrees"):
            has_agreed = eventually(lambda: self.stage.agreed([*self.depots, *self.vans]))
        record.claim(f"the fleet agrees after {what}", has_agreed, equals=True)
        for replica in (*self.depots, *self.vans):
            held = {row["key"]: row["value"] for row in replica.must("scan", "main", "--prefix", "tonight/")}
            record.claim(f"{replica.name} has every save after {what}", held == self.saved, equals=True)
        for depot in self.depots:
            is_same = self.history(depot) == self.old_history
            record.claim(f"{depot.name} has the old history after {what}", is_same, equals=True)
            depot.must("verify")
        commits = self.depots[0].must("status")[0]["mainline"]["commits"]
        record.note(
            "figure", text=f"mainline then has {commits:,} commits, and {len(self.saved):,} new saves"
        )

    def back_up(self, depot: Replica) -> tuple[Path, float]:
        with self.timing(f"{depot.name} has all of history"):
            eventually(lambda: depot.must("status")[0]["history_to_come"] == 0)
        path, made = self.stage.directory / f"{depot.name}.backup", self.stage.record.now()
        depot.must("backup", str(path))
        return path, made

    def restore_all(self) -> None:
        for_each(Replica.stop, self.depots)
        for depot in self.depots:
            depot.restore(self.backups[depot], "backup")
        for_each(self.reopen, self.depots)


def run(stage: Stage) -> None:
    fleet = AgedFleet(stage, Path(os.environ["LARCH_KEEP"]))
    fleet.night_with("a depot replaced", fleet.replace_first_depot)
    fleet.night_with("every depot restored", fleet.restore_all)
    # A new depot's sync takes every commit of mainline, each checked against its id.
    for number, depot in enumerate(fleet.depots, 4):
        new = stage.join(depot, f"depot-{number}")
        new.must("sync", f"127.0.0.1:{depot.port}", "--except-local")
        stage.record.claim(
            f"{depot.name} has every commit", new.must("status")[0]["history_to_come"], equals=0
        )
        shutil.rmtree(new.directory)


if __name__ == "__main__":
    sys.exit(play_alone("aged_fleet", run, __doc__))
