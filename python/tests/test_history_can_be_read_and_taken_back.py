import pickle

import pytest
from larchdb import Branch, Conflicted, ConflictError, InvalidError, NotFoundError, Replica, check_proof


def test_commits_are_listed_reverted_and_picked(depot: Replica, main: Branch) -> None:
    main["a"] = "1"
    first = main.commit("First")
    depot.tag("v1")
    side = depot.create_branch("side")
    main.update(a="2", b="3")
    second = main.commit("Second")
    assert first and second and main.commit() is None
    assert [(it.id, it.message, it.edits) for it in main.log()] == [
        (second, "Second", 2),
        (first, "First", 1),
    ]
    assert [(it.commit.author, it.new) for it in main.history("a").writes] == [
        ("depot-1", b"2"),
        ("depot-1", b"1"),
    ]
    assert list(depot.changes(second, "b")) == [(b"b", None, b"3")]
    assert list(depot.writes(second, "b")) == [(0, (b"b", None, b"3"))]
    assert [(it.number, it.edits) for it in depot.saves(second)] == [(0, 2)]
    assert side.cherry_pick(second) == main
    assert main.revert(second) == depot.snapshot("v1") == {b"a": b"1"}
    assert list(depot.marks(next(main.log()).id, "b")) == [(b"b", "withdraw", (second,))]
    assert (depot.branches(), depot.tags()) == (["main", "side"], ["v1"])
    depot.delete_tag("v1")
    depot.delete_branch("side")
    with pytest.raises(NotFoundError):
        len(side)


def test_every_kind_of_read_shows_a_conflict(depot: Replica, main: Branch) -> None:
    main.update(a="0", b="0")
    side = depot.create_branch("side")
    side.save({"a": "side", "b": None})
    main.update(a="main", b="main")
    before = main.snapshot()
    main.merge(side)
    reads = [
        main["a"],
        main.get("a"),
        next(iter(main.values())),
        next(main.scan())[1],
        next(before.diff(main)).new,
    ]
    for value in [*reads, pickle.loads(pickle.dumps(reads[0]))]:
        assert isinstance(value, Conflicted) and value == b"side"
        assert [it.value for it in value.sides] == [b"main", b"side"]
    assert [conflict.key for conflict in main.conflicts()] == [b"a", b"b"]
    assert isinstance(check_proof(main.prove("a"), main.stamp, "a"), Conflicted)
    assert main.resolve("b", side=0) == 1
    with pytest.raises(ConflictError, match="resolve=True"):
        main["a"] = "both"
    with pytest.raises(ConflictError), main.transaction() as entries:
        entries["a"] = entries["a"] + b"!"
    with pytest.raises(ConflictError, match="stamp"):
        main.expecting(main.root).put("a", "both", resolve=True)
    main.expecting(main.stamp).put("a", "both", resolve=True)
    assert main == {b"a": b"both"} and main.conflict_count == 0 and type(main["a"]) is bytes


def test_a_proof_holds_only_under_its_own_root(main: Branch) -> None:
    old = main.save({"a": "1"})
    main["a"] = "2"
    assert check_proof(old.prove("a"), old.root, "a") == b"1"
    for proof, root in [(old.prove("a"), main.root), (old.prove("a")[:-1], old.root), (b"", "no root")]:
        with pytest.raises(InvalidError):
            check_proof(proof, root, "a")


def test_a_log_and_a_history_go_on_after_a_commit(main: Branch) -> None:
    for number in range(30):
        main["a"] = str(number)
        main.commit()
    log, writes = list(main.log()), main.writes("a")
    assert (log[-1].added, log[-1].deleted) == (1, 0)
    assert [it.commit for it in writes] == log
    assert writes.commits_not_here == 0
    assert list(main.log(after=log[9].id)) == log[10:]
    assert [it.new for it in main.writes("a", after=log[27].id)] == [b"1", b"0"]
