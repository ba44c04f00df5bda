from pathlib import Path

import larchdb
import pytest


def test_a_handle_refuses_once_its_directory_has_moved(main: larchdb.Branch, tmp_path: Path) -> None:
    (tmp_path / "depot").rename(tmp_path / "aside")
    with pytest.raises(larchdb.DiskError, match="moved"):
        main["k"] = "v"


def test_a_replica_without_its_head_is_salvaged(tmp_path: Path) -> None:
    larchdb.init(tmp_path).branch()["k"] = "v"
    (tmp_path / "head").unlink()
    with pytest.raises(larchdb.DamagedError):
        larchdb.open(tmp_path)
    assert not larchdb.salvage(tmp_path)
    assert larchdb.open(tmp_path).branch()["k"] == b"v"
