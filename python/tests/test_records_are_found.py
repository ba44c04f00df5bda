"""Finding records by place and by field."""

import warnings
from pathlib import Path

import pytest
from larchdb import Branch, Conflicted, InvalidError, NotFoundError, Replica, ScanWarning


def lot(x: int, owner: str) -> str:
    return f'{{"wkt":"POLYGON (({x} 0, {x + 1} 0, {x + 1} 1, {x} 1, {x} 0))","owner":"{owner}","x":{x}}}'


def test_an_index_changes_no_answer(depot: Replica, main: Branch, tmp_path: Path) -> None:
    main.update({f"{x:03}": lot(x, "Inés" if x % 50 == 0 else "Omar") for x in range(100)})
    other = depot.create_branch("other")
    main["007"], other["007"] = lot(7, "Wen"), lot(7, "Zoe")
    main.merge(other)

    def answers() -> list[list[bytes]]:
        searches = [
            main.find(at=(7.5, 0.5)),
            main.find(bbox=(8.5, -1, 10.5, 0), stop="010"),
            main.find(where={"owner": "Inés"}),
            main.find(where={"owner": "Inés", "x": 50}),
        ]
        return [[key for key, _ in search] for search in searches]

    expected = [[b"007"], [b"008", b"009"], [b"000", b"050"], [b"050"]]
    with pytest.warns(ScanWarning):
        assert answers() == expected
    assert (depot.add_index("owner"), depot.add_index()) == depot.indexes()
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        assert answers() == expected
    assert isinstance(dict(main.find(at=[7.5, 0.5]))[b"007"], Conflicted)
    assert depot.export(tmp_path / "box.jsonl", bbox=(8.5, -1, 10.5, 0))[0] == 3

    depot.drop_index()
    assert [index.field for index in depot.indexes()] == ["owner"]
    with pytest.raises(NotFoundError):
        depot.drop_index()
    with pytest.raises(InvalidError):
        main.find()
    with pytest.raises(InvalidError):
        main.find(at=(1, 2), bbox=(1, 2, 3, 4))


def test_a_long_scan_gives_every_match(main: Branch) -> None:
    main.update({f"{x:06}": f"POINT ({x % 1000} 0)" for x in range(200_000)})
    with pytest.warns(ScanWarning):
        assert [int(key) for key, _ in main.find(at=(7, 0))] == list(range(7, 200_000, 1000))
