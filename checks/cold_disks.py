"""Scattered days reach a depot and a van that have nothing cached, and so read and write past the cache.

Each has a fault at some moment of that work, and loses power as soon as it is done. The stores must be far
larger than a day, so this is not part of the usual run.
"""

import sys
import time
from collections.abc import Callable
from pathlib import Path

from checks.harness.disks import cached_disk, cut_power, filled
from checks.harness.replica import Replica
from checks.harness.stage import Stage, for_each
from checks.harness.values import as_lines
from checks.run import play_alone

KEYS = 600_000
VALUE_SIZE = 150
EDITS = 1500
CREWS = 3
LEAST_DAYS = 4


class ColdFleet:
    def __init__(self, stage: Stage, depot_disk: Path, van_disk: Path) -> None:
        self.stage, self.claim, self.random = stage, stage.record.claim, stage.random("days")
        self.depot, self.model = stage.found(parent=depot_disk), stage.found("depot-model")
        rows = as_lines({f"lot/{number:06}": str(number) for number in range(KEYS)}, VALUE_SIZE)
        for depot in (self.depot, self.model):
            depot.must("import", "-", data=rows)
        self.depot.serve()
        self.van = stage.join(self.depot, "van-cold", van_disk)
        self.crews = [stage.join(self.depot, f"van-{number}") for number in range(CREWS)]
        for_each(stage.keep_least, [self.depot, self.van])
        self.seconds = dict.fromkeys((self.depot, self.van), 0.3)
        """About how long each takes over a day."""

    def root(self, replica: Replica) -> str:
        return str(replica.must("root", "main")[0]["root"])

    def lose_power(self, replica: Replica) -> None:
        replica.kill(replica.processes())
        cut_power(replica.directory.parent)
        if replica.is_depot:
            replica.serve()

    def fill_disk(self, replica: Replica) -> None:
        with filled(replica.directory.parent):
            time.sleep(1)

    def collect(self, replica: Replica) -> None:
        replica.run("gc")

    def sync_through(self, fault: Callable[[Replica], None], victim: Replica, vans: list[Replica]) -> None:
        self.lose_power(victim)
        syncs = [van.spawn(van.command("sync", f"127.0.0.1:{self.depot.port}")) for van in vans]
        time.sleep(self.random.uniform(0, self.seconds[victim]))
        is_in_time = any(sync.poll() is None for sync in syncs)
        self.seconds[victim] *= 1.15 if is_in_time else 0.7
        name = fault.__name__.replace("_", " ") + ("" if is_in_time else " too late")
        self.stage.record.note("fault", victim.name, fault=name)
        fault(victim)
        for sync in syncs:
            errors = sync.communicate()[1]
            self.claim(f"a sync that said {errors[-200:]!r}", sync.returncode, among=[0, 7, 9, 11, -9])
        self.stage.observe_mainline(victim)
        victim.run("verify")

    def finish(self, victim: Replica, vans: list[Replica]) -> None:
        for van in vans:
            self.stage.sync(van, self.depot)
        self.lose_power(victim)
        self.claim(f"{victim.name}'s root after the day", self.root(victim), equals=self.root(self.model))
        victim.run("verify")

    def work(self, day: int) -> None:
        numbers = self.random.sample(range(KEYS), CREWS * EDITS)
        for turn, crew in enumerate(self.crews):
            edits = {f"lot/{it:06}": f"{day}/{it}" if (it + day) % 9 else None for it in numbers[turn::CREWS]}
            for replica in (crew, self.model):
                replica.must("import", "-", data=as_lines(edits, VALUE_SIZE))
        fault = [self.lose_power, self.fill_disk, self.lose_power, self.collect][day % 4]
        self.sync_through(fault, self.depot, self.crews)
        self.finish(self.depot, self.crews)
        self.sync_through(fault, self.van, [self.van])
        # The crews must see each other's days, or their next would conflict.
        self.finish(self.van, [*self.crews, self.van])


def run(stage: Stage) -> None:
    with cached_disk(stage, "depot-disk") as depot_disk, cached_disk(stage, "van-disk") as van_disk:
        if depot_disk and van_disk:
            fleet, day = ColdFleet(stage, depot_disk, van_disk), 0
            deadline = time.monotonic() + stage.options.seconds
            while day < LEAST_DAYS or time.monotonic() < deadline:
                fleet.work(day)
                day += 1


if __name__ == "__main__":
    sys.exit(play_alone("cold_disks", run, __doc__))
