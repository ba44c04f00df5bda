"""Working copies, splits and joins."""

import json
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from larchdb import Branch, CheckedIn, InvalidError


def lot(key: str, x: int) -> str:
    point = {"type": "Point", "coordinates": [x, 0]}
    return json.dumps({"type": "Feature", "geometry": point, "properties": {"lot": key}})


def test_a_working_copy_is_checked_in(main: Branch, tmp_path: Path) -> None:
    file = tmp_path / "work.gpkg"
    main.update(a1=lot("a1", 1), a2=lot("a2", 2), a3=lot("a3", 9), a4="no feature", b=lot("b", 1))
    assert main.checkout(file, prefix="a", bbox=(0, -1, 3, 1)) == (2, 0)
    with pytest.raises(InvalidError, match="exists"):
        main.checkout(file)
    with pytest.raises(InvalidError, match="checkin"):
        main.import_file(file, key="lot")
    with closing(sqlite3.connect(file)) as database, database:
        database.execute("DELETE FROM work WHERE lot = 'a1'")
    main["a3"] = lot("a3", 3)
    assert main.checkin(file, dry_run=True).deleted == 1
    assert main.checkin(file) == CheckedIn(0, 0, 1, 0, 1, 0, [], [])
    assert list(main) == [b"a2", b"a3", b"a4", b"b"]


def test_a_split_and_a_join_leave_their_lineage(main: Branch) -> None:
    main["17"] = "whole"
    main.supersede("17", {"17A": b"west", "17B": b"\xff"})
    joined = main.supersede(["17A", "17B"], {"18": "whole"})
    assert list(joined) == [b"17\x01lineage", b"17A\x01lineage", b"17B\x01lineage", b"18", b"18\x01lineage"]
    assert main.leftovers() == main.holes() == []
    main["17"] = "other land"
    assert main.leftovers() == []
    main["17"] = "whole"
    assert main.leftovers() == [b"17"]
