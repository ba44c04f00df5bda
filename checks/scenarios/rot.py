"""Bytes flipped in a replica's files give errors and never wrong answers, and a peer mends them."""

import random
import time
from pathlib import Path

from checks.harness.clients import CommandLine
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each

KEYS = 8000
LEAST_ROUNDS = 24


def _flip(replica: Replica, path: Path, chance: random.Random, count: int, share: float = 1.0) -> None:
    """Flips bits in the first `share` of what was written to a file; a log ends in zeros."""
    data = bytearray(path.read_bytes())
    written = int(len(data.rstrip(b"\0")) * share) or len(data)
    offsets = chance.sample(range(written), min(count, written))
    for offset in offsets:
        data[offset] ^= 1 << chance.randrange(8)
    with path.open("r+b") as file:
        file.write(data)
    replica.record.note(
        "fault", replica.name, fault="flip", file=str(path.relative_to(replica.directory)), at=offsets
    )


def _files(replica: Replica, pattern: str) -> list[Path]:
    return sorted(path for path in replica.directory.glob(pattern) if path.is_file() and path.stat().st_size)


def _largest_bulk_segment(replica: Replica) -> Path:
    bulk = [path for path in _files(replica, "segments/*") if int(path.name) % 2]
    return max(bulk, key=lambda path: path.stat().st_size)


def _rot_anywhere(stage: Stage, van: Replica) -> None:
    """Each round damages a fresh copy. The copy is exact, so the rules expect every save of it."""
    chance = stage.random(van.name)
    stage.record.note("excuse", van.name, errors=["damaged"])
    root = van.must("root")[0]["root"]
    copy = van.copy()
    deadline = time.monotonic() + stage.options.seconds / 4
    rounds = 0
    while rounds < LEAST_ROUNDS or time.monotonic() < deadline:
        rounds += 1
        path = chance.choice(_files(van, chance.choice(["segments/*"] * 4 + ["**/*", "[hc]*"])))
        _flip(van, path, chance, chance.choice([1, 1, 5, 50]))
        client = CommandLine(van)
        client.scan(f"once/{van.name}.")
        client.get(f"once/base/{chance.randrange(KEYS):06}")
        van.run("count", "--prefix", "once/base/", whole=KEYS)
        whole = client.scan("", listed=False)
        head = van.run("root")
        if head.ok:
            stage.record.claim("damage does not move the head", head.got["root"], equals=root)
        if whole.ok:
            stage.record.note("fresh", van.name, root=root, digest=whole.got["digest"])
        else:
            stage.record.claim("`verify` sees what a read sees", van.run("verify").outcome, equals="damaged")
        van.restore(copy)
    stage.record.note("excuse", van.name, errors=[])


def _mend(stage: Stage, depot: Replica, van: Replica) -> None:
    """Damages nodes, which any peer has, and has them mended in the way that the van is named for."""
    stage.record.note("excuse", van.name, errors=["damaged"])
    segment = _largest_bulk_segment(van)
    if van.name == "van-lost-segment":
        segment.unlink()
    else:
        _flip(van, segment, stage.random(van.name), 20, 0.9)
    stage.record.claim(f"`verify` finds {van.name}'s damage", van.run("verify").outcome, equals="damaged")
    if van.name == "van-serve":
        van.peers = [stage.link(van, depot).address]
        van.serve()
        for client in stage.clients(van):
            client.scan("once/base/")
        stage.record.claim("`serve` mends damage", eventually(lambda: van.run("verify").ok), equals=True)
        van.stop()
    else:
        repair = van.run("verify", "--repair-from", f"127.0.0.1:{depot.port}")
        stage.record.claim(
            f"`verify --repair-from` mends {van.name}: {repair.got}", repair.outcome, equals="ok"
        )
    stage.record.note("excuse", van.name, errors=[])


def _clone_from_damage(stage: Stage, depot: Replica) -> Replica:
    """A damaged depot gives a joiner the right data or none, and all of it once it is mended."""
    source, van = stage.join(depot, "depot-2"), stage.replica("van-joiner")
    invitation = stage.invite(source, van)
    stage.record.note("excuse", source.name, errors=["damaged"])
    stage.record.note("excuse", van.name, errors=["damaged", "not_found"])
    _flip(source, _largest_bulk_segment(source), stage.random("source"), 20, 0.9)
    source.serve()
    clone = ("clone", f"127.0.0.1:{source.port}", "--invite", "-")
    done = van.run(*clone, data=invitation).ok
    CommandLine(van).scan("once/base/")
    van.run("count", "--prefix", "once/base/", whole=KEYS)
    source.run("verify", "--repair-from", f"127.0.0.1:{depot.port}")
    stage.record.claim(
        "the clone finishes after the repair", done or van.run(*clone, data=invitation).ok, equals=True
    )
    stage.record.note("excuse", van.name, errors=[])
    return van


def run(stage: Stage) -> None:
    depot = stage.found()
    stage.load(depot, "once/base/", KEYS, 400)
    stage.load(depot, "once/large/", 3, 100_000)
    depot.must("integrate")
    depot.serve()
    rotting = [stage.join(depot, f"van-{number}") for number in (1, 2)]
    mended = [stage.join(depot, name) for name in ("van-serve", "van-repair", "van-lost-segment")]
    for van in rotting:
        for batch in range(12):
            stage.load(van, f"once/{van.writer}/{batch}/", 10)
            if batch == 4:
                stage.sync(van, depot)
            if batch == 8:
                van.run("gc")
    for_each(
        lambda van: _rot_anywhere(stage, van) if van in rotting else _mend(stage, depot, van),
        rotting + mended,
    )
    vans = [*rotting, *mended, _clone_from_damage(stage, depot)]
    for van in rotting + vans:
        stage.sync(van, depot)
    stage.conclude([depot, *vans])
