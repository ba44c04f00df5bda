"""Many plain saves at once, which share a rewrite and a sync, among guarded ones, kills and power cuts."""

import itertools

from checks.harness import faults
from checks.harness.clients import Client, CommandLine, Http
from checks.harness.disks import cached_disk
from checks.harness.replica import Replica
from checks.harness.stage import Stage, eventually
from checks.harness.threads import Threads
from checks.scenarios.power import cut_again_and_again

WRITERS_ON_A_FACE = 12
REGISTERS = 6
LEAST_SAVES = 150
"""Acknowledged before each kill and after the last power cut, however slow the machine is."""


class Writer:
    def __init__(self, stage: Stage, client: Client, number: int) -> None:
        self.client = client
        self.roots: list[str] = []
        """What its acknowledged saves of new keys gave back."""
        self._disk = client.replica.writer
        self._register = f"register/{self._disk}/{number % REGISTERS}"
        self._random = stage.random(f"writer {number}")
        self._stamps = (f"{self._disk}/{number}/{count}" for count in itertools.count())

    def step(self) -> None:
        client, stamp, roll = self.client, next(self._stamps), self._random.random()
        if roll < 0.5:
            save = client.save({f"once/{stamp}": stamp}, self._random.choice([0, 100, 3000]))
            self.roots += [save.got["root"]] if save.ok else []
        elif roll < 0.65:
            client.save({f"group/{self._disk}/{n}": stamp for n in range(8)})
        elif roll < 0.75:
            client.save({self._register: stamp})
        elif roll < 0.95:
            read = client.get(self._register)
            if read.got.get("root"):
                client.swap(read, stamp)
        else:
            client.scan(self._random.choice(["group/", f"once/{stamp.rpartition('/')[0]}/"]))


def _start_writers(stage: Stage, van: Replica) -> list[Writer]:
    crowds: dict[str, list[Client]] = {
        "http": [Http(van, resolves=False)] * WRITERS_ON_A_FACE,
        "python": [Threads(van)] * WRITERS_ON_A_FACE,
        "cli": [CommandLine(van, resolves=False)],
    }
    clients = [client for face in stage.options.faces for client in crowds[face]]
    writers = [Writer(stage, client, number) for number, client in enumerate(clients)]
    for writer in writers:
        stage.repeat(van, writer.step, 0.004)
    return writers


def _roots(writers: list[Writer]) -> list[str]:
    return [root for writer in writers for root in writer.roots]


def _let_them_save(stage: Stage, writers: list[Writer]) -> None:
    goal = len(_roots(writers)) + LEAST_SAVES
    went_on = eventually(lambda: len(_roots(writers)) >= goal)
    stage.record.claim("saves go on", went_on, equals=True)


def run(stage: Stage) -> None:
    with cached_disk(stage, "van-disk") as disk:
        depot = stage.found()
        stage.load(depot, "once/base/", 2000)
        depot.serve()
        van = stage.join(depot, "van-1", disk)
        van.peers = [stage.link(van, depot).address]
        stage.keep_least(van)
        van.serve()
        writers, chance = _start_writers(stage, van), stage.random("faults")
        stage.repeat(van, lambda: van.run("gc"), 0.3)
        stage.repeat(van, lambda: van.run("commit"), 0.5)
        for _ in range(3):
            _let_them_save(stage, writers)
            faults.pause(van, chance, 0.1)
            faults.kill(van, chance)
        if disk:
            stage.record.claim(
                "the cuts do lose unsynced writes", cut_again_and_again(stage, van), at_least=1
            )
        _let_them_save(stage, writers)
        stage.rest()
        roots = _roots(writers)
        stage.record.note("figure", text=f"{len(roots)} saves of new keys took {len(set(roots))} rewrites")
        if set(stage.options.faces) != {"cli"}:
            stage.record.claim("saves that shared a rewrite", len(roots) - len(set(roots)), at_least=1)
        van.stop()
        stage.sync(van, depot)
        stage.conclude([depot, van])
