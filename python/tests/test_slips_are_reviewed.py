"""An operator's review of held work."""

from datetime import UTC, date, datetime
from pathlib import Path

import larchdb
import pytest


def test_held_work_is_rejected_accepted_and_reverted(depot: larchdb.Replica, tmp_path: Path) -> None:
    main = depot.branch()
    main.update({f"lot/{n}": '{"owner":"Ines"}' for n in range(6)})
    assert depot.policy() == (1000, 25, 75_000, ())
    assert depot.set_policy(hold_deletes=2) == (2, 0, 75_000, ())
    with depot.serve("127.0.0.1:0") as server:
        assert server.address
        van = larchdb.clone(server.address, tmp_path / "van", depot.invite("van"))
        crew = van.branch()
        for n in range(3):
            del crew[f"lot/{n}"]
        crew["lot/5"] = '{"owner":"Omar"}'
        (hold,) = van.sync(server.address).held
        (held,) = depot.held()
        assert (held.commit, held.reason, held.keys) == (hold.commit, "deletes", (0, 3, 1))
        assert held.fields == {"owner": (0, 0, 1)}
        with van.serve(peers=[server.address]), pytest.raises(larchdb.RefusedError, match="held for review"):
            van.wait("current")

        assert depot.reject(held.commit, "still there").withdrawn == 3
        van.sync(server.address)
        assert (len(crew), crew["lot/5"]) == (6, b'{"owner":"Omar"}')
        assert van.status().taken_back[0].how == "rejected"

        depot.set_policy("off", hold_members=["van"])
        crew["lot/9"] = "new"
        depot.accept(van.sync(server.address).held[0].commit)
    assert main.revert_some(author="van", since=date(2020, 1, 1), dry_run=True).withdrawn == 2
    assert (
        main.revert_some(author="van", until=datetime(2999, 1, 1, tzinfo=UTC), prefix="lot/9").withdrawn == 1
    )
    assert (len(main), main["lot/5"]) == (6, b'{"owner":"Omar"}')


def test_bad_arguments_change_nothing(depot: larchdb.Replica) -> None:
    with pytest.raises(larchdb.InvalidError):
        depot.set_policy(hold_deletes=-1)
    with pytest.raises(TypeError):
        depot.set_policy(hold_members="acme")
    with pytest.raises(larchdb.InvalidError, match="offset"):
        depot.branch().revert_some(author="van", since="2027-03-01T18:00")
    assert depot.policy() == (1000, 25, 75_000, ())
