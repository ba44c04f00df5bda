"""Steps that draw on a second version: a van's own upload, a wipe, its revert, and values that are put back.

All collect throughout, and the links are cut again and again. `van-bare` keeps no old version to draw on,
`van-cold` loses power between steps and so loses its cache, and `van-away` misses a wipe and its revert.
"""

import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from checks.harness.clients import CommandLine
from checks.harness.disks import cached_disk, cut_power
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.values import stamp_of

PREFIX = "parcel/"
KEYS = [f"{PREFIX}{n:05}" for n in range(12_000)]
VALUE_SIZE = 120
HALF_NOISE = len(KEYS) // 2 * VALUE_SIZE * 3 // 4
"""The least that the values of half the keys cost to send."""

RATE = 1_000_000
CUTS_IN_AN_UPLOAD = 3

Rows = dict[str, str | None]


class Wipes:
    def __init__(self, stage: Stage, disk: Path | None) -> None:
        self.stage = stage
        self.disk = disk
        self.depot = stage.found()
        self.depot.must("policy", "--off")
        self.expected: Rows = {}
        self.save(self.depot, {key: f"first/{key}" for key in KEYS})
        self.depot.serve()
        self.vans = for_each(
            lambda name: stage.join(self.depot, name, disk if name == "van-cold" else None),
            ["van-busy", "van-other", "van-bare", "van-cold", "van-away"],
        )
        self.busy, self.other, self.bare, self.cold, self.away = self.vans
        stage.keep_least(self.bare)
        self.links = {van: stage.link(van, self.depot, RATE, 0.01) for van in self.vans}
        self.downloaded = dict.fromkeys(self.vans, 0)
        for van, link in self.links.items():
            van.peers = [link.address]
        self.links[self.other].cut_every = self.links[self.cold].cut_every = 400_000
        for_each(Replica.serve, self.vans)
        for replica in (self.depot, *self.vans):
            stage.repeat(replica, partial(replica.run, "gc"), 0.4)

    def save(self, replica: Replica, rows: Rows) -> str:
        """Gives the commit."""
        saved = CommandLine(replica).save(rows, VALUE_SIZE)
        self.stage.record.claim(f"{replica.name} saves", saved.outcome, equals="ok")
        replica.must("commit")
        self.expected |= rows
        return str(replica.must("log", "--author", replica.name, "-n", "1")[0]["commit"])

    def chill(self) -> None:
        self.cold.stop()
        with self.cold.without_clients():
            if self.disk:
                cut_power(self.disk)
                self.stage.record.note("fault", self.cold.name, fault="power cut")
            self.cold.serve()

    def upload_with_cuts(self, rows: Rows) -> None:
        """Each cut comes after another fifth of the rows' noise has crossed the link."""
        link, fifth = self.links[self.busy], HALF_NOISE // 5
        link.cut = True
        self.save(self.busy, rows)
        for _ in range(CUTS_IN_AN_UPLOAD):
            goal, link.cut = link.bytes + fifth, False
            deadline = time.monotonic() + PATIENCE / 2
            while link.bytes < goal and time.monotonic() < deadline:
                time.sleep(0.005)
            link.cut = True
            self.stage.record.claim("the upload goes on", link.bytes, at_least=goal)
            self.stage.record.note("fault", self.busy.name, fault="cut")
            eventually(lambda: not link.open)
        link.cut = False

    def settle(self, after: str, writers: list[Replica], spared: Sequence[Replica] = ()) -> None:
        """Every van that has a link must then hold exactly the expected rows.

        The `spared` already had the values in another version, and must not have downloaded them.
        """
        expected = {key: stamp for key, stamp in self.expected.items() if stamp}

        def reach_mainline(van: Replica) -> None:
            outcome = CommandLine(van).wait("current", PATIENCE / 2, self.depot).outcome
            self.stage.record.claim(f"{van.name} becomes current after {after}", outcome, equals="ok")

        def compare(van: Replica) -> None:
            reach_mainline(van)
            shown = CommandLine(van).scan(PREFIX).got.get("rows", {})
            wrong = [key for key in KEYS if shown.get(key) != expected.get(key)]
            self.stage.record.claim(f"wrong keys on {van.name} after {after}", wrong[:5], equals=[])

        for_each(reach_mainline, writers)
        for_each(compare, [van for van in self.vans if not self.links[van].cut])
        for van in spared:
            cost = self.links[van].downloaded - self.downloaded[van]
            self.stage.record.claim(f"{van.name}'s download for {after}", cost, at_most=HALF_NOISE // 2)
            self.stage.record.note("figure", text=f"{van.name} downloads {cost:,} bytes for {after}")
        self.downloaded = {van: link.downloaded for van, link in self.links.items()}
        self.chill()


def run(stage: Stage) -> None:
    with cached_disk(stage, "van-disk") as disk:
        wipes = Wipes(stage, disk)
        busy, other, first = wipes.busy, wipes.other, dict(wipes.expected)
        lost, kept = KEYS[::2], KEYS[1::2]
        wipes.chill()

        wipes.save(other, {key: f"beside/{key}" for key in kept[::40]})
        wipes.upload_with_cuts({key: f"bulk/{key}" for key in lost})
        wipes.settle("a bulk edit", [busy, other], spared=[busy])
        evening = other.must("root", "main@evening")[0]["root"]
        before = {key: wipes.expected[key] for key in lost}

        wipes.links[wipes.away].cut = True
        wipe = wipes.save(busy, dict.fromkeys(lost))
        wipes.settle("a wipe", [busy])
        wipes.save(other, {key: f"between/{key}" for key in kept[::30]})
        busy.must("revert", wipe)
        wipes.expected |= before
        wipes.settle("its revert", [busy, other], spared=[wipes.cold])
        wipes.links[wipes.away].cut = False
        wipes.settle("the return of a van", [], spared=[wipes.away])

        wipes.save(wipes.depot, dict.fromkeys(kept))
        wipes.settle("a depot's wipe", [])
        wipes.save(other, {key: first[key] for key in kept})
        wipes.settle("an import of the old values", [other], spared=[wipes.cold])
        stage.rest()

        now = other.must("root", "main@evening")[0]["root"]
        stage.record.claim("the evening's root after wipes and collections", now, equals=evening)
        shown = {row["key"]: stamp_of(row) for row in other.must("scan", "main@evening")}
        stage.record.claim(
            "the evening's rows are those from before the first step", shown == first, equals=True
        )
        stage.conclude([wipes.depot, *wipes.vans])
        wipes.cold.stop()
