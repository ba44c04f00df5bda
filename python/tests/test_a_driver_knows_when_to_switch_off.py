from pathlib import Path

import larchdb
import pytest
from larchdb import InvalidError, RefusedError, Replica


def test_a_wait_ends_once_the_links_are_resumed(depot: Replica, tmp_path: Path) -> None:
    with depot.serve("127.0.0.1:0") as server:
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1"))
        van.pause()
        van.set_link_rate("1mbit")
        van.branch()["field"] = "1"
        depot.branch()["office"] = "2"
        assert van.status().links[:5] == (True, "1mbit", None, "only_here", None)
        assert van.status().links.sending == (1, None, 0, None)
        with pytest.raises(RefusedError, match="paused"):
            van.sync(server.address)
        with van.serve(peers=[server.address]):
            assert not van.wait("delivered", timeout=0.2)
            van.resume()
            assert van.wait("delivered", timeout=120)
            assert van.wait("current", timeout=120)
        assert dict(van.branch()) == {b"field": b"1", b"office": b"2"}
        assert van.status().links.work == "in_mainline"


def test_settings_are_checked(depot: Replica) -> None:
    depot.set_public_address("depot.example:7400")
    with pytest.raises(InvalidError, match="host:port"):
        depot.set_public_address("depot.example")
    with pytest.raises(InvalidError, match="500kbit"):
        depot.set_link_rate("fast")
    with pytest.raises(InvalidError, match="only a van"):
        depot.wait("current")
    assert depot.status().links[:3] == (False, "unlimited", "depot.example:7400")
