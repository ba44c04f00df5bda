from pathlib import Path

import larchdb
import pytest
from larchdb import InvalidError, NotHeldError, RefusedError, Replica


def test_a_key_that_is_not_held_is_never_absent(depot: Replica, tmp_path: Path) -> None:
    depot.branch().update({"a/1": "1", "b/1": "2", "c/1": "3"})
    with depot.serve("127.0.0.1:0") as server:
        invitation = depot.invite("tablet")
        with pytest.raises(InvalidError):
            larchdb.clone(server.address, tmp_path / "tablet", invitation, only="a/")
        tablet = larchdb.clone(server.address, tmp_path / "tablet", invitation, only=["a/", ("c", None)])
        crew = tablet.branch()
        assert list(crew) == [b"a/1", b"c/1"] and crew.get("a/2") is None
        assert crew.coverage == [(b"a/", b"a0"), (b"c", None)] and depot.branch().coverage is None
        for use in (crew.get, crew.__contains__, crew.discard, crew.count):
            with pytest.raises(NotHeldError):
                use("b/1")
        with pytest.raises(NotHeldError):
            crew.watch(prefix="b/")
        crew["a/2"] = "new"
        tablet.scope.set("b/")
        tablet.sync(server.address)
    assert dict(crew) == {b"b/1": b"2"} and tablet.scope.held == tablet.scope.wanted
    assert depot.snapshot("main")["a/2"] == b"new"


def test_an_invitation_limits_a_member(depot: Replica, tmp_path: Path) -> None:
    depot.branch().update({"a/1": "1", "b/1": "2"})
    with depot.serve("127.0.0.1:0") as server:
        invitation = depot.invite_limited("acme", only=["a/"], read_only=True)
        acme = larchdb.clone(server.address, tmp_path / "acme", invitation)
    assert dict(acme.branch()) == {b"a/1": b"1"}
    with pytest.raises(RefusedError):
        acme.scope.add("b/")
    with pytest.raises(RefusedError):
        acme.branch()["a/1"] = "new"
