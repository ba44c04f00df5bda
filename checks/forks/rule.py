"""What a set of commits makes of one record, by rule 4. It has one field or two, and a value is a letter."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass

State = tuple[frozenset[str], ...]
"""The sides of each field."""
Commits = frozenset["Commit"]
NONE: Commits = frozenset()


@dataclass(frozen=True, eq=False)
class Save:
    """One field of one confirmed save. Only the oracle reads these."""

    field: int
    value: str
    time: int = 0
    over: frozenset[Save] = frozenset()
    """All that its crew meant it to replace."""


@dataclass(frozen=True)
class Stint:
    """What a branch notes between two commits."""

    id: int = 0
    returned: bool = False
    unmerged: Commits = NONE
    remerged: Commits = NONE
    doubted: Commits = NONE


@dataclass(frozen=True, eq=False)
class Commit:
    id: int
    kind: str
    """`put`, `back`, `withdraw` or `join`. Empty if it does not write the record."""
    old: State
    new: str
    saves: tuple[Save, ...]
    author: str = ""
    ledger: Commits = NONE
    seen: Commits = NONE
    targets: Commits = NONE
    stint: Stint = Stint()

    def covers(self, field: int) -> bool:
        return self.kind != "withdraw" and (self.kind != "put" or self.old[field] != {self.new[field]})


def show(state: State) -> str:
    return " ".join("|".join(sorted(sides)) for sides in state)


def writers(commits: Iterable[Commit]) -> list[Commit]:
    return sorted((it for it in commits if it.kind), key=lambda it: it.id)


def doubts(doubter: Commit, suspect: Commit, merged: Commits) -> bool:
    if doubter is suspect or suspect.kind not in ("put", "back"):
        return False
    took_back = doubter.stint.returned or doubter.kind == "back"
    agrees = bool(doubter.kind) and doubter.new == suspect.new
    is_remerged = any(suspect in it.stint.remerged and doubter in it.seen for it in merged)
    return (
        (doubter.stint.id == suspect.stint.id and took_back and not agrees)
        or (suspect not in doubter.seen and any(it.stint.id == suspect.stint.id for it in doubter.targets))
        or (suspect in doubter.stint.unmerged and not is_remerged)
        or suspect in doubter.stint.doubted
    )


def pairs(merged: Commits) -> set[tuple[Commit, Commit]]:
    return {(doubter, it) for it in writers(merged) for doubter in merged if doubts(doubter, it, merged)}


def settle(merged: Commits, pending: Commits = NONE) -> State:
    """A van applies no doubt to its pending commits."""
    acts, found = writers(merged | pending), pairs(merged)
    doubted, top = frozenset(suspect for _, suspect in found), acts[-1]
    has_seen_all = top.ledger.issuperset([*acts[:-1], *(doubter for doubter, _ in found)])
    if top.kind == "put" and top not in doubted and has_seen_all:
        return tuple(map(frozenset, top.new))
    unmerged = frozenset(suspect for doubter, suspect in found if suspect in doubter.stint.unmerged)
    return tuple(_sides(acts, doubted, unmerged, field) for field in range(len(top.old)))


def _sides(acts: list[Commit], doubted: Commits, unmerged: Commits, field: int) -> frozenset[str]:
    takers = {act: [it for it in acts if act in it.targets and it not in doubted] for act in acts}
    puts = [act for act in acts if (act.kind == "put" or act in doubted) and act.covers(field)]
    replaces: dict[Commit, set[Commit]] = {act: set() for act in acts}
    for put in puts:
        for under in acts:
            if under in put.seen and under.covers(field) and under.new[field] in put.old[field]:
                replaces[put] |= {under} | (replaces[under] if put.seen.isdisjoint(takers[under]) else set())
    standing = [put for put in puts if not takers[put]]
    dead = {act for act in acts if takers[act]}
    for put in standing:
        dead |= replaces[put] & unmerged if put in doubted else replaces[put]
        # A whole value that was written straight on mainline buries that mainline's writes.
        if len(put.old) == 1 and put not in doubted and not writers(put.seen - put.ledger):
            dead |= put.ledger
    for back in (act for act in acts if act.kind == "back" and act not in doubted):
        if not any(back.targets & replaces[put] and back not in put.seen for put in standing):
            dead.add(back)
    return frozenset(act.new[field] for act in acts if act.covers(field) and act not in dead)
