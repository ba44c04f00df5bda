"""A night whose step is large enough to be streamed, with faults at the van and the depots in mid-stream.

A stream needs a million edits by six crews or more, so this is not part of the usual run. The day is held for
review, and then let through to slowed depots. Once `van-troubled` has applied some of the stream, it and the
leader get the faults that the seed picks. `van-far` reaches only `van-relay`, which can be `--older`.
"""

import shutil
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from checks.harness import faults
from checks.harness.disks import cached_disk, cut_power, filled
from checks.harness.metrics import total
from checks.harness.replica import PATIENCE, Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.values import as_lines, stamp_of
from checks.run import play_alone

CREWS = 8
COMMITS = 5 * CREWS
KEYS = 32_000 * COMMITS
"""Each commit writes one key in every `COMMITS`, so any run of so many shows which commits are in."""

NAMES = ("depot-1", "depot-2", "van-troubled", "van-calm", "van-relay", "van-far")
OLD_VALUE = "x" * 600
"""Long, so that the step has many blocks."""

VALUE_SIZE = 16
FIRST_STEP_BYTES = 550_000
"""More than that step and its messages take."""

PART_APPLIED = "part of a stream is applied"
STEP_PUBLISHED = "a step is published"
STEP_MERGED = "a step is merged"


def logged(replica: Replica, message: str) -> int:
    return replica.log.read_text().count(message)


def key(number: int) -> str:
    return f"lot/{number:07}"


def edits(numbers: range) -> bytes:
    return as_lines({key(number): str(number) for number in numbers}, VALUE_SIZE)


def hold_a_day(stage: Stage, depot_disk: Path, van_disk: Path) -> None:
    leader = stage.found(parent=depot_disk)
    rows = "".join(f'{{"key":"{key(number)}","value":"{OLD_VALUE}"}}\n' for number in range(KEYS))
    leader.must("import", "-", data=rows.encode())
    leader.must("policy", *(f"--hold-member=crew-{crew}" for crew in range(CREWS)))
    leader.serve()
    for name in NAMES[1:]:
        stage.join(leader, name, van_disk if name == "van-troubled" else None)
    for number in range(CREWS):
        crew = stage.join(leader, f"crew-{number}")
        for commit in range(number, COMMITS, CREWS):
            crew.must("import", "-", data=edits(range(commit, KEYS, COMMITS)))
            crew.must("commit")
        stage.sync(crew, leader, may_wait=True)
        shutil.rmtree(crew.directory)
    stage.sync(stage.replicas["depot-2"], leader, may_wait=True)
    leader.stop()


class Night:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.claim, self.random = stage, stage.record.claim, stage.random("faults")
        self.leader, self.second, self.van, self.calm, self.relay, self.far = (
            stage.replicas[name] for name in NAMES
        )
        self.depots, self.vans = [self.leader, self.second], [self.van, self.calm, self.relay, self.far]
        self.second.peers = [stage.link(self.second, self.leader).address]
        self.links = {
            van: [stage.link(van, peer) for peer in ([self.relay] if van is self.far else self.depots)]
            for van in self.vans
        }
        for van, links in self.links.items():
            van.peers = [",".join(link.address for link in links)]
        for replica in (*self.depots, *self.vans):
            replica.environment["LARCH_LOG"] = "debug"
            replica.serve()
        stage.keep_least(self.van)

    def look(self, replica: Replica) -> None:
        """Its mainline must show the same commits at both ends and in between, and as many as it lists."""
        mainline = replica.run("status").got.get("mainline")
        if not mainline:
            return
        shown = set()
        for first in (0, self.random.randrange(KEYS - COMMITS), KEYS - COMMITS):
            outcome, rows = replica.execute(
                ["scan", mainline["id"], "--from", key(first), f"--limit={COMMITS}"]
            )
            if outcome == "ok":
                edited = (int(stamp_of(row) or "") for row in rows if row["value"] != OLD_VALUE)
                shown.add(frozenset(number % COMMITS for number in edited))
        if shown:
            what = f"how many commits each part of {replica.name}'s mainline shows"
            self.claim(what, [len(commits) for commits in shown], equals=[mainline["commits"] - 1])

    def lose_power(self, replica: Replica) -> None:
        replica.stop()
        with replica.without_clients():
            cut_power(replica.directory.parent)
            replica.serve()

    def collect(self, replica: Replica) -> None:
        replica.run("gc")

    def restart_and_collect(self, replica: Replica) -> None:
        replica.stop()
        replica.run("gc")
        replica.serve()

    def fill_disk(self, replica: Replica) -> None:
        with filled(replica.directory.parent):
            time.sleep(10)

    def die(self, replica: Replica) -> None:
        replica.stop()

    def strike(self, fault: Callable[[Replica], None], replica: Replica) -> None:
        name = fault.__name__.replace("_", " ")
        self.stage.record.note("fault", replica.name, fault=f"{name} ({replica.name})")
        fault(replica)

    def begin_a_stream(self) -> None:
        """A depot whose first step takes many seconds puts all the rest in one."""
        assert self.leader.server
        self.second.stop()
        # On a depot that has the day, `policy` would merge it by itself.
        office = self.stage.join(self.leader, "depot-office")
        policy = office.must("policy", "--off")
        office.peers = [self.stage.link(office, self.leader, rate=20_000).address]
        before = logged(self.leader, STEP_MERGED)
        with faults.slowed([self.leader.server], 0.06, 2.5):
            office.serve()
            eventually(lambda: self.leader.must("policy") == policy)
            office.stop()
            eventually(lambda: logged(self.leader, STEP_MERGED) > before)
        self.second.serve()

    def wait_for_a_part(self) -> None:
        """The parts may all come within a second, so the leader is slowed at the first sign of them."""
        assert self.leader.server
        link, deadline = self.links[self.van][0], time.monotonic() + PATIENCE
        while link.downloaded < FIRST_STEP_BYTES and time.monotonic() < deadline:
            time.sleep(0.002)
        with faults.slowed([self.leader.server], 0.01, 1):
            has_part = eventually(lambda: logged(self.van, PART_APPLIED) > 0)
            if not has_part or logged(self.leader, STEP_PUBLISHED) > 1:
                self.stage.record.note("skipped", text="the faults came too late for the stream")

    def has_the_day(self, replica: Replica) -> bool:
        return bool(replica.must("status")[0]["mainline"]["commits"] > COMMITS)

    def play(self) -> None:
        for replica in (self.van, self.far):
            self.stage.repeat(replica, partial(self.look, replica), 0.1)
        at_van = [self.lose_power, self.collect, self.restart_and_collect, self.fill_disk]
        at_leader = [self.die, self.lose_power, self.fill_disk]
        self.begin_a_stream()
        self.wait_for_a_part()
        seed = self.stage.options.seed
        strikes = [(at_van[seed % len(at_van)], self.van), (at_leader[seed % len(at_leader)], self.leader)]
        for_each(lambda it: self.strike(*it), strikes)
        for van in self.vans:
            self.claim(f"the day reaches {van.name}", eventually(partial(self.has_the_day, van)), equals=True)
        self.stage.rest()
        self.leader.serve()

    def conclude(self) -> None:
        replicas = [*self.depots, *self.vans]
        self.claim("the fleet agrees", eventually(lambda: self.stage.agreed(replicas)), equals=True)
        for van, links in self.links.items():
            # A depot with no room for a delta publishes its mainline without one.
            allowed = logged(self.leader, 'published without a delta","error":"the disk is full')
            self.claim(
                f"times that {van.name} compared trees", total(van, "tree_comparisons_total"), at_most=allowed
            )
            megabytes = sum(link.downloaded for link in links) / 1e6
            self.stage.record.note("figure", text=f"{van.name} downloaded {megabytes:.1f} MB")
        fresh = self.stage.found("depot-fresh")
        right = fresh.must("import", "-", data=edits(range(KEYS)))[0]["root"]
        for replica in replicas:
            replica.run("gc")
            replica.run("verify")
            self.claim(f"{replica.name}'s root", replica.must("root")[0]["root"], equals=right)


def run(stage: Stage) -> None:
    with cached_disk(stage, "depot-disk") as depot_disk, cached_disk(stage, "van-disk") as van_disk:
        if depot_disk and van_disk:
            hold_a_day(stage, depot_disk, van_disk)
            night = Night(stage)
            night.play()
            night.conclude()


if __name__ == "__main__":
    sys.exit(play_alone("streams", run, __doc__))
