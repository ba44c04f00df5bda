"""The data whose changes are shipped."""

import base64
import json
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from .programs import BENCH, found, larch, run

Contents = dict[bytes, bytes]


def parse(rows: bytes) -> dict[bytes, bytes | None]:
    def value(row: dict[str, str]) -> bytes | None:
        if "value_base64" in row:
            return base64.b64decode(row["value_base64"])
        return row["value"].encode() if "value" in row else None

    return {row["key"].encode(): value(row) for row in map(json.loads, rows.splitlines())}


def present(edits: dict[bytes, bytes | None]) -> Contents:
    return {key: value for key, value in sorted(edits.items()) if value is not None}


@dataclass
class Editions:
    """A base and a change to it, both as JSON Lines in key order."""

    base_rows: bytes
    change_rows: bytes
    commit_edits: int | None = None

    @cached_property
    def commits(self) -> list[bytes]:
        """The change's rows, dealt out to commits."""
        rows = self.change_rows.splitlines(keepends=True)
        count = len(rows) // self.commit_edits if self.commit_edits else 1
        return [b"".join(rows[first::count]) for first in range(count)]

    @cached_property
    def old(self) -> Contents:
        return present(parse(self.base_rows))

    @cached_property
    def change(self) -> dict[bytes, bytes | None]:
        return parse(self.change_rows)

    @cached_property
    def new(self) -> Contents:
        return present({**self.old, **self.change})

    @cached_property
    def raw_bytes(self) -> int:
        return sum(len(key) + len(value or b"") for key, value in self.change.items())


def generated(kind: str, keys: int, edits: int, commit_edits: int | None = None) -> Editions:
    command = [BENCH, "generate", "--kind", kind, "--keys", keys]
    return Editions(run(*command), run(*command, "--edits", edits), commit_edits)


def cambridge(folder: Path, scratch: Path) -> Editions:
    """Every tool gets the same sorted records in one spelling, which is its best case."""
    replica, rows = found(scratch / "reader"), []
    for year in (2013, 2014):
        file = folder / f"cambridge-parcels-{year}.geojson"
        as_edition = "--replace", "--overwrite"
        larch(replica, "import", file, "--key", "ML", "--keep", "last", "--skip-missing", *as_edition)
        rows.append(larch(replica, "--json", "scan"))
    old, new = map(parse, rows)
    return Editions(_rows_between({}, old), _rows_between(old, new))


def _rows_between(old: dict[bytes, bytes | None], new: dict[bytes, bytes | None]) -> bytes:
    rows = (
        {"key": key.decode(), **({"value": value.decode()} if (value := new.get(key)) else {"delete": True})}
        for key in sorted(old | new)
        if old.get(key) != new.get(key)
    )
    return "".join(json.dumps(row, ensure_ascii=False, separators=(",", ":")) + "\n" for row in rows).encode()
