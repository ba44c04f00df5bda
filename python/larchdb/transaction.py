"""Several reads and writes as one save."""

import heapq
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext
from itertools import chain
from operator import itemgetter
from typing import TYPE_CHECKING, NoReturn

from ._mapping import Entries, Writable, updates
from ._native import to_bytes
from .errors import InvalidError
from .records import Data
from .snapshot import Snapshot


class Transaction(Writable):
    """A branch as it would be with the writes so far. `start` is the branch without them."""

    __slots__ = ("_has_ended", "_writes", "start")

    def __init__(self, start: Snapshot, writes: dict[bytes, bytes | None]) -> None:
        self.start, self._writes, self._has_ended = start, writes, False

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> NoReturn:
            if name == "start":
                raise InvalidError("the transaction has ended, and a full disk needed the room of its start")
            raise AttributeError(f"a transaction has no attribute {name!r}")

    def _atomically(self) -> AbstractContextManager["Transaction"]:
        return nullcontext(self)

    def _get(self, key: Data) -> bytes | None:
        key = to_bytes(key)
        return self._writes[key] if key in self._writes else self.start.get(key)

    def _write(self, key: Data, value: bytes | None) -> None:
        if self._has_ended:
            raise InvalidError("the transaction has ended, so this write would be lost")
        self._writes[to_bytes(key)] = value

    def __setitem__(self, key: Data, value: Data) -> None:
        self._write(key, to_bytes(value))

    def discard(self, key: Data) -> None:
        """Deletes the key, if it is there."""
        self._write(key, None)

    def update(self, entries: Entries[Data] = (), /, **named: Data) -> None:
        """Sets many keys."""
        for key, value in updates(entries, named):
            self[key] = value

    def clear(self) -> None:
        """Deletes every key. `Branch.clear` does that without holding the keys in memory."""
        # A key that the van only guesses to be absent must be deleted too.
        for key in chain(self, self.start._now().provisional_keys()):
            self.discard(key)

    def __len__(self) -> int:
        return len(self.start) + sum(
            (new is not None) - (key in self.start) for key, new in self._writes.items()
        )

    def scan(
        self,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
        reverse: bool = False,
    ) -> Iterator[tuple[bytes, bytes]]:
        """The items whose keys begin with `prefix` and have `start <= key < stop`, where those are given."""
        begins, low = (b"" if bound is None else to_bytes(bound) for bound in (prefix, start))
        high = None if stop is None else to_bytes(stop)
        writes = {
            key: value
            for key, value in self._writes.items()
            if key.startswith(begins) and low <= key and (high is None or key < high)
        }
        written = sorted(
            ((key, value) for key, value in writes.items() if value is not None), reverse=reverse
        )
        stored = self.start.scan(prefix, start=start, stop=stop, reverse=reverse)
        kept = (item for item in stored if item[0] not in writes)
        return _whole(heapq.merge(kept, written, key=itemgetter(0), reverse=reverse))


def _whole(items: Iterable[tuple[bytes, bytes]]) -> Iterator[tuple[bytes, bytes]]:
    """A generator ends quietly once an exception has passed through it. This goes on failing."""
    has_ended = False

    def every_item() -> Iterator[tuple[bytes, bytes]]:
        nonlocal has_ended
        yield from items
        has_ended = True

    def end() -> tuple[bytes, bytes] | None:
        if not has_ended:
            raise InvalidError("an exception cut this iterator short; read again from the start")
        return None

    return chain(every_item(), iter(end, None))
