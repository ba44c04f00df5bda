"""Crews attach files and read each other's, through kills, power cuts, full disks and a lost depot."""

import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from checks.harness.disks import cached_disk, cut_power, filled
from checks.harness.faults import kill
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each

LEAST_FAULTS = 12
SIZES = (0, 900, 32_000, 70_000, 400_000, 1_500_000)
EXCUSED = ("ok", "peer", "not_found", "not_held", "unknown", "disk")


class Yard:
    def __init__(self, stage: Stage, disks: list[Path]) -> None:
        self.stage, self.claim = stage, stage.record.claim
        first = stage.found(parent=disks[0])
        first.must("policy", "--hold-member", "van-held")
        first.serve()
        self.depots = [first, stage.join(first, "depot-2"), stage.join(first, "depot-3")]
        self.van, self.held = stage.join(first, "van-1", disks[1]), stage.join(first, "van-held")
        self.tablet = stage.replica("tablet")
        self.tablet.is_whole = False
        only = ("--only", "tablet/", "--only", "van-1/")
        invitation = stage.invite(first, self.tablet)
        self.tablet.must("clone", f"127.0.0.1:{first.port}", "--invite", "-", *only, data=invitation)
        self.crews = [self.van, self.held, self.tablet]
        self.everyone = self.depots + self.crews
        for number, depot in enumerate(self.depots):
            depot.peers = [stage.link(depot, other).address for other in self.depots[:number]]
        for number, crew in enumerate(self.crews):
            crew.must("settings", "--attachment-cache", "0")
            order = self.depots[number:] + self.depots[:number]
            crew.peers = [",".join(stage.link(crew, depot, 4e6, 0.01).address for depot in order)]
        for_each(Replica.serve, self.everyone)
        self.on_own_disks = [first, self.van]
        self.confirmed: list[str] = []
        self.tries = dict.fromkeys(self.crews, 0)
        self.reads = 0

    def contents(self, key: str) -> bytes:
        chance = self.stage.random(key)
        return chance.randbytes(chance.choice(SIZES))

    def attach(self, crew: Replica) -> None:
        self.tries[crew] += 1
        key = f"{crew.name}/{self.tries[crew]}"
        outcome, lines = crew.execute(["attach", key, "-"], self.contents(key))
        if outcome == "ok":
            self.confirmed.append(key)
        elif outcome not in ("unknown", "disk"):
            self.claim("an attach fails only for a fault", lines, equals=None)

    def read(self, replica: Replica, key: str) -> str:
        copy = self.stage.directory / f"{replica.name}.read"
        outcome, lines = replica.execute(["attachment", key, "-o", str(copy)])
        if outcome == "ok":
            self.reads += 1
            self.claim("no wrong byte is served", copy.read_bytes() == self.contents(key), equals=True)
        elif outcome not in EXCUSED:
            self.claim("a read fails only for a fault", lines, equals=None)
        return outcome

    def keep_reading(self, replica: Replica) -> None:
        chance = self.stage.random(f"{replica.name} reads")
        self.stage.repeat(
            replica, lambda: self.confirmed and self.read(replica, chance.choice(self.confirmed)), 0.1
        )

    def suffer(self) -> None:
        chance = self.stage.random("faults")

        def lose_power(replica: Replica) -> None:
            replica.stop()
            with replica.without_clients():
                cut_power(replica.directory.parent)
                replica.serve()

        def fill(replica: Replica) -> None:
            with filled(replica.directory.parent):
                time.sleep(0.7)

        def cut_links(replica: Replica) -> None:
            for link in self.stage.network.links:
                link.cut = replica.name in link.ends
            time.sleep(0.3)
            self.stage.network.heal()

        faults: list[tuple[str, Callable[[Replica], object], list[Replica]]] = [
            ("power cut", lose_power, self.on_own_disks),
            ("full disk", fill, self.on_own_disks),
            ("cut", cut_links, self.everyone),
            ("collection", lambda it: it.execute(["gc"]), self.everyone),
            ("kill", lambda it: kill(it, chance), self.everyone),
            ("kill", lambda it: kill(it, chance), self.everyone),
        ]
        deadline, count = time.monotonic() + self.stage.options.seconds, 0
        while count < LEAST_FAULTS or time.monotonic() < deadline:
            name, fault, victims = faults[count % len(faults)]
            count += 1
            time.sleep(chance.uniform(0.05, 0.6))
            victim = (
                victims[count // len(faults) % 2] if victims is self.on_own_disks else chance.choice(victims)
            )
            if name != "kill":
                self.stage.record.note("fault", victim.name, fault=name)
            fault(victim)

    def files(self, replica: Replica) -> set[str]:
        return {path.name for path in replica.directory.glob("attachments/??/*")}

    def have_two_copies(self, ids: set[str]) -> bool:
        held = [self.files(depot) for depot in self.depots]
        return all(sum(each in files for files in held) >= 2 for each in ids)


def play(stage: Stage, yard: Yard) -> None:
    claim = stage.record.claim
    for crew in yard.crews:
        stage.repeat(crew, partial(yard.attach, crew), 0.15)
    for replica in (yard.depots[0], yard.depots[2], yard.van, yard.tablet):
        yard.keep_reading(replica)
    yard.suffer()
    stage.rest()
    for_each(Replica.serve, yard.everyone)
    claim("attachments are read during the faults", yard.reads, at_least=3)

    yard.tablet.stop()
    yard.attach(yard.tablet)
    yard.tablet.must("scope", "drop", "tablet/")
    yard.tablet.serve()
    ids = {key: yard.stage.replicas[key.split("/")[0]].execute(["get", key]) for key in yard.confirmed}
    for crew in yard.crews:
        claim("every crew's attachments are delivered", crew.execute(["wait", "--delivered"])[0], equals="ok")
    delivered = set().union(*map(yard.files, yard.depots))
    known = {lines[0]["value"].split(":")[1] for outcome, lines in ids.values() if outcome == "ok"}
    claim("a wait ends only once a depot has the bytes, held or not", sorted(known - delivered), equals=[])

    lost, last = yard.depots.pop(1), yard.depots[0]
    lost.stop()
    shutil.rmtree(lost.directory)
    stage.record.note("fault", lost.name, fault="lost for good")
    last.must("revoke", lost.name)
    last.must("policy", "--off")

    def references() -> dict[str, str]:
        for commit in last.must("held"):
            last.execute(["accept", commit["commit"]])
        return {row["key"]: row["value"].split(":")[1] for row in last.must("scan", "main")}

    claim(
        "every confirmed key reaches mainline",
        eventually(lambda: references().keys() >= set(yard.confirmed)),
        equals=True,
    )

    def is_all_merged() -> bool:
        """An attach that was killed may have saved its key, and that commit may be the last to arrive."""
        references()
        return all(crew.execute(["wait", "--current", "--timeout=5"])[0] == "ok" for crew in yard.crews)

    is_level = eventually(lambda: is_all_merged() and stage.agreed([*yard.depots, yard.van, yard.held]))
    claim("the servers bring all to one mainline", is_level, equals=True)
    merged = references()
    claim(
        "a lost depot's copies are made again",
        eventually(lambda: yard.have_two_copies(set(merged.values()))),
        equals=True,
    )

    def has_let_go(crew: Replica) -> bool:
        """The cache keeps its newest file. An attach that failed may leave one that no key names."""
        files, named = yard.files(crew), set(merged.values())
        failed = yard.tries[crew] - sum(key.startswith(f"{crew.name}/") for key in merged)
        return len(files & named) <= 1 and len(files - named) <= failed

    have_let_go = eventually(lambda: all(map(has_let_go, yard.crews)))
    claim("a van lets go of what two depots have", have_let_go, equals=True)
    claim("the van has mainline", yard.van.execute(["wait", "--current"])[0], equals="ok")
    claim("no attachment is lost", [key for key in merged if yard.read(yard.van, key) != "ok"], equals=[])

    large = [key for key in merged if len(yard.contents(key)) > 100_000]
    rotten = next(last.directory.glob(f"attachments/??/{merged[large[0]]}"))
    with rotten.open("r+b") as file:
        file.seek(50_000)
        file.write(b"rot")
    claim("a damaged copy is got round", yard.read(yard.van, large[0]), equals="ok")
    claim("and mended", eventually(lambda: last.execute(["verify"])[0] == "ok"), equals=True)

    left = yard.depots + yard.crews
    before = last.must("status")[0]["mainline"]["id"], last.must("root", "main")[0]["root"]
    yard.van.stop()
    last.must("attachment", large[0], "--purge")
    yard.van.serve()
    sample = yard.contents(large[0])[:64]

    def is_gone() -> bool:
        left_over = (path for it in left for path in it.directory.glob(f"attachments/*/{merged[large[0]]}"))
        return not any(left_over)

    claim("a purge reaches every replica", eventually(is_gone), equals=True)
    after = last.must("status")[0]["mainline"]["id"], last.must("root", "main")[0]["root"]
    claim("a purge changes no root or id", after, equals=before)
    for_each(Replica.stop, left)
    paths = [path for it in left for path in it.directory.rglob("*") if path.is_file()]
    claim("no file holds purged bytes", [str(it) for it in paths if sample in it.read_bytes()], equals=[])
    claim("every replica is sound", [it.name for it in left if it.execute(["verify"])[0] != "ok"], equals=[])
    stage.record.note("figure", text=f"{len(merged)} attachments, {yard.reads} reads")


def run(stage: Stage) -> None:
    with cached_disk(stage, "depot-disk") as depot_disk, cached_disk(stage, "van-disk") as van_disk:
        if depot_disk and van_disk:
            play(stage, Yard(stage, [depot_disk, van_disk]))
