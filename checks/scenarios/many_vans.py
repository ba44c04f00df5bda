"""Many small vans have their nights at one depot, through kills, while all collect with no retention."""

import time
from functools import partial

from checks.harness import faults
from checks.harness.clients import CommandLine
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each

NIGHTS = 2
BASE_KEYS = 2000
KEYS_IN_A_DAY = 40
RATE = 250_000
DEPOT_KILLS_IN_A_NIGHT = 2


def _work(stage: Stage, night: int, van: Replica) -> None:
    day = stage.load(van, f"once/{van.writer}/{night}/", KEYS_IN_A_DAY)
    clash = CommandLine(van).save({f"clash/{night}": f"{van.name}/{night}"})
    stage.record.claim(f"{van.name} saves its day", [day.outcome, clash.outcome], equals=["ok", "ok"])


def _deliver(depot: Replica, serving: list[Replica], van: Replica) -> bool:
    """Gets its work into mainline, and the newest mainline, by its server or by `sync`."""
    if van in serving:
        return eventually(lambda: CommandLine(van).wait("current", 60, depot).ok)
    return eventually(lambda: van.execute(["sync", van.peers[0]])[0] == "ok")


def _night(stage: Stage, depot: Replica, vans: list[Replica], night: int) -> None:
    for_each(partial(_work, stage, night), vans)
    chance, serving = stage.random(f"night {night}"), vans[::2]
    for_each(Replica.serve, serving)
    stage.repeat(depot, lambda: depot.run("gc"), 0.2)
    stage.repeat(depot, lambda: chance.choice(vans).run("gc"), 0.1)
    stage.repeat(depot, lambda: faults.kill(chance.choice(vans), chance), 0.2)
    ended: list[bool] = []
    crews = [
        stage.start(partial(lambda van: ended.append(_deliver(depot, serving, van)), van)) for van in vans
    ]
    for _ in range(DEPOT_KILLS_IN_A_NIGHT):
        time.sleep(chance.uniform(0.2, 2))
        stage.record.note("fault", depot.name, fault="kill")
        depot.stop()
        depot.serve()
    for crew in crews:
        crew.join()
    stage.rest()
    stage.record.claim(f"vans whose night {night} ends", sum(ended), equals=len(vans))
    current = for_each(partial(_deliver, depot, serving), vans)
    stage.record.claim("vans that then take the last mainline", sum(current), equals=len(vans))
    for_each(Replica.stop, serving)


def run(stage: Stage) -> None:
    depot = stage.found()
    stage.load(depot, "once/base/", BASE_KEYS)
    stage.keep_least(depot)
    depot.serve()
    vans = for_each(lambda number: stage.join(depot, f"van-{number}"), range(stage.options.vans))
    for_each(stage.keep_least, vans)
    for van in vans:
        van.peers = [stage.link(van, depot, RATE, 0.01).address]
    for night in range(NIGHTS):
        _night(stage, depot, vans, night)
    keys = BASE_KEYS + NIGHTS * (len(vans) * KEYS_IN_A_DAY + 1)
    stage.record.claim("keys in mainline", depot.must("count")[0]["count"], equals=keys)
    sides = [len(conflict["sides"]) for conflict in depot.must("conflicts")]
    stage.record.claim("each van has a side in each night's clash", sides, equals=[len(vans)] * NIGHTS)
    stage.conclude([depot, *vans])
