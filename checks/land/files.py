"""Lots as features, and the files in which crews edit them."""

import json
import sqlite3
import struct
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from checks.land.rule import (
    Act,
    Lot,
    View,
)


def ring(lot: Lot) -> list[list[int]]:
    west, east = lot.cells.start, lot.cells.stop
    return [[west, 0], [east, 0], [east, 1], [west, 1], [west, 0]]


def lot_of(properties: dict[str, Any], xs: list[float] | None) -> Lot:
    xs = xs or list(map(float, properties["ground"].split(" to ")))
    return Lot(range(int(min(xs)), int(max(xs))), properties["owner"], properties["use"])


def read_feature(feature: dict[str, Any]) -> Lot:
    return lot_of(
        feature["properties"], feature["geometry"] and [x for x, _ in feature["geometry"]["coordinates"][0]]
    )


@dataclass
class File:
    """An export or a working copy, with what it showed and what the crew has done in it."""

    path: Path
    saw: set[Act]
    disputed: View
    acts: list[Act] = field(default_factory=list)

    def sql(self, statement: str, *values: object) -> list[dict[str, Any]]:
        with closing(sqlite3.connect(self.path)) as db, db:
            db.row_factory = sqlite3.Row
            for name in ("ST_IsEmpty", "ST_MinX", "ST_MaxX", "ST_MinY", "ST_MaxY"):
                db.create_function(name, 1, lambda _: 0)
            return list(map(dict, db.execute(statement, values)))

    def lots(self) -> dict[str, Lot]:
        if self.path.suffix == ".geojson":
            return {
                it["properties"]["lot"]: read_feature(it)
                for it in json.loads(self.path.read_text())["features"]
            }
        rows = self.sql("SELECT * FROM work")
        return {
            it["lot"]: lot_of(it, it["geom"] and list(struct.unpack("<10d", it["geom"][-80:])[::2]))
            for it in rows
        }

    def edit(self, old: dict[str, Lot], new: dict[str, Lot], outlines: bool) -> bool:
        if self.path.suffix == ".geojson":
            whole = json.loads(self.path.read_text())
            whole["features"] = [
                it for it in whole["features"] if it["properties"]["lot"] not in old.keys() - new
            ]
            for it in (it["properties"] for it in whole["features"] if it["properties"]["lot"] in new):
                it.update(owner=new[it["lot"]].owner, use=new[it["lot"]].use)
            return bool(self.path.write_text(json.dumps(whole)))
        rows = {it["lot"]: it for it in self.sql("SELECT * FROM work") if it["lot"] in old}
        if not new and any(it["larch_parents"] for it in rows.values()):
            return False  # What is left of that split would pass for a corrected outline.
        parents = {
            name
            for it in rows.values()
            for name in (it["larch_parents"] or it["larch_key"] or "").split(",")
            if name
        }
        for key, lot in new.items():
            was = next((name for name in rows if set(old[name].cells) & set(lot.cells)), None)
            cells: dict[str, Any] = {"lot": key, "owner": lot.owner, "use": lot.use}
            if was is None or old[was].cells != lot.cells:
                blob = b"GP\0\1" + struct.pack(
                    "<iBIII10d", 4326, 1, 3, 1, 5, *(it for point in ring(lot) for it in point)
                )
                cells |= {"geom": blob} if outlines else {"ground": f"{lot.cells.start} to {lot.cells.stop}"}
                cells["larch_parents"] = ",".join(sorted(parents)) or None
            names, marks = ", ".join(cells), ", ".join("?" * len(cells))
            change = (
                f"UPDATE work SET ({names}) = ({marks}) WHERE fid = {rows.pop(was)['fid']}" if was else ""
            )
            self.sql(change or f"INSERT INTO work ({names}) VALUES ({marks})", *cells.values())
        for row in rows.values():
            self.sql("DELETE FROM work WHERE fid = ?", row["fid"])
        return True
