from pathlib import Path

import pytest
from larchdb import Branch, InvalidError


def test_repeated_ids_are_refused_unless_one_is_chosen(main: Branch, tmp_path: Path) -> None:
    file = tmp_path / "lots.csv"
    file.write_text("lot,use\n7,orchard\n7,wood\n,pond\n")
    main["old"] = "1"
    with pytest.raises(InvalidError, match="lot"):
        main.import_file(file, key="lot", skip_missing=True)
    assert list(main) == [b"old"]
    assert main.import_file(file, key="lot", keep="last", skip_missing=True, replace=True)[:3] == (1, 1, 1)
    assert main == {b"7": b'{"lot":"7","use":"wood"}'}


def test_an_empty_or_missing_file_replaces_nothing(main: Branch, tmp_path: Path) -> None:
    file = tmp_path / "rows.jsonl"
    main["old"] = "1"
    with pytest.raises(FileNotFoundError, match=r"rows\.jsonl"):
        main.import_file(file, replace=True)
    file.touch()
    with pytest.raises(InvalidError, match="no rows"):
        main.import_file(file, replace=True)
    assert list(main) == [b"old"]
