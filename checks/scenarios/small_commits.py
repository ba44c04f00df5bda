"""Linked devices and vans make many small commits, singly and in backlogs, while the fleet fails."""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from random import Random

from checks.harness.clients import Http
from checks.harness.disks import cached_disks
from checks.harness.replica import PATIENCE, Replica
from checks.harness.sides import ByHttp, View, command, request
from checks.harness.stage import Stage, for_each
from checks.harness.values import expand, stamp_of
from checks.rules.chains import Rows, head_key, is_shared
from checks.turmoil.checkpoint import agree, read_the_logs
from checks.turmoil.fleet import LIMITED_DEVICE, Fleet, Plot
from checks.turmoil.operator import Operator, make_trouble

AREAS = "abcd"
SOMETIMES_HELD = "d"
AREAS_OF_DEVICES = {f"tablet-{n}": areas for n, areas in enumerate(["a", "ab", "bc", "a", "ac", "b", "c"], 1)}
DIALS = {
    "depot-1": [],
    "depot-2": [["depot-1"]],
    "depot-3": [["depot-1"], ["depot-2"]],
    "van-1": [["depot-1", "depot-2", "depot-3"]],
    "van-2": [["depot-2"], ["van-1"]],
    "van-5": [["van-1"], ["van-2"]],
    "tablet-1": [["depot-1", "depot-2", "depot-3"]],
    "tablet-2": [["depot-2"], ["van-1"]],
    "tablet-3": [["depot-3", "depot-1"]],
    "tablet-4": [["depot-1"]],
    "tablet-5": [["depot-3"]],
    "tablet-6": [["depot-2", "depot-3"]],
    "tablet-7": [["van-2"]],
}
EVERYDAY = {"kill": 8, "freeze": 2, "spoil_links": 4, "pause": 3, "collect": 2, "hold": 2}
OPERATORS = 2


class Day(Plot):
    @property
    def dials(self) -> Mapping[str, Sequence[Sequence[str]]]:
        return DIALS

    def prefixes_of(self, device: str) -> Sequence[str]:
        return [f"{area}/" for area in AREAS_OF_DEVICES[device]]


class Reviewer(Operator):
    def _deliver(self, replica: Replica) -> None:
        Http(replica).wait(self.chance.choice(["delivered", "current"]), 5, self.fleet.depots[0])

    def collect(self, replica: Replica) -> None:
        command(replica, "gc")

    def hold(self, replica: Replica) -> None:
        """Holds a crew's work for a while, which then merges all at once."""
        if not replica.is_depot:
            depot = self.chance.choice(self.fleet.depots)
            with self.fleet.posts[depot].in_trouble:
                command(depot, "policy", "--hold-member", replica.name)
                time.sleep(self.chance.uniform(1, 5))
                command(depot, "policy", "--release-member", replica.name)


def _id_in(value: bytes | None) -> str | None:
    return None if value is None else stamp_of({"value": value.decode(errors="replace")})


def _rows(view: View) -> Rows:
    return {key.decode(): list(map(_id_in, sides)) for key, sides in view.states.items()}


class Surveyor:
    """The one writer on its replica."""

    def __init__(self, fleet: Fleet, replica: Replica, chance: Random) -> None:
        self.fleet, self.replica, self.chance = fleet, replica, chance
        self.areas = AREAS_OF_DEVICES.get(replica.name, AREAS)
        self.http = ByHttp(replica)

    def read(self, area: str, at: str | None, is_final: bool = False) -> View:
        prefix = f"{area}/" if is_final or self.chance.random() < 0.01 else f"{area}/day/"
        start, view = self.fleet.record.now(), self.http.scan(prefix.encode(), at)
        event = self.replica.event("chain read", "http", area=area, prefix=prefix, at=at, is_final=is_final)
        with self.fleet.record.timing(event):
            event.start = start
            event.got = {"rows": _rows(view), "guesses": [key.decode() for key in view.guesses]}
        return view

    def _save(self, after: dict[str, str | None], rows: dict[str, bool], seen: Mapping[str, View]) -> None:
        """Moves `after` on to the new save. One that has `seen` any areas is guarded by their stamp."""
        rows = rows | {head_key(area, self.replica.writer): True for area in after}
        shown = {area: _rows(view) for area, view in seen.items()}
        with self.fleet.recording(
            "chain save",
            self.replica,
            "http",
            after=dict(after),
            rows=rows,
            replaces={key: shown[key[0]].get(key, []) for key in rows if is_shared(key)},
        ) as event:
            name, size = str(event.sent["id"]), self.chance.choice([0, 30, 30, 200])
            size = 20_000 if len(rows) < 8 and self.chance.random() < 0.01 else size
            edits = {
                key.encode(): expand(name, size).encode() if is_put else None for key, is_put in rows.items()
            }
            stamp = next((View(view.stamp, {}) for view in seen.values()), None)
            self.http.save(edits, stamp, resolve=bool(stamp))
        after.update(dict.fromkeys(after, name))

    def load(self, area: str) -> None:
        self._save({area: None}, {f"{area}/lots/{n:04}": True for n in range(600)}, {})

    def _own_rows(self, areas: Sequence[str]) -> dict[str, bool]:
        chance, writer = self.chance, self.replica.writer
        rows = {f"{area}/day/own/{writer}/{chance.randrange(4)}": chance.random() < 0.7 for area in areas}
        if chance.random() < 0.03:
            lots = chance.sample(range(600), chance.choice([10, 80]))
            rows |= {f"{areas[0]}/lots/{n:04}/{writer}": chance.random() < 0.8 for n in lots}
        return rows

    def _survey(self, areas: Sequence[str]) -> None:
        chance = self.chance
        seen = {area: self.read(area, None) for area in areas}
        if len({view.stamp for view in seen.values()}) > 1:
            return
        after = {
            area: _rows(view).get(head_key(area, self.replica.writer), [None])[0]
            for area, view in seen.items()
        }
        shared = {f"{area}/day/shared/{int(chance.expovariate(0.4))}": True for area in areas}
        self._save(after, self._own_rows(areas) | shared, seen)
        for _ in range(chance.choices([0, 3, 40], [30, 5, 1])[0]):
            self._commit()
            self._save(after, self._own_rows(areas), {})
        self._commit()

    def _commit(self) -> None:
        if self.chance.random() < 0.8:
            request(self.replica, "POST", "commit", {})

    def _carry_a_bundle(self, depot: Replica) -> None:
        out, back = self.fleet.scratch("out"), self.fleet.scratch("back")
        with depot.in_use(), self.fleet.tolerating(self.replica, "waiting", "invalid", "refused", "peer"):
            command(self.replica, "bundle", "create", out)
            command(depot, "bundle", "apply", out)
            command(depot, "bundle", "create", back, "--reply-to", out)
            command(self.replica, "bundle", "apply", back)
        out.unlink(missing_ok=True)
        back.unlink(missing_ok=True)

    def step(self) -> None:
        replica, chance, roll = self.replica, self.chance, self.chance.random()
        may_write = not (replica.is_depot and self.fleet.plot.restores_all_depots)
        changes_scope = not replica.is_whole and replica.name != LIMITED_DEVICE
        with self.fleet.tolerating(replica):
            if roll < (0.2 if replica.is_depot else 0.7) and may_write:
                self._survey(chance.sample(self.areas, min(len(self.areas), chance.choice([1, 1, 2]))))
            elif roll < 0.88 or replica.is_depot:
                self.read(chance.choice(self.areas), "main")
            elif roll < 0.92:
                Http(replica).wait(chance.choice(["delivered", "current"]), 2, self.fleet.depots[0])
                self.read(chance.choice(self.areas), None)
            elif roll < 0.93:
                self._carry_a_bundle(chance.choice(self.fleet.depots))
            elif roll < 0.95 and changes_scope:
                command(replica, "scope", chance.choice(["add", "drop"]), f"{SOMETIMES_HELD}/")
            elif changes_scope:
                with self.fleet.tolerating(replica, "not_held"):
                    self.read(SOMETIMES_HELD, "main")


def _converge(fleet: Fleet, surveyors: Sequence[Surveyor]) -> bool:
    """Nobody commits, syncs or waits, so each device must be told what it lacks."""
    began = time.monotonic()
    apart: dict[str, object] = {}
    while time.monotonic() < began + PATIENCE:
        for depot in fleet.depots:
            for row in depot.must("held"):
                with fleet.tolerating(depot, "invalid", "not_found"):
                    command(depot, "accept", row["commit"])
        statuses = {it: request(it, "GET", "status", {}) for it in fleet.members}
        apart = {it.name: status for it, status in statuses.items()}
        with fleet.tolerating(fleet.depots[0]):
            if agree(statuses):
                due = {area: surveyors[0].http.scan(f"{area}/".encode()).states for area in AREAS}
                if all(
                    it.http.scan(f"{area}/".encode()).states == due[area]
                    for it in surveyors
                    for area in it.areas
                ):
                    fleet.record.note("figure", text=f"one mainline after {time.monotonic() - began:.0f} s")
                    return True
        time.sleep(1)
    for name, status in apart.items():
        fleet.record.note("standing", name, status=status)
    fleet.record.claim("the servers bring all to one mainline", False, equals=True)
    return False


def _read_history(fleet: Fleet, depot: Replica, key: str, head: str | None) -> None:
    commits = [it["commit"] for it in depot.must("history", key, "-n", "1000000")]
    saves = [
        stamp_of({"value": row["new"]})
        for commit in commits[:60]
        for row in reversed(
            request(depot, "GET", "show", {"commit": commit, "writes": "true", "prefix": key})["lines"]
        )
        if row.get("key") == key
    ]
    is_whole = len(commits) <= 60
    fleet.record.note(
        "chain history", depot.name, area=key[0], key=key, head=head, saves=saves, is_whole=is_whole
    )


def _conclude(fleet: Fleet, surveyors: Sequence[Surveyor]) -> None:
    for surveyor in surveyors:
        for area in surveyor.areas:
            rows = _rows(surveyor.read(area, None, is_final=True))
            # A depot's own saves count as one.
            heads = [key for key in rows if "/head/" in key and "/depot" not in key]
            for key in surveyor.chance.sample(heads, min(2, len(heads))) if surveyor.replica.is_depot else []:
                _read_history(fleet, surveyor.replica, key, rows[key][0])
    for_each(lambda replica: replica.run("verify"), fleet.members)
    commits = fleet.depots[0].must("status")[0]["mainline"]["commits"]
    fleet.record.note("figure", text=f"{commits} commits")


def _play(stage: Stage, plot: Day, disks: Mapping[str, Path]) -> None:
    fleet = Fleet(stage, plot, disks)
    operators = [Reviewer(fleet, stage.random(f"operator {number}")) for number in range(OPERATORS)]
    surveyors = [Surveyor(fleet, it, stage.random(it.name)) for it in fleet.members]
    founder = fleet.depots[0]
    founder.must("init", "--name", founder.name)
    operators[0].settle_in(founder)
    for replica in fleet.members:
        if replica is not founder:
            operators[0].join(replica, founder)
        stage.read_token(replica)
        replica.serve()
        for area in AREAS if replica is founder else []:
            surveyors[0].load(area)
    for surveyor in surveyors:
        stage.repeat(surveyor.replica, surveyor.step, 0.15)
    make_trouble(operators, max(40, stage.options.seconds))
    stage.rest()
    for replica in fleet.members:
        replica.serve()
        replica.must("resume")
    if _converge(fleet, surveyors):
        _conclude(fleet, surveyors)
    read_the_logs(fleet)


def run(stage: Stage) -> None:
    """Any van or device may lose its disk, and no depot does."""
    _play(stage, Day(EVERYDAY | {"copy": 3, "restore": 4, "replace": 1}, ways_to_copy=["backup"]), {})


def run_restoring_depots(stage: Stage) -> None:
    """Every depot may be restored, and the crews keep their disks."""
    faults = EVERYDAY | {"copy": 3, "restore": 4, "lose_a_depots_work": 2, "hold": 0}
    _play(stage, Day(faults, restores_all_depots=True), {})


def run_on_bad_disks(stage: Stage) -> None:
    with cached_disks(stage, DIALS) as disks:
        if disks:
            _play(stage, Day(EVERYDAY | {"cut_power": 9, "fill_the_disk": 7, "fail_a_read": 3}), disks)
