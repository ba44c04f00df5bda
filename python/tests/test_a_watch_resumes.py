import pytest
from larchdb import Branch, Conflicted, ExpiredError, InvalidError, Replica


def test_from_its_cursor_with_a_conflict_that_left_the_root_alone(depot: Replica, main: Branch) -> None:
    depot.create_branch("side")["k"] = "a"
    main["k"] = "b"
    cursor, root = main.watch().cursor, main.root
    assert main.merge("side").root == root
    moved = main.watch(since=cursor).wait(timeout=0)
    assert moved is not None
    assert [(it.key, isinstance(it.new, Conflicted)) for it in moved.changes()] == [(b"k", True)]
    assert main.watch(since=moved.cursor).wait(timeout=0) is None


def test_or_says_that_it_has_expired(main: Branch) -> None:
    with pytest.raises(ExpiredError):
        main.watch(since="0" * 64)


def test_an_empty_bound_resolves_nothing(depot: Replica, main: Branch) -> None:
    depot.create_branch("side")["k"] = "a"
    main["k"] = "b"
    main.merge("side")
    for prefix, start in (("", None), (None, b"")):
        with pytest.raises(InvalidError, match="empty"):
            main.resolve(prefix, start=start, stop="z")
    assert main.resolve() == 1


def test_from_a_snapshots_cursor_or_stamp(main: Branch) -> None:
    main["k"] = "a"
    read = main.snapshot()
    main["k"] = "b"
    for since in (read.cursor, read.stamp):
        moved = main.watch(since=since).wait(timeout=0)
        assert moved is not None
        assert [(it.key, it.new) for it in moved.changes()] == [(b"k", b"b")]
