"""Crews join and split the fields of a few farms again and again, and choose among rival changes.

A farm is a row of strips. The field `farm/07/2-5.MARK` covers strips 2 to 4, and the mark names its change.
"""

import time
from itertools import pairwise

from checks.harness.replica import Replica
from checks.harness.sides import ByHttp, Face, Refused, View, command, encoded
from checks.record import Json
from checks.rules.land import STRIPS, strips_of
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.features.plots import plot
from checks.turmoil.features.splits import LINEAGE
from checks.turmoil.features.working_copies import WorkingCopy
from checks.turmoil.registers import FARMS, new_mark

NAMES = [f"{FARMS}{number:02}" for number in range(16)]
FARMS_IN_HAND = 4
"""Crews change only the first farms that are not in dispute, so that their changes meet."""


def _fields(farm: str, borders: list[int], mark: str) -> list[str]:
    return [f"{farm}/{west}-{east}.{mark}" for west, east in pairwise(borders)]


class Joins(Feature):
    def found(self, founder: Replica) -> None:
        chance, borders = self.fleet.stage.random("farms"), [*range(0, STRIPS + 1, 2)]
        fields = [it for farm in NAMES for it in _fields(farm, borders, "first")]
        self.create(founder, {it.encode(): plot(chance, it, "first") for it in fields})

    def _walk(self, face: Face, at: str | None, is_last_word: bool = False) -> tuple[View, Json]:
        start, view = self.fleet.record.now(), face.scan(FARMS.encode(), at)
        farms: Json = {name: {"fields": [], "disputed": False} for name in NAMES}
        for key, sides in view.states.items():
            farm = farms[key.decode().rpartition("/")[0]]
            farm["disputed"] |= len(sides) > 1
            if key in view.guesses:
                farm["is_a_guess"] = True
            if not key.endswith(LINEAGE):
                farm["fields"].append(key.decode())
        walk = face.replica.event("walk", face.name, at=at, is_last_word=is_last_word)
        with self.fleet.record.timing(walk):
            walk.start, walk.got = start, {"farms": farms}
        return view, farms

    def use(self, crew: Crew) -> None:
        chance = crew.chance
        self._walk(chance.choice(crew.scanners), "main")
        undoes = chance.random() < 0.15
        with crew.writers.held(alone=undoes):
            view, farms = self._walk(chance.choice(crew.scanners), None)
            rivals = [key for key, sides in view.states.items() if key.endswith(LINEAGE) and len(sides) > 1]
            calm = [name for name in NAMES if farms[name]["fields"] and not farms[name]["disputed"]]
            if rivals and chance.random() < 0.5:
                self._choose(crew, chance.choice(rivals), view)
            elif calm:
                farm = chance.choice(calm[:FARMS_IN_HAND])
                self._reshape(crew, farm, farms[farm]["fields"], view, undoes)

    def _choose(self, crew: Crew, key: bytes, view: View) -> None:
        side, field = crew.chance.randrange(len(view.states[key])) + 1, key.removesuffix(LINEAGE).decode()
        choice = "--base64", encoded(key), "--side", side, "--expect", view.stamp
        try:
            with self.fleet.recording("ruling", crew.replica, farm=field.rpartition("/")[0], field=field):
                command(crew.replica, "resolve", *choice)
        except Refused as refusal:
            if "has lost a conflict over another record" not in str(refusal):
                raise

    def _reshape(self, crew: Crew, farm: str, fields: list[str], view: View, undoes: bool) -> None:
        chance, mark = crew.chance, new_mark(crew.chance)
        joins = [
            ([west, east], [strips_of(west).start, strips_of(east).stop])
            for west, east in pairwise(fields)
            if strips_of(west).stop == strips_of(east).start
        ]
        spans = {field: strips_of(field) for field in fields}
        splits = [([field], [it.start, cut, it.stop]) for field, it in spans.items() for cut in it[1:]]
        if not joins + splits:
            return
        parents, borders = chance.choice(joins + splits)
        children = _fields(farm, borders, mark)
        change = self.fleet.recording("reshape", crew.replica, farm=farm, parents=parents, children=children)
        if not undoes and chance.random() < 0.4:
            copy = WorkingCopy(self.fleet.scratch("farm.gpkg"), crew.replica.life)
            command(crew.replica, "checkout", copy.path, "--prefix", f"{farm}/")
            if sorted(copy.marks()) == fields:
                copy.reshape(parents, children, mark)
                time.sleep(chance.choice([0, 0.5]))
                with change:
                    command(crew.replica, "checkin", copy.path)
            return copy.path.unlink()
        records = b"\n".join(plot(chance, it, mark) for it in children)
        options = "--with=-", "--format=geojsonl", "--key=name", "--expect", view.stamp
        with change:
            command(crew.replica, "supersede", *parents, *options, data=records)
        if undoes:
            self._undo(crew, farm)

    def _undo(self, crew: Crew, farm: str) -> None:
        """It is refused if mainline already has the change."""
        replica = crew.replica
        if crew.chance.random() < 0.5:
            command(replica, "commit")
        stamp = command(replica, "root")[0]["stamp"]
        with self.fleet.tolerating(replica, "invalid"), self.fleet.recording("ruling", replica, farm=farm):
            command(replica, "undo", "--expect", stamp)

    def inspect(self) -> None:
        self._walk(ByHttp(self.fleet.depots[0]), None, is_last_word=True)
