"""Three depots and six vans under load, with every kind of fault. Two vans reach only other vans."""

import time
from collections.abc import Callable
from pathlib import Path

from checks.harness import faults
from checks.harness.clients import CommandLine
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.workload import SIDE_BRANCH, start_load

DIALS = {
    "depot-1": [],
    "depot-2": [["depot-1"]],
    "depot-3": [["depot-1"], ["depot-2"]],
    "van-1": [["depot-1", "depot-2"]],
    "van-2": [["depot-2", "depot-3"], ["van-1"]],
    "van-3": [["depot-3", "depot-1"]],
    "van-4": [["depot-1"], ["van-3"]],
    "van-5": [["van-2"], ["van-4"]],
    "van-6": [["van-5"]],
}
"""Each replica's links, and each link's alternatives."""

QUIET_SECONDS = 3
HEARTBEAT_BYTES = 200


class Fleet:
    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.random = stage.random("faults")
        self.copies: dict[str, tuple[Path, float]] = {}
        founder = stage.found()
        stage.load(founder, "once/base/", 3000)
        founder.serve()
        self.replicas = [founder, *for_each(lambda name: stage.join(founder, name), list(DIALS)[1:])]
        self.depots = [replica for replica in self.replicas if replica.is_depot]
        for replica in self.replicas:
            replica.peers = [
                ",".join(self._link(replica, name) for name in names) for names in DIALS[replica.name]
            ]
            replica.serve()
            start_load(stage, replica.name)

    def _link(self, replica: Replica, peer: str) -> str:
        rate = 12_500_000 if replica.is_depot else 1_000_000
        return self.stage.link(
            replica, self.stage.replicas[peer], rate, self.random.uniform(0.005, 0.06)
        ).address

    def disturb(self, seconds: float) -> None:
        """Deals faults from a shuffled deck, at least once through."""
        deck: list[Callable[[Replica], None]] = [self.kill] * 6 + [self.pause, self.partition, self.heal] * 2
        deck += [self.cut_off, self.sync, self.sync, self.copy]
        deadline = time.monotonic() + seconds
        for replica in self.replicas:
            self.copy(replica)
        hand: list[tuple[Callable[[Replica], None], Replica]] = []
        while not hand or time.monotonic() < deadline:
            hand = [(fault, self.random.choice(self.replicas)) for fault in deck]
            for group in (self.depots, self.replicas[len(self.depots) :]):
                hand += [(self.restore, self.random.choice(group)), (self.replace, self.random.choice(group))]
            self.random.shuffle(hand)
            for fault, replica in hand:
                time.sleep(self.random.uniform(0.05, 0.5))
                fault(replica)

    def kill(self, replica: Replica) -> None:
        faults.kill(replica, self.random)

    def pause(self, replica: Replica) -> None:
        # A long run has time for a pause that outlasts a link's 15 seconds of silence.
        long = self.stage.options.seconds >= 120 and self.random.random() < 0.15
        faults.pause(replica, self.random, 17 if long else self.random.uniform(0.1, 1.5))

    def partition(self, replica: Replica) -> None:
        self._split({replica.name, *self.random.sample(sorted(DIALS), 3)})

    def cut_off(self, replica: Replica) -> None:
        self._split({replica.name})

    def _split(self, side: set[str]) -> None:
        silently = self.random.random() < 0.4
        self.stage.record.note("fault", fault="partition", side=sorted(side), silently=silently)
        for link in self.stage.network.links:
            crosses = (link.ends[0] in side) != (link.ends[1] in side)
            link.cut, link.silent = crosses and not silently, crosses and silently

    def heal(self, _replica: Replica) -> None:
        self.stage.record.note("fault", fault="heal")
        self.stage.network.heal()

    def _other_depot(self, replica: Replica) -> Replica:
        return self.random.choice([depot for depot in self.depots if depot is not replica])

    def _sync(self, replica: Replica, depot: Replica) -> None:
        """After a kill or a cut, a commit may rest on one that only a third replica has."""
        if any(each.life for each in self.replicas):
            self.stage.sync(replica, depot)
            return
        giver, taker = (depot, replica) if replica.is_depot else (replica, depot)
        only_own = [] if giver.is_depot else ["--author", giver.name]
        had = {row["commit"] for row in giver.must("log", "-n", "1000000", *only_own)}
        if self.stage.sync(replica, depot, may_wait=True).outcome == "waiting":
            missing = {it for waiting in taker.must("status")[0]["waiting"] for it in waiting["missing"]}
            what = f"{taker.name} waits for nothing that {giver.name} had"
            self.stage.record.claim(what, sorted(missing & had), equals=[])

    def sync(self, replica: Replica) -> None:
        """A one-off `sync` beside the running server, with a look at both ends before and after."""
        depot = self._other_depot(replica)
        prefix = f"once/{replica.name}."
        CommandLine(depot).scan(prefix)
        self._sync(replica, depot)
        for each in (replica, depot):
            CommandLine(each).scan(prefix)

    def copy(self, replica: Replica) -> None:
        with replica.without_clients():
            self.copies[replica.name] = replica.copy()
            replica.serve()

    def _doom(self, replica: Replica) -> None:
        """Leaves a depot as the only one with the vans' latest commits, but not with its own.

        Those have no other keeper. Losing them takes a write-off: see the scenario `restores`.
        """
        if replica.is_depot:
            replica.stop()
            others = [depot for depot in self.depots if depot is not replica]
            for depot in others:
                self._sync(replica, depot)
            replica.serve()
            self._split({depot.name for depot in others})
            time.sleep(1)

    def restore(self, replica: Replica) -> None:
        with replica.without_clients():
            self._doom(replica)
            replica.restore(self.copies[replica.name])
            if self.random.random() < 0.5:
                self.sync(replica)
            replica.serve()
            self.stage.read_token(replica)

    def replace(self, replica: Replica) -> None:
        """An empty disk: the old key is revoked, and the replica joins again under its name."""
        depot = self._other_depot(replica)
        with replica.without_clients():
            self._doom(replica)
            replica.restore(None)
            for other in self.depots:
                if other not in (replica, depot):
                    self._sync(depot, other)
            depot.must("revoke", replica.name)
            invitation = self.stage.invite(depot, replica)
            clone = replica.run("clone", f"127.0.0.1:{depot.port}", "--invite", "-", data=invitation)
            self.stage.record.claim(f"{replica.name} joins again: {clone.got}", clone.outcome, equals="ok")
            self.stage.read_token(replica)
            if replica.is_depot:
                self.stage.hide(replica)
            self.stage.keep_least(replica)
            replica.must("branch", SIDE_BRANCH)
            self.copies[replica.name] = replica.copy()
            replica.serve()

    def agreed(self) -> bool:
        return self.stage.agreed(self.replicas)

    def quiet(self) -> bool:
        links = self.stage.network.links
        before = [link.bytes for link in links]
        time.sleep(QUIET_SECONDS)
        return all(link.bytes - count <= HEARTBEAT_BYTES for link, count in zip(links, before, strict=True))


def run(stage: Stage) -> None:
    fleet = Fleet(stage)
    fleet.disturb(stage.options.seconds)
    stage.rest()
    stage.network.heal()
    for replica in fleet.replicas:
        replica.run("commit")
    settled = eventually(lambda: fleet.agreed() and fleet.quiet() and fleet.agreed())
    stage.record.claim("the servers alone bring all to one mainline, and go quiet", settled, equals=True)
    stage.conclude(fleet.replicas)
