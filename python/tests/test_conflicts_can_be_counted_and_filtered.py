import time
from datetime import UTC, datetime

import pytest
from larchdb import Branch, InvalidError, Replica


def test_the_same_filters_list_count_and_resolve(depot: Replica, main: Branch) -> None:
    rival = depot.create_branch("rival")
    rival.update(a='{"owner":"Omar"}', b='{"owner":"Omar"}', c='{"use":"wood"}')
    rival.commit()
    time.sleep(1.1)
    main.update(a='{"owner":"Ines"}', b='{"owner":"Ines"}', c='{"use":"farm"}')
    main.merge(rival)
    mine, theirs = (side.time for side in next(main.conflicts()).sides)
    assert mine is not None and theirs is not None and mine > theirs
    saved = datetime.fromtimestamp(mine, UTC)
    assert main.conflict_summary() == (3, {depot.name: 3}, {"owner": 2, "use": 1}, {str(saved.date()): 3})
    assert main.conflict_summary(until=saved).conflicts == main.conflict_summary(author="x").conflicts == 0
    assert [it.key for it in main.conflicts(field="owner", since=saved, after="a")] == [b"b"]
    with pytest.raises(InvalidError, match="only one"):
        main.resolve(newest=True, side=0)
    assert main.resolve(author="x", newest=True) == 0
    assert main.resolve("a", side=1) == main.resolve(field="owner", newest=True) == 1
    assert main.resolve(author=depot.name, provisional=True) == 1
    assert [main.get_json(key) for key in "abc"] == [{"owner": "Omar"}, {"owner": "Ines"}, {"use": "wood"}]


def test_lineage_is_in_words(depot: Replica, main: Branch) -> None:
    main["7"] = "orchard"
    depot.create_branch("rival").supersede(["7"], {"7N": "a", "7S": "b"})
    main.supersede(["7"], {"7E": "a", "7W": "b"})
    [(_, sides)] = main.merge("rival").conflicts()
    assert {side.lineage for side in sides} == {"7 was split into 7N and 7S", "7 was split into 7E and 7W"}
