"""The history of `custody`, in which vans and depots also ask to go at a depot that is full or damaged."""

import itertools
from contextlib import ExitStack
from pathlib import Path

from checks.cases.custody import STEPS, History
from checks.cases.scene import Case, Scene, address, outcome, table
from checks.harness.disks import filled, small_disk
from checks.harness.replica import Replica

DEPOT_MEGABYTES = 400


class NoDisk(Exception):
    """Nothing can be mounted here."""


class OnBadDisks(History):
    def __init__(self, scene: Scene, mounts: ExitStack) -> None:
        self.mounts, self.numbers = mounts, itertools.count()
        super().__init__(scene)
        # The founder has no disk of its own.
        self.replace_depot()

    def place_for(self, role: str) -> Path | None:
        if role != "depot":
            return None
        mounting = small_disk(self.scene.stage, f"custody-disk-{next(self.numbers)}", DEPOT_MEGABYTES)
        if not (disk := self.mounts.enter_context(mounting)):
            raise NoDisk
        return disk

    def disk_of(self, depot: Replica) -> Path:
        self.scene.stage.record.note("excuse", depot.name, errors=["disk"])
        return depot.directory.parent

    def read(self) -> None:
        reader, source = self.chance.choice(self.vans + self.depots), self.chance.choice(self.depots)
        if reader is not source and (keys := sorted(table(reader).keys() & self.photos.keys())):
            copy = self.scene.folder / "copy"
            outcome(reader, "attachment", self.chance.choice(keys), "--from", address(source), "-o", copy)

    def leave_at_a_full_depot(self) -> None:
        van, depot = self.chance.choice(self.vans), self.chance.choice(self.depots)
        self.work(van)
        with filled(self.disk_of(depot)):
            van.peers = [address(depot)]
            van.serve()
            is_free = outcome(van, "wait", "--delivered", "--timeout=3") == "ok"
            van.stop()
            van.peers = []
        if is_free:
            van.restore(None)
            self.vans.remove(van)
            self.vans.append(self.join("van"))

    def retire_to_a_bad_disk(self) -> None:
        leaver, heir = self.depots
        self.level()
        self.work(leaver)
        leaver.stop()
        with ExitStack() as fault:
            if self.chance.random() < 0.5:
                fault.enter_context(filled(self.disk_of(heir)))
            elif files := sorted((heir.directory / "attachments").glob("??/*")):
                self.rot(heir, self.chance.choice(files))
            is_free = self.exchange(leaver, heir)
        if not is_free:
            leaver.serve()
            return
        leaver.restore(None)
        heir.must("revoke", leaver.name)
        self.depots = [heir]
        self.depots.append(self.join("depot"))


def destroyed_on_bad_disks(scene: Scene) -> None:
    with ExitStack() as mounts:
        try:
            it = OnBadDisks(scene, mounts)
        except NoDisk:
            return
        rare = [it.purge, it.back_up, it.change_key, it.mishap, it.replace_van, it.replace_depot]
        own = [it.read, it.leave_at_a_full_depot, it.retire_to_a_bad_disk]
        for _ in range(STEPS):
            scene.chance.choice([it.work, it.meet] * 4 + rare + own * 2)()
        it.judge()
        scene.close()


CASES: list[Case] = [destroyed_on_bad_disks]
