"""The judge. It knows the users' acts, the lots, and the sides of conflicts. The ground is a row of cells.

1. Each cell that nobody deleted is in one lot.
2. A cell has only values that were written for it.
3. An edit or deletion stands, unless it was taken back, knowingly overwritten, or shown and not chosen.
4. Taking back the newest change restores each key.
5. A check-in and a sync end alike in either order, or conflict.
6. `verify` names a leftover only if a cell is in two lots, and a hole only if one is in none.

An open conflict or a warning that names an involved key excuses rules 1 and 3.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

FIELDS, FIRST_CELLS = ("owner", "use"), range(20)
Fact = tuple[int, str, str | None]  # A cell, a field, and its value. A deletion writes None.


class Lot(NamedTuple):
    cells: range
    owner: str
    use: str

    def __repr__(self) -> str:
        return f"[{self.cells.start}-{self.cells.stop} {self.owner} {self.use}]"


class View(NamedTuple):
    lots: dict[str, Lot]  # Those that are not in conflict.
    conflicts: dict[
        str, list[Any]
    ]  # Each side is a Lot or None. Under a key of Larch's own, it is opaque text.


@dataclass(eq=False)
class Act:
    cells: set[int]
    keys: set[str]
    saw: set["Act"]
    writes: set[Fact] = field(default_factory=set)
    undoes: list["Act"] = field(default_factory=list)
    undoes_newest: bool = False
    drops: set[Fact] | None = None  # What a resolution showed, and did not keep.
    warned: set[str] = field(default_factory=set)  # The keys of which its output warned.

    def meets(self, other: "Act") -> bool:
        return bool(self.cells & other.cells or self.keys & other.keys)


class Breach(Exception):
    """Its arguments are the class and the details."""


def number(key: str) -> str:
    return key.split("\x01")[0]


def facts(lot: Lot | None, cells: Iterable[int]) -> set[Fact]:
    return {(c, f, getattr(lot, f) if lot and c in lot.cells else None) for c in cells for f in FIELDS}


def land_of(keys: Iterable[str], acts: set[Act]) -> set[int]:
    """The cells of each act that named one of these keys."""
    numbers = set(map(number, keys))
    return {cell for act in acts if act.keys & numbers for cell in act.cells}


def judge(acts: set[Act], view: View) -> None:
    """Rules 1, 2 and 3. An act that was taken back is void, unless somebody built on it."""
    taken, live = {act for taker in acts for act in taker.undoes}, set(acts)
    for taker in acts:
        others = acts - {taker, *taker.undoes} - (taker.saw if taker.undoes_newest else set())
        live -= {
            act
            for act in taker.undoes
            if not any(act in it.saw and it.meets(act) and taker not in it.saw for it in others)
        }
    written = {fact for act in live for fact in act.writes}
    for key, lot in view.lots.items():
        if wrong := facts(lot, lot.cells) - written:
            is_void = all(any(fact in act.writes for act in acts) for fact in wrong)
            raise Breach(
                "4 a value that was taken back shows" if is_void else "2 a value is on other land",
                f"{key} is {lot}",
            )
    excused = land_of([*view.conflicts, *(key for act in acts for key in act.warned)], acts)
    for cell in sorted({cell for act in acts for cell in act.cells} - excused):
        keys = [key for key, lot in view.lots.items() if cell in lot.cells]
        if len(keys) > 1:
            raise Breach("1 land is covered twice", f"cell {cell} is in lots {keys}")
        if not keys and cell in FIRST_CELLS and (cell, "owner", None) not in written:
            raise Breach("1 land is under no lot", f"cell {cell}")
        shown = facts(view.lots[keys[0]] if keys else None, [cell])
        missing = [
            fact
            for act in acts - taken
            if act.saw
            for fact in act.writes - shown
            if fact[0] == cell
            if not any(
                act in it.saw and (fact in (it.drops or ()) or any(w[:2] == fact[:2] for w in it.writes))
                for it in live
            )
        ]
        if missing:
            _, name, value = min(missing, key=str)
            raise Breach(
                f"3 {'an edit' if value else 'a deletion'} is lost",
                f"cell {cell} should have the {name} {value}",
            )


def dropped(acts: set[Act], key: str, sides: list[Any], kept: Any) -> set[Fact]:  # noqa: ANN401
    """What a choice may drop: each write that another side shows, and the kept side does not."""
    cells, others = land_of([key], acts), [side for side in sides if side != kept]
    writes = [
        (act, {it for it in act.writes if it[0] in cells and it[1] == name})
        for act in acts
        for name in FIELDS
    ]
    if key == number(key):
        shown = {
            it
            for side in others
            for lot in (side, side and side._replace(cells=cells))
            for it in facts(lot, cells)
        }
        held = facts(kept, kept.cells if kept else cells)
    else:  # An opaque side stands for the values that it spells, and for the writes under its number.
        shown = {
            it
            for act, own in writes
            for it in own
            if number(key) in act.keys or (it[2] and it[2] in str(others))
        }
        held = {
            it
            for it in shown
            if it[1] == "owner" and it[2] and str(kept).count(it[2]) >= max(1, str(others).count(it[2]))
        }
    return {it for _, own in writes if own & shown and not own & held for it in own}


def is_newest(taken: list[Act], acts: set[Act], view: View) -> bool:
    """Whether all later work on that land or those numbers was itself taken back."""
    news = {it for act in taken for it in acts - act.saw - set(taken) if it.meets(act)}
    for taker in [
        it for it in news if it.undoes_newest and not any(set(it.undoes) & act.saw for act in taken)
    ]:
        news -= {taker, *taker.undoes}
    return not news and not any(act.cells & land_of(view.conflicts, acts) for act in taken)


def judge_taking_back(due: View, view: View) -> None:
    """Rule 4."""
    if opened := sorted(key for key in view.conflicts.keys() - due.conflicts if key == number(key)):
        raise Breach(
            "4 taking back the newest change conflicts", f"{opened[0]} should be {due.lots.get(opened[0])}"
        )
    if wrong := sorted(key for key in {*due.lots, *view.lots} if due.lots.get(key) != view.lots.get(key)):
        raise Breach(
            "4 taking back the newest change gives another value",
            f"{wrong[0]} should be {due.lots.get(wrong[0])}",
        )


def judge_twins(early: dict[str, Lot], late: dict[str, Lot]) -> None:
    """Rule 5, for two runs that met no conflict and no refusal."""
    if early != late:
        raise Breach("5 the order of check-in and sync matters", f"the two orders end in {early} and {late}")


def judge_verify(acts: set[Act], view: View, leftovers: list[bytes], holes: list[bytes]) -> None:
    """Rule 6, for a version with no conflict."""
    covers = Counter(cell for lot in view.lots.values() for cell in lot.cells)
    for key in map(bytes.decode, leftovers):
        if all(covers[cell] == 1 for cell in view.lots[key].cells):
            raise Breach("6 a good lot is called a leftover", key)
    for key in map(bytes.decode, holes):
        if all(covers[cell] for cell in land_of([key], acts)):
            raise Breach("6 covered land is called a hole", key)
