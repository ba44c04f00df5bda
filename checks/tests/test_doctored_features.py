"""Each rule of review, attachments and splits passes a sound record, and refuses it once that is doctored."""

from collections.abc import Callable

import pytest

from checks.record import Event, Json
from checks.rules import judge

Events = dict[str, Event]
Doctor = Callable[[Events], object]


def event(kind: str, start: float, replica: str, got: Json | None = None, **sent: object) -> Event:
    return Event(kind, replica, 0, "cli", start, start + 0.5, sent={"id": start, **sent}, got=got or {})


def puts(register: str, value: str | None, saw: str | None = None) -> Json:
    return {register: {"value": value, "saw": [saw]}}


def lot(whole: bool = False, disputed: bool = False, **pieces: int) -> Json:
    return {"lots": {"lot": {"whole": whole, "pieces": pieces, "disputed": disputed}}}


def farm(*fields: str) -> Json:
    return {"farms": {"f": {"fields": list(fields), "disputed": False}}}


def sound() -> Events:
    end = {"district": ["A"], "slip": ["W"], "photo": ["7"], "secret": ["9"]}
    found, purged = (
        {"answer": "ok", "digest": "x"},
        {"answer": "not_found", "digest": "y", "message": "it was purged"},
    )
    no_key = {"answer": "not_found", "message": "crew/van-2 has no key"}
    return {
        "fill": event("write", 1, "depot-1", puts=puts("district", "A")),
        "good edit": event("write", 1.9, "van-1", puts=puts("slip", "W")),
        "wipe": event("write", 2, "van-1", puts=puts("district", None, "A"), witness="slip"),
        "held": event("read", 3, "van-2", {"registers": {}, "mixed": {}}, at="main", floor=0),
        "reject": event("withdraw", 4, "depot-1", of=2, decides=["slip"]),
        "attach": event("write", 5, "van-1", puts=puts("photo", "7"), attaches="photo", digest="x"),
        "early": event("fetch", 5.6, "van-2", dict(no_key), key="photo", is_last_word=False),
        "revoke": event("fault", 5.7, "van-3", {"fault": "revoke"}),
        "shut out": event("fetch", 5.8, "van-3", {"answer": "refused"}, key="photo", is_last_word=False),
        "secret": event("write", 6, "van-1", puts=puts("secret", "9"), attaches="secret", digest="y"),
        "purge": event("purge", 7, "depot-1", key="secret"),
        "purged here": event("fetch", 8, "depot-1", dict(purged), key="secret", is_last_word=False),
        "split": event("split", 9, "van-1", lot="lot", mark="m"),
        "rival": event("split", 10, "van-2", lot="lot", mark="n"),
        "dispute": event("survey", 11, "depot-1", lot(disputed=True, m=2, n=2), at=None, is_last_word=True),
        "choice": event("choice", 12, "van-2", lot="lot", against=["n"]),
        "survey": event("survey", 13, "depot-1", lot(m=2), at=None, is_last_word=True),
        "join": event("reshape", 13.1, "van-1", farm="f", parents=["f/0-2", "f/2-4"], children=["f/0-4"]),
        "walk": event("walk", 13.8, "depot-1", farm("f/0-4", "f/4-6"), at=None, is_last_word=True),
        "fetch": event("fetch", 14, "depot-2", found, key="photo", is_last_word=True),
        "purged there": event("fetch", 15, "depot-2", dict(purged), key="secret", is_last_word=True),
        "end": event("checkpoint", 16, "depot-1", {"registers": end, "mixed": {}, "commits": []}),
    }


def getting(name: str, **got: object) -> Doctor:
    return lambda events: events[name].got.update(got)


def declining(name: str) -> Doctor:
    return lambda events: vars(events[name]).update(outcome="declined")


DOCTORINGS: list[tuple[str, Doctor]] = [
    ("wipes_wait_for_a_decision", getting("held", registers={"slip": ["W"]})),
    ("wipes_wait_for_a_decision", declining("reject")),
    ("wipes_wait_for_a_decision", lambda events: events["reject"].sent.update(decides=["another"])),
    ("nothing_is_lost", lambda events: events["end"].got["registers"].pop("slip")),
    ("attachments_read_as_they_were_attached", getting("fetch", digest="y")),
    ("attachments_last_until_they_are_purged", getting("fetch", answer="peer")),
    ("attachments_last_until_they_are_purged", declining("purge")),
    ("attachments_last_until_they_are_purged", getting("early", message="it was purged")),
    ("attachments_last_until_they_are_purged", lambda events: vars(events["early"]).update(replica="van-1")),
    ("attachments_last_until_they_are_purged", getting("purged here", answer="ok")),
    ("attachments_last_until_they_are_purged", getting("purged there", answer="ok")),
    ("only_a_revoked_key_is_refused_an_attachment", getting("early", answer="refused")),
    ("only_a_revoked_key_is_refused_an_attachment", getting("revoke", fault="kill")),
    ("land_is_covered_once", getting("survey", **lot(m=2, n=2))),
    ("land_is_covered_once", getting("survey", **lot(m=1))),
    ("land_is_covered_once", getting("survey", **lot(whole=True, m=2))),
    ("land_is_covered_once", getting("survey", **lot())),
    ("land_is_covered_once", declining("rival")),
    ("splits_stand_until_a_crew_chooses", getting("dispute", **lot(m=2))),
    ("splits_stand_until_a_crew_chooses", getting("survey", **lot(n=2))),
    ("splits_stand_until_a_crew_chooses", getting("survey", **lot(whole=True))),
    ("strips_are_covered_once", getting("walk", **farm("f/0-4", "f/2-4", "f/4-6"))),
    ("strips_are_covered_once", getting("walk", **farm("f/0-4"))),
    ("fields_stand_until_they_are_replaced", getting("walk", **farm("f/0-2", "f/2-4", "f/4-6"))),
]


@pytest.mark.parametrize(("rule", "doctor"), DOCTORINGS)
def test_a_doctored_record_is_refused(rule: str, doctor: Doctor) -> None:
    events = sound()
    assert judge(list(events.values())) == {}
    doctor(events)
    assert rule in judge(list(events.values()))


@pytest.mark.parametrize(
    ("replica", "at", "is_known"), [("van-2", None, True), ("van-2", "main", False), ("van-3", None, False)]
)
def test_only_a_marked_branch_with_a_pending_choice_is_known_to_hide_a_rival(
    replica: str, at: str | None, is_known: bool
) -> None:
    rival = event("choice", 12.1, "van-1", lot="lot", against=["m"])
    survey = event("survey", 13, replica, lot(m=2, n=2), at=at, is_last_word=False)
    record = [*sound().values(), rival, survey]
    assert "land_is_covered_once" in judge(record)
    survey.got["lots"]["lot"]["is_a_guess"] = True
    assert (not judge(record)) == is_known
