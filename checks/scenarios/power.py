"""A depot and a van lose power under load, so that writes which were not synced are really gone."""

import time

from checks.harness.disks import cached_disk, cut_power
from checks.harness.replica import Replica
from checks.harness.stage import Stage, for_each
from checks.harness.workload import start_load

LEAST_CUTS = 5


def cut_again_and_again(stage: Stage, replica: Replica) -> int:
    """Gives the number of cuts that took an unsynced file with them."""
    chance = stage.random(replica.name)
    disk = replica.directory.parent
    deadline = time.monotonic() + stage.options.seconds / 2
    cuts = losses = 0
    while cuts < LEAST_CUTS or time.monotonic() < deadline:
        cuts += 1
        time.sleep(chance.uniform(0.05, 1.2))
        replica.stop()
        with replica.without_clients():
            canary = disk / f"unsynced-{cuts}"
            canary.write_text("not durable")
            cut_power(disk)
            losses += not canary.exists()
            stage.record.note("fault", replica.name, fault="power cut")
            replica.serve()
    return losses


def run(stage: Stage) -> None:
    with cached_disk(stage, "depot-disk") as depot_disk, cached_disk(stage, "van-disk") as van_disk:
        if not (depot_disk and van_disk):
            return
        depot = stage.found(parent=depot_disk)
        stage.load(depot, "once/base/", 8000)
        depot.serve()
        van = stage.join(depot, "van-1", van_disk)
        van.peers = [stage.link(van, depot).address]
        van.serve()
        for replica in (depot, van):
            start_load(stage, replica.name)
        losses = for_each(lambda replica: cut_again_and_again(stage, replica), (depot, van))
        stage.rest()
        stage.record.claim("the cuts do lose unsynced writes", min(losses), at_least=1)
        van.stop()
        depot.run("integrate")
        stage.sync(van, depot)
        stage.conclude([depot, van])
