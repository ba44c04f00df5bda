"""Keys are replaced, and a dispute between depots is settled, from Python."""

from pathlib import Path

import larchdb
import pytest


def test_a_revoked_van_takes_a_new_key_and_keeps_its_work(tmp_path: Path) -> None:
    depot = larchdb.init(tmp_path / "depot")
    with depot.serve("127.0.0.1:0") as server:
        assert server.address
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van"))
        van.branch().put("k", "unsent")
        depot.revoke("van")
        with pytest.raises(larchdb.RefusedError):
            van.sync(server.address)
        assert van.membership().shut_out

        invitation = depot.invite("van", rekey=True)
        with pytest.raises(larchdb.LarchError) as swapped:
            larchdb.open(tmp_path / invitation[:100])
        assert invitation[40:70] not in str(swapped.value)
        van.rekey(server.address, invitation)
    assert depot.snapshot().get("k") == b"unsent"
    assert van.membership().shut_out is None


def test_the_recovery_key_lets_a_member_back_in(tmp_path: Path) -> None:
    depot = larchdb.init(tmp_path / "depot", recovery_key=tmp_path / "key")
    assert depot.membership().recovery_key_file == tmp_path / "key"
    with depot.serve("127.0.0.1:0") as server:
        assert server.address
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van"))
        depot.revoke("van")
        assert depot.recover((tmp_path / "key").read_text(), "van").reinstated == ["van"]
        van.sync(server.address)
    key = depot.create_recovery_key(tmp_path / "next", replace=True)
    van.trust_recovery_key(key, replace=True)
    assert van.membership().recovery_key == key
