"""Each rule passes a sound record, and refuses it once one event is doctored."""

import pytest

from checks.harness.values import expand, stamp_of
from checks.record import Event
from checks.rules import RULES, judge
from checks.tests.events import (
    doctored,
    final,
    get,
    glimpse,
    look,
    mainline,
    move,
    note,
    save,
    scan,
    swap,
    wait,
)
from checks.tests.test_doctored_chains import DOCTORINGS as OF_CHAINS
from checks.tests.test_doctored_features import DOCTORINGS as OF_FEATURES
from checks.tests.test_doctored_turmoils import DOCTORINGS

A, B = {"once/van.0/a": "a"}, {"once/van.0/b": "b"}
OLD, NEW = {"group/g/0": "1", "group/g/1": "1"}, {"group/g/0": "2", "group/g/1": "2"}
R, S = "register/van.0", "shared/0"
RESTORE = note("restore", 6, copied_at=2, how="raw")
SYNC = Event("sync", "van", 1, "cli", 8, 9, "ok", {"peer": "depot", "peer_life": 0}, {"same_mainline": True})
COUNT = Event("count", "van", sent={"whole": 9}, got={"count": 9})
RIVALS = [swap(0, S, [None], "a"), swap(0, S, [None], "b")]
CONFLICT = doctored(get(2, S, "b"), sides=["a", "b"], conflict=True)
WAVES = [{"wave/00000": stamp, "wave/00001": stamp, "wave/65000": stamp} for stamp in ("w0", "w1")]
WAVE_SAVES = [save(0, WAVES[0]), save(2, WAVES[1])]

# The rule, the events before, a sound last event, and a doctored one.
CASES: dict[str, tuple[str, list[Event], Event, Event]] = {
    "a save is lost in a crash": ("no_read_lacks_an_earlier_save", [save(0, A)], scan(2, A), scan(2, {})),
    "a full disk refuses a read": (
        "nothing_fails_without_a_cause",
        [note("excuse", 0, errors=["disk"])],
        save(1, A, "disk"),
        doctored(scan(1, {}), "disk"),
    ),
    "a range shows two waves": (
        "no_read_shows_part_of_a_step",
        WAVE_SAVES,
        glimpse(4, "wave/0000", WAVES[1]),
        glimpse(4, "wave/0000", WAVES[1] | {"wave/00001": "w0"}),
    ),
    "a version has only the first blocks of a step": (
        "no_read_shows_part_of_a_step",
        [*WAVE_SAVES, glimpse(4, "wave/0000", WAVES[1])],
        glimpse(4, "wave/6500", WAVES[1]),
        glimpse(4, "wave/6500", WAVES[1] | {"wave/65000": "w0"}, root="w1"),
    ),
    "a whole scan mixes waves": (
        "no_read_shows_part_of_a_step",
        WAVE_SAVES,
        glimpse(4, "wave/", WAVES[1]),
        glimpse(4, "wave/", WAVES[1] | {"wave/65000": "w0"}),
    ),
    "a step is lost in a crash": (
        "no_step_is_taken_back",
        [*WAVE_SAVES, glimpse(4, "wave/0000", WAVES[1])],
        glimpse(4.5, "wave/6500", WAVES[0]),
        glimpse(6, "wave/6500", WAVES[0]),
    ),
    "a key that was read goes away": (
        "no_read_lacks_an_earlier_save",
        [save(0, A, "unknown"), scan(2, A)],
        scan(4, A),
        scan(4, {}),
    ),
    "a copy lacks a save from before it": (
        "no_read_lacks_an_earlier_save",
        [save(0, A), save(3, B), RESTORE],
        scan(7, A, life=1),
        scan(7, {}, life=1),
    ),
    "a restored van does not take its work back": (
        "no_read_lacks_an_earlier_save",
        [save(3, B), scan(4, B, "depot"), RESTORE, SYNC],
        scan(10, B, life=1),
        scan(10, {}, life=1),
    ),
    "a save never reaches mainline": (
        "saves_reach_the_final_mainline",
        [save(0, A), save(3, B), RESTORE],
        final(A),
        final(B),
    ),
    "a restore hides work that a depot had": (
        "saves_reach_the_final_mainline",
        [save(3, B), scan(4, B, "depot"), RESTORE],
        final(B),
        final({}),
    ),
    "an old value wins": (
        "saves_reach_the_final_mainline",
        [save(0, OLD), save(2, NEW)],
        final(NEW),
        final(OLD),
    ),
    "a refused save shows": (
        "reads_show_only_what_was_saved",
        [save(0, A, "unsent")],
        scan(2, {}),
        scan(2, A),
    ),
    "keys are out of order": (
        "reads_show_only_what_was_saved",
        [],
        scan(2, {}),
        doctored(scan(2, {}), ordered=False),
    ),
    "two saves are mixed": (
        "no_read_mixes_saves",
        [save(0, OLD), save(2, NEW)],
        scan(2, NEW),
        scan(2, OLD | {"group/g/1": "2"}),
    ),
    "half a save shows": ("no_read_mixes_saves", [save(0, OLD)], scan(0, {}), scan(0, {"group/g/0": "1"})),
    "a read is stale": (
        "registers_are_linearizable",
        [save(0, {R: "a"}), save(2, {R: "b"})],
        get(2.5, R, "a"),
        get(4, R, "a"),
    ),
    "two swaps win": (
        "registers_are_linearizable",
        [save(0, {R: "a"}), swap(2, R, ["a"], "b")],
        swap(2, R, ["a"], "c", "head_moved"),
        swap(2, R, ["a"], "c"),
    ),
    "a swap is refused for nothing": (
        "registers_are_linearizable",
        [save(0, {R: "a"}), swap(4, R, ["a"], "c", "head_moved")],
        swap(2, R, ["a"], "b", "unknown"),
        swap(6, R, ["a"], "b", "unknown"),
    ),
    "an unanswered write comes and goes": (
        "registers_are_linearizable",
        [save(0, {R: "a"}), save(2, {R: "b"}, "unknown"), get(4, R, "a"), get(6, R, "b")],
        get(8, R, "b"),
        get(8, R, "a"),
    ),
    "equal contents have two roots": (
        "equal_contents_have_equal_roots",
        [scan(0, {})],
        scan(2, {}),
        doctored(scan(2, {}), root="another"),
    ),
    "one root has two contents": (
        "equal_contents_have_equal_roots",
        [save(0, A, "unknown"), scan(0, {})],
        scan(2, A),
        doctored(scan(2, A), root="root of {}"),
    ),
    "the order of merges matters": (
        "equal_commits_give_equal_mainlines",
        [mainline(1, "m", ["1", "2"])],
        mainline(3, "m", ["1", "2"], "depot"),
        mainline(3, "n", ["1", "2"], "depot"),
    ),
    "a mainline loses a commit": (
        "equal_commits_give_equal_mainlines",
        [mainline(1, "m", ["1", "2"])],
        mainline(3, "n", ["1", "2", "3"]),
        mainline(3, "n", ["1", "3"]),
    ),
    "a read has no origin": ("reads_name_their_origin", [], scan(0, {}), doctored(scan(0, {}), origin=None)),
    "a read names the wrong origin": (
        "reads_name_their_origin",
        [mainline(1, "m", ["1"])],
        scan(2, {}),
        doctored(scan(2, {}), origin="m"),
    ),
    "replicas end apart": ("all_end_alike", [final({})], final({}), doctored(final({}), mainline="n")),
    "a side is dropped": (
        "shared_keys_hold_their_latest_writes",
        RIVALS,
        final({S: "b"}, {S: ["a", "b"]}),
        final({S: "b"}),
    ),
    "a resolved side comes back": (
        "shared_keys_hold_their_latest_writes",
        [*RIVALS, swap(2, S, ["a", "b"], "c")],
        final({S: "c"}),
        final({S: "c"}, {S: ["a", "c"]}),
    ),
    "a resolved side comes back though the copy had it as a commit": (
        "shared_keys_hold_their_latest_writes",
        [*RIVALS, note("commit", 1.5), swap(3, S, ["a", "b"], "c"), RESTORE],
        final({S: "c"}),
        final({S: "c"}, {S: ["a", "c"]}),
    ),
    "a resolved side comes back from a backup": (
        "shared_keys_hold_their_latest_writes",
        [*RIVALS, swap(3, S, ["a", "b"], "c"), final({S: "c"}, {S: ["a", "c"]})],
        RESTORE,
        doctored(RESTORE, how="backup"),
    ),
    "a conflict is not flagged": (
        "conflicts_are_reported",
        RIVALS,
        CONFLICT,
        doctored(CONFLICT, conflict=False),
    ),
    "a head lacks a node": (
        "nothing_fails_without_a_cause",
        [note("excuse", 0, "depot", errors=["damaged"])],
        doctored(note("verify", 1, "depot"), "damaged"),
        doctored(note("verify", 1), "damaged"),
    ),
    "a server blames its own disk for another's damage": (
        "nothing_fails_without_a_cause",
        [note("excuse", 0, "depot", errors=["damaged"])],
        note("serve", 1, reason="the peer refused: node 1 is damaged"),
        note("serve", 1, reason="malformed data on this disk: 1 nodes are damaged"),
    ),
    "a save needs a peer": ("nothing_fails_without_a_cause", [], doctored(SYNC, "peer"), save(0, A, "peer")),
    "work waits though nothing was lost": (
        "nothing_fails_without_a_cause",
        [RESTORE],
        doctored(SYNC, "waiting"),
        Event("sync", "van", 0, "cli", 3, 4, "waiting"),
    ),
    "delivered work is lost with its van": (
        "delivered_work_outlives_its_van",
        [save(0, A), save(2.5, B), wait(3, "delivered"), note("restore", 6, copied_at=0, how="raw")],
        final(A),
        final({}),
    ),
    "a wait succeeds for work that no depot has": (
        "delivered_work_outlives_its_van",
        [save(0, A), note("restore", 6, copied_at=0, how="raw"), final({})],
        wait(3, "delivered", "waiting"),
        wait(3, "delivered"),
    ),
    "a current van lacks its depot's news": (
        "a_current_van_has_what_its_depot_had",
        [save(0, A, replica="depot"), scan(2, A, "depot"), wait(4, "current")],
        scan(6, A),
        scan(6, {}),
    ),
    "a watch misses a conflict that kept the value": (
        "resumed_watches_miss_nothing",
        [look(0, k=["a"]), move(2, ("j", None, ["b"]))],
        look(4, k=["a"], j=["b"]),
        look(4, k=["a", "c"], j=["b"]),
    ),
    "a watch skips a move": (
        "resumed_watches_miss_nothing",
        [look(0, k=["a"])],
        move(2, ("k", "a", ["c"])),
        move(2, ("k", "b", ["c"])),
    ),
    "a cursor expires for nothing": (
        "resumed_watches_miss_nothing",
        [note("gc", 1), look(2), note("gc", 6)],
        doctored(move(7), "expired"),
        doctored(move(4), "expired"),
    ),
    "a key is absent on one side though no copy had it": (
        "reads_show_only_what_was_saved",
        [save(0, {S: "a"}), save(3, {R: "b"}), RESTORE],
        doctored(get(8, S, "a"), sides=[None, "a"], conflict=True),
        doctored(get(8, R, "b"), sides=[None, "b"], conflict=True),
    ),
    "a key is absent on one side though the copy only changed it": (
        "reads_show_only_what_was_saved",
        [save(0, {S: "a"}, replica="depot"), swap(0, S, ["a"], "b"), RESTORE],
        doctored(get(8, S, "b"), sides=["a", "b"], conflict=True),
        doctored(get(8, S, "b"), sides=[None, "b"], conflict=True),
    ),
    "a key is absent on one side though an image's save was never taken back": (
        "reads_show_only_what_was_saved",
        [save(0, {S: "a"}), doctored(RESTORE, how="image")],
        get(8, S, "a"),
        doctored(get(8, S, "a"), sides=[None, "a"], conflict=True),
    ),
    "a client crashes": ("nothing_fails_without_a_cause", [], save(0, A, "unknown"), save(0, A, "crashed")),
    "a plain save is refused": ("nothing_fails_without_a_cause", [], save(0, A), save(0, A, "head_moved")),
    "half a clone answers": (
        "unfinished_clones_answer_no_reads",
        [note("excuse", 0, errors=["not_found"])],
        doctored(COUNT, "not_found", count=None),
        doctored(COUNT, count=4),
    ),
    "a bound is passed": (
        "claims_hold",
        [],
        note("claim", 0, what="cost", actual=1.4, at_most=1.4),
        note("claim", 0, what="cost", actual=1.41, at_most=1.4),
    ),
    "the fleet never goes quiet": (
        "claims_hold",
        [],
        note("claim", 0, what="quiet", actual=True, equals=True),
        note("claim", 0, what="quiet", actual=False, equals=True),
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_doctored_record_is_refused(case: str) -> None:
    rule, before, sound, unsound = CASES[case]
    assert judge([*before, sound]) == {}
    assert rule in judge([*before, unsound])


def test_every_rule_is_shown_to_fail() -> None:
    shown = {rule for rule, *_ in [*CASES.values(), *DOCTORINGS, *OF_FEATURES]}
    shown |= {rule.__name__ for rule, _ in OF_CHAINS}
    assert shown == {rule.__name__ for rule in RULES}


def test_one_wrong_byte_spoils_a_stamp() -> None:
    value = expand("stamp", 50)
    assert stamp_of({"value": value}) == "stamp"
    for index in range(len(value)):
        assert stamp_of({"value": value[:index] + "~" + value[index + 1 :]}) != "stamp"
