"""Crews wipe their districts, which the policy holds, and operators decide.

Each wipe also saves one good edit, its *witness*. That tells its commit, and shows wherever it has merged.
It also deletes a key that the crew has just saved and not committed. A rejection must bring that back,
even if the van has been destroyed.
"""

import time
from collections.abc import Callable
from functools import partial
from random import Random

from checks.harness.clients import CommandLine, Http
from checks.harness.replica import Replica
from checks.harness.sides import Edits, View, command
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.fleet import Fleet
from checks.turmoil.registers import GROUP_SIZES, new_mark, token

WITNESSES = "slip/"
LOOKS_FOR_A_WIPE = 8
SECONDS_TO_DELIVER = 8


class Review(Feature):
    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        chance = fleet.stage.random("wipers")
        self._wipers = [chance.choice(fleet.vans), chance.choice(fleet.devices)]
        """With two districts, each is always over a quarter of all keys, as the default policy requires."""
        if fleet.plot.scraps_every_van:
            self._wipers = fleet.vans + fleet.devices
        fleet.wipers = {it: partial(self._wipe_and_deliver, it) for it in self._wipers}
        self._spoken_for: set[str] = set()
        """The witnesses of wipes that the crew's own thread will decide on."""

    def _district(self, replica: Replica, mark: str | None) -> Edits:
        value = self.fleet.registers.group_value
        return {
            f"wipe/{replica.name}/{index:06}".encode(): value(mark, index) if mark else None
            for index in range(GROUP_SIZES["wipe"])
        }

    def found(self, founder: Replica) -> None:
        if self.fleet.plot.scraps_every_van:
            founder.must("policy", "--hold-deletes", "1000")
        for replica in self._wipers:
            self.create(founder, self._district(replica, new_mark(self.fleet.stage.random(replica.name))))

    def use(self, crew: Crew) -> None:
        self.fleet.scan(crew.chance.choice(crew.scanners), WITNESSES, "main")
        if crew.replica.is_depot:
            self._accept_the_rest(crew.replica)
        elif crew.replica in self._wipers:
            # A rejection also takes deletions from the crew's later commits, so the crew makes no other.
            with crew.writers.held(alone=True):
                if self._fill(crew) and not self.fleet.plot.scraps_every_van:
                    self._wipe(crew)()

    def _wipe_and_deliver(self, replica: Replica, chance: Random) -> Callable[[], None] | None:
        crew = Crew(self.fleet, replica, 0, chance)
        with crew.writers.held(alone=True):
            if self._fill(crew):
                decide, client = self._wipe(crew), chance.choice([CommandLine, Http])(replica)
                if client.wait("delivered", SECONDS_TO_DELIVER, self.fleet.depots[0]).ok:
                    replica.stop()
                    return decide
                decide()
        return None

    def settle(self) -> None:
        for depot in self.fleet.depots:
            with self.fleet.tolerating(depot):
                self._accept_the_rest(depot)

    def _look(self, crew: Crew) -> tuple[str, View, list[str | None]]:
        """The name of the crew's district, a view of it, and its marks."""
        group = f"wipe/{crew.replica.name}"
        view = self.fleet.scan(crew.http, f"{group}/")
        return group, view, list(self.fleet.registers.read(view.states)[0].get(group, [None]))

    def _fill(self, crew: Crew) -> bool:
        """Fills a district that is empty or in conflict. Gives whether it was full and merged already."""
        group, view, saw = self._look(crew)
        if self.fleet.scan(crew.http, f"{group}/", "main").states != view.states:
            return False
        if len(saw) == 1 and saw != [None]:
            return True
        mark, face = new_mark(crew.chance), crew.chance.choice(crew.faces)
        with self.fleet.recording(
            "write", crew.replica, face.name, puts={group: {"value": mark, "saw": saw}}
        ):
            face.save(self._district(crew.replica, mark), view, resolve=True)
        return False

    def _wipe(self, crew: Crew) -> Callable[[], None]:
        """Gives the operators' decision, which is still to be made."""
        fleet, face = self.fleet, crew.chance.choice(crew.faces)
        witness = f"{WITNESSES}{next(fleet.numbers)}"
        key, beneath = witness.encode(), f"o/{crew.replica.name}/beneath/{witness}".encode()
        self.create(crew.replica, {beneath: beneath})
        group, view, saw = self._look(crew)
        if saw == [None]:
            return lambda: None
        good_edit = {witness: {"value": token(key), "saw": [None]}}
        puts = {
            group: {"value": None, "saw": saw},
            beneath.decode(): {"value": None, "saw": [token(beneath)]},
        }
        self._spoken_for.add(witness)
        try:
            with (
                fleet.recording("write", crew.replica, face.name, puts=good_edit),
                fleet.recording("write", crew.replica, face.name, puts=puts, witness=witness) as wipe,
            ):
                face.save(
                    {**self._district(crew.replica, None), beneath: None, key: key}, view, resolve=False
                )
            command(crew.replica, "commit")
            self.create(crew.replica, {f"o/{crew.replica.name}/after/{witness}".encode(): key})
        except Exception:
            self._spoken_for.remove(witness)
            raise
        return partial(self._look_and_decide, crew.chance, witness, wipe.sent["id"])

    def _look_and_decide(self, chance: Random, witness: str, wipe: int) -> None:
        verdicts = chance.choice([["reject"], ["reject"], ["accept"], ["reject", "accept"]])
        for _ in range(LOOKS_FOR_A_WIPE):
            time.sleep(chance.uniform(0, 1.5))
            depot = chance.choice(self.fleet.depots)
            with depot.in_use(), self.fleet.tolerating(depot):
                for commit, witnesses in self._held(depot).items():
                    if witness in witnesses and verdicts:
                        self._decide(depot, verdicts.pop(0), commit, witnesses, wipe)
            if not verdicts:
                break
        self._spoken_for.remove(witness)

    def _held(self, depot: Replica) -> dict[str, list[str]]:
        """The held commits, each with the witnesses in it."""
        commits = [row["commit"] for row in command(depot, "held")]
        shown = {commit: command(depot, "show", commit, "--prefix", WITNESSES) for commit in commits}
        return {commit: [row["key"] for row in rows if "key" in row] for commit, rows in shown.items()}

    def _decide(self, depot: Replica, verdict: str, commit: str, witnesses: list[str], wipe: int = 0) -> None:
        """It is refused if another depot's decision has just arrived."""
        kind, target = ("withdraw", {"of": wipe}) if verdict == "reject" else ("accept", {})
        with (
            self.fleet.tolerating(depot, "invalid"),
            self.fleet.posts[depot].writers.held(),
            self.fleet.recording(kind, depot, "cli", commit=commit, decides=witnesses, **target),
        ):
            command(depot, verdict, commit)

    def _accept_the_rest(self, depot: Replica) -> None:
        """Those are wipes that came late, and the small deletions that a crew made after a rejection."""
        for commit, witnesses in self._held(depot).items():
            if self._spoken_for.isdisjoint(witnesses):
                self._decide(depot, "accept", commit, witnesses)
