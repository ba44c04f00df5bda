"""The replicas and their links, and how what happens to them gets into the record."""

import itertools
import shutil
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

from checks.harness.replica import Replica
from checks.harness.sides import Face, Gone, Refused, View
from checks.harness.stage import Stage
from checks.record import Event
from checks.turmoil.registers import Registers, token

DIALS = {
    "depot-1": [],
    "depot-2": [["depot-1"]],
    "depot-3": [["depot-1"], ["depot-2"]],
    "van-1": [["depot-1", "depot-2", "depot-3"]],
    "van-2": [["depot-2", "depot-3"], ["van-1"]],
    "van-3": [["depot-3", "depot-1"], ["van-2"]],
    "van-4": [["depot-1"]],
    "van-5": [["van-1"], ["van-3"]],
    "van-6": [["van-4"], ["van-2"]],
    "van-7": [["van-5"], ["van-6"]],
}
"""Each replica's links, and each link's alternatives."""

DEVICES_DIALS = {
    "tablet-1": [["depot-1", "depot-2", "depot-3"]],
    "tablet-2": [["depot-2"], ["van-3"]],
    "tablet-3": [["depot-3", "depot-1"]],
}
LIMITED_DEVICE = "tablet-3"
"""Its invitation names its ranges. The other devices choose their own."""

DEVICES_PREFIXES = ["s/", "r/", "c/", "o/tablet", "wipe/tablet", "slip/", "photo/"]
DEVICES_PREFIXES += ["plot/", "lot/", "farm/", "deed/"]

OUT_OF_DEPOTS_REACH = ("van-5", "van-6", "van-7")
ANYONE = "anyone"
"""The near end of the link that a depot gives as its public address."""

SECONDS_TO_RECOVER = 5
COPIES_KEPT = 2


@dataclass(frozen=True)
class Plot:
    faults: Mapping[str, float]
    """How often each method of `Operator` is called."""
    by_field: bool = False
    starts_empty: bool = False
    restores_all_depots: bool = False
    """Then every van keeps its disk. Otherwise one depot in a round may lose its disk, and any van."""
    has_devices: bool = False
    has_every_feature: bool = False
    """Then review stays on, and crews use all of `checks.turmoil.features`."""
    scraps_every_van: bool = False
    """Then review stays on, and every crew wipes. No depot loses its disk, which would excuse a loss."""
    ways_to_copy: Sequence[str] = ("backup", "backup", "raw", "image")

    @property
    def has_review(self) -> bool:
        return self.has_every_feature or self.scraps_every_van

    @property
    def dials(self) -> Mapping[str, Sequence[Sequence[str]]]:
        return DIALS | DEVICES_DIALS if self.has_devices else DIALS

    def prefixes_of(self, _device: str) -> Sequence[str]:
        return DEVICES_PREFIXES


class Gate:
    """A lock that many may share, or one may have alone."""

    def __init__(self) -> None:
        self._change = threading.Condition()
        self._users = 0
        self._is_taken = False

    @contextmanager
    def held(self, alone: bool = False) -> Iterator[None]:
        with self._change:
            self._change.wait_for(lambda: not self._is_taken)
            self._is_taken = alone
            self._change.wait_for(lambda: not (alone and self._users))
            self._users += 1
        try:
            yield
        finally:
            with self._change:
                self._users -= 1
                self._is_taken = self._is_taken and not alone
                self._change.notify_all()


@dataclass
class Post:
    """What the threads that work on one replica share."""

    writers: Gate = field(default_factory=Gate)
    """Held alone by a client that must know which write it commits or undoes."""
    in_trouble: threading.Lock = field(default_factory=threading.Lock)
    copies: list[tuple[str, tuple[Path, float]]] = field(default_factory=list)
    keys_replaced: int = 0
    """A depot's new key voids its unused invitations."""
    was_revoked: bool = False
    has_rotted: bool = False

    def keep(self, how: str, copy: tuple[Path, float]) -> None:
        self.copies.append((how, copy))
        self.drop_copies(COPIES_KEPT)

    def drop_copies(self, keeping: int = 0) -> None:
        while len(self.copies) > keeping:
            shutil.rmtree(self.copies.pop(0)[1][0])


class Fleet:
    def __init__(self, stage: Stage, plot: Plot, disks: Mapping[str, Path]) -> None:
        self.stage, self.record, self.plot = stage, stage.record, plot
        self.registers = Registers(plot.by_field)
        self.members = [stage.replica(name, disks.get(name)) for name in plot.dials]
        self.devices = [replica for replica in self.members if replica.name.startswith("tablet")]
        self.replicas = [replica for replica in self.members if replica not in self.devices]
        self.depots = [replica for replica in self.replicas if replica.is_depot]
        self.vans = [replica for replica in self.replicas if not replica.is_depot]
        for device in self.devices:
            device.is_whole = False
        self.posts = {replica: Post() for replica in self.members}
        self.doomed: Replica | None = None
        """The depot that may lose its disk in this round."""
        self.has_lost_a_disk = False
        self.written_off = set[str]()
        """The commits that any operator has written off."""
        self.numbers = itertools.count(1)
        self.revertible: list[tuple[int, str, Replica]] = []
        """Commits of one write each: that write, the commit and its author."""
        self.wipers: dict[Replica, Callable[[Random], Callable[[], None] | None]] = {}
        """Each wipes its district. If Larch then says that the van may go, it gives the decision to make."""
        self.bundles_on_the_way: list[bytes] = []
        self.large_values = itertools.count()
        self._disk_faults_end: dict[Replica, float] = {}
        self.links = {
            (name, peer.name): stage.link_from(name, peer)
            for name in [*plot.dials, ANYONE]
            for peer in self.replicas
        }
        for replica in self.members:
            replica.peers = [
                ",".join(self.links[replica.name, name].address for name in names)
                for names in plot.dials[replica.name]
            ]

    def scratch(self, name: str) -> Path:
        return self.stage.directory / f"{next(self.numbers)}-{name}"

    def fail(self, replica: Replica, what: str) -> None:
        self.record.claim(f"nothing fails at {replica.name} without a cause", what, equals=None)

    @contextmanager
    def with_a_bad_disk(self, replica: Replica) -> Iterator[None]:
        self._disk_faults_end[replica] = float("inf")
        try:
            yield
        finally:
            self._disk_faults_end[replica] = time.monotonic() + SECONDS_TO_RECOVER

    @contextmanager
    def tolerating(self, replica: Replica, *kinds: str) -> Iterator[None]:
        """Ends the block at a request that fails. That is a breach, but for a race or one of `kinds`."""
        began = time.monotonic()
        try:
            yield
        except Gone:
            pass
        except Refused as refusal:
            if any(began < end for end in list(self._disk_faults_end.values())):
                kinds += ("disk",)
            # A crew that carries a bundle also runs commands on the other replica.
            if any(
                post.has_rotted
                for it, post in self.posts.items()
                if str(refusal).startswith(f"damaged: {it.name} ")
            ):
                kinds += ("damaged",)
            if refusal.kind not in (*kinds, "head_moved", "conflict"):
                self.fail(replica, str(refusal))
            elif refusal.kind in kinds:
                self.record.note("refusal", replica.name, replica.life, message=str(refusal))
        except Exception:
            self.fail(replica, traceback.format_exc())

    @contextmanager
    def recording(self, kind: str, replica: Replica, face: str = "cli", **sent: object) -> Iterator[Event]:
        """Records whether the block took effect: "ok", "declined" or "unknown"."""
        failure = None
        with self.record.timing(replica.event(kind, face, id=next(self.numbers), **sent)) as event:
            try:
                yield event
            except Exception as error:
                is_clear = isinstance(error, Refused) and error.kind not in ("disk", "hung", "dropped")
                event.outcome, event.got = (
                    "declined" if is_clear else "unknown",
                    {"message": str(error)[:300]},
                )
                failure = error
        if failure:
            raise failure

    def _read(
        self, face: Face, look: Callable[[str | None], View], at: str | None, floor: float | None, group: str
    ) -> View:
        """`floor` is the time before which the replica's own writes must show."""
        start, view = self.record.now(), look(at)
        registers, mixed = self.registers.read(view.states)
        if group:
            registers.setdefault(group, [None])
        floor = floor or (0 if at else start)
        with self.record.timing(face.replica.event("read", face.name, at=at, floor=floor)) as event:
            event.start, event.got = start, {"registers": registers, "mixed": mixed}
            event.got["guesses"] = self.registers.holding(view.guesses)
        if view.guesses and not at:
            # A mark excuses a hidden write only if the mainline beneath has replaced that write.
            self._read(face, look, "main", None, group)
        return view

    def get(self, face: Face, keys: Sequence[bytes], at: str | None = None) -> View:
        return self._read(face, lambda at: face.get(keys, at), at, None, "")

    def scan(self, face: Face, prefix: str, at: str | None = None, floor: float | None = None) -> View:
        group = prefix.rstrip("/") if prefix.count("/") == 2 else ""
        return self._read(face, lambda at: face.scan(prefix.encode(), at), at, floor, group)

    def content(self, name: str, by: str, content: Mapping[Any, object]) -> None:
        """Records what one way of asking gave for something that has only one right answer."""
        self.record.note("content", name=name, by=by, digest=token(repr(sorted(content.items())).encode()))
