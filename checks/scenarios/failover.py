"""Servers with no operator get round a frozen or slow depot, and bring lost commits back to a depot."""

import time

from checks.harness import faults
from checks.harness.clients import CommandLine
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each

LONG_RUN_SECONDS = 60


def _spreads(stage: Stage, what: str, writers: list[Replica], readers: list[Replica]) -> None:
    began = time.monotonic()
    keys = []
    for writer in writers:
        stamp = f"{writer.writer}/{stage.record.now():.3f}"
        keys.append(f"once/{stamp}")
        CommandLine(writer).save({keys[-1]: stamp})
        writer.run("commit")
    arrived = eventually(
        lambda: all(CommandLine(each).get(key, "main").ok for each in readers for key in keys)
    )
    stage.record.claim(f"work reaches every mainline {what}", arrived, equals=True)
    stage.record.note("figure", text=f"{time.monotonic() - began:.1f} s {what}")


def _a_commit_comes_back_through_a_relay(stage: Stage, depots: list[Replica], vans: list[Replica]) -> None:
    """Every depot loses a commit that only the far van made. That van may wait a minute to report it."""
    copies = [depot.copy() for depot in depots]
    for_each(Replica.serve, depots)
    _spreads(stage, "before the depots are restored", vans[-1:], depots + vans)
    for depot, copy in zip(depots, copies, strict=True):
        depot.restore(copy)
    for_each(Replica.serve, depots)


def run(stage: Stage) -> None:
    leader = stage.found()
    stage.load(leader, "once/base/", 500)
    leader.serve()
    names = ["depot-2", "depot-3", "van-1", "van-2", "van-far"]
    second, third, *vans = for_each(lambda name: stage.join(leader, name), names)
    depots = [leader, second, third]
    for number, depot in enumerate(depots):
        depot.peers = [stage.link(depot, earlier).address for earlier in depots[:number]]
    for van, other in zip(vans, (second, third), strict=False):
        van.peers = [",".join(stage.link(van, depot).address for depot in (leader, other))]
    vans[-1].peers = [stage.link(vans[-1], vans[0]).address]
    for_each(Replica.serve, depots + vans)
    _spreads(stage, "with no fault", vans, depots + vans)

    stage.record.note("fault", leader.name, fault="frozen leader")
    with faults.frozen(leader.processes()):
        _spreads(stage, "while the leader is frozen", vans, depots[1:] + vans)
    _spreads(stage, "once it has thawed", [leader], depots + vans)

    if stage.options.seconds >= LONG_RUN_SECONDS:
        for depot in depots:
            stage.record.note("fault", depot.name, fault="slow depot")
            with faults.slowed(depot.processes()):
                stage.load(vans[0], f"once/{vans[0].writer}/{depot.name}/", 20_000, 20)
                _spreads(stage, f"while {depot.name} is slow", vans, vans)
        _a_commit_comes_back_through_a_relay(stage, depots, vans)
    settled = eventually(lambda: stage.agreed(depots + vans))
    stage.record.claim("the servers alone bring all to one mainline", settled, equals=True)
    stage.conclude(depots + vans)
