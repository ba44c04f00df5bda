"""Depots that are cut off take the same crews' work in different orders, against a model of latest writes.

Values recur and keys are deleted, so keys change and change back. A van takes a new mainline only when that
has all its work, so its branch shows every latest write that it has seen.
"""

from dataclasses import dataclass, field

from checks.harness.clients import CommandLine
from checks.harness.replica import Replica
from checks.harness.stage import Stage, for_each
from checks.harness.values import stamp_of

KEYS = [f"model/{number:02}" for number in range(30)]
VALUES = ["a", "b", "c", None]
DAYS = 4


@dataclass(frozen=True, eq=False)
class Commit:
    author: str
    rows: dict[str, str | None]
    shown: dict[str, set[str | None]] = field(repr=False)
    seen: frozenset["Commit"] = field(repr=False)


def latest_writes(commits: set[Commit], key: str) -> set[str | None]:
    writes = [commit for commit in commits if key in commit.rows]
    return {write.rows[key] for write in writes if not any(write in other.seen for other in writes)} or {None}


def _put_back(unsent: list[Commit], key: str, value: str | None) -> bool:
    """Withdraws the crew's last writes to the key, if this value is what stood before them."""
    starts = [at for at, commit in enumerate(unsent) if key in commit.rows and commit.shown[key] == {value}]
    for commit in unsent[starts[-1] :] if starts else []:
        commit.rows.pop(key, None)
    return bool(starts)


def _sides(replica: Replica) -> dict[str, set[str | None]]:
    sides: dict[str, set[str | None]] = {key: {None} for key in KEYS}
    sides |= {row["key"]: {stamp_of(row)} for row in replica.must("scan", "main")}
    return sides | {row["key"]: set(map(stamp_of, row["sides"])) for row in replica.must("conflicts", "main")}


def _compare(stage: Stage, replica: Replica, commits: set[Commit]) -> None:
    actual = _sides(replica)
    model = {key: latest_writes(commits, key) for key in KEYS}
    wrong = [f"{key}: {actual[key]}, not {model[key]}" for key in KEYS if actual[key] != model[key]]
    stage.record.claim(f"{replica.name}'s mainline holds the latest writes", wrong, equals=[])
    stage.observe_mainline(replica)


def run(stage: Stage) -> None:
    chance = stage.random("merges")
    founder = stage.found()
    founder.serve()
    depots = [founder, *(stage.join(founder, f"depot-{number}") for number in (2, 3))]
    vans = [stage.join(founder, f"van-{number}") for number in range(1, 6)]
    for_each(Replica.serve, depots)
    held: dict[Replica, set[Commit]] = {replica: set() for replica in depots + vans}
    unsent: dict[Replica, list[Commit]] = {replica: [] for replica in held}

    def work(van: Replica) -> None:
        rows = {key: chance.choice(VALUES) for key in chance.sample(KEYS, 8)}
        CommandLine(van).save(rows)
        van.must("commit")
        shown = {key: latest_writes(held[van], key) for key in rows}
        changed = {key: value for key, value in rows.items() if shown[key] != {value}}
        writes = {key: value for key, value in changed.items() if not _put_back(unsent[van], key, value)}
        unsent[van].append(Commit(van.name, writes, shown, frozenset(held[van])))
        held[van].add(unsent[van][-1])

    def exchange(replica: Replica, depot: Replica) -> None:
        stage.record.claim("a sync succeeds", stage.sync(replica, depot).outcome, equals="ok")
        unsent[replica].clear()
        held[depot] |= held[replica]
        held[replica] |= held[depot]
        for each in (replica, depot):
            if each.is_depot:
                each.must("integrate")
            _compare(stage, each, held[each])

    for _ in range(DAYS):
        # A van stays with one depot for the day, so that this depot has all that the van has seen.
        homes = {van: chance.choice(depots) for van in vans}
        for van in chance.choices(vans, k=10):
            work(van)
            if chance.random() < 0.6:
                exchange(van, homes[van])
        for van in vans:
            exchange(van, homes[van])
        first, second, third = chance.sample(depots, 3)
        for pair in ((first, second), (third, second), (first, third)):
            exchange(*pair)
    for van in vans:
        exchange(van, chance.choice(depots))
    stage.conclude(depots + vans)
