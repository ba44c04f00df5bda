from pathlib import Path

import larchdb
import pytest

SAVED = b"q7Zp3kW9xL2mV8rT"


def test_a_read_is_refused_and_a_scan_is_marked(depot: larchdb.Replica, tmp_path: Path) -> None:
    depot.branch()["lot"] = "earlier"
    with depot.serve("127.0.0.1:0") as server:
        larchdb.clone(server.address, tmp_path / "van", depot.invite("van-1")).branch()["lot"] = SAVED
        for segment in (tmp_path / "van" / "segments").iterdir():
            segment.write_bytes(segment.read_bytes().replace(SAVED, bytes(len(SAVED))))
        van = larchdb.open(tmp_path / "van")
        van.repair(server.address)
    crew = van.branch()
    with pytest.raises(larchdb.DamagedError):
        crew["lot"]
    [(_, value)] = crew.scan()
    assert isinstance(value, larchdb.Provisional) and value == b"earlier"
    assert crew.may_lack_saves("l") and crew.is_provisional("lot") and crew.count() == 1
    crew["lot"] = "again"
    assert crew["lot"] == b"again"
