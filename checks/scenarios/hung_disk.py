"""The leader's disk hangs under load, and then a relay's. Their processes still answer the network."""

import http.client
import time
from contextlib import closing

from checks.harness.clients import CommandLine
from checks.harness.disks import cached_disk, hung
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.workload import start_load


def _is_stalled(replica: Replica) -> bool:
    with closing(http.client.HTTPConnection("127.0.0.1", replica.http_port, timeout=PATIENCE)) as connection:
        connection.request("GET", "/health")
        answer = connection.getresponse()
        return answer.status == 503 and b"stalled" in answer.read()


def _night(stage: Stage, what: str, vans: list[Replica], depot: Replica) -> None:
    def deliver(van: Replica) -> None:
        stamp = f"{van.writer}/{stage.record.now():.3f}"
        CommandLine(van).save({f"once/{stamp}": stamp})
        wait = CommandLine(van).wait("current", PATIENCE - 10, depot)
        stage.record.claim(f"{van.name} becomes current {what}", wait.outcome, equals="ok")
        has_arrived = eventually(lambda: CommandLine(depot).get(f"once/{stamp}").ok)
        stage.record.claim(f"{depot.name} has the work of {van.name} {what}", has_arrived, equals=True)

    began = time.monotonic()
    for_each(deliver, vans)
    stage.record.note("figure", text=f"{time.monotonic() - began:.1f} s {what}")


def _hang(stage: Stage, victim: Replica, vans: list[Replica], depot: Replica) -> None:
    stage.record.note("fault", victim.name, fault="hung disk")
    with hung(victim.directory.parent):
        _night(stage, f"while the disk of {victim.name} hangs", vans, depot)
        if victim.is_depot:
            stage.record.claim(f"{victim.name} says so", eventually(lambda: _is_stalled(victim)), equals=True)
    stage.record.claim(f"{victim.name} recovers", eventually(lambda: not _is_stalled(victim)), equals=True)


def run(stage: Stage) -> None:
    with cached_disk(stage, "depot-disk") as depot_disk, cached_disk(stage, "van-disk") as van_disk:
        if not (depot_disk and van_disk):
            return
        leader = stage.found(parent=depot_disk)
        stage.load(leader, "once/base/", 500)
        leader.serve()
        second, near, far = (stage.join(leader, name) for name in ("depot-2", "van-near", "van-far"))
        relay = stage.join(leader, "van-relay", van_disk)
        fleet = [leader, second, relay, near, far]
        second.peers = [stage.link(second, leader).address]
        for van in (relay, near):
            van.peers = [",".join(stage.link(van, depot).address for depot in (leader, second))]
        far.peers = [stage.link(far, van).address for van in (relay, near)]
        for_each(Replica.serve, fleet)
        for replica in (leader, relay):
            start_load(stage, replica.name)
        _night(stage, "with no fault", [near, far], second)

        for victim in (leader, relay):
            _hang(stage, victim, [near, far], second)
        stage.rest()
        settled = eventually(lambda: stage.agreed(fleet))
        stage.record.claim("the servers alone bring all to one mainline", settled, equals=True)
        stage.conclude(fleet)
