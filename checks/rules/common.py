"""What the rules share."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import TypeVar

from checks.record import Event

Key = TypeVar("Key", bound=Hashable)
Record = Sequence[Event]

WITHOUT_EFFECT = ("head_moved", "unsent", "refused", "invalid")
"""Outcomes after which a save must never show. After any other failure it may or may not."""


def of_kind(record: Record, *kinds: str) -> list[Event]:
    return [event for event in record if event.kind in kinds]


def grouped(events: Iterable[Event], key: Callable[[Event], Key]) -> dict[Key, list[Event]]:
    groups: dict[Key, list[Event]] = defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


def rows_of(event: Event) -> dict[str, str | None]:
    """The rows that a save sent, or that a read showed."""
    if event.kind == "save":
        return dict(event.sent["rows"])
    if event.kind == "get":
        return {event.sent["key"]: event.got["value"]} if event.ok else {}
    return event.got.get("rows") or {}


class Disks:
    """Tells which events' effects a replica's disk still holds after its restores."""

    def __init__(self, record: Record) -> None:
        self._restores = grouped(of_kind(record, "restore"), lambda event: event.replica)

    def holds(self, event: Event, life: int | None = None) -> bool:
        """Whether the disk holds what it held at the end of `event`, in the given life or else its last."""
        return all(
            event.end <= restore.got["copied_at"]
            for restore in self._restores.get(event.replica, [])
            if event.life <= restore.life and (life is None or restore.life < life)
        )

    def was_copied_after(self, event: Event) -> bool:
        """Whether the event began before a copy from which its replica was restored."""
        return any(
            event.start <= restore.got["copied_at"] for restore in self._restores.get(event.replica, [])
        )


def final_rows(record: Record) -> dict[str, str | None] | None:
    return next(
        (event.got["rows"] for event in of_kind(record, "final") if event.got["rows"] is not None), None
    )


def is_raw(restore: Event) -> bool:
    """Whether files were copied with their unsealed saves, so that the replica can tell it is a copy."""
    return bool(restore.got["how"] == "raw")
