"""An allowance in a turmoil's rules covers its reason and no more.

Each history has endings that Larch may give it, and one that breaks a promise. A dash is an absence.
"""

from dataclasses import dataclass, replace

import pytest

from checks.record import Event
from checks.rules import judge
from checks.rules.health import nothing_fails_without_a_cause
from checks.tests.events import note


def tokens(text: str) -> list[str | None]:
    return [None if it == "-" else it for it in text]


def write(time: int, replica: str, value: str, saw: str, **how: object) -> Event:
    puts = {"k": {"value": tokens(value)[0], "saw": tokens(saw)}}
    return Event("write", replica, 0, "cli", time, time + 0.5, sent={"id": time, "puts": puts, **how})


def withdrawal(time: int, replica: str, of: int) -> Event:
    return Event("withdraw", replica, 0, "cli", time, time + 0.5, sent={"id": time, "of": of})


def read(time: int, replica: str, shown: str) -> Event:
    got = {"registers": {"k": tokens(shown)}, "mixed": {}}
    return Event("read", replica, 0, "cli", time, time + 0.5, sent={"at": None, "floor": time}, got=got)


def checkpoint(time: int, shown: str) -> Event:
    return note("checkpoint", time, registers={"k": tokens(shown)}, mixed={}, commits=[])


def raw_restore(time: int, copied_at: int) -> Event:
    return note("restore", time, "van-1", copied_at=copied_at, how="raw")


@dataclass(frozen=True)
class Case:
    history: list[Event]
    right: list[str]
    wrong: str
    rule: str


FIRST = write(1, "depot", "A", "-")
EDIT = write(2, "van-1", "B", "A")
RIVALS = [FIRST, EDIT, write(3, "van-2", "C", "A")]
KEPT = [*RIVALS, write(4, "van-1", "B", "BC", keeps_a_side=True)]
DISPUTED_DELETION = [FIRST, write(2, "van-1", "-", "A"), write(3, "van-2", "C", "A")]
SETTLED_AND_EDITED = [*RIVALS, write(4, "van-3", "D", "BC"), write(5, "van-3", "E", "D")]
LOST, BACK = "nothing_is_lost", "nothing_comes_back"

CASES = {
    "a revert leaves the other side of a conflict that a crew has settled": Case(
        [*SETTLED_AND_EDITED, withdrawal(6, "depot", 3)], ["E"], "BE", BACK
    ),
    "a raw copy has the deletion of the crew's own value": Case(
        [FIRST, EDIT, checkpoint(3, "B"), write(4, "van-1", "-", "B"), raw_restore(6, 5)],
        ["-", "-B"],
        "B",
        LOST,
    ),
    "a crew deletes its own merged value while another edits it": Case(
        [
            write(1, "van-1", "B", "-"),
            checkpoint(3, "B"),
            write(4, "van-1", "-", "B"),
            write(5, "van-2", "C", "B"),
        ],
        ["-C"],
        "C",
        LOST,
    ),
    "a crew deletes its own pending creation": Case(
        [write(1, "van-1", "B", "-"), write(4, "van-1", "-", "B"), write(5, "van-2", "C", "-")],
        ["C", "-C"],
        "BC",
        BACK,
    ),
    "a resolution replaces a deletion": Case(
        [*DISPUTED_DELETION, write(5, "van-1", "D", "-C")], ["D"], "-D", BACK
    ),
    "another crew's resolution replaces a merged deletion": Case(
        [*DISPUTED_DELETION, checkpoint(4, "-C"), write(5, "van-3", "D", "-C")], ["D"], "-D", BACK
    ),
    "another crew's resolution replaces the only deletion": Case(
        [
            FIRST,
            checkpoint(2, "A"),
            write(3, "van-1", "-", "A"),
            write(4, "van-2", "C", "A"),
            write(5, "van-3", "D", "-C"),
        ],
        ["D"],
        "-D",
        BACK,
    ),
    "nobody deletes the key": Case([FIRST, EDIT], ["B"], "-B", BACK),
    "a deletion is withdrawn": Case([*DISPUTED_DELETION, withdrawal(4, "depot", 2)], ["C"], "-C", BACK),
    "a kept side is replaced": Case([*KEPT, write(5, "van-1", "D", "B")], ["D"], "BD", BACK),
    "a crew chooses against its own merged side while another replaces the chosen one": Case(
        [
            *RIVALS,
            checkpoint(4, "BC"),
            write(5, "van-2", "D", "BC"),
            write(6, "van-1", "C", "BC", keeps_a_side=True),
        ],
        ["CD"],
        "D",
        LOST,
    ),
    "a device's commit needs a footing": Case(
        [
            FIRST,
            EDIT,
            write(3, "tablet", "C", "B"),
            note("footing", 11, "tablet", commit="3-c", registers=["k"]),
        ],
        ["C", "BC"],
        "AC",
        BACK,
    ),
    "another of a device's commits needs a footing": Case(
        [
            FIRST,
            EDIT,
            write(3, "tablet", "C", "B"),
            note("footing", 11, "tablet", commit="3-c", registers=["j"]),
        ],
        ["C"],
        "BC",
        BACK,
    ),
    "a device's commit of an earlier round needed a footing": Case(
        [
            FIRST,
            EDIT,
            checkpoint(3, "B"),
            note("footing", 4, "tablet", commit="2-c", registers=["k"]),
            write(5, "tablet", "C", "B"),
            note("footing", 11, "tablet", commit="2-c", registers=["k"]),
        ],
        ["C"],
        "BC",
        BACK,
    ),
    "a side is kept and replaced at once": Case(
        [*KEPT, write(5, "van-2", "D", "BC")], ["BD", "D"], "CD", BACK
    ),
    "a value that a revert showed is replaced": Case(
        [FIRST, EDIT, withdrawal(3, "van-1", 2), write(4, "van-1", "C", "A")], ["C"], "AC", BACK
    ),
    "an unguarded write meets another crew's": Case(
        [FIRST, EDIT, write(3, "van-2", "C", "A", blind=True)], ["BC"], "C", LOST
    ),
    "a raw copy has a save that another van had shown": Case(
        [FIRST, EDIT, read(3, "van-2", "B"), raw_restore(6, 5)], ["B"], "AB", BACK
    ),
    "a raw copy replaces a save that its original may have sent too": Case(
        [FIRST, EDIT, raw_restore(4, 3), replace(write(5, "van-1", "C", "AB"), life=1)],
        ["C", "BC"],
        "AC",
        BACK,
    ),
    "a lost disk had a save that a depot had shown": Case(
        [FIRST, EDIT, read(3, "depot", "B"), raw_restore(6, 0)], ["B"], "A", LOST
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_only_the_right_endings_pass(name: str) -> None:
    case = CASES[name]
    for shown in case.right:
        assert judge([*case.history, checkpoint(10, shown)]) == {}
    assert case.rule in judge([*case.history, checkpoint(10, case.wrong)])


def test_a_write_off_excuses_a_replaced_side_only_until_the_next_checkpoint() -> None:
    history = [FIRST, EDIT, note("fault", 3, "depot", fault="writing off a commit")]
    assert judge([*history, read(5, "van-1", "AB")]) == {}
    assert "no_stale_reads" in judge([*history, checkpoint(4, "B"), read(5, "van-1", "AB")])


@pytest.mark.parametrize(("is_marked", "is_withdrawn"), [(True, True), (True, False), (False, True)])
def test_a_replaced_side_needs_both_a_withdrawal_and_a_mark(is_marked: bool, is_withdrawn: bool) -> None:
    guess = read(7, "van-3", "BD")
    guess.got["guesses"] = ["k"] * is_marked
    history = [*RIVALS, write(4, "van-3", "D", "BC"), *[withdrawal(5, "van-2", 3)] * is_withdrawn]
    assert ("no_stale_reads" not in judge([*history, guess])) == (is_marked and is_withdrawn)
    assert "no_stale_reads" in judge([*history, checkpoint(6, "D"), guess])


@pytest.mark.parametrize(
    ("edited_at", "checkpoint_at", "may_return"),
    [(2, None, True), (2, 3, False), (8, None, True), (8, 7, False)],
)
def test_a_picked_record_has_only_the_old_fields_of_its_time(
    edited_at: int, checkpoint_at: int | None, may_return: bool
) -> None:
    def edit(time: int, replica: str, field: str, value: str, saw: str) -> Event:
        event = write(time, replica, value, saw)
        event.sent["puts"] = {field: event.sent["puts"]["k"]}
        return event

    history = [edit(1, "depot", "k#use", "A", "-"), edit(edited_at, "van-1", "k#use", "B", "A")]
    history += [edit(4, "van-2", "k#zone", "Z", "-"), replace(withdrawal(6, "van-2", 4), kind="pick")]
    history += [checkpoint(checkpoint_at, "-")] if checkpoint_at else []
    end = note("checkpoint", 10, registers={"k#use": ["A", "B"], "k#zone": ["Z"]}, mixed={}, commits=[])
    comebacks = judge([*history, end]).get(BACK, [])
    assert any(it.startswith("k#use has A at 10") for it in comebacks) != may_return


@pytest.mark.parametrize(("has", "is_right"), [(2, True), (1, False)])
def test_a_restore_during_a_wait_excuses_only_the_commits_that_it_lost(has: int, is_right: bool) -> None:
    history = [
        note("checkpoint", 1, registers={}, mixed={}, commits=["1-a", "2-b"]),
        note("restore", 4, "depot", copied_at=2, how="backup"),
        note("current", 5, during=[3, 5], has=has, depots_had=9),
    ]
    assert ("current_means_current" not in judge(history)) == is_right


ON_A_BRANCH = write(1, "van-1", "A", "-", branch="side")
UNMERGED, UNDO = replace(ON_A_BRANCH, outcome="unknown"), withdrawal(2, "van-1", 1)
DROP = Event("drop_branch", "van-1", 0, "cli", 3, 3.5, sent={"id": 3, "branch": "side"})
LOCAL_WORK = {
    "no crew saved on the branch": ([], False),
    "another van's crew did": ([replace(UNMERGED, replica="van-2")], False),
    "its merge may have failed": ([UNMERGED], True),
    "it is merged": ([ON_A_BRANCH], False),
    "its merge overlaps the wait": ([replace(ON_A_BRANCH, end=5.5)], True),
    "its merge is undone": ([ON_A_BRANCH, UNDO], True),
    "the undo may have failed": ([ON_A_BRANCH, replace(UNDO, outcome="unknown")], True),
    "the undo was refused": ([ON_A_BRANCH, replace(UNDO, outcome="declined")], False),
    "it is deleted": ([ON_A_BRANCH, UNDO, DROP], False),
    "the deletion may have failed": ([ON_A_BRANCH, UNDO, replace(DROP, outcome="unknown")], True),
    "a restore may have brought it back": ([ON_A_BRANCH, DROP, raw_restore(4, 1)], True),
}


@pytest.mark.parametrize("case", LOCAL_WORK)
def test_a_local_branch_excuses_a_refused_wait_only_while_it_has_a_last_copy(case: str) -> None:
    history, is_excused = LOCAL_WORK[case]
    life = sum(it.kind == "restore" for it in history)
    refusal = {
        "message": "no other replica has it: the depot lacks 2 edits on side. A local branch stays here"
    }
    wait = Event("wait", "van-1", life, "http", 5, 6, "refused", {"until": "delivered"}, refusal)
    assert bool(list(nothing_fails_without_a_cause([*history, wait]))) != is_excused
