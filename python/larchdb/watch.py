"""Following a branch as it moves."""

import math
import time
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple, TypeAlias

from . import _native
from .records import Change, Data
from .snapshot import Snapshot

_Keys: TypeAlias = tuple[Data | None, Data | None, Data | None]
_ALL: _Keys = (None, None, None)


class Moved(NamedTuple):
    """A move of a branch. Quick saves may come as one, but each `old` is the previous `new`."""

    old: Snapshot
    new: Snapshot

    @property
    def cursor(self) -> str:
        """Resumes a watch after this move, as `watch(since=cursor)`."""
        return self.new._now().watch_cursor()

    def changes(self) -> Iterator[Change]:
        """The watched keys that differ, or that have become or ceased to be provisional, ascending."""
        watched = self.new.watched if isinstance(self.new, _Traced) else _ALL
        return self.old._now().changes_to(self.new._now(), watched)


class _Traced(Snapshot):
    """One end of a move. It tells the watch whether the move has been looked at."""

    def __init__(
        self, replica: _native.Replica, snapshot: _native.Snapshot, tracer: _native.Tracer, watched: _Keys
    ) -> None:
        self._replica, self._unread, self._tracer, self.watched = replica, snapshot, tracer, watched

    @cached_property
    def _snapshot(self) -> _native.Snapshot:  # type: ignore[override]
        self._tracer.note_read()
        return self._unread


class _Step(NamedTuple):
    """The last thing that a watch did."""

    old: _native.Snapshot
    new: _native.Snapshot
    handover: _native.Handover

    def position(self) -> _native.Snapshot:
        return self.old if self.handover.is_lost() else self.new

    def moved(self, replica: _native.Replica, watched: _Keys) -> Moved:
        tracer = self.handover.tracer()
        return Moved(_Traced(replica, self.old, tracer, watched), _Traced(replica, self.new, tracer, watched))


class Watch(Iterator[Moved]):
    """The moves of a branch since the watch was made, by any process. Iterating waits for each."""

    def __init__(
        self, replica: _native.Replica, branch: str, since: str | None = None, watched: _Keys = _ALL
    ) -> None:
        self._watched = watched
        # The native watch runs ahead. Only `_last` says what the caller has been handed.
        self._replica, self._watch = replica, replica.watch(branch, since)
        start = self._watch.position()
        start.count(watched)  # It fails for keys that a device does not hold.
        self._last = _Step(start, start, _native.Handover())

    @property
    def cursor(self) -> str:
        """Resumes a watch after the last move that this one returned, as `watch(since=cursor)`."""
        return self._last.position().watch_cursor()

    def wait(self, timeout: float | None = None) -> Moved | None:
        """The next move, or None if `timeout` seconds pass first. An exception leaves the move to come."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while True:
            last = self._last
            old = last.position()
            is_behind = old.has_moved_to(self._watch.position())
            self._watch.wait_briefly(0 if is_behind else deadline - time.monotonic())
            new = self._watch.position()
            is_move, is_late = old.has_moved_to(new), time.monotonic() >= deadline
            if is_move and self._watched != _ALL:
                is_move = next(old.changes_to(new, self._watched), None) is not None
            step = _Step(old, new, _native.Handover())
            moved = step.moved(self._replica, self._watched) if is_move else None
            # Python runs signal handlers and switches threads only at calls and loops, so none may follow.
            if self._last is last:
                self._last = step
                if is_move or is_late:
                    return moved

    def __next__(self) -> Moved:
        while (moved := self.wait()) is None:
            pass
        return moved
