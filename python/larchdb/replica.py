"""A replica: its branches, its fleet and its upkeep."""

import math
import os
import shutil
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal, TypeAlias

from . import _native
from .attachments import Attachments
from .branch import Branch, _check_bounds, _writes, revision_name
from .errors import InvalidError
from .records import (
    Change,
    Collected,
    Data,
    Exported,
    Held,
    History,
    Index,
    Mark,
    Member,
    Membership,
    Policy,
    Recovered,
    Rejected,
    Role,
    Save,
    Status,
    Synced,
    Verified,
)
from .scope import Scope, Span, bounds
from .server import Server
from .snapshot import Snapshot
from .watch import Watch
from .writes import Writes

StrPath: TypeAlias = str | os.PathLike[str]


def _text(path: StrPath | None) -> str | None:
    """Native code takes paths as text, so that it runs no `__fspath__`."""
    return None if path is None else os.fspath(path)


def init(path: StrPath, name: str = "depot-1", *, recovery_key: StrPath | None = None) -> "Replica":
    """Founds a fleet, with a new replica in the directory `path` as its first depot.

    The fleet's recovery key goes to the new file `recovery_key`, or to one beside `path`.
    Keep it on no server.
    """
    path = Path(path).resolve()
    return Replica(_native.Replica.init(str(path), name, _text(recovery_key)), path)


def open(path: StrPath) -> "Replica":
    """Opens the replica in `path`, whether or not it is being served."""
    path = Path(path).resolve()
    return Replica(_native.Replica.open(str(path)), path)


def salvage(path: StrPath) -> bool:
    """Makes the replica in `path` open again after it has lost the file `head`, or the end of its log.

    Nothing may have it open. Returns whether its latest saves were lost.
    """
    return _native.Replica.salvage(str(Path(path).resolve()))


def clone(
    address: str,
    path: StrPath,
    invitation: str,
    *,
    seed: StrPath | None = None,
    only: Sequence[Span] | None = None,
    first: Sequence[Span] | None = None,
) -> "Replica":
    """Joins the fleet through the depot that made `invitation`, and copies its mainline into `path`.

    `seed` is a local replica or bundle to take most of the data from. A failed clone resumes if run again.
    With `only`, a list of prefixes and `(start, stop)` pairs, it is a device that holds just those keys.
    With `first`, it starts as such a device, and becomes a full van while it is served.
    """
    path = Path(path).resolve()
    if only is not None and first is not None:
        raise InvalidError("give `only` or `first`, not both")
    spans = only if first is None else first
    ranges = None if spans is None else bounds(spans)
    return Replica(
        _native.Replica.clone(address, str(path), invitation, _text(seed), ranges, first is not None), path
    )


class Replica:
    """One copy of a fleet's data. Threads may share it, and other processes may open it too.

    A revision is a branch, a tag, a commit's id, or the id or root of a retained mainline.
    Where one is optional, it defaults to `default_branch`: `main` on a depot, and `crew/NAME` on a van.
    """

    def __init__(self, replica: _native.Replica, path: Path) -> None:
        self._replica, self.path = replica, path
        self.name, self.role, self.fleet, self.default_branch = replica.identity()

    def __repr__(self) -> str:
        return f"<Replica {self.name} in {self.path}>"

    @property
    def attachments(self) -> Attachments:
        """Its attachments, by their references."""
        return Attachments(self._replica)

    @property
    def scope(self) -> Scope:
        """The ranges of keys that it holds."""
        return Scope(self._replica)

    def _writer(self) -> _native.Replica:
        self._replica.refuse_in_transaction()
        return self._replica

    def _name(self, revision: str | Branch | None) -> str:
        return self.default_branch if revision is None else revision_name(self._replica, revision)

    def branch(self, name: str | None = None) -> Branch:
        """A branch, for reading and writing. A van reads `main` through `snapshot`."""
        name = self._name(name)
        return Branch(self._replica, self.path, name, self._replica.branch(name))

    def snapshot(self, revision: str | Branch | None = None) -> Snapshot:
        """The version at a revision."""
        return Snapshot(self._replica, self._replica.snapshot(self._name(revision)))

    def snapshot_of(
        self,
        revision: str,
        prefix: Data | None = None,
        *,
        start: Data | None = None,
        stop: Data | None = None,
    ) -> Snapshot:
        """The same, to read only that range. For an old date a depot then works out just those keys."""
        return Snapshot(self._replica, self._replica.snapshot_of(revision, (prefix, start, stop)))

    def create_branch(self, name: str, revision: str | Branch | None = None) -> Branch:
        """Makes a local branch. Its commits stay here until it is merged into the default branch."""
        self._writer().create_branch(name, self._name(revision))
        return self.branch(name)

    def delete_branch(self, name: str) -> None:
        """Deletes a local branch."""
        self._writer().delete_branch(name)

    def branches(self) -> list[str]:
        """The names of the branches, ascending."""
        return self._replica.branches()

    def tag(self, name: str, revision: str | Branch | None = None) -> Snapshot:
        """Names a version, and keeps it until the tag is deleted. Tags are local."""
        return Snapshot(self._replica, self._writer().tag(name, self._name(revision)))

    def delete_tag(self, name: str) -> None:
        """Deletes a tag."""
        self._writer().delete_tag(name)

    def tags(self) -> list[str]:
        """The names of the tags, ascending."""
        return self._replica.tags()

    def changes(
        self, commit: str, prefix: Data | None = None, *, start: Data | None = None, stop: Data | None = None
    ) -> Iterator[Change]:
        """What a commit did, ascending."""
        return self._replica.changes(commit, (prefix, start, stop))

    def marks(
        self, commit: str, prefix: Data | None = None, *, start: Data | None = None, stop: Data | None = None
    ) -> Iterator[Mark]:
        """The keys whose writes a commit withdrew, or whose conflicts it joined, ascending."""
        return self._replica.marks(commit, (prefix, start, stop))

    def saves(self, commit: str) -> Iterator[Save]:
        """The saves that a commit is made of, oldest first."""
        return self._replica.saves(commit)

    def writes(
        self, commit: str, prefix: Data | None = None, *, start: Data | None = None, stop: Data | None = None
    ) -> Iterator[tuple[int, Change]]:
        """What each of a commit's saves did, with its number, by key. That includes replaced values."""
        return self._replica.writes(commit, (prefix, start, stop))

    def export(
        self,
        path: StrPath,
        revision: str | Branch | None = None,
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
        format: Literal["jsonl", "csv", "geojson", "geojsonl", "geojsons", "gpkg"] | None = None,
        bbox: Sequence[float] | None = None,
    ) -> Exported:
        """Writes a range as a file, whole or not at all. Without `format`, the file's extension decides.

        With `bbox`, which is west, south, east and north, only the records that touch it are written.
        """
        target = Path(path).resolve()
        if target.exists() and not target.is_file():
            raise InvalidError(f"{path} is not an ordinary file")
        self._replica.check_may_be_replaced(str(target))
        with tempfile.TemporaryDirectory(prefix="larch-export-", dir=target.parent) as folder:
            partial, keys = Path(folder, target.name), ((prefix, start, stop), bbox)
            report = self._replica.export(self._name(revision), str(partial), Path(path).name, format, keys)
            with partial.open("rb") as file:
                os.fsync(file)
            if target.exists():
                shutil.copymode(target, partial)
            self._replica.check_may_be_replaced(str(target))
            partial.replace(target)
        return Exported(*report)

    def indexes(self) -> tuple[Index, ...]:
        """This replica's indexes, which make `find` quick."""
        return self._replica.indexes()

    def add_index(
        self,
        field: str | None = None,
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
    ) -> Index:
        """Makes or widens the index of a field, or with no field that of places. It reads the whole range."""
        return self._writer().add_index(field, (prefix, start, stop))

    def drop_index(self, field: str | None = None) -> None:
        """Drops the index of a field, or with no field that of places."""
        self._writer().drop_index(field)

    def backup(self, path: StrPath, *, update: bool = False) -> None:
        """Makes a verified copy in an empty folder. It has this replica's key, to take its place.

        With `update`, an earlier backup in the folder is brought up to date, and only what is new is copied.
        """
        self._writer().backup(os.fspath(path), update)

    def watch(
        self,
        branch: str | Branch | None = None,
        since: str | None = None,
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
    ) -> Watch:
        """Follows a branch from where it stands, or from a cursor or stamp. A van may watch `main`."""
        return Watch(self._replica, self._name(branch), since, (prefix, start, stop))

    def invite(self, name: str, role: Role = "van", *, rekey: bool = False) -> str:
        """On a depot, a secret, single-use invitation for `clone`, or for a member's `rekey`."""
        return self._writer().invite(name, role, rekey)

    def invite_limited(
        self, name: str, *, only: Sequence[Span] | None = None, read_only: bool = False
    ) -> str:
        """The same for a member that may have `only` some keys, or may write none.

        Its name keeps those limits in later invitations. With neither option, this lifts them.
        """
        return self._writer().invite_limited(name, None if only is None else bounds(only), read_only)

    def revoke(self, name: str) -> None:
        """On a depot, shuts out every replica with this name or key. The word spreads with sync."""
        self._writer().revoke(name)

    def confirm_members(self) -> None:
        """On a restored depot, says that every stolen replica is revoked, so that it may serve peers."""
        self._writer().confirm_members()

    def rekey(self, address: str | None = None, invitation: str | None = None) -> None:
        """Replaces this replica's key, keeping its data and unsent work. It must not be served meanwhile.

        A van, or a revoked depot, needs an invitation for its own name from the depot at `address`.
        """
        if address is not None and invitation is not None:
            self._replica = self._writer().rekey((address, invitation))
        elif address is None and invitation is None:
            self._replica = self._writer().rekey(None)
        else:
            raise InvalidError("give both an address and an invitation, or neither")

    def create_recovery_key(self, file: StrPath, *, replace: bool = False) -> str:
        """On a depot, writes a new recovery key to `file`, trusts it, and returns its public half."""
        return self._writer().create_recovery_key(os.fspath(file), replace)

    def trust_recovery_key(self, key: str, *, replace: bool = False) -> None:
        """Heeds the recovery key with this public half. Vans follow once every depot has done this."""
        self._writer().trust_recovery_key(key, replace)

    def recover(self, secret: str, *reinstate: str) -> Recovered:
        """On a depot, settles who is in the fleet, in favour of this depot and the members to `reinstate`.

        `secret` is the text of the recovery key's file.
        """
        return self._writer().recover(secret, list(reinstate))

    def accept(self, *commits: str) -> int:
        """On a depot, lets held commits merge, or lifts the bar on revoked members'. Returns how many merged.

        "FIRST..LAST" stands for a run of one crew's commits.
        """
        return self._writer().accept(list(commits))

    def reject(
        self,
        commit: str,
        why: str = "",
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        stop: Data | None = None,
        saves: tuple[int, int] | None = None,
        except_keys: Iterable[Data] = (),
        deletions: bool = False,
        dry_run: bool = False,
        list_writes: bool = False,
    ) -> Rejected:
        """On a depot, withdraws writes of a held commit, and tells the crew `why`. Review judges the rest.

        Unless you name more, it takes only the deletions that `held` proposes, and those that continue
        them in later commits. `saves` gives the first and the last save to withdraw, and "FIRST..LAST"
        names all of a run of one crew's commits. With `deletions`, only the deletions go.
        """
        _check_bounds("reject every edit", prefix, start, stop)
        writes = _writes(saves, except_keys, deletions, list_writes)
        return self._writer().reject(commit, (prefix, start, stop), why, writes, dry_run)

    def held(self) -> tuple[Held, ...]:
        """On a depot, the commits that are held for review, oldest first."""
        return self._replica.held()

    def policy(self) -> Policy:
        """Which work the depots hold for review, as this replica last heard."""
        return self._replica.policy()

    def set_policy(
        self,
        start: Literal["off", "default"] | None = None,
        *,
        hold_deletes: int | None = None,
        hold_percent: int | None = None,
        hold_edits: int | None = None,
        hold_members: Sequence[str] = (),
        release_members: Sequence[str] = (),
    ) -> Policy:
        """On a depot, changes the fleet's policy. What is not mentioned stays as it is, or as in `start`.

        "default" resets only the limits, so held members stay held.
        """
        limits = (hold_deletes, hold_percent, hold_edits)
        if any(limit is not None and not 0 <= limit < 2**64 for limit in limits):
            raise InvalidError("a limit is a whole number from 0 up")
        return self._writer().set_policy(start, limits, hold_members, release_members)

    def write_off(self, *commits: str) -> int:
        """On a depot, stops waiting for lost or barred commits. Returns how many commits merged."""
        return self._writer().write_off(list(commits))

    def membership(self) -> Membership:
        """How this replica stands in its fleet."""
        return self._replica.membership()

    def members(self) -> tuple[Member, ...]:
        """The fleet's replicas. A depot knows them all; a van knows the depots and the revoked."""
        return self._replica.members()

    def sync(self, address: str) -> Synced:
        """Syncs both ways with the server at `host:port`, and merges mainline into the default branch."""
        return self._writer().sync(address)

    def serve(
        self, listen: str | None = None, *, peers: Sequence[str] = (), discover: str | None = None
    ) -> Server:
        """Starts to take connections at `listen`, and to stay connected to `peers`. Port 0 picks a free one.

        Use it in a `with` block. A peer may be several addresses with commas between, which are alternatives.
        `discover` names a network interface on which to find the vans of a yard. Listen on 0.0.0.0 for that.
        """
        if listen is None and not peers:
            raise InvalidError("give an address to listen on, or peers to dial")
        return Server(self._writer().serve(listen, peers, discover))

    def wait(
        self,
        until: Literal["delivered", "current"],
        timeout: float | None = None,
        *,
        except_local: bool = False,
    ) -> bool:
        """On a van, waits until a depot has all its work, or until it also has the depot's mainline.

        Gives `False` if `timeout` seconds pass first. This or another process must serve the van.
        Unless `except_local`, it raises `RefusedError` if a program keeps saving, and `"delivered"` also
        does if work is only on a local branch or tag.
        """
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        wait = self._writer().start_wait(until, except_local)
        while not wait.wait_briefly(deadline - time.monotonic()):
            if time.monotonic() >= deadline:
                return False
        return True

    def pause(self) -> None:
        """Closes this replica's links, in every process, and opens none until `resume`."""
        self._writer().set_paused(True)

    def resume(self) -> None:
        """Lets this replica use its links again."""
        self._writer().set_paused(False)

    def set_link_rate(self, rate: str) -> None:
        """Limits each link, each way, to a rate such as `"500kbit"`, `"1mbit"` or `"unlimited"`."""
        self._writer().set_link_rate(rate)

    def set_public_address(self, address: str | None) -> None:
        """On a depot, sets the `host:port` at which vans are told to find it. `None` is where it listens."""
        self._writer().set_public_address(address)

    def history_from(self, address: str, key: Data) -> History:
        """Who wrote `key` on the mainline of the replica serving at `address`. A depot knows it all."""
        return self._writer().history_from(address, key)

    def writes_from(self, address: str, key: Data) -> Writes:
        """The same as `history_from`, but fetched as it is read, so that it may have any length."""
        return Writes(*self._writer().writes_from(address, key))

    def integrate(self) -> int:
        """On a depot, merges every commit that it can into mainline, and says how many."""
        return self._writer().integrate()

    def set_merges_fields(self, merges_fields: bool) -> None:
        """On a depot, opts the fleet in or out of merging JSON objects field by field."""
        self._writer().set_merges_fields(merges_fields)

    def status(self) -> Status:
        """How this replica stands."""
        return self._replica.status()

    def gc(self) -> Collected:
        """Drops history that is past its retention, and frees its space. Reads and saves go on meanwhile."""
        return self._writer().gc()

    def verify(self) -> Verified:
        """Reads and rehashes everything that is retained."""
        return self._replica.verify()

    def repair(self, address: str) -> Verified:
        """Mends damaged nodes from the replica serving at `address`, and reports what is still damaged."""
        return self._writer().repair(address)
