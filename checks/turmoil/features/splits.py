"""Crews split the same few lots in rival ways, and choose among the splits.

The pieces of `lot/007` are `lot/007.MARK.east` and `lot/007.MARK.west`, where the mark names the split.
"""

import re

from checks.harness.replica import Replica
from checks.harness.sides import ByHttp, Face, View, command, encoded
from checks.record import Json
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.features.plots import plot
from checks.turmoil.registers import LOTS, new_mark

NAMES = [f"{LOTS}{number:03}" for number in range(60)]
HALVES = ("east", "west")
LINEAGE = b"\x01lineage"


class Splits(Feature):
    def found(self, founder: Replica) -> None:
        chance = self.fleet.stage.random("lots")
        self.create(founder, {name.encode(): plot(chance, name, "whole") for name in NAMES})

    def _survey(self, face: Face, at: str | None, is_last_word: bool = False) -> View:
        start, view = self.fleet.record.now(), face.scan(LOTS.encode(), at)
        lots: dict[str, Json] = {name: {"whole": False, "pieces": {}, "disputed": False} for name in NAMES}
        for key, sides in view.states.items():
            name, *piece = key.removesuffix(LINEAGE).decode().split(".")
            lot = lots[name]
            lot["disputed"] |= len(sides) > 1
            if key in view.guesses:
                lot["is_a_guess"] = True
            if key.endswith(LINEAGE):
                continue
            if piece:
                lot["pieces"][piece[0]] = lot["pieces"].get(piece[0], 0) + 1
            else:
                lot["whole"] = True
        survey = face.replica.event("survey", face.name, at=at, is_last_word=is_last_word)
        with self.fleet.record.timing(survey):
            survey.start, survey.got = start, {"lots": lots}
        return view

    def use(self, crew: Crew) -> None:
        replica, chance = crew.replica, crew.chance
        self._survey(chance.choice(crew.scanners), "main")
        with crew.writers.held():
            view = self._survey(chance.choice(crew.scanners), None)
            disputed = [key for key, sides in view.states.items() if len(sides) > 1]
            rivals = [name for name in NAMES if name.encode() + LINEAGE in disputed]
            whole = [it for it in NAMES if len(view.states.get(it.encode(), [])) == 1 and it not in rivals]
            guard = "--expect", view.stamp
            if rivals and chance.random() < 0.5:
                key = (name := chance.choice(rivals)).encode() + LINEAGE
                side = chance.randrange(len(sides := view.states[key]))
                others = b"".join(it or b"" for it in sides[:side] + sides[side + 1 :]).decode()
                against = sorted(set(re.findall(r"\.(\w+)\.east", others)))
                with self.fleet.recording("choice", replica, lot=name, against=against):
                    command(replica, "resolve", "--base64", encoded(key), "--side", side + 1, *guard)
            elif whole:
                name, mark = chance.choice(whole[:3]), new_mark(chance)
                pieces = b"\n".join(plot(chance, f"{name}.{mark}.{half}", mark) for half in HALVES)
                source = "--with=-", "--format=geojsonl", "--key=name"
                with self.fleet.recording("split", replica, lot=name, mark=mark):
                    command(replica, "supersede", name, *source, *guard, data=pieces)

    def inspect(self) -> None:
        self._survey(ByHttp(self.fleet.depots[0]), None, is_last_word=True)
