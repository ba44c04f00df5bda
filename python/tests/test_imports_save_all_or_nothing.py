from pathlib import Path

import pytest
from larchdb import Branch, InvalidError, Replica


def test_repeated_ids_are_refused_unless_one_is_chosen(main: Branch, tmp_path: Path) -> None:
    file = tmp_path / "lots.csv"
    file.write_text("lot,use\n7,orchard\n7,wood\n,pond\n")
    main["old"] = "{}"
    with pytest.raises(InvalidError, match="lot"):
        main.import_file(file, key="lot", skip_missing=True)
    assert list(main) == [b"old"]
    done = main.import_file(file, key="lot", keep="last", skip_missing=True, replace=True, overwrite=True)
    assert done[:3] == (1, 1, 1)
    assert main == {b"7": b'{"lot":"7","use":"wood"}'}


def test_an_empty_or_missing_file_replaces_nothing(main: Branch, tmp_path: Path) -> None:
    file = tmp_path / "rows.jsonl"
    main["old"] = "1"
    with pytest.raises(FileNotFoundError, match=r"rows\.jsonl"):
        main.import_file(file, replace=True)
    file.touch()
    with pytest.raises(InvalidError, match="no rows"):
        main.import_file(file, replace=True)
    with pytest.raises(InvalidError, match="bound is empty"):
        main.import_file(file, replace=True, prefix="", force=True)
    assert list(main) == [b"old"]


def test_rows_with_no_stamps_need_overwrite_to_replace_a_range(main: Branch, tmp_path: Path) -> None:
    main.update({"a": "1", "b": "1"})
    file = tmp_path / "rows.jsonl"
    file.write_text('{"key": "a", "value": "2"}')
    with pytest.raises(InvalidError, match='"a", "b"'):
        main.import_file(file, replace=True)
    assert main.import_file(file).changed == 1
    assert main.import_file(file, replace=True, overwrite=True).deleted == 1
    assert main == {b"a": b"2"}


def test_replacing_keeps_to_its_range_and_can_be_tried_first(main: Branch, tmp_path: Path) -> None:
    main.update({key: f'{{"area":1.50,"lot":"{key}"}}' for key in ["a1", "a2", "a3", "b1", "b2", "b3"]})
    before, file = dict(main), tmp_path / "lots.csv"
    file.write_text("lot,area\na1,1.5\na2,2\na4,3\n")
    with pytest.raises(InvalidError, match="4 of 6"):
        main.import_file(file, key="lot", replace=True, overwrite=True)
    with pytest.raises(InvalidError, match='"a2", "a3"'):
        main.import_file(file, key="lot", replace=True, prefix="a")
    assert main.import_file(file, key="lot", keep_newer=True, dry_run=True).changed == 0
    tried = main.import_file(file, key="lot", replace=True, prefix="a", keep_mine=True, dry_run=True)
    assert (tried.added, tried.changed, tried.deleted, tried.unchanged) == (1, 1, 1, 1)
    assert (tried.doubted_keys, tried.respelt_cells) == ([b"a2", b"a3"], [(b"a1", "area", "1.50", "1.5")])
    assert main == before
    assert main.import_file(file, key="lot", replace=True, prefix="a", keep_mine=True) == tried
    assert list(main) == [b"a1", b"a2", b"a4", b"b1", b"b2", b"b3"]


def test_an_edited_row_joins_its_conflict_unless_it_resolves(depot: Replica, tmp_path: Path) -> None:
    main, file = depot.branch(), tmp_path / "rows.jsonl"
    depot.create_branch("rival")["k"] = "theirs"
    main["k"] = "ours"
    main.merge("rival")
    file.write_text('{"key": "k", "value": "third"}')
    assert main.import_file(file).joined_keys == [b"k"]
    assert [len(conflict.sides) for conflict in main.conflicts()] == [3]
    main.import_file(file, resolve=True)
    assert not list(main.conflicts())
