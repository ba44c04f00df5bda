"""Each member keeps a GeoPackage of the plots. Its crew checks in edits of it, or saves a plot directly."""

import json
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from checks.harness.replica import Replica
from checks.harness.sides import Refused, command
from checks.record import Json
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.features.plots import PLOTS, plot
from checks.turmoil.fleet import Fleet
from checks.turmoil.registers import new_mark

NAMES = [f"{PLOTS}{number:02}" for number in range(40)]


@dataclass
class WorkingCopy:
    path: Path
    life: int
    unsaved: Json = field(default_factory=dict)
    """The edit that no check-in has confirmed, as a write's `puts`."""
    edited_at: float = 0.0

    @contextmanager
    def _opened(self) -> Iterator[sqlite3.Connection]:
        with closing(sqlite3.connect(self.path)) as file, file:
            # The spatial index's triggers name these, and do nothing if they give null.
            for name in ("IsEmpty", "MinX", "MaxX", "MinY", "MaxY"):
                file.create_function(f"ST_{name}", 1, lambda _outline: None)
            yield file

    def marks(self) -> dict[str, str]:
        with self._opened() as file:
            return dict(file.execute(f'SELECT name, mark FROM "{self.path.stem}"'))

    def edit(self, name: str, mark: str, now: float) -> None:
        self.unsaved, self.edited_at = {name: {"value": mark, "saw": [self.marks()[name]]}}, now
        with self._opened() as file:
            file.execute(f'UPDATE "{self.path.stem}" SET mark = ? WHERE name = ?', (mark, name))

    def reshape(self, parents: list[str], children: list[str], mark: str) -> None:
        """Each child is drawn as a copy of the first parent."""
        table = f'"{self.path.stem}"'
        with self._opened() as file:
            (outline,) = file.execute("SELECT column_name FROM gpkg_geometry_columns").fetchone()
            copy = (
                f"INSERT INTO {table} ({outline}, owner, name, larch_key, mark, larch_parents) "
                f"SELECT {outline}, owner, ?1, ?1, ?2, ?3 FROM {table} WHERE name = ?4"
            )
            file.executemany(copy, [(child, mark, json.dumps(parents), parents[0]) for child in children])
            file.executemany(f"DELETE FROM {table} WHERE name = ?", [(parent,) for parent in parents])


class WorkingCopies(Feature):
    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._copies: dict[Replica, WorkingCopy] = {}

    def found(self, founder: Replica) -> None:
        chance = self.fleet.stage.random("plots")
        self.create(founder, {name.encode(): plot(chance, name, new_mark(chance)) for name in NAMES})

    def use(self, crew: Crew) -> None:
        replica = crew.replica
        if crew.chance.random() < 0.3:
            return self._save_directly(crew)
        if replica not in self._copies:
            path = self.fleet.scratch("plots.gpkg")
            command(replica, "checkout", path, "--prefix", PLOTS)
            self._copies[replica] = WorkingCopy(path, replica.life)
        copy = self._copies[replica]
        if not copy.unsaved:
            copy.edit(crew.chance.choice(NAMES), new_mark(crew.chance), self.fleet.record.now())
        try:
            stamp = self._check_in(crew, copy)
        except Refused as refusal:
            # The file may correct work that a restore has taken from the replica.
            if refusal.kind != "invalid" or copy.life == replica.life:
                raise
            self.fleet.record.note("refusal", replica.name, replica.life, message=str(refusal))
            self._copies.pop(replica).path.unlink()
        else:
            self._compare(crew, copy, stamp)

    def _check_in(self, crew: Crew, copy: WorkingCopy) -> str:
        with (
            crew.writers.held(),
            self.fleet.recording("write", crew.replica, puts=copy.unsaved, may_join=True) as write,
        ):
            # An earlier try, which was killed, may be the one that saved it.
            write.start = copy.edited_at
            write.got = command(crew.replica, "checkin", copy.path)[-1]
        copy.unsaved = {}
        edits = sum(write.got[kind] for kind in ("added", "changed", "deleted"))
        self.fleet.record.claim(f"one edited feature is one edit: {write}", edits, at_most=1)
        return str(write.got["stamp"])

    def _compare(self, crew: Crew, copy: WorkingCopy, stamp: str) -> None:
        view = self.fleet.scan(crew.http, PLOTS)
        if view.stamp == stamp:
            sides, marks = self.fleet.registers.read(view.states)[0], copy.marks()
            stale = {name: marks.get(name) for name in NAMES if marks.get(name) not in sides[name]}
            self.fleet.record.claim(f"a check-in brings {copy.path.name} up to date", stale, equals={})

    def _save_directly(self, crew: Crew) -> None:
        name, mark, face = crew.chance.choice(NAMES), new_mark(crew.chance), crew.chance.choice(crew.faces)
        with crew.writers.held():
            view = self.fleet.get(face, [name.encode()])
            puts = {name: {"value": mark, "saw": self.fleet.registers.read(view.states)[0][name]}}
            with self.fleet.recording("write", crew.replica, face.name, puts=puts, guarded=True):
                face.save({name.encode(): plot(crew.chance, name, mark)}, view, resolve=True)
