"""A key's history, read as it is needed."""

from collections.abc import Iterable, Iterator
from itertools import chain

from . import _native
from .records import Write


class Writes(Iterator[Write]):
    """The writes to one key, newest first."""

    def __init__(self, chunks: Iterable[Iterable[Write]], unsearched: _native.Unsearched) -> None:
        self._writes = chain.from_iterable(chunks)
        self._unsearched = unsearched

    def __next__(self) -> Write:
        return next(self._writes)

    @property
    def commits_not_here(self) -> int:
        """How many commits could not be searched. It is complete once every write has been read."""
        return self._unsearched.count()
