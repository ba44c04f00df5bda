"""What the rules share."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from math import inf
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
        self._commits = grouped(of_kind(record, "commit"), lambda event: (event.replica, event.life))

    def holds(self, event: Event, life: int | None = None) -> bool:
        """Whether the disk holds what it held at the end of `event`, in the given life or else its last."""
        return all(
            event.end <= restore.got["copied_at"]
            for restore in self._restores.get(event.replica, [])
            if event.life <= restore.life and (life is None or restore.life < life)
        )

    def was_copied_unsealed(self, save: Event) -> bool:
        """Whether its replica was restored from files that may have had it, but not yet as a commit."""
        commits = self._commits[save.replica, save.life]
        sealed = min((it.end for it in commits if it.ok and it.start > save.end), default=inf)
        return any(
            restore.got["how"] != "backup" and save.start <= restore.got["copied_at"] < sealed
            for restore in self._restores.get(save.replica, [])
        )


def final_rows(record: Record) -> dict[str, str | None] | None:
    return next(
        (event.got["rows"] for event in of_kind(record, "final") if event.got["rows"] is not None), None
    )


def is_raw(restore: Event) -> bool:
    """Whether files were copied with their unsealed saves, so that the replica can tell it is a copy."""
    return bool(restore.got["how"] == "raw")
