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
        # The native watch runs ahead. Only `_position` says what the caller has been handed.
        self._replica, self._watch = replica, replica.watch(branch, since)
        self._position = self._watch.position()

    @property
    def cursor(self) -> str:
        """Resumes a watch after the last move that this one returned, as `watch(since=cursor)`."""
        return self._position.watch_cursor()

    def wait(self, timeout: float | None = None) -> Moved | None:
        """The next move, or None if `timeout` seconds pass first. An exception leaves the move to come."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while True:
            old = self._position
            is_behind = old.stamp() != self._watch.position().stamp()
            self._watch.wait_briefly(0 if is_behind else deadline - time.monotonic())
            new = self._watch.position()
            is_move, is_late = old.stamp() != new.stamp(), time.monotonic() >= deadline
            moved = Moved(Snapshot(self._replica, old), Snapshot(self._replica, new)) if is_move else None
            # Python runs signal handlers and switches threads only at calls and loops, so none may follow.
            if self._position is old:
                self._position = new
                if is_move or is_late:
                    return moved

    def __next__(self) -> Moved:
        while (moved := self.wait()) is None:
            pass
        return moved
