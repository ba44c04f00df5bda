"""Fifty transfers at once on shaped links, with collection and writers at both ends, and kills and pauses."""

import threading
import time

from checks.harness import faults
from checks.harness.clients import CommandLine, Http
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.workload import Worker

TRANSFERS = 50
BASE_KEYS = 1500
NEW_KEYS = 1500
MOST_REFUSALS = 3
RATE = 125_000
TRICKLE = 3000
"""The links' rate until all the transfers have begun, so that none ends before the last starts."""


class Transfer:
    """A van that syncs, or clones if it has an invitation, until that succeeds."""

    def __init__(self, stage: Stage, depot: Replica, number: int) -> None:
        name, clones = f"van-{number}", number % 3 == 0
        self.stage = stage
        self.depot = depot
        self.van = stage.replica(name) if clones else stage.join(depot, name)
        self.invitation = stage.invite(depot, self.van) if clones else None
        self.link = stage.link(self.van, depot, TRICKLE, stage.random(name).uniform(0.025, 0.15))
        self.finished = False
        self.attempts = 0
        self.refusals = 0
        self.worker = Worker(stage, CommandLine(self.van))
        if clones:
            stage.record.note("excuse", name, errors=["not_found"])
        else:
            stage.keep_least(self.van)
            stage.load(self.van, f"once/{self.van.writer}/day/", 100)

    def finish(self) -> None:
        deadline = time.monotonic() + PATIENCE
        while not self.finished and time.monotonic() < deadline:
            self.attempts += 1
            if self.invitation:
                attempt = self.van.run("clone", self.link.address, "--invite", "-", data=self.invitation)
            else:
                attempt = self.stage.sync(self.van, self.depot, self.link)
            self.finished = attempt.ok
            self.refusals += "the peer refused" in attempt.got.get("message", "")
            time.sleep(0.2)
        self.stage.record.note("excuse", self.van.name, errors=[])

    def busy(self) -> None:
        if not self.finished:
            self.van.run("gc")
            self.van.run("count", "--prefix", "once/base/", whole=BASE_KEYS)
            if not self.invitation:
                self.worker.add()
            self.van.run("verify")


def run(stage: Stage) -> None:
    depot = stage.found()
    stage.keep_least(depot)
    stage.load(depot, "once/base/", BASE_KEYS)
    depot.must("integrate")
    depot.serve()
    transfers = for_each(lambda number: Transfer(stage, depot, number), range(TRANSFERS))
    stage.load(depot, "once/new/", NEW_KEYS)
    depot.must("integrate")
    stage.repeat(depot, lambda: depot.run("gc"), 0.05)
    stage.repeat(depot, Worker(stage, Http(depot)).group, 0.3)
    stage.repeat(depot, lambda: (depot.run("integrate"), depot.run("verify")), 1)
    threads: list[threading.Thread] = []
    for transfer in transfers:
        stage.repeat(transfer.van, transfer.busy, 0.7)
        threads.append(stage.start(transfer.finish))
    together = eventually(lambda: all(transfer.link.open for transfer in transfers))
    stage.record.claim(f"{TRANSFERS} transfers are in flight at once", together, equals=True)
    for transfer in transfers:
        transfer.link.rate = RATE

    chance = stage.random("faults")
    deadline = time.monotonic() + stage.options.seconds
    while time.monotonic() < deadline and (running := [each.van for each in transfers if not each.finished]):
        time.sleep(0.05)
        victim = depot if chance.random() < 0.1 else chance.choice(running)
        if chance.random() < 0.75:
            faults.kill(victim, chance)
        else:
            faults.pause(victim, chance, chance.uniform(0.05, 0.5))
    for thread in threads:
        thread.join()
    stage.rest()
    stage.record.claim(
        "every transfer finishes", [each.van.name for each in transfers if not each.finished], equals=[]
    )
    stage.record.note(
        "figure", text=f"{TRANSFERS} transfers took {sum(each.attempts for each in transfers)} attempts"
    )
    refusals = max(transfer.refusals for transfer in transfers)
    stage.record.claim("times that one transfer lost its data to collection", refusals, at_most=MOST_REFUSALS)
    vans = [transfer.van for transfer in transfers]
    for _ in ("upload", "download"):
        depot.run("integrate")
        for_each(lambda van: stage.sync(van, depot), vans)
    stage.conclude([depot, *vans])
