"""Each rule of small commits passes a sound record, and refuses it once that is doctored."""

from collections.abc import Callable

import pytest

from checks.record import Event
from checks.rules import chains, judge
from checks.rules.chains import head_key
from checks.tests.events import note

Events = dict[str, Event]
SHARED, OWN = "a/day/shared/0", "a/day/own/tablet.0/0"


def save(number: int, replica: str, after: str | None, rows: dict[str, bool], *replaced: str) -> Event:
    rows = rows | {head_key("a", f"{replica}.0"): True}
    sent = {"id": number, "after": {"a": after}, "rows": rows, "replaces": {SHARED: list(replaced)}}
    return Event("chain save", replica, 0, "http", number, number + 0.5, sent=sent)


def read(start: float, replica: str, at: str | None, rows: dict[str, str], is_final: bool = False) -> Event:
    sides = {key if "/" in key else head_key("a", f"{key}.0"): list(ids) for key, ids in rows.items()}
    sent = {"area": "a", "prefix": "a/", "at": at, "is_final": is_final}
    got = {"rows": sides, "guesses": []}
    return Event("chain read", replica, 0, "http", start, start + 0.1, sent=sent, got=got)


FIRST = {"tablet": "1", OWN: "1", SHARED: "1"}
SECOND = FIRST | {"van": "2", SHARED: "2"}
LAST = {"tablet": "4", "van": "2", SHARED: "24"}


def sound() -> Events:
    waited = {"until": "current", "depot": "depot"}
    return {
        "first": save(1, "tablet", None, {OWN: True, SHARED: True}),
        "own": read(1.6, "tablet", None, FIRST),
        "second": save(2, "van", None, {SHARED: True}, "1"),
        "merged": read(3, "depot", "main", SECOND),
        "rival": save(4, "tablet", "1", {OWN: False, SHARED: True}, "1"),
        "again": read(5, "depot", "main", SECOND),
        "wait": Event("wait", "tablet", 0, "http", 6, 6.5, sent=waited),
        "current": read(7, "tablet", None, LAST),
        "end": read(8, "depot", None, LAST, is_final=True),
        "history": note("chain history", 9, area="a", key="k", head="4", saves=["4", "1"], is_whole=True),
    }


def showing(name: str, rows: dict[str, str]) -> Callable[[Events], object]:
    return lambda events: events[name].got.update(read(0, "", None, rows).got)


def destroying_the_tablet(events: Events) -> None:
    events["gone"] = note("restore", 7.5, "tablet", copied_at=0.0, how="raw")
    showing("end", SECOND)(events)


def test_the_sound_record_passes() -> None:
    assert judge(list(sound().values())) == {}


DOCTORINGS: list[tuple[Callable[..., object], Callable[[Events], object]]] = [
    (chains.reads_are_what_their_saves_made, showing("end", LAST | {SHARED: "4"})),
    (chains.reads_are_what_their_saves_made, showing("end", LAST | {SHARED: "124"})),
    (chains.reads_are_what_their_saves_made, showing("end", LAST | {OWN: "1"})),
    (chains.reads_are_what_their_saves_made, showing("own", {"tablet": "1", SHARED: "1"})),
    (chains.reads_are_what_their_saves_made, showing("own", FIRST | {"van": "9"})),
    (chains.reads_have_what_their_saves_replaced, showing("merged", {"van": "2", SHARED: "2"})),
    (chains.reads_never_go_back, showing("again", FIRST)),
    (chains.reads_never_go_back, showing("own", {})),
    (chains.current_replicas_have_what_the_depots_had, showing("current", {"tablet": "4", SHARED: "4"})),
    (chains.no_save_is_lost, showing("end", SECOND)),
    (chains.no_save_is_lost, destroying_the_tablet),
    (chains.history_has_every_save, lambda events: events["history"].got.update(saves=["4"])),
]


@pytest.mark.parametrize(("rule", "doctor"), DOCTORINGS)
def test_a_doctored_record_is_refused(
    rule: Callable[..., object], doctor: Callable[[Events], object]
) -> None:
    events = sound()
    doctor(events)
    assert rule.__name__ in judge(sorted(events.values(), key=lambda it: it.start))
