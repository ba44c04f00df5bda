"""Plays a history on real programs beside the model, and then delivers what is unsent in every order."""

import json
import tempfile
from collections.abc import Iterator
from itertools import permutations, product
from pathlib import Path

from checks.forks.histories import History
from checks.forks.model import IDLE, Model
from checks.forks.rule import NONE, Commit, Commits, State, settle, show
from checks.forks.yard import CARRIER, CREW, DEPOT, VAN, Image, Programs, RefusedError, Yard
from checks.record import Json

ROUTES = ("link", "bundle", "carrier")


class Replay(Model):
    def __init__(self, fields: int, yard: Yard) -> None:
        super().__init__(fields)
        self.yard = yard
        self.ids: dict[Commit, str] = {}
        self.places = {"a": VAN, "w": CREW}
        """Each disk's directory. An image shares its original's, and they take turns in it."""
        self.shelf: dict[str, Image] = {}
        """The disks that are not in their directories."""
        yard.found(self._record("o" * fields), merges_fields=fields > 1)

    def _record(self, letters: str) -> str:
        return letters if self.fields == 1 else json.dumps(dict(enumerate(letters)), separators=(",", ":"))

    def _mount(self, disk: str) -> str:
        place = self.places[disk]
        if disk in self.shelf:
            for other in [it for it in self.places if self.places[it] == place and it not in self.shelf]:
                self.shelf[other] = self.yard.take_image(place)
            self.yard.restore(place, self.shelf.pop(disk))
        return place

    def _run(self, who: str, *words: str) -> list[Json]:
        return self.yard.run(self._mount(who[0]), *(["-b", "t"] if "/" in who else []), *words)

    def _carry(self, source: str, target: str, *options: str) -> None:
        self.yard.run(source, "bundle", "create", "bundle", *options)
        self.yard.run(target, "bundle", "apply", "bundle")
        (self.yard.home / "bundle").unlink()

    def _deliver(self, disk: str, route: str) -> None:
        if route == "link":
            self.yard.sync(self._mount(disk))
        elif route == "bundle":
            self._carry(self._mount(disk), DEPOT)
        else:
            self._carry(self._mount(disk), CARRIER)
            self.yard.sync(CARRIER)

    def _state(self, replica: str) -> State:
        conflicts = self.yard.run(replica, "conflicts", "main")
        rows = self.yard.run(replica, "scan", "main")
        sides = next((it["sides"] for it in conflicts if it["key"] == "k"), rows[:1])
        records = [it["value"] if self.fields == 1 else [*json.loads(it["value"]).values()] for it in sides]
        return tuple(map(frozenset, zip(*records, strict=True)))

    def put(self, who: str, value: str) -> bool:
        if has_saved := super().put(who, value):
            self._run(who, "put", "k", self._record(self.heads[who].working), "--resolve")
        return has_saved

    def other(self, who: str) -> bool:
        self._run(who, "put", f"other-{self.clock}", "1")
        return super().other(who)

    def seal(self, who: str, targets: Commits = NONE) -> bool:
        if not super().seal(who, targets):
            return False
        if targets:
            self._run(who, "revert", *(self.ids[it] for it in targets))
        else:
            # With no message, twins that do the same within one second would be one commit.
            self._run(who, "commit", "-m", str(self.clock))
        made = max(self.heads[who].pending, key=lambda it: it.id)
        logged = (it["commit"] for it in self._run(who, "log"))
        self.ids[made] = max(logged, key=lambda it: int(it.split("-")[0]))
        return True

    def fork(self, who: str) -> bool:
        if who + "/t" in self.heads:
            self._run(who, "branch", "-d", "t")
        super().fork(who)
        self._run(who, "branch", "t")
        return True

    def merge(self, who: str) -> bool:
        if has_merged := super().merge(who):
            self._run(who, "merge", "t")
        return has_merged

    def unmerge(self, who: str) -> bool:
        if has_undone := super().unmerge(who):
            self._run(who, "undo")
        return has_undone

    def image(self, who: str, to: str) -> bool:
        if who != to:
            self.shelf[to] = self.yard.take_image(self._mount(who))
            self.places[to] = self.places[who]
        return super().image(who, to)

    def copy(self, who: str, to: str) -> bool:
        place = f"copy-{self.clock}"
        self.yard.copy(self._mount(who), place)
        self.places[to] = place
        self.shelf.pop(to, None)
        return super().copy(who, to)

    def send(self, who: str) -> bool:
        has_news = super().send(who)
        self._deliver(who, "carrier" if self.clock % 2 else "bundle")
        return has_news

    def get(self, who: str) -> bool:
        if has_news := super().get(who):
            self._carry(DEPOT, self._mount(who), "--whole")
        return has_news

    def sync(self, who: str) -> bool:
        has_news = super().sync(who)
        self._deliver(who, "link")
        return has_news

    def endings(self) -> Iterator[tuple[str, State]]:
        """What mainline has after each way to deliver the rest, as the depot or the carrier reads it."""
        heads = {disk: self.heads[disk] for disk in self.disks()}
        senders = [disk for disk, head in heads.items() if head.pending - self.mainline or head.stint != IDLE]
        images = {it: self.yard.take_image(it) for it in {DEPOT, CARRIER, *self.places.values()}}
        shelf = self.shelf
        for order, route in product(permutations(senders), ROUTES):
            self.shelf = dict(shelf)
            for place, image in images.items():
                self.yard.restore(place, image)
            for disk in order:
                self._deliver(disk, route)
            reader = CARRIER if order and route == "carrier" else DEPOT
            yield f"{' '.join(order)} by {route}", self._state(reader)


def replay(history: History, programs: Programs) -> tuple[int, list[str]]:
    """How many endings were played, and those that are not the model's."""
    model = history.modelled()
    right = settle(model.mainline)
    with tempfile.TemporaryDirectory() as home:
        try:
            fleet = Replay(history.fields, Yard(programs, Path(home)))
            for step in history.steps():
                fleet.step(step)
            endings = list(fleet.endings())
        except RefusedError as refusal:
            return 0, [str(refusal)]
    return len(endings), [
        "; ".join([f"{how} gives {show(state)}, and the model {show(right)}", *sorted(model.faults(state))])
        for how, state in endings
        if state != right or model.faults(state)
    ]
