from pathlib import Path

import larchdb
import pytest
from larchdb import InvalidError, NotFoundError, PeerError, RefusedError, Replica


def test_a_serving_van_follows_mainline(depot: Replica, tmp_path: Path) -> None:
    with depot.serve("127.0.0.1:0") as server:
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1"))
        van.branch()["a"] = "1"
        watch = van.watch("main")
        assert watch.wait(0) is None
        with van.serve(peers=[server.address]):
            moved = watch.wait(60)
        assert moved is not None and list(moved.changes()) == [(b"a", None, b"1")]
        assert van.history_from(server.address, "a").writes[0].commit.author == "van-1"
        assert tuple(van.writes_from(server.address, "a")) == van.history_from(server.address, "a").writes
    assert depot.status().mainline_root == van.snapshot("main").root
    assert van.gc().live_nodes > 0
    assert van.verify().damaged == 0


def test_each_failure_has_its_own_class(depot: Replica, tmp_path: Path) -> None:
    with pytest.raises(NotFoundError):
        larchdb.open(tmp_path / "nowhere")
    with depot.serve("127.0.0.1:0") as server:
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1"))
        with pytest.raises(InvalidError, match="served already"):
            depot.serve("127.0.0.1:0")
        with pytest.raises(PeerError):
            van.serve(server.address)
        with pytest.raises(RefusedError):
            van.branch("main")
        depot.revoke("van-1")
        with pytest.raises(RefusedError):
            van.sync(server.address)
    assert [(it.name, it.revoked) for it in depot.members()] == [("depot-1", False), ("van-1", True)]
    depot.serve("127.0.0.1:0").stop()


def test_a_van_can_say_what_changed_overnight(depot: Replica, tmp_path: Path) -> None:
    depot.branch()["old"] = "1"
    with depot.serve("127.0.0.1:0") as server:
        depot.integrate()
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1"))
        assert van.status().overnight is None
        van.branch()["new"] = "2"
        del van.branch()["old"]
        van.sync(server.address)
    night = van.status().overnight
    assert night is not None and (night.commits, night.edits, night.deleted) == (1, 2, 1)
    evening = van.snapshot("main@evening")
    assert dict(evening) == {b"old": b"1"} and van.snapshot(night.evening).root == evening.root
    assert list(evening.diff(van.snapshot("main"))) == [(b"new", None, b"2"), (b"old", b"1", None)]


def test_changes_say_what_is_only_a_vans_guess(depot: Replica, tmp_path: Path) -> None:
    with depot.serve("127.0.0.1:0") as server:
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1"))
        crew = van.branch()
        crew["a"] = "1"
        van.sync(server.address)
    crew.revert(next(crew.log()).id)
    crew["b"] = "2"
    assert [(it.key, it.provisional) for it in van.snapshot("main").diff(crew)] == [
        (b"a", True),
        (b"b", False),
    ]
    assert [it.provisional for it in van.changes(next(crew.log()).id)] == [True]


def test_a_watch_says_when_a_guess_is_confirmed(depot: Replica, tmp_path: Path) -> None:
    with depot.serve("127.0.0.1:0") as server:
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1"))
        crew = van.branch()
        crew["a"] = "1"
        van.sync(server.address)
        crew.revert(next(crew.log()).id)
        live = crew.watch()
        cursor = live.cursor
        van.sync(server.address)
    for watch in live, crew.watch(since=cursor):
        moved = watch.wait(timeout=0)
        assert moved and [(*it, it.provisional) for it in moved.changes()] == [(b"a", None, None, False)]
        assert watch.wait(timeout=0) is None


def test_clearing_a_transaction_deletes_a_key_that_is_only_guessed_to_be_absent(
    depot: Replica, tmp_path: Path
) -> None:
    with depot.serve("127.0.0.1:0") as server:
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1"))
        crew = van.branch()
        crew["a"] = "1"
        crew.commit()
        added = next(crew.log()).id
        depot.branch()["a"] = "1"
        van.sync(server.address)
        crew.revert(added)
        assert "a" not in crew
        with crew.transaction() as writes:
            writes.clear()
        van.sync(server.address)
    assert [[side.value for side in it.sides] for it in crew.conflicts()] == [[None, b"1"]]
