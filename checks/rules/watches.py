"""A watch that is stopped and resumed from its cursor misses nothing."""

from collections.abc import Iterator

from checks.record import Event
from checks.rules.common import Record, grouped, of_kind


def _mistakes(events: list[Event], collections: list[Event]) -> Iterator[str]:
    """Keeps a copy by the moves alone. A `look` is what a direct read showed while nothing was changing."""
    copy: dict[str, list[str]] | None = None
    cursor_asked_at = 0.0
    for event in events:
        if event.kind == "look":
            shown = event.got["sides"]
            if copy is None:
                cursor_asked_at = event.start
            elif wrong := [key for key in sorted(copy | shown) if copy.get(key) != shown.get(key)]:
                yield f"the moves leave {wrong[0]} as {copy.get(wrong[0])}, unlike {event}"
            copy = dict(shown)
        elif event.outcome == "expired":
            if not any(cursor_asked_at < gc.end and gc.start < event.end for gc in collections):
                yield f"a cursor expired with no collection: {event}"
            copy = None
        elif event.ok and copy is not None:
            cursor_asked_at = event.start
            for key, old, sides in event.got["changes"]:
                if old not in copy.pop(key, [None]):
                    yield f"{key} changes from {old}, which the watch never reported: {event}"
                if sides != [None]:
                    copy[key] = sides


def resumed_watches_miss_nothing(record: Record) -> Iterator[str]:
    collections = grouped(of_kind(record, "gc"), lambda event: event.replica)
    watchers = grouped(of_kind(record, "watch", "look"), lambda event: (event.replica, event.face))
    for (replica, _face), events in watchers.items():
        yield from _mistakes(events, collections[replica])
