"""What the crews and the office do."""

import random
from typing import NamedTuple

from checks.land.rule import Lot

EDITS = {
    "sell": 6,
    "plant": 2,
    "split": 5,
    "join": 3,
    "renumber": 3,
    "swap": 1,
    "shift": 2,
    "delete": 2,
    "draw": 1,
}
OTHERS = {
    "commit": 1,
    "checkin": 1,
    "send": 1,
    "undo": 2,
    "revert": 2,
    "pick": 1,
    "Revert": 3,
    "Pick": 1,
    "Resolve": 3,
}
SLIPS = [
    "undo",
    "commit undo",
    "revert",
    "sync Revert sync",
    "sync Revert",
]  # The office does what has a capital.


class Step(NamedTuple):
    id: int
    who: str
    verb: str
    how: str  # "direct", "gpkg" or "geojson".
    cell: int
    n: int


class Story(NamedTuple):
    steps: list[Step]
    by_field: bool
    outlines: bool
    numbers: str  # The lowest free one of "all", or of the crew's "own" range. Or always a "fresh" one.
    flipped: bool = False  # Whether each "send" takes the other order.
    vans_resolve: bool = False  # Whether a van syncs and resolves in the office's place.


def invent(seed: int, without: list[str]) -> Story:
    rng, steps = random.Random(seed), list[Step]()
    crews, slips = ["van-1", "van-2", "van-3"][: rng.choice([2, 2, 3])], rng.choice([0, 0, 0.2, 0.5])
    hows = [
        it
        for it in rng.choice([["direct"], ["direct", "gpkg"], ["direct", "gpkg", "gpkg", "geojson"]])
        if it not in without
    ]
    breadth = rng.choice([0.8, 0.8, 0.3])
    verbs = {verb: weight for verb, weight in (EDITS | OTHERS).items() if rng.random() < breadth} | {
        "split": 5,
        "sync": 4,
    }
    who, habit, spread, middle = crews[0], rng.choice([1, 1, 12]), rng.choice([3, 6, 20]), rng.randrange(20)
    for verb in rng.choices(list(verbs), list(verbs.values()), k=rng.randint(5, 20)):
        who, how, then = rng.choice([who] * habit + crews), rng.choice(hows), ""
        if verb in EDITS:  # An import records no split or join, so an export gets none.
            how = "direct" if how == "geojson" and verb not in ("sell", "plant", "delete") else how
            then = rng.choice(["", "", "commit", "sync"] if how == "direct" else ["", "", "checkin", "send"])
            then = "checkin " * (how != "direct") + rng.choice(SLIPS) if rng.random() < slips else then
        cell = 999 if rng.random() < 0.05 else (middle + rng.randrange(spread)) % 20
        for name in (it for it in [verb, *then.split()] if it.lower() not in without):
            n = rng.randrange(720) if name == verb else 6 * rng.randrange(120) + rng.randrange(2)
            steps.append(Step(len(steps), "office" if name.istitle() else who, name.lower(), how, cell, n))
    outlines = (rng.random() < 0.75 and "outlines" not in without) or "bare" in without
    numbers = rng.choice([it for it in ("all", "all", "own", "fresh") if it not in without])
    return Story(steps, rng.random() < 0.5 and "by-field" not in without, outlines, numbers)


def plan(step: Step, lots: dict[str, Lot], free: list[str]) -> tuple[list[str], dict[str, Lot]] | None:
    """The keys that an edit replaces, and the lots that take their place."""
    buyer, n = f"Buyer{step.id:02}", step.n
    if step.verb == "draw":
        return [], {free[0]: Lot(range(30 + 4 * step.id, 33 + 4 * step.id), buyer, "meadow")}
    nearest = sorted(
        lots, key=lambda key: (min(abs(cell - step.cell) for cell in lots[key].cells), lots[key].cells.start)
    )
    if len(nearest) < 2:
        return None
    key, other, lot = nearest[0], nearest[1], lots[nearest[0]]
    west, east = lot.cells.start, lot.cells.stop
    if step.verb == "split" and east - west > 1:
        cut, names = west + 1 + n // 3 % (east - west - 1), [free, [key, free[0]], [free[0], key]][n % 3]
        return [key], {
            names[0]: lot._replace(cells=range(west, cut)),
            names[1]: lot._replace(cells=range(cut, east)),
        }
    for name, it in lots.items():
        if step.verb == "join" and it.cells.start == east:
            joined = Lot(
                range(west, it.cells.stop),
                lot.owner if it.owner == lot.owner else buyer,
                max(lot.use, it.use),
            )
            return [key, name], {[key, name, free[0]][n % 3]: joined}
    return {
        "sell": ([key], {key: lot._replace(owner=buyer)}),
        "plant": ([key], {key: lot._replace(use="orchard")}) if lot.use != "orchard" else None,
        "renumber": ([key], {free[0]: lot}),
        "swap": ([key, other], {other: lot, key: lots[other]}),
        "shift": ([key, other], {free[0]: lot, key: lots[other]}),
        "delete": ([key], {}),
    }.get(step.verb)
