"""A van is destroyed, and its depot loses power, the moment that the van says that its work is delivered."""

import itertools
import time
from collections.abc import Callable
from functools import partial

from checks.harness import faults
from checks.harness.clients import Client, CommandLine
from checks.harness.disks import cached_disk, cut_power
from checks.harness.network import Link
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import Stage, eventually

THIN = 250_000
BRIEFLY = 1.0
"""Seconds for which something that must not happen is given the chance."""

Wait = Callable[[float], bool]


def _ways_to_ask(stage: Stage, van: Replica, depot: Replica) -> list[Wait]:
    """`wait` through each face, and a driver who reads `status`."""

    def by_status(timeout: float) -> bool:
        van.run("commit")
        deadline = time.monotonic() + timeout
        with stage.record.timing(van.event("wait", until="delivered", by="status")) as event:
            event.outcome = "waiting"
            while not event.ok and time.monotonic() < deadline:
                event.got = {"work": van.must("status")[0]["work"]}
                event.outcome = "ok" if event.got["work"] in ("at_depot", "in_mainline") else "waiting"
        return event.ok

    waits = [partial(_reaches, client, "delivered", depot) for client in stage.clients(van)]
    return [*waits, by_status]


def _reaches(client: Client, until: str, depot: Replica, timeout: float) -> bool:
    return client.wait(until, timeout, depot).ok


def _work(stage: Stage, van: Replica) -> None:
    """A commit, and then saves that nobody commits."""
    stage.load(van, f"once/{van.writer}/committed/", 500)
    van.run("commit")
    stage.load(van, f"once/{van.writer}/saved/", 500)


def _stays_paused(stage: Stage, van: Replica, link: Link, ask: Wait) -> None:
    """Restarts a paused van on a good link."""
    van.must("pause")
    van.stop()
    eventually(lambda: not link.open)
    link.cut, before = False, link.bytes
    van.serve()
    stage.record.claim("a paused van delivers nothing", ask(BRIEFLY), equals=False)
    stage.record.claim("a paused van may not sync", van.execute(["sync", link.address])[0], equals="refused")
    stage.record.claim("a paused van sends no byte", link.bytes - before, equals=0)
    van.must("resume")


def _deliver_and_destroy(stage: Stage, depot: Replica, number: int, has_own_disk: bool) -> None:
    chance = stage.random(f"round {number}")
    vans = [stage.join(depot, f"van-{number}")]
    van, ways = vans[0], _ways_to_ask(stage, vans[0], depot)
    ask, is_relayed = ways[number % len(ways)], number // len(ways) % 2 == 1
    if is_relayed:
        vans.append(stage.join(depot, f"van-{number}-relay"))
        van.peers = [stage.link(van, vans[-1]).address]
    link = stage.link(vans[-1], depot, THIN, 0.02)
    link.cut, vans[-1].peers = True, [link.address]
    _work(stage, van)
    for each in reversed(vans):
        each.serve()
    if is_relayed:
        van.run("commit")
        carried = eventually(lambda: van.must("status")[0]["work"] == "with_van")
        stage.record.claim("`status` says that a neighbour has the work", carried, equals=True)
    stage.record.claim("nothing is delivered with no depot in reach", ask(BRIEFLY), equals=False)
    if not is_relayed:
        _stays_paused(stage, van, link, ask)
    link.cut = False
    if number % 3 == 2:
        time.sleep(chance.uniform(0, 0.5))
        faults.kill(depot, chance)
    stage.record.claim("the work is delivered once a depot is in reach", ask(PATIENCE / 2), equals=True)
    depot.stop()
    for each in vans:
        with each.without_clients():
            each.restore(None)
    if has_own_disk:
        cut_power(depot.directory.parent)
        stage.record.note("fault", depot.name, fault="power cut")
    depot.serve()


def _become_current(stage: Stage, depot: Replica) -> Replica:
    """The depot's news comes slowly, and what the van last heard is out of date."""
    van = stage.join(depot, "van-reader")
    link = stage.link(van, depot, THIN, 0.1)
    van.peers = [link.address]
    van.serve()
    for client in stage.clients(van):
        link.silent = True
        prefix = f"once/{depot.writer}/{client.face}/"
        stage.load(depot, prefix, 500)
        depot.run("integrate")
        CommandLine(depot).scan(prefix)
        reached = _reaches(client, "current", depot, BRIEFLY)
        stage.record.claim("a van that hears nothing is not current", reached, equals=False)
        link.silent = False
        reached = _reaches(client, "current", depot, PATIENCE / 2)
        client.scan(prefix)
        stage.record.claim("a van with a link becomes current", reached, equals=True)
    return van


def _fail_over_to_a_shorter_mainline(stage: Stage, depot: Replica) -> None:
    """The van has more commits than its second depot, but not the same ones."""
    other, van = stage.join(depot, "depot-2"), stage.join(depot, "van-split")
    other.serve()
    first, second = stage.link(van, depot), stage.link(van, other, THIN, 0.1)
    second.cut, van.peers = True, [f"{first.address},{second.address}"]
    van.serve()
    client, prefix = CommandLine(van), f"once/{other.writer}/"
    for number in range(3):
        stage.load(depot, f"once/{depot.writer}/ahead-{number}/", 1)
        depot.run("integrate")
    _reaches(client, "current", depot, PATIENCE / 2)
    stage.load(other, prefix, 500)
    other.run("integrate")
    CommandLine(other).scan(prefix)
    first.cut, second.cut = True, False
    eventually(lambda: van.must("status")[0]["peers"] == [other.name])
    # While the depots are apart, there may be no mainline with both sets of commits, so this may fail.
    _reaches(client, "current", other, 5 * BRIEFLY)
    client.scan(prefix)
    stage.sync(other, depot)
    reached = _reaches(client, "current", other, PATIENCE / 2)
    client.scan(prefix)
    stage.record.claim("a van becomes current once its depots have met", reached, equals=True)
    van.stop()
    stage.sync(other, depot)
    other.stop()


def _build_on_another_crews_work(stage: Stage, depot: Replica) -> None:
    """The van's own commit is small. It cannot merge without the larger one that the van carries."""
    van, other = stage.join(depot, "van-merger"), stage.join(depot, "van-merged")
    _work(stage, other)
    van.serve()
    stage.sync(other, van)
    van.stop()
    other.restore(None)
    van.must("merge", f"crew/{other.name}")
    stage.load(van, f"once/{van.writer}/", 1)
    van.peers = [stage.link(van, depot, THIN / 4, 0.05).address]
    van.serve()
    reached = _reaches(CommandLine(van), "delivered", depot, PATIENCE / 2)
    van.restore(None)
    stage.record.claim("work that is built on another crew's is delivered", reached, equals=True)


def run(stage: Stage) -> None:
    with cached_disk(stage, "depot-disk") as disk:
        depot = stage.found(parent=disk)
        stage.load(depot, "once/base/", 500)
        depot.serve()
        deadline = time.monotonic() + stage.options.seconds
        for number in itertools.count():
            if number >= 2 * (len(stage.options.faces) + 1) and time.monotonic() > deadline:
                break
            _deliver_and_destroy(stage, depot, number, disk is not None)
        _build_on_another_crews_work(stage, depot)
        _fail_over_to_a_shorter_mainline(stage, depot)
        reader = _become_current(stage, depot)
        stage.sync(reader, depot)
        stage.conclude([depot, reader])
        depot.stop()
