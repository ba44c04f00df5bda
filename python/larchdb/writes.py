"""A key's history, read as it is needed."""

from collections.abc import Iterator
from operator import attrgetter
from typing import TYPE_CHECKING

from . import _native
from .records import Write


class Writes(Iterator[Write]):
    """The writes to one key, newest first."""

    def __init__(self, writes: Iterator[Write], unsearched: _native.Unsearched) -> None:
        self._writes = writes
        self._unsearched = unsearched

    if TYPE_CHECKING:

        def __next__(self) -> Write: ...

    else:
        # A signal in a method of Python's would drop the write in hand.
        __next__ = property(attrgetter("_writes.__next__"))

    @property
    def commits_not_here(self) -> int:
        """How many commits could not be searched. It is complete once every write has been read."""
        return self._unsearched.count()
