"""A date names a version, and bounds a log."""

from datetime import date, datetime, timedelta, timezone

import larchdb
import pytest


def test_a_date_is_a_revision_and_bounds_a_log(depot: larchdb.Replica) -> None:
    depot.branch()["parcel"] = "orchard"
    depot.integrate()
    main = depot.snapshot("main")
    taken = next(main.log()).taken
    assert taken is not None
    time = datetime.fromtimestamp(taken, timezone(timedelta(hours=1)))
    assert depot.snapshot(f"main@{time.isoformat()}").root == main.root
    assert depot.snapshot_of(f"main@{time.isoformat()}", "par")["parcel"] == b"orchard"
    assert [len(list(main.log(since=time))), len(list(main.log(until=time)))] == [1, 0]
    assert len(list(main.log(since=date(2020, 1, 1), until="2999-01-01"))) == 1
    with pytest.raises(larchdb.NotFoundError):
        depot.snapshot("main@2020-01-01")
    with pytest.raises(larchdb.InvalidError):
        main.log(since=time.replace(tzinfo=None))
