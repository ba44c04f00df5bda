"""Following a branch as it moves."""

import math
import time
from collections.abc import Iterator
from typing import NamedTuple

from . import _native
from .records import Change
from .snapshot import Snapshot


class Moved(NamedTuple):
    """A move of a branch. Quick saves may come as one, but each `old` is the previous `new`."""

    old: Snapshot
    new: Snapshot

    @property
    def cursor(self) -> str:
        """Resumes a watch after this move, as `watch(since=cursor)`."""
        return self.new._now().watch_cursor()

    def changes(self) -> Iterator[Change]:
        """The keys that differ, ascending."""
        return self.old.diff(self.new)


class Watch(Iterator[Moved]):
    """The moves of a branch since the watch was made, by any process. Iterating waits for each."""

    def __init__(self, replica: _native.Replica, branch: str, since: str | None = None) -> None:
        self._replica, self._watch = replica, replica.watch(branch, since)

    @property
    def cursor(self) -> str:
        """Resumes a watch from where this one stands, as `watch(since=cursor)`."""
        return self._watch.position().watch_cursor()

    def wait(self, timeout: float | None = None) -> Moved | None:
        """The next move, or None if `timeout` seconds pass first."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while (moved := self._watch.wait_briefly(deadline - time.monotonic())) is None:
            if time.monotonic() >= deadline:
                return None
        return Moved(*(Snapshot(self._replica, version) for version in moved))

    def __next__(self) -> Moved:
        while (moved := self.wait()) is None:
            pass
        return moved
