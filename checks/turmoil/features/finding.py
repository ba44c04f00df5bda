"""A search gives what a scan of the same version does, whatever has become of the indexes."""

import json

from checks.harness.sides import command, key_of, member, request
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.features.plots import MAP_SIDE, OWNERS, PLOTS

INDEXES = (["place"], ["field", "owner"])
BOX_SIDE = 15


def _meets(value: bytes, box: list[int] | None, owner: str | None) -> bool:
    feature = json.loads(value)
    (west, south), _, (east, north), *_ = feature["geometry"]["coordinates"][0]
    touches = box is None or (west <= box[2] and box[0] <= east and south <= box[3] and box[1] <= north)
    return touches and owner in (None, feature["properties"]["owner"])


class Finding(Feature):
    def use(self, crew: Crew) -> None:
        replica, dice = crew.replica, crew.chance.random()
        if dice < 0.4:
            command(replica, "index", "add", *crew.chance.choice(INDEXES))
        elif dice < 0.45:
            with self.fleet.tolerating(replica, "not_found"):
                command(replica, "index", "drop", *crew.chance.choice(INDEXES))
        for at in (None, "main"):
            self._search(crew, at)

    def _search(self, crew: Crew, at: str | None) -> None:
        chance = crew.chance
        corner = [chance.randrange(MAP_SIDE), chance.randrange(MAP_SIDE)]
        box = chance.choice([None, corner + [it + BOX_SIDE for it in corner]])
        owner = None if box and chance.random() < 0.6 else chance.choice(OWNERS)
        conditions = {"bbox": box and ",".join(map(str, box)), "where": owner and f"owner={owner}"}
        view = self.fleet.scan(crew.http, PLOTS, at)
        found = request(crew.replica, "GET", "find", {"prefix": PLOTS, "at": at, **conditions})
        due = {
            key: sides[-1]
            for key, sides in view.states.items()
            if any(side and _meets(side, box, owner) for side in sides)
        }
        rows = {key_of(row): member(row, "value") for row in found["lines"]}
        self.fleet.content(f"{conditions} in {view.stamp}", f"a scan of {crew.replica.name}", due)
        self.fleet.content(f"{conditions} in {found['stamp']}", f"a search of {crew.replica.name}", rows)
