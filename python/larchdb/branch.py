"""Saving to a branch."""

import os
from collections.abc import Iterable, Mapping
from contextlib import AbstractContextManager
from datetime import date
from pathlib import Path
from typing import Literal

from . import _native
from ._mapping import Entries, Writable, pairs, to_json, updates
from ._native import to_bytes
from .attachments import Readable, attach
from .errors import InvalidError
from .records import CheckedIn, CheckedOut, Data, Imported, Reverted
from .snapshot import Snapshot, Version, date_text
from .transaction import Transaction
from .watch import Watch


class Branch(Version, Writable):
    """A branch that this replica may write. Each call that changes it is one atomic, durable save.

    A write to a key in conflict raises `ConflictError`, unless it is given `resolve=True`.
    """

    __slots__ = ("_branch", "_path", "name")

    def __init__(self, replica: _native.Replica, path: Path, name: str, branch: _native.Branch) -> None:
        self._replica, self._path, self.name, self._branch = replica, path, name, branch

    def _now(self) -> _native.Snapshot:
        return self._replica.snapshot(self.name)

    def _get(self, key: Data) -> bytes | None:
        return self._branch.get(key)

    def __contains__(self, key: object) -> bool:
        return self._branch.has(key)

    def _writer(self, resolve: bool = False) -> _native.Branch:
        self._replica.refuse_in_transaction()
        return self._branch.resolving() if resolve else self._branch

    def _atomically(self) -> AbstractContextManager[Transaction]:
        return self.transaction()

    def __repr__(self) -> str:
        return f"<Branch {self.name} of {self._path}>"

    def __setitem__(self, key: Data, value: Data) -> None:
        self._writer().put(key, value)

    def put(self, key: Data, value: Data, *, resolve: bool = False) -> Snapshot:
        """Sets the key, as assigning does, and returns the version that it made."""
        return Snapshot(self._replica, self._writer(resolve).put(key, value))

    def attach(self, key: Data, file: Readable | str | os.PathLike[str], *, resolve: bool = False) -> str:
        """Stores a file outside the tree, and saves a reference to it as the key's value, which it returns.

        `file` is a path, or an object that is open for reading bytes. It is never held in memory.
        """
        return attach(self._writer(resolve), key, file)

    def patch(self, key: Data, fields: Mapping[str, object], *, resolve: bool = False) -> Snapshot:
        """Changes some fields of a JSON record. Nested dicts are merged, and None removes a field."""
        return Snapshot(self._replica, self._writer(resolve).patch(key, to_json(dict(fields))))

    def discard(self, key: Data, *, resolve: bool = False) -> None:
        """Deletes the key, if it is there."""
        self.save([(key, None)], resolve=resolve)

    def update(self, entries: Entries[Data] = (), /, **named: Data) -> None:
        """Sets many keys as one save. They may come in any order, and need not fit in memory."""
        self._writer().save(updates(entries, named), deletes=False, replace=False)

    def save(self, edits: Entries[Data | None], *, resolve: bool = False) -> Snapshot:
        """Like `update`, but a value of None deletes its key, and it returns the version that it made."""
        return Snapshot(self._replica, self._writer(resolve).save(pairs(edits), deletes=True, replace=False))

    def replace(self, entries: Entries[Data], *, resolve: bool = False) -> Snapshot:
        """Makes the branch hold exactly `entries`. That writes every key in conflict."""
        saved = self._writer(resolve).save(pairs(entries), deletes=False, replace=True)
        return Snapshot(self._replica, saved)

    def clear(self, *, resolve: bool = False) -> None:
        """Deletes every key, as one save."""
        self.replace((), resolve=resolve)

    def import_file(
        self,
        path: str | os.PathLike[str],
        *,
        key: str | None = None,
        replace: bool = False,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
        force: bool = False,
        dry_run: bool = False,
        overwrite: bool = False,
        keep_newer: bool = False,
        keep_mine: bool = False,
        list_respelt: bool = False,
        resolve: bool = False,
        keep: Literal["first", "last"] | None = None,
        skip_missing: bool = False,
        format: Literal["jsonl", "csv", "geojson", "geojsonl", "geojsons", "gpkg"] | None = None,
        encoding: str | None = None,
        totals: Literal["skip", "keep"] | None = None,
        as_text: bool = False,
        layer: str | None = None,
    ) -> Imported:
        """Saves the edits in a JSON Lines, CSV, GeoJSON or GeoPackage file, as `larch import` does.

        `key` names the field that identifies each record. Repeated ids are refused unless `keep` chooses
        among them, and missing ids unless `skip_missing`. A CSV's row of totals is refused unless `totals`
        chooses. Each record is laid over the stored one, unless `as_text`.

        `replace` deletes the keys that the file lacks and its export showed, in the range of `prefix`,
        `start` and `stop`. It needs `force` to delete most of them. Only what the rows' stamps prove to be
        edits is saved, and a row that could undo other work is refused. `keep_newer` leaves those rows,
        `keep_mine` saves them, and `overwrite` saves all that differs from the branch. An edit of a key in
        conflict joins the conflict, unless `resolve`. With `dry_run` nothing is saved. `list_respelt` lists
        every cell that is taken for another program's spelling of the stored value.

        JSON Lines rows with no stamps and no `replace` may change or delete any key. Any other file with
        no stamps needs `overwrite` for that, and both kinds need it to bring back a deleted key.
        """
        _check_bounds("replace every key", prefix, start, stop)
        choices = (overwrite, keep_newer, keep_mine)
        saving = (replace, (prefix, start, stop), force, dry_run, list_respelt, choices)
        options = (key, saving, keep, skip_missing, format, encoding, totals, as_text, layer)
        report = self._writer(resolve).import_file(os.fspath(path), *options)
        read, counts, (joined_keys, doubted_keys), cells = report
        added, changed, deleted, unchanged, stale, joined, doubted, respelt = counts
        edits = (added, changed, deleted, unchanged, stale, joined)
        return Imported(*read, *edits, joined_keys, doubted, doubted_keys, respelt, cells)

    def checkout(
        self,
        path: str | os.PathLike[str],
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
        bbox: tuple[float, float, float, float] | None = None,
        key: str | None = None,
    ) -> CheckedOut:
        """Writes the features of a range as a new GeoPackage, to edit and give to `checkin`.

        `bbox` is the west, south, east and north of a box that they must touch. `key` is the field or pattern
        that names new features.
        """
        return CheckedOut(*self._branch.checkout(os.fspath(path), (prefix, start, stop), bbox, key))

    def checkin(
        self, path: str | os.PathLike[str], *, force: bool = False, dry_run: bool = False
    ) -> CheckedIn:
        """Saves a working copy's edits, merged with any later work, and brings the file up to date.

        It needs `force` to delete most of the features. With `dry_run` nothing changes.
        """
        counts, joined_keys, notes = self._writer().checkin(os.fspath(path), force, dry_run)
        return CheckedIn(*counts, joined_keys, notes)

    def supersede(self, old: Data | Iterable[Data], new: Entries[Data]) -> Snapshot:
        """Splits or joins: replaces one `old` key or several with the `new` entries, and notes their lineage.

        A different split or join of any of them then conflicts with this one.
        """
        keys: list[Data] = [old] if isinstance(old, str | bytes | bytearray | memoryview) else list(old)
        return Snapshot(self._replica, self._writer().supersede(keys, list(pairs(new))))

    def leftovers(self) -> list[bytes]:
        """The keys that splits and joins have left over, which may cover the same land as others."""
        return self._branch.leftovers()

    def holes(self) -> list[bytes]:
        """The keys that should hold land from a split or join, and are gone. It reads every key."""
        return self._branch.holes()

    def expecting(self, stamp: str | None = None, *, root: str | None = None) -> "Branch":
        """The same branch, whose saves raise `HeadMovedError` unless it still has this `stamp`.

        A root will do, except for a key in conflict.
        """
        expected = [given for given in (stamp, root) if given is not None]
        if len(expected) != 1:
            raise TypeError("expecting() takes one stamp or root")
        return Branch(self._replica, self._path, self.name, self._branch.expecting(*expected))

    def transaction(self, *, resolve: bool = False) -> AbstractContextManager[Transaction]:
        """A `with` block during which no one else can write the branch. Readers do not wait.

        Its writes are one save when the block ends, and none if it raises.
        """
        replica = self._replica
        return self._writer(resolve).transaction(
            lambda start, writes: Transaction(Snapshot(replica, start), writes)
        )

    def resolve(
        self,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
        author: str | None = None,
        field: str | None = None,
        since: date | str | None = None,
        until: date | str | None = None,
        side: int | None = None,
        newest: bool = False,
        provisional: bool = False,
    ) -> int:
        """Resolves the conflicts that `conflicts` would list, and says how many. For another value, `put` it.

        It keeps the `newest` side, the `provisional` value, or the side at index `side`. With none of those,
        it keeps the side that `author` wrote, or else the provisional value. A conflict that has no such
        side stays open. With `field` only that field is chosen, and edits to other fields are kept.
        """
        if side is not None and (author is not None or side < 0):
            raise InvalidError("give either an author, or a side counted from 0")
        if (side is not None) + newest + provisional > 1:
            raise InvalidError("give only one of side, newest and provisional")
        _check_bounds("resolve every conflict", prefix, start, stop)
        chosen = author if author is not None and not (newest or provisional) else bool(newest)
        tests = [author, field, date_text(since), date_text(until)]
        return self._writer().resolve((prefix, start, stop), tests, chosen if side is None else int(side))

    def commit(self, message: str = "") -> str | None:
        """Folds the saves since the last commit into one, and returns its id. None if they change nothing."""
        return self._writer().commit(message)

    def merge(self, revision: "str | Branch") -> Snapshot:
        """Merges a revision into this branch. Keys that the two changed differently become conflicts."""
        return Snapshot(self._replica, self._writer().merge(revision_name(self._replica, revision)))

    def cherry_pick(self, commit: str) -> Snapshot:
        """Saves the change that a commit made, as a three-way merge."""
        return Snapshot(self._replica, self._writer().cherry_pick(commit))

    def revert(self, commit: str) -> Snapshot:
        """Withdraws a commit's writes for good. Later writes stay, and `cherry_pick` brings the work back."""
        return Snapshot(self._replica, self._writer().revert(commit))

    def revert_some(
        self,
        commit: str | None = None,
        *,
        author: str | None = None,
        since: date | str | None = None,
        until: date | str | None = None,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
        saves: tuple[int, int] | None = None,
        except_keys: Iterable[Data] = (),
        deletions: bool = False,
        dry_run: bool = False,
        list_writes: bool = False,
    ) -> Reverted:
        """Withdraws the writes in a range of one commit, or of one member's commits, in one commit.

        A date means its start in UTC, and a `datetime` needs a time zone. `until` is not included.
        `saves` gives the first and the last save to withdraw. With `deletions`, only the deletions go.
        """
        _check_bounds("revert every edit", prefix, start, stop)
        times = [date_text(since), date_text(until)]
        writes = _writes(saves, except_keys, deletions, list_writes)
        return self._writer().revert_some([commit, author, *times], (prefix, start, stop), writes, dry_run)

    def undo(self) -> Snapshot:
        """Takes back the newest save or merge that has not been taken back, unless mainline has it."""
        return Snapshot(self._replica, self._writer().undo())

    def watch(
        self,
        since: str | None = None,
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
    ) -> Watch:
        """Follows the branch from where it stands, or from a cursor or stamp, which may have expired."""
        return Watch(self._replica, self.name, since, (prefix, start, stop))


def revision_name(replica: _native.Replica, revision: str | Branch) -> str:
    if not isinstance(revision, Branch):
        return revision
    if not replica.is_same(revision._replica):
        raise InvalidError(f"{revision.name} is a branch of another replica; sync to bring its work here")
    return revision.name


def _writes(
    saves: tuple[int, int] | None, except_keys: Iterable[Data], deletions: bool, list_writes: bool
) -> dict[str, object]:
    if isinstance(except_keys, str | bytes):
        raise InvalidError("except_keys takes a list of keys, and not one key")
    span = None if saves is None else "{}-{}".format(*saves)
    return {"saves": span, "except_keys": list(except_keys), "deletions": deletions, "list": list_writes}


def _check_bounds(aim: str, *bounds: Data | None) -> None:
    if any(bound is not None and not to_bytes(bound) for bound in bounds):
        raise InvalidError(f"a bound is empty; to {aim} on that side, leave it out")
