"""Depots that were apart meet with dozens of large commits each, which they pass on decoded.

A value is noise that depends on its key, and then the name of its save. So a patch is a few bytes,
and the bytes between the depots show whether the old values came too.
"""

import time
from collections.abc import Callable, Sequence
from functools import partial
from random import Random

from checks.harness import faults
from checks.harness.network import Link
from checks.harness.replica import Replica
from checks.harness.sides import ByHttp, as_file
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.values import expand

KEYS = [b"lot/%05d" % number for number in range(12_000)]
NOISE = 300
COMMITS = 6
EDITS = 400
THIN = 100_000

Rows = dict[bytes, bytes | None]
Model = dict[bytes, set[bytes | None]]


def _value(key: bytes, save: str) -> bytes:
    return f"{expand(key.decode(), NOISE)} {save}".encode()


def _save(replica: Replica, rows: Rows) -> None:
    replica.must("import", "-", "--overwrite", "--resolve", "--format=jsonl", data=as_file(rows))


def _work(stage: Stage, night: int, model: Model, van: Replica) -> Rows:
    """Each commit also replaces some values of its own. Gives the crew's last write to each key."""
    chance = stage.random(f"{van.name}/{night}")
    written: Rows = {}
    for commit in range(COMMITS):
        keys, name = chance.sample(KEYS, EDITS), f"{van.name}/{night}/{commit}"
        _save(van, {key: _value(key, f"{name} draft") for key in keys[:20]})
        rows: Rows = {key: _value(key, name) for key in keys}
        # Deleting what the crew has just created would put the absence back, which is no write.
        rows |= {key: None for key in keys[-10:] if None not in model[key]}
        _save(van, rows)
        van.must("commit")
        written |= rows
    return written


def _compare(stage: Stage, replica: Replica, model: Model, when: str) -> None:
    shown = ByHttp(replica).scan(b"", "main").states
    wrong = [key.decode() for key in KEYS if set(shown.get(key, [None])) != model[key]]
    stage.record.claim(f"{replica.name} has just the latest writes {when}", wrong[:10], equals=[])


def _compare_saves(stage: Stage, depots: Sequence[Replica], chance: Random) -> None:
    log = depots[0].must("log", "-n", str(COMMITS * 2))
    for commit in [row["commit"] for row in chance.sample(log, 3)]:
        first, *others = (depot.must("show", commit, "--writes")[1:] for depot in depots)
        stage.record.claim(f"depots list the same writes for {commit}", others == [first] * 2, equals=True)


def _thin(links: Sequence[Link]) -> None:
    for link in links:
        link.rate, link.delay = THIN, 0.03


def _thin_out_midway(links: Sequence[Link]) -> None:
    start = sum(link.bytes for link in links)
    deadline = time.monotonic() + 10
    while sum(link.bytes for link in links) < start + 500_000 and time.monotonic() < deadline:
        time.sleep(0.005)
    _thin(links)


def _cut_often(links: Sequence[Link]) -> None:
    for link in links:
        link.cut_every = 150_000


def _kill_and_collect(chance: Random, depots: Sequence[Replica], _links: Sequence[Link]) -> None:
    for _ in range(6):
        time.sleep(chance.uniform(0, 1))
        faults.kill(chance.choice(depots), chance)
        chance.choice(depots).run("gc")


def run(stage: Stage) -> None:
    chance = stage.random("rush")
    founder = stage.found()
    founder.must("policy", "--off")
    model: Model = {key: {_value(key, "founder")} for key in KEYS}
    _save(founder, {key: _value(key, "founder") for key in KEYS})
    founder.serve()
    depots = [founder, *(stage.join(founder, f"depot-{number}") for number in (2, 3))]
    vans = [stage.join(founder, f"van-{number}") for number in range(1, 7)]
    homes = dict(zip(vans, depots * 2, strict=True))
    links: list[Link] = []
    for number, depot in enumerate(depots):
        own = [stage.link(depot, earlier) for earlier in depots[:number]]
        depot.peers, links = [link.address for link in own], [*links, *own]
        depot.serve()
    stage.keep_least(depots[2])
    nights: dict[str, Callable[[Sequence[Link]], None]] = {
        "fast links": lambda _links: None,
        "kills and collections": partial(_kill_and_collect, chance, depots),
        "links that are cut every 150 KB": _cut_often,
        "links that turn thin": _thin_out_midway,
        "thin links": _thin,
    }
    for night, (name, trouble) in enumerate(nights.items()):
        for link in links:
            link.cut = True
        eventually(lambda: not any(link.open for link in links))
        days = for_each(partial(_work, stage, night, model), vans)
        for key in {key for day in days for key in day}:
            model[key] = {day[key] for day in days if key in day}
        for_each(lambda van: stage.sync(van, homes[van]), vans)
        before = sum(link.bytes for link in links)
        for link in links:
            link.mend()
        stage.record.note("fault", fault=name)
        trouble(links)
        stage.record.claim(f"depots agree over {name}", eventually(lambda: stage.agreed(depots)), equals=True)
        each_edit = (sum(link.bytes for link in links) - before) / (2 * len(vans) * COMMITS * EDITS)
        stage.record.note("figure", text=f"{name}: {each_edit:.0f} bytes an edit between depots")
        for depot in depots:
            _compare(stage, depot, model, f"after {name}")
        _compare_saves(stage, depots, chance)
        for_each(lambda van: stage.sync(van, homes[van]), vans)
    for van in vans:
        van.serve()
        _compare(stage, van, model, "at the end")
    for_each(lambda replica: replica.run("verify"), depots + vans)
