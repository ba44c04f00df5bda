"""Steps of several blocks, with a fault at each stage of a van's download, while its clients read and write.

`van-troubled` gets the faults, and `van-far` reaches only that van. `van-calm` shows what the same steps cost
without faults. `van-late` comes when all is over.
"""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from checks.harness import faults, waves
from checks.harness.clients import CommandLine
from checks.harness.disks import cached_disk, cut_power, filled
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually, for_each
from checks.harness.values import stamp_of
from checks.harness.workload import start_load

RATE = 1_000_000
WAVE_BYTES = (waves.KEYS - waves.KEYS // waves.DELETED_EVERY) * waves.VALUE_SIZE * 3 // 4
"""The noise in a wave's values, so no step that carries one is smaller."""

LEAST_WAVES = 2
FAULTS_IN_A_WAVE = 6
CLASHES = 3000


class Steps:
    def __init__(self, stage: Stage, disk: Path | None) -> None:
        self.stage = stage
        self.disk = disk
        self.random = stage.random("faults")
        self.wave = 0
        self.in_mid_step: set[str] = set()
        self.depot = stage.found()
        self.depot.must("policy", "--off")
        CommandLine(self.depot).save(waves.rows(0), waves.VALUE_SIZE)
        self.depot.must("integrate")
        self.depot.serve()
        self.second, self.van, self.far, self.calm, self.late = for_each(
            lambda name: stage.join(self.depot, name, disk if name == "van-troubled" else None),
            ["depot-2", "van-troubled", "van-far", "van-calm", "van-late"],
        )
        self.link = stage.link(self.van, self.depot, RATE, 0.01)
        self.calm_link = stage.link(self.calm, self.depot, RATE, 0.01)
        self.van.peers, self.calm.peers = [self.link.address], [self.calm_link.address]
        self.second.peers = [stage.link(self.second, self.depot).address]
        self.far.peers = [stage.link(self.far, self.van, RATE, 0.01).address]
        self.serving = [self.depot, self.second, self.van, self.far, self.calm]
        for_each(Replica.serve, self.serving)
        self.deck: list[Callable[[], None]] = [self.kill, self.pause, self.cut, self.collect]
        self.deck += [self.lose_power, self.fill_disk] if disk else []

    def start_clients(self) -> None:
        start_load(self.stage, self.van.name)
        self.stage.repeat(self.far, lambda: self.far.run("gc"), 0.5)
        for replica in (self.van, self.far):
            for client in self.stage.clients(replica):
                chance = self.stage.random(f"{replica.name}/{client.face}/glimpses")
                self.stage.repeat(replica, partial(waves.glimpse, client, chance), 0.05)

    def has_wave(self, replica: Replica) -> bool:
        shown = CommandLine(replica).scan(f"{waves.PREFIX}0000", "main").got.get("rows", {})
        return any(stamp.startswith(f"w{self.wave}/") for stamp in shown.values())

    def kill(self) -> None:
        for replica in (self.van, self.far):
            replica.kill(replica.processes())
            replica.serve()

    def pause(self) -> None:
        with faults.frozen(self.van.processes()):
            time.sleep(self.random.uniform(0.1, 1))

    def cut(self) -> None:
        self.link.cut = True
        time.sleep(0.3)
        self.link.cut = False

    def collect(self) -> None:
        """With no server running, only what is on disk can spare the half-built tree."""
        self.van.stop()
        self.van.run("gc")
        self.van.run("verify")
        self.van.serve()

    def lose_power(self) -> None:
        assert self.disk
        self.van.stop()
        with self.van.without_clients():
            cut_power(self.disk)
            self.van.serve()

    def fill_disk(self) -> None:
        """Lets more of the step arrive while there is no room for it."""
        assert self.disk
        with self.van.without_clients():
            self.stage.record.note("excuse", self.van.name, errors=["disk"])
        with filled(self.disk):
            self.link.hold_at = self.link.downloaded + WAVE_BYTES // 20
            time.sleep(1)
        with self.van.without_clients():
            self.stage.record.note("excuse", self.van.name, errors=[])

    def send_wave(self) -> None:
        """The link is held at each fault's place in the step, so that a slow machine cannot miss it."""
        self.wave += 1
        start = self.link.downloaded
        places = sorted(self.random.uniform(0.1, 0.95) for _ in range(FAULTS_IN_A_WAVE))
        self.link.hold_at = start + int(places[0] * WAVE_BYTES)
        writer = [self.depot, self.second, self.far][self.wave % 3]
        save = CommandLine(writer).save(waves.rows(self.wave), waves.VALUE_SIZE)
        self.stage.record.claim(f"{writer.name} saves a wave", save.outcome, equals="ok")
        writer.run("commit")
        # Both depots are about to fetch, merge or encode the wave.
        time.sleep(self.random.uniform(0, 1.5))
        faults.kill(self.random.choice([self.depot, self.second]), self.random)
        self.random.shuffle(self.deck)
        for place, fault in zip(places, self.deck * 2, strict=False):
            self.link.hold_at = goal = start + int(place * WAVE_BYTES)
            reached = eventually(partial(self.has_downloaded, goal))
            self.stage.record.claim(f"wave {self.wave} keeps arriving", reached, equals=True)
            time.sleep(self.random.choice([0, 0.1, 0.5]))
            name = fault.__name__.replace("_", " ")
            self.stage.record.note("fault", self.van.name, fault=name, wave=self.wave, place=place)
            fault()
            if not self.has_wave(self.van):
                self.in_mid_step.add(name)
        self.link.hold_at = None
        # The last block is being applied, or the head is about to move.
        time.sleep(self.random.uniform(0, 0.8))
        faults.kill(self.random.choice([self.van, self.far, self.second]), self.random)
        for replica in self.serving:
            arrived = eventually(partial(self.has_wave, replica))
            self.stage.record.claim(f"wave {self.wave} reaches {replica.name}", arrived, equals=True)

    def has_downloaded(self, goal: int) -> bool:
        return self.link.downloaded >= goal

    def clash(self, round_: int, writers: list[Replica]) -> dict[str, set[str | None]]:
        """Each writes the same keys unseen, with deletions and long values. Gives each key's sides."""
        sides: dict[str, set[str | None]] = {}
        for writer in writers:
            writer.stop()
        for turn, writer in enumerate(writers):
            for size, numbers in ((40, range(round_ * 1000, CLASHES)), (5000, range(CLASHES, CLASHES + 20))):
                rows = {
                    f"clash/{n:05}": None if round_ and n % 7 == turn else f"{writer.name}/{round_}/{n}"
                    for n in numbers
                }
                CommandLine(writer).save(rows, size)
                for key, stamp in rows.items():
                    sides.setdefault(key, set()).add(stamp)
            writer.run("commit")
        for_each(Replica.serve, writers)
        return sides

    def settle(self, replicas: list[Replica]) -> None:
        self.stage.record.claim(
            "the servers alone bring all to one mainline",
            eventually(lambda: self.stage.agreed(replicas)),
            equals=True,
        )


def run(stage: Stage) -> None:
    with cached_disk(stage, "van-disk") as disk:
        steps = Steps(stage, disk)
        steps.start_clients()
        deadline = time.monotonic() + stage.options.seconds
        while steps.wave < LEAST_WAVES or time.monotonic() < deadline:
            steps.send_wave()
        stage.rest()
        steps.van.run("commit")
        steps.settle(steps.serving)
        record = stage.record
        record.claim("kinds of fault that struck in mid-step", len(steps.in_mid_step), equals=len(steps.deck))
        cost = steps.link.downloaded / steps.calm_link.downloaded
        record.claim("a troubled van's download over a calm one's", cost, at_most=1.4)
        record.note("figure", text=f"{steps.wave} waves; faults cost {cost:.3f} times the bytes")

        expected: dict[str, set[str | None]] = {}
        for round_, writers in enumerate([[steps.calm, steps.second], [steps.far, steps.van, steps.second]]):
            expected |= steps.clash(round_, writers)
            steps.settle(steps.serving)
        steps.late.peers = [stage.link(steps.late, steps.second).address]
        steps.late.serve()
        replicas = [*steps.serving, steps.late]
        steps.settle(replicas)
        for replica in replicas:
            conflicts = replica.must("conflicts", "--prefix", "clash/")
            sides = {row["key"]: {stamp_of(side) for side in row["sides"]} for row in conflicts}
            wrong = [key for key in expected | sides if sides.get(key) != expected.get(key)]
            record.claim(f"conflicts on {replica.name} with other sides than were written", wrong, equals=[])
            CommandLine(replica).scan(waves.PREFIX, "main", listed=False)
        stage.conclude(replicas)
