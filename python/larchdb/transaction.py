"""Several reads and writes as one save."""

import heapq
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from operator import itemgetter
from pathlib import Path

from . import _native
from ._mapping import Entries, Writable, updates
from ._native import to_bytes
from .errors import InvalidError
from .records import Data
from .snapshot import Snapshot

_open: set[tuple[int, Path]] = set()
"""The threads that are in a transaction, each with the directory of its replica."""


def refuse_in_transaction(path: Path) -> None:
    """A write from inside a transaction could wait for ever for the lock that its own thread holds."""
    if _open and (threading.get_ident(), path) in _open:
        raise InvalidError(
            "this thread is in a transaction on the replica; write through it, or after it ends"
        )


@contextmanager
def transact(replica: _native.Replica, branch: _native.Branch, path: Path) -> Iterator["Transaction"]:
    refuse_in_transaction(path)
    lock, start = branch.begin()
    writes: dict[bytes, bytes | None] = {}
    transaction = Transaction(Snapshot(replica, start), writes)
    holder = threading.get_ident(), path
    try:
        _open.add(holder)
        yield transaction
    except BaseException:
        writes.clear()
        raise
    finally:
        _open.discard(holder)
        transaction._has_ended = True
        lock.finish(writes.items())


class Transaction(Writable):
    """A branch as it would be with the writes so far. `start` is the branch without them."""

    __slots__ = ("_has_ended", "_writes", "start")

    def __init__(self, start: Snapshot, writes: dict[bytes, bytes | None]) -> None:
        self.start, self._writes, self._has_ended = start, writes, False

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
        for key in self:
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
        return iter(heapq.merge(kept, written, key=itemgetter(0), reverse=reverse))
