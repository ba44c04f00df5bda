import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import larchdb
import pytest
from larchdb import Branch, HeadMovedError, InvalidError, Replica


def count_up(main: Branch) -> None:
    for _ in range(25):
        with main.transaction() as entries:
            entries["count"] = str(int(entries.get("count", b"0")) + 1)


def open_and_count_up(path: Path) -> None:
    count_up(larchdb.open(path).branch())


def test_threads_and_processes_take_turns(depot: Replica, main: Branch) -> None:
    with (
        ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as processes,
        ThreadPoolExecutor(3) as threads,
    ):
        jobs = [processes.submit(open_and_count_up, depot.path) for _ in range(2)]
        jobs += [threads.submit(count_up, main) for _ in range(3)]
        count_up(main)
        for job in jobs:
            job.result()
    assert main["count"] == b"150"


def test_an_exception_saves_nothing_and_frees_the_branch(main: Branch) -> None:
    with pytest.raises(ZeroDivisionError), main.transaction() as entries:
        entries["a"] = "1"
        raise ZeroDivisionError
    with pytest.raises(InvalidError, match="ended"):
        entries["a"] = "2"
    main["b"] = "3"
    assert list(main) == [b"b"]


def test_writing_around_a_transaction_is_an_error_not_a_deadlock(depot: Replica, main: Branch) -> None:
    again = larchdb.open(depot.path).branch()
    with main.transaction() as entries:
        entries["a"] = "1"
        assert "a" not in main
        for write in (
            main.clear,
            again.commit,
            main.popitem,
            depot.gc,
            depot.integrate,
            lambda: depot.tag("t"),
        ):
            with pytest.raises(InvalidError, match="in a transaction"):
                write()
    assert main["a"] == b"1"


def test_a_stale_root_fails_every_kind_of_save(main: Branch) -> None:
    stale = main.expecting(root=main.root)
    stale["a"] = "1"
    for write in (stale.clear, stale.popitem, stale.undo, lambda: stale.update(b="2")):
        with pytest.raises(HeadMovedError):
            write()
    assert main == {b"a": b"1"}
