"""A random history in which each van or depot is destroyed at the moment that Larch says it may go."""

import shutil
from pathlib import Path

from checks.cases.scene import Case, Scene, address, outcome, put, table
from checks.harness.replica import Replica

STEPS = 40
TRIES = 4


class History:
    def __init__(self, scene: Scene) -> None:
        self.scene, self.chance, self.joined = scene, scene.chance, 0
        self.saves: dict[str, str] = {}
        self.photos: dict[str, bytes] = {}
        self.purged: list[bytes] = []
        self.backups: dict[str, Path] = {}
        self.depots = [scene.depot]
        self.depots.append(self.join("depot"))
        self.vans = [self.join("van") for _ in range(3)]

    def place_for(self, role: str) -> Path | None:
        return None

    def join(self, role: str) -> Replica:
        self.joined += 1
        self.scene.depot = self.depots[-1]
        replica = self.scene.join(f"{role}-{self.joined}", self.place_for(role))
        if replica.is_depot:
            replica.serve()
        return replica

    def exchange(self, first: Replica, other: Replica) -> bool:
        """By link or by a round of bundles. True if every command succeeded."""
        if self.chance.random() < 0.5:
            if not other.is_depot:
                other.serve()
            is_done = outcome(first, *first.sync_arguments(address(other))) == "ok"
            if not other.is_depot:
                other.stop()
            return is_done
        out, back = self.scene.folder / "out", self.scene.folder / "back"
        outcomes = {
            outcome(first, "bundle", "create", out, "--commits"),
            outcome(other, "bundle", "apply", out),
            outcome(other, "bundle", "create", back, "--reply-to", out),
            outcome(first, "bundle", "apply", back, *first.staying()),
        }
        return outcomes == {"ok"}

    def level(self) -> None:
        """One depot may then lose anything."""
        pairs = [self.depots, self.depots[::-1]]
        rounds = ({self.exchange(*pair) for pair in pairs} for _ in range(TRIES))
        self.scene.claim("the depots come level", {True} in rounds, equals=True)

    def work(self, crew: Replica | None = None) -> None:
        crew, number = crew or self.chance.choice(self.vans + self.depots[:1]), len(self.saves)
        self.saves[f"lot{number}"] = self.chance.randbytes(8).hex()
        self.photos[f"photo{number}"] = self.chance.randbytes(40_000)
        put(crew, **{f"lot{number}": self.saves[f"lot{number}"]})
        crew.must("attach", f"photo{number}", "-", data=self.photos[f"photo{number}"])

    def meet(self) -> None:
        self.exchange(*self.chance.sample(self.vans + self.depots, 2))

    def purge(self) -> None:
        depot = self.chance.choice(self.depots)
        if keys := sorted(table(depot).keys() & self.photos.keys()):
            # This is how an operator says that a lost volume will not come back.
            for it in self.depots:
                (it.directory / "attachments/larch-volume").mkdir(parents=True, exist_ok=True)
            depot.must("attachment", key := self.chance.choice(keys), "--purge")
            self.purged.append(self.photos.pop(key))

    def back_up(self) -> None:
        depot = self.chance.choice(self.depots)
        self.backups[depot.name] = self.scene.folder / f"backup-{self.chance.getrandbits(32)}"
        if outcome(depot, "backup", self.backups[depot.name]) != "ok":
            del self.backups[depot.name]

    def change_key(self) -> None:
        (depot := self.chance.choice(self.depots)).stop()
        self.scene.stage.secret(depot, "rekey")
        self.backups.pop(depot.name, None)
        depot.serve()

    def mishap(self) -> None:
        self.level()
        depot = self.chance.choice(self.depots)
        files = sorted((depot.directory / "attachments").glob("??/*"))
        if backup := self.backups.get(depot.name):
            depot.restore((backup, 0.0), "backup")
            depot.serve()
        elif files and self.chance.random() < 0.5:
            self.rot(depot, self.chance.choice(files))
        elif files:
            shutil.rmtree(depot.directory / "attachments")

    def rot(self, depot: Replica, file: Path) -> None:
        with file.open("r+b") as rotting:
            rotting.write(bytes(512))
        self.scene.claim("rot is found", outcome(depot, "verify"), equals="damaged")

    def wipe(self, van: Replica) -> None:
        # A van gives a depot that lags behind another a minute to catch up.
        self.exchange(*self.depots)
        self.vans.remove(van)
        way, relays = self.chance.choice(self.depots), self.vans[: self.chance.randrange(2)]
        for each in [*relays, van]:
            each.peers = [address(way)]
            each.serve()
            way = each
        self.scene.claim("the wait ends", outcome(van, "wait", "--delivered"), equals="ok")
        van.restore(None)
        for relay in relays:
            relay.stop()
            relay.peers = []

    def replace_van(self) -> None:
        self.wipe(self.chance.choice(self.vans))
        self.vans.append(self.join("van"))

    def replace_depot(self) -> None:
        (leaver, other), heir = self.depots, self.join("depot")
        leaver.stop()
        is_free = False
        for _ in range(TRIES):
            if is_free := self.exchange(leaver, heir):
                break
            # It may have lost files that the other still has.
            self.exchange(other, heir)
        self.scene.claim("the handover ends", is_free, equals=True)
        leaver.restore(None)
        heir.must("revoke", leaver.name)
        self.depots = [other, heir]

    def judge(self) -> None:
        for van in list(self.vans):
            self.wipe(van)
        self.level()
        for depot in self.depots:
            starts = {it.read_bytes()[:64] for it in (depot.directory / "attachments").glob("*/*")}
            copy, claim = self.scene.folder / "copy", self.scene.claim
            claim("every save is there", table(depot, "--prefix=lot"), equals=self.saves)
            claim("no purged file is", any(it[:64] in starts for it in self.purged), equals=False)
            for key, photo in self.photos.items():
                is_whole = (
                    outcome(depot, "attachment", key, "-o", copy) == "ok" and copy.read_bytes() == photo
                )
                claim(f"{key} is whole", is_whole, equals=True)


def destroyed_once_free(scene: Scene) -> None:
    it = History(scene)
    rare = [it.purge, it.back_up, it.change_key, it.mishap, it.replace_van, it.replace_depot]
    for _ in range(STEPS):
        scene.chance.choice([it.work, it.meet] * 4 + rare)()
    it.judge()


CASES: list[Case] = [destroyed_once_free]
