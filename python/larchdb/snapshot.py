"""Reading a version."""

import io
import json
import warnings
from abc import abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from datetime import date

from . import _native
from ._mapping import Ordered
from .attachments import Attachments
from .errors import ConflictError, InvalidError, ScanWarning
from .records import Change, Commit, Conflict, Conflicted, ConflictSummary, Data, History
from .writes import Writes

_ALL = (None, None, None)


def date_text(time: date | str | None) -> str | None:
    return time.isoformat() if isinstance(time, date) else time


class Version(Ordered):
    """What snapshots and branches share. On a branch, each call reads the version that it then has.

    The value of a key in conflict is a `Conflicted`.
    """

    __slots__ = ("_replica",)
    _replica: _native.Replica

    @abstractmethod
    def _now(self) -> _native.Snapshot: ...

    def snapshot(self) -> "Snapshot":
        """This version, which later saves will not change."""
        return Snapshot(self._replica, self._now())

    @property
    def root(self) -> str:
        """The hash of the contents. Equal contents have equal roots on every replica."""
        return self._now().root()

    @property
    def stamp(self) -> str:
        """The hash of the contents and of every open conflict's sides, for `Branch.expecting`."""
        return self._now().stamp()

    @property
    def cursor(self) -> str:
        """Starts a watch from this version, as `watch(since=cursor)`. It covers provisional keys too."""
        return self._now().watch_cursor()

    @property
    def origin(self) -> str:
        """Where in history this version stands: its mainline, and any commits and saves beyond that."""
        return self._now().origin()

    @property
    def coverage(self) -> list[tuple[bytes, bytes | None]] | None:
        """On a device, the ranges that this version holds. Its length, root and items cover only those.

        Reading or writing any other key raises `NotHeldError`. On a full replica this is None.
        """
        return self._now().coverage()

    @property
    def conflict_count(self) -> int:
        """The number of open conflicts."""
        return self._now().conflict_count()

    def is_provisional(self, key: Data) -> bool:
        """Whether the key's state is a guess at a withdrawal, or may lack a save that damage took."""
        return self._now().is_provisional(key)

    def may_lack_saves(
        self, prefix: Data | None = None, *, start: Data | None = None, stop: Data | None = None
    ) -> bool:
        """Whether damage may have taken saves in that range, so that a `scan` or `count` is provisional."""
        return self._now().may_lack_saves((prefix, start, stop))

    def _keys(self, reverse: bool) -> Iterator[bytes]:
        return self.scan_keys(reverse=reverse)

    def _values(self, reverse: bool) -> Iterator[bytes]:
        return self._now().values(_ALL, reverse)

    def __len__(self) -> int:
        return self._now().len()

    def __contains__(self, key: object) -> bool:
        return self._now().has(key)

    def __eq__(self, other: object) -> bool:
        return self.root == other.root if isinstance(other, Version) else super().__eq__(other)

    def scan(
        self,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
        reverse: bool = False,
    ) -> Iterator[tuple[bytes, bytes]]:
        """The items whose keys begin with `prefix` and have `start <= key < stop`, where those are given."""
        return self._now().items((prefix, start, stop), reverse)

    def find(
        self,
        *,
        at: Sequence[float] | None = None,
        bbox: Sequence[float] | None = None,
        where: Mapping[str, str | int | float | bool | None] | None = None,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
    ) -> Iterator[tuple[bytes, bytes]]:
        """The items that `scan` would give, and that meet every condition.

        A geometry must touch the point `at` (x, y) or the `bbox` (west, south, east, north). Each field in
        `where` must have just that text. If no index helps, it scans and gives a `ScanWarning`.
        """
        fields = json.dumps(dict(where or {}), separators=(",", ":"))
        items, reason = self._replica.find(self._now(), (at, bbox, fields), (prefix, start, stop))
        if reason is not None:
            warnings.warn(reason, ScanWarning, stacklevel=2)
        return items

    def scan_keys(
        self,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
        reverse: bool = False,
    ) -> Iterator[bytes]:
        """The keys that `scan` would give."""
        return self._now().keys((prefix, start, stop), reverse)

    def count(
        self, prefix: Data | None = None, *, start: Data | None = None, stop: Data | None = None
    ) -> int:
        """How many keys `scan` would give, without reading them."""
        return self._now().count((prefix, start, stop))

    def conflicts(
        self,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
        author: str | None = None,
        field: str | None = None,
        since: date | str | None = None,
        until: date | str | None = None,
        after: Data | None = None,
    ) -> Iterator[Conflict]:
        """The open conflicts, ascending, or those `after` the last key of the page before.

        `author` wrote a side, the sides differ in `field`, and the newest side was saved within the dates.
        """
        tests = [author, field, date_text(since), date_text(until)]
        return self._now().conflicts((prefix, start, stop), tests, after)

    def conflict_summary(
        self,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
        author: str | None = None,
        field: str | None = None,
        since: date | str | None = None,
        until: date | str | None = None,
    ) -> ConflictSummary:
        """Counts what `conflicts` would list, by author, field and date."""
        tests = [author, field, date_text(since), date_text(until)]
        return self._now().conflict_summary((prefix, start, stop), tests)

    def diff(
        self,
        new: "Version",
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
    ) -> Iterator[Change]:
        """The keys that differ in `new`, a version of the same replica, ascending."""
        if not self._replica.is_same(new._replica):
            raise InvalidError("both versions must come from one replica; sync, then compare them there")
        return self._now().diff(new._now(), (prefix, start, stop))

    def log(
        self, *, after: str | None = None, since: date | str | None = None, until: date | str | None = None
    ) -> Iterator[Commit]:
        """The commits in this version, newest first by when mainline took them, or those `after` one.

        A date means its start in UTC, and a `datetime` needs a time zone. `until` is not included.
        """
        return self._now().log(after, date_text(since), date_text(until))

    def writes(self, key: Data, *, after: str | None = None) -> Writes:
        """The same as `history`, but read as it is needed, so that it may have any length."""
        return Writes(*self._now().writes(key, after))

    def history(self, key: Data) -> History:
        """The commits in this version that wrote `key`. A van keeps few changes; a depot keeps them all."""
        return self._now().history(key)

    def attachment(self, key: Data, *, address: str | None = None) -> io.BufferedReader:
        """Opens the attachment that the key refers to, as `Attachments.open` does.

        A conflict raises `ConflictError`. Each side's value is a reference that `Attachments.open` takes.
        """
        now = Snapshot(self._replica, self._now())
        if isinstance(now.get(key), Conflicted):
            raise ConflictError(f"the key {key!r} is in conflict; `get` gives its sides")
        reference = now._now().attachment(key)
        if reference is None:
            raise KeyError(key)
        return Attachments(self._replica).open(reference, address=address)

    def attachments(
        self, *, prefix: Data | None = None, start: Data | None = None, stop: Data | None = None
    ) -> dict[bytes, str]:
        """The references to attachments in a range, by key."""
        return dict(self._now().attachments((prefix, start, stop)))

    def prove(self, key: Data) -> bytes:
        """Evidence of the key's value or absence, and of whether it is in conflict, for `check_proof`."""
        return self._now().prove(key)


class Snapshot(Version):
    """A version that never changes. It keeps its data on disk for as long as it is referenced."""

    __slots__ = ("_snapshot",)

    def __init__(self, replica: _native.Replica, snapshot: _native.Snapshot) -> None:
        self._replica, self._snapshot = replica, snapshot

    def _now(self) -> _native.Snapshot:
        return self._snapshot

    @property
    def stamp(self) -> str:
        """The hash of the contents and of every open conflict's sides, for `Branch.expecting`."""
        # A watch may start from it, and must then know which keys were provisional.
        self._replica.note_scan(self._snapshot)
        return self._snapshot.stamp()

    def _get(self, key: Data) -> bytes | None:
        return self._snapshot.get(key)

    def __getitem__(self, key: Data) -> bytes:
        # The inherited method takes two more Python calls, which cost as much as the lookup.
        value = self._snapshot.get(key)
        if value is None:
            raise KeyError(key)
        return value

    def __repr__(self) -> str:
        return f"<Snapshot {self.root[:12]}, {len(self)} keys>"


def check_proof(proof: bytes, root: str, key: Data) -> bytes | None:
    """The value that `proof` shows for `key` under `root`, or None if it shows that the key is absent.

    `root` may be the version's stamp, and only that can rule out a conflict. A key in conflict gives a
    `Conflicted`, without its sides. It needs no replica. A proof that shows nothing raises `InvalidError`.
    """
    return _native.check_proof(proof, root, key)
