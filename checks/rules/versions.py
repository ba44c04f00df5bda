"""Promises 3, 6 and 7: what roots, origins and mainlines' ids stand for."""

from collections.abc import Hashable, Iterable, Iterator
from itertools import pairwise

from checks.record import Event
from checks.rules.common import Record, grouped, of_kind


def _determines(what: str, triples: Iterable[tuple[Hashable, object, Event]]) -> Iterator[str]:
    seen: dict[Hashable, tuple[object, Event]] = {}
    for cause, effect, event in triples:
        first_effect, first = seen.setdefault(cause, (effect, event))
        if first_effect != effect:
            yield f"{what}:\n      {first}\n      {event}"


def equal_contents_have_equal_roots(record: Record) -> Iterator[str]:
    scans = [event for event in of_kind(record, "scan") if event.ok and event.got.get("root")]
    whole = [event for event in scans if not event.sent["prefix"]] + of_kind(record, "final", "fresh")
    gets = [event for event in of_kind(record, "get") if event.answered and event.got.get("root")]
    yield from _determines(
        "equal contents have two roots", ((e.got["digest"], e.got["root"], e) for e in whole)
    )
    contents = [
        ((e.got["root"], "range", e.sent.get("prefix", "")), e.got["digest"], e) for e in scans + whole
    ]
    contents += [((e.got["root"], "key", e.sent["key"]), e.got["value"], e) for e in gets]
    saves = [event for event in of_kind(record, "save") if event.ok and len(event.sent["rows"]) < 100]
    contents += [
        ((e.got["root"], "key", key), stamp, e) for e in saves for key, stamp in e.sent["rows"].items()
    ]
    yield from _determines("one root has two contents", contents)


def equal_commits_give_equal_mainlines(record: Record) -> Iterator[str]:
    mainlines = of_kind(record, "mainline")
    ledgers = [(tuple(event.got["ledger"]), event) for event in mainlines]
    yield from _determines(
        "the same commits give two mainlines", ((ids, e.got["id"], e) for ids, e in ledgers)
    )
    yield from _determines(
        "one mainline has two sets of commits", ((e.got["id"], ids, e) for ids, e in ledgers)
    )
    for seen in grouped(mainlines, lambda event: (event.replica, event.life)).values():
        for earlier, later in pairwise(seen):
            lost = set(earlier.got["ledger"]) - set(later.got["ledger"])
            if lost and earlier.sent["asked"][1] < later.sent["asked"][0]:
                yield f"a mainline lost the commits {sorted(lost)[:3]}: {later}"


def reads_name_their_origin(record: Record) -> Iterator[str]:
    reads = [event for event in of_kind(record, "get", "scan", "save") if event.answered]
    for event in reads:
        if not (event.got.get("origin") and event.got.get("root")):
            yield f"no origin in {event}"
    sealed = [
        (e.got["origin"], e.got["root"], e) for e in reads if "saves" not in (e.got.get("origin") or "saves")
    ]
    sealed += [(e.got["id"], e.got["root"], e) for e in of_kind(record, "mainline", "serve") if "id" in e.got]
    yield from _determines("one origin has two roots", sealed)


def all_end_alike(record: Record) -> Iterator[str]:
    for part in ("mainline", "root", "digest", "conflicts"):
        finals = of_kind(record, "final")
        yield from _determines(f"replicas end with another {part}", ((part, e.got[part], e) for e in finals))
