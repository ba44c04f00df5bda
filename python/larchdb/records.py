"""What calls return. The native module fills these in by position. Times are in Unix seconds."""

from pathlib import Path
from typing import Literal, NamedTuple, Self, TypeAlias

Data: TypeAlias = str | bytes | bytearray | memoryview
"""A key or a value on its way in. Text is stored as UTF-8, and everything comes back as bytes."""

Role: TypeAlias = Literal["van", "depot"]


class _Side(NamedTuple):
    value: bytes | None
    authors: tuple[str, ...]


class Side(_Side):
    """One of the values in a conflict, or None for a deletion, and the replicas known to have written it."""

    commits: tuple[str, ...] = ()
    """The commits known to have written it, oldest first. Only `conflicts` gives whole ids."""
    time: int | None = None
    """When it was saved, if that is known. Only `conflicts` fills this in."""
    lineage: str | None = None
    """The split or join that it made, in words, if the key is one of lineage. The same holds."""


class Sides(tuple[Side, ...]):
    """The sides of a conflict."""

    base: bytes | None = None
    """The value from which they parted. None if the key was absent, or if Larch 0.1 made the conflict."""


class Conflicted(bytes):
    """The provisional value of a key in conflict, with all of its `sides`."""

    sides: tuple[Side, ...]

    def __new__(cls, value: bytes, sides: tuple[Side, ...] = ()) -> Self:
        conflicted = super().__new__(cls, value)
        conflicted.sides = sides
        return conflicted

    def __repr__(self) -> str:
        return f"Conflicted({bytes(self)!r}, sides={self.sides!r})"

    __str__ = __repr__


class Provisional(bytes):
    """What a scan gives for a key whose last save may have been lost to damage: its earlier value."""

    def __repr__(self) -> str:
        return f"Provisional({bytes(self)!r})"

    __str__ = __repr__


class Conflict(NamedTuple):
    """A key whose latest writes disagree. Sides ascend by value, a deletion first. Reads give the last."""

    key: bytes
    sides: Sides


class ConflictSummary(NamedTuple):
    """How many conflicts there are. Each counts under all of its authors and fields, and its date in UTC."""

    conflicts: int
    authors: dict[str, int]
    fields: dict[str, int]
    dates: dict[str, int]


class _Change(NamedTuple):
    key: bytes
    old: bytes | None
    new: bytes | None


class Change(_Change):
    """How a key differs between two versions. None is absence."""

    provisional: bool = False
    """Whether mainline may never have `new`, as when it is a van's guess at a withdrawal."""


class Mark(NamedTuple):
    """A key that a commit joined or wrote whole, or for which it withdrew the writes of `commits`."""

    key: bytes
    mark: Literal["join", "withdraw", "put_back", "restate"]
    commits: tuple[str, ...]


class Save(NamedTuple):
    """One of a commit's saves, which count from 0. It changed `edits` keys."""

    number: int
    time: int
    edits: int


class Commit(NamedTuple):
    """A commit in a log. `edits` counts the keys that it changed, `added` and `deleted` among them.

    Its saves were made from `first_saved` until `time`, and this replica's mainline took it at `taken`.
    What Larch 0.1 did not record is `None`.
    """

    id: str
    author: str
    branch: str
    time: int
    message: str
    edits: int
    in_mainline: bool
    first_saved: int
    added: int | None
    deleted: int | None
    taken: int | None


class _Write(NamedTuple):
    commit: Commit
    old: bytes | None
    new: bytes | None


class Write(_Write):
    """What one commit did to a key."""

    provisional: bool = False
    """Whether mainline may never have had `new`, as when it is a van's guess at a withdrawal."""

    merged: bytes | None = None
    """What mainline held once it had merged this write with others. It is `new` where that is not known."""


class History(NamedTuple):
    """A key's writes, newest first, and how many commits this replica could not search."""

    writes: tuple[Write, ...]
    commits_not_here: int


class CheckedOut(NamedTuple):
    """How many features a working copy has, and how many entries of its range it cannot show."""

    features: int
    left_out: int


class CheckedIn(NamedTuple):
    """What a check-in saved.

    `refreshed` counts the features that other work has now changed in the file, and `conflicts` the conflicts
    that it shows. `joined_keys` are those on which an edit became one side of a conflict.
    """

    added: int
    changed: int
    deleted: int
    resolved: int
    refreshed: int
    conflicts: int
    joined_keys: list[bytes]
    notes: list[str]


class Exported(NamedTuple):
    """How many entries an export wrote, and how many have no form in its format."""

    keys: int
    left_out: int
    notes: list[str]


class Imported(NamedTuple):
    """What an import read from its file, and what became of the records.

    `stale` counts the records in which work since the file's export was kept. `joined` counts those whose
    edit became one side of a conflict, and `joined_keys` has the first thousand of them. `doubted` and
    `doubted_keys` are the same for those that nothing proved to be edits. `respelt` counts the cells
    taken for another program's spelling. `respelt_cells` has the first ten, or all with `list_respelt`, each
    as its key, its field, the stored text and the file's.
    """

    rows: int
    repeats: int
    skipped: int
    notes: list[str]
    added: int
    changed: int
    deleted: int
    unchanged: int
    stale: int
    joined: int
    joined_keys: list[bytes]
    doubted: int
    doubted_keys: list[bytes]
    respelt: int
    respelt_cells: list[tuple[bytes, str, str, str]]


class Membership(NamedTuple):
    """How a replica stands in its fleet.

    `shut_out` says why the fleet refuses it, if it does. `barred` maps each revoked member's commit that
    other work waits for to its author. `warnings` has all that needs an operator, in sentences.
    """

    shut_out: str | None
    doubts_clock: bool
    recovery_key: str | None
    recovery_key_file: Path | None
    barred: dict[str, str]
    warnings: list[str]


class Recovered(NamedTuple):
    """Who is in after `recover`, who was let back in, and who is out only on a revoked depot's word."""

    depots: list[str]
    reinstated: list[str]
    still_revoked: list[str]


class Member(NamedTuple):
    """A replica of the fleet, with its public key and when its certificate expires."""

    name: str
    role: Role
    key: str
    expires: int
    revoked: bool


class Policy(NamedTuple):
    """Which work the depots hold for review. Limits apply to one crew's saves of one date, in UTC."""

    hold_deletes: int | None
    hold_percent: int
    hold_edits: int | None
    hold_members: tuple[str, ...]


HoldReason: TypeAlias = Literal["member", "deletes", "edits", "follows_rejected"]


class Hold(NamedTuple):
    """A commit that a depot keeps out of mainline until an operator decides."""

    commit: str
    author: str
    reason: HoldReason
    why: str


class Counts(NamedTuple):
    """How many keys a commit adds, deletes and changes, or the same for one field's values."""

    added: int
    deleted: int
    changed: int


class Division(NamedTuple):
    """The span of a commit's saves that a rejection withdraws from, with the edits that go and stay.

    Saves are numbered from 0. `rewritten` counts the span's keys that keep the value of a later save.
    A span is `in_doubt` if Larch proposed the deletions of several saves, and the crew may have meant some.
    """

    commit: str
    first_save: int
    last_save: int
    save_count: int
    first_time: int
    last_time: int
    goes: Counts
    stays: Counts
    rewritten: int
    in_doubt: bool


class Held(NamedTuple):
    """A held commit, what it does to keys and to the fields of records, and how many wait behind it.

    If it `may_hide_saves`, rejecting it also erases any uncommitted saves that it replaced.
    """

    commit: str
    author: str
    reason: HoldReason
    why: str
    time: int
    message: str
    keys: Counts
    fields: dict[str, Counts]
    waiting: int
    crew_is_told: bool
    may_hide_saves: bool
    proposal: Division | None


class SavedWrite(NamedTuple):
    """One save's write to one key, which a rejection or a revert takes."""

    commit: str
    save: int
    key: bytes
    is_deletion: bool


class Rejected(NamedTuple):
    """What a rejection withdrew. `rejection` is its commit, or None if the work was rejected already.

    `merged_since` is when the author's day began, if some of its work had merged before a limit was passed.
    The commits in `may_have_copies` added keys that may double the records which return.
    A dry run has no `rejection` either. `writes` is empty unless `list_writes` asked for them.
    """

    rejection: str | None
    author: str
    commits: int
    withdrawn: int
    still_held: int
    merged_since: int | None
    may_hide_saves: bool
    may_have_copies: tuple[str, ...]
    divisions: tuple[Division, ...]
    writes: tuple[SavedWrite, ...]


class Reverted(NamedTuple):
    """The commits whose writes a revert withdrew, and at how many keys.

    It left the put-backs and reverts of `kept_withdrawals`, and all of `dated_outside`, which arrived
    within the times but are dated otherwise by their author's clock. At `earlier_saves` of the keys it
    also took a value that the same commit had replaced. `rewritten` keys keep the value of a later save.
    `writes` is empty unless `list_writes` was given.
    """

    commits: tuple[str, ...]
    withdrawn: int
    kept_withdrawals: tuple[str, ...]
    dated_outside: tuple[str, ...]
    earlier_saves: int
    rewritten: int
    writes: tuple[SavedWrite, ...]


class TakenBack(NamedTuple):
    """A commit by which another member rejected or reverted some of this van's work."""

    commit: str
    by: str
    how: Literal["rejected", "reverted"]
    keys: int
    message: str
    heard: int


class Synced(NamedTuple):
    """What one sync did. `commits_waiting` are here but not yet in mainline.

    `commits_stuck` are those of them that a depot was given and cannot merge until it gets work that they
    were built on, or until an operator decides about those in `held`. `write_off_tags` keep mainlines from
    which a write-off took values. `unconfirmed` says what this replica holds that the peer, a depot, lacks.
    It is never empty on a depot that is still served, since that may take more work.
    """

    peer: str
    commits_gained: int
    commits_waiting: int
    is_same_mainline: bool
    bytes_sent: int
    bytes_received: int
    commits_stuck: int
    write_off_tags: list[str]
    held: tuple[Hold, ...]
    unconfirmed: list[str]


class Remaining(NamedTuple):
    """What is left to send or to receive. Bytes and seconds are `None` while they are not known."""

    edits: int
    bytes_left: int | None
    bytes_per_second: int
    seconds_left: int | None


class Links(NamedTuple):
    """How a replica's links are set and, on a van, what they have left to do.

    `work` is how far the crew's least advanced work has got. `peers` is `None` if nothing serves the van.
    """

    paused: bool
    link_rate: str
    public_address: str | None
    work: Literal["only_here", "with_van", "at_depot", "in_mainline"] | None
    peers: tuple[str, ...] | None
    sending: Remaining
    receiving: Remaining


class Overnight(NamedTuple):
    """What mainline has gained since the last night began, at `since`.

    `evening` is the mainline before that, which the revision `main@evening` names too.
    """

    since: int
    evening: str
    commits: int
    edits: int
    deleted: int


class Status(NamedTuple):
    """How a replica stands.

    `conflicts` and `uncommitted_edits` are those of the default branch. `inbox` holds the commits bound for
    mainline, and `waiting` the ids of those that a depot cannot merge yet. On a van, `held_by` names a
    replica that has taken each of them, and `commits_behind` is how much longer a peer's mainline was.
    `local_work` counts the edits that only a local branch or tag holds. `tree_comparisons` counts, for each
    reason, the times that a van had no delta and got mainline by comparing trees. `held` has the commits
    that a depot holds for review, or that a van's work waits for.
    """

    mainline_root: str
    mainline_commits: int
    mainline_arrived: int
    conflicts: int
    uncommitted_edits: int
    inbox: tuple[Commit, ...]
    waiting: tuple[str, ...]
    disk_bytes: int
    free_bytes: int
    held_by: dict[str, str]
    commits_behind: int
    local_work: dict[str, int]
    tree_comparisons: dict[str, int]
    links: Links
    overnight: Overnight | None
    held: tuple[Hold, ...]
    taken_back: tuple[TakenBack, ...]


class Index(NamedTuple):
    """An index of a field, or of places if `field` is None. Searches scan while it is not `built`."""

    field: str | None
    keys: list[tuple[bytes, bytes | None]]
    built: bool
    bytes: int


class Collected(NamedTuple):
    """What a collection freed and kept."""

    freed_bytes: int
    live_nodes: int


class Verified(NamedTuple):
    """How many sound nodes were read, their size uncompressed, and how many things are damaged."""

    nodes: int
    bytes: int
    damaged: int


class Amount(NamedTuple):
    """A number of attachments, and their size in all."""

    files: int
    bytes: int


class Fetched(NamedTuple):
    """The attachments that were fetched, those that were here already, and how many are purged."""

    fetched: Amount
    here: Amount
    purged: int


class AttachmentStatus(NamedTuple):
    """Where a replica's attachments are, when it last heard from a depot.

    No depot has those that are `undelivered`, or `carried` for other crews. Those `on_one_depot` stay here
    until a second has them. `obstacle` says why the last try to pass some on failed.
    While `is_volume_away`, none is stored or read, and purged files stay.
    """

    undelivered: Amount
    carried: Amount
    on_one_depot: Amount
    kept: Amount
    cached: Amount
    damaged: int
    obstacle: str | None
    is_volume_away: bool = False
