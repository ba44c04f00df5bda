"""JSON records, exports, backups and watches on a range."""

from pathlib import Path

import larchdb
import pytest
from larchdb import Branch, ConflictError, InvalidError, NotFoundError, Replica


def test_a_patch_changes_only_its_fields(main: Branch) -> None:
    main.update({"7": '{"area":1.50,"properties":{"owner":"Ines","use":"wood"}}', "8": "text"})
    main.patch("7", {"properties": {"owner": "Łukasz", "use": None}})
    assert main["7"].decode() == '{"area":1.50,"properties":{"owner":"Łukasz"}}'
    with pytest.raises(InvalidError, match="not a JSON object"):
        main.patch("8", {"a": 1})
    with pytest.raises(NotFoundError):
        main.patch("9", {"a": 1})
    with main.transaction() as entries:
        entries.put_json("9", {"b": entries.get_json("7")["area"], "a": entries.get_json("10")})
    assert main["9"] == b'{"a":null,"b":1.5}'


def test_a_record_in_conflict_is_never_taken_for_settled(depot: Replica, main: Branch) -> None:
    depot.create_branch("other").put_json("7", {"owner": "Omar"})
    main.put_json("7", {"owner": "Ines"})
    main.merge("other")
    with pytest.raises(ConflictError):
        main.get_json("7")
    with pytest.raises(ConflictError):
        main.patch("7", {"use": "wood"})
    assert main.patch("7", {"use": "wood"}, resolve=True).get_json("7") == {"owner": "Omar", "use": "wood"}


def test_an_export_and_a_backup_hold_the_data(depot: Replica, main: Branch, tmp_path: Path) -> None:
    main.update(a1='{"lot":"a1","use":"wood"}', b1='{"lot":"b1"}')
    file = tmp_path / "a.csv"
    assert depot.export(file, prefix="a") == (1, 0, [])
    with pytest.raises(InvalidError):
        depot.export(file, format="gpkg")
    file.write_text(file.read_text().replace("wood", "farm"))
    assert main.import_file(file, key="lot").changed == 1
    depot.backup(tmp_path / "copy")
    assert larchdb.open(tmp_path / "copy").snapshot().root == main.root
    main.update(c1="later")
    depot.backup(tmp_path / "copy", update=True)
    assert larchdb.open(tmp_path / "copy").snapshot().root == main.root


def test_a_watch_on_a_range_passes_over_other_keys(main: Branch) -> None:
    watch = main.watch(prefix="a")
    start = watch.cursor
    main["b"] = "1"
    assert watch.wait(timeout=0.05) is None
    main.update(a="2", c="3")
    for moves in (watch, main.watch(start, stop="b")):
        assert [change.key for change in next(moves).changes()] == [b"a"]
