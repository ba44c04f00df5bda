"""The ranges that a device holds."""

from collections.abc import Iterable
from typing import TypeAlias

from . import _native
from .errors import InvalidError
from .records import Data

Span: TypeAlias = Data | tuple[Data | None, Data | None]
"""A prefix, or the keys with `start <= key < stop` as `(start, stop)`. `None` leaves that end open."""


def bounds(spans: Iterable[Span]) -> list[tuple[Data | None, Data | None, Data | None]]:
    if isinstance(spans, str | bytes):
        raise InvalidError("give a list of prefixes or ranges, even for one")
    return [(None, *span) if isinstance(span, tuple) else (span, None, None) for span in spans]


class Scope:
    """The ranges that a replica holds. Only a device's can change, and that takes effect at its next sync."""

    def __init__(self, replica: _native.Replica) -> None:
        self._replica = replica

    @property
    def held(self) -> list[tuple[bytes, bytes | None]]:
        """What `main` holds now. A dropped range stays until the device's work in it is in mainline."""
        return self._replica.scope()[0]

    @property
    def wanted(self) -> list[tuple[bytes, bytes | None]]:
        """What it has been told to hold."""
        return self._replica.scope()[1]

    def add(self, *spans: Span) -> None:
        """Has it hold these keys too."""
        self._replica.add_to_scope(bounds(spans))

    def drop(self, *spans: Span) -> None:
        """Has it stop holding these keys. That deletes nothing from the fleet's data."""
        self._replica.drop_from_scope(bounds(spans))

    def set(self, *spans: Span) -> None:
        """Has it hold just these keys."""
        self._replica.set_scope(bounds(spans))
