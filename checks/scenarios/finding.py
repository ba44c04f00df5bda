"""Searches give what the rows themselves say, through nights, unsent saves, old versions and kills.

A parcel is a rectangle, so the right answer needs no geometry. No version moves while it is searched.
"""

import json
import random

from checks.harness.replica import Replica
from checks.harness.stage import Stage
from checks.record import Json

DISTRICTS, LOTS, SIDE = "ab", 600, 100
OWNERS = ["Ines", "Omar", "Zoë", "ines"]
NIGHTS, EDITS = 3, 80

Box = tuple[int, int, int, int]


def _box(chance: random.Random, sides: range) -> Box:
    west, south = chance.randrange(SIDE), chance.randrange(SIDE)
    return west, south, west + chance.choice(sides), south + chance.choice(sides)


def _parcel(chance: random.Random) -> str:
    west, south, east, north = box = _box(chance, range(1, 8))
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    geometry, fields = (
        {"type": "Polygon", "coordinates": [ring]},
        {"owner": chance.choice(OWNERS), "box": box},
    )
    return json.dumps({"type": "Feature", "geometry": geometry, "properties": fields})


def _edit(replica: Replica, chance: random.Random, keys: list[str]) -> None:
    rows = (
        {"key": key} | ({"delete": True} if chance.random() < 0.1 else {"value": _parcel(chance)})
        for key in keys
    )
    replica.must(
        "import",
        "-",
        "--overwrite",
        "--resolve",
        data="".join(json.dumps(row) + "\n" for row in rows).encode(),
    )


def _meets(value: str, box: Box | None, owner: str | None) -> bool:
    fields = json.loads(value)["properties"]
    west, south, east, north = fields["box"]
    touches = box is None or (west <= box[2] and box[0] <= east and south <= box[3] and box[1] <= north)
    return touches and owner in (None, fields["owner"])


def _search(stage: Stage, replica: Replica, version: str, chance: random.Random, scans: bool = False) -> int:
    """Gives how many records were found."""
    rows, count = replica.must("scan", version), 0
    values = {row["key"]: [row["value"]] for row in rows}
    for conflict in replica.must("conflicts", version):
        values[conflict["key"]] = [side["value"] for side in conflict["sides"] if side.get("value")]
    point, box, owner = _box(chance, range(1)), _box(chance, range(10, 40)), chance.choice(OWNERS)
    at, bbox, where = (
        f"--at={point[0]},{point[1]}",
        f"--bbox={','.join(map(str, box))}",
        f"--where=owner={owner}",
    )
    for words, area, name in (
        ([at], point, None),
        ([bbox], box, None),
        ([where], None, owner),
        ([bbox, where], box, owner),
    ):
        notes: list[Json] = []
        outcome, found = replica.execute(["find", *words, version], notes=notes)
        due = [row for row in rows if any(_meets(it, area, name) for it in values[row["key"]])]
        stage.record.claim(f"{replica.name} finds {words} in {version}", [outcome, found], equals=["ok", due])
        stage.record.claim(f"{replica.name} says whether it scans", "scans" in str(notes), equals=scans)
        count += len(found)
    return count


def run(stage: Stage) -> None:
    chance, depot = random.Random(stage.options.seed), stage.found()
    keys = [f"{district}/{lot:04}" for district in DISTRICTS for lot in range(LOTS)]
    _edit(depot, chance, keys)
    depot.must("integrate")
    depot.serve()
    van, device = stage.join(depot, "van-1"), stage.replica("tablet")
    invitation = stage.invite(depot, device)
    device.must("clone", f"127.0.0.1:{depot.port}", "--invite", "-", "--only", "a/", data=invitation)
    device.is_whole = False
    held, found = {depot: keys, van: keys, device: keys[:LOTS]}, 0
    for each in held:
        each.must("tag", "before-the-index")
        found += _search(stage, each, "before-the-index", chance, scans=True)
        _edit(each, chance, chance.sample(held[each], EDITS))
        each.must("index", "add", "place")
        each.must("index", "add", "field", "owner")
    for _ in range(NIGHTS):
        for each in (van, device, van):
            each.must("sync", f"127.0.0.1:{depot.port}")
        depot.stop()
        for each, own in held.items():
            _edit(each, chance, chance.sample(own, EDITS))
            each.must("gc")
            for version in ["before-the-index", "main"] + ([] if each.is_depot else [f"crew/{each.name}"]):
                found += _search(stage, each, version, chance)
        depot.serve()
    stage.record.claim("the searches find some records", found, at_least=1000)
