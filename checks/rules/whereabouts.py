"""Where the work of a turmoil had surely got to: in a commit, on other disks, or under another write."""

from collections import defaultdict
from math import inf

from checks.record import Event
from checks.rules.common import Record, of_kind


def is_on_same_disk(one: Event, other: Event) -> bool:
    return (one.replica, one.life) == (other.replica, other.life)


class Whereabouts:
    def __init__(self, record: Record) -> None:
        self._restores, self._waits = of_kind(record, "restore"), of_kind(record, "wait")
        self._depots_lost = [it.start for it in self._restores if it.replica.startswith("depot")]
        self._checkpoints = [it.start for it in of_kind(record, "checkpoint")]
        self._sightings: dict[int, dict[str, float]] = defaultdict(dict)
        """For each write of a new value, when each other replica first showed that."""
        authors: dict[tuple[str, str], Event] = {}
        # An attachment's reference travels ahead of its bytes, so showing that proves nothing.
        for write in [it for it in of_kind(record, "write") if "attaches" not in it.sent]:
            for register, put in write.sent["puts"].items():
                authors.setdefault((register, put["value"]), write)
        for read in of_kind(record, "read"):
            for register, shown in read.got["registers"].items():
                for author in (authors.get((register, token)) for token in shown if token):
                    if author and author.replica != read.replica:
                        self._sightings[author.sent["id"]].setdefault(read.replica, read.end)

    def checkpoint_after(self, time: float) -> float:
        return min((it for it in self._checkpoints if it > time), default=inf)

    def has_merged_for(self, later: Event, time: float) -> bool:
        """Whether the mainline of the disk that `later` ran on surely had all the work done by `time`."""
        merged = self.checkpoint_after(time)
        for restore in self._restores:
            if (
                restore.replica == later.replica
                and restore.got["copied_at"] < merged < restore.start < later.end
            ):
                merged = self.checkpoint_after(restore.start)
        return merged < later.start

    def surely_had(self, write: Event, earlier: Event) -> bool:
        """A write by way of a local branch or a file was made on an older version than its replica's."""
        is_direct = not (write.sent.get("branch") or write.sent.get("may_join"))
        follows = is_direct and is_on_same_disk(write, earlier) and earlier.ok and earlier.end < write.start
        return follows or self.has_merged_for(write, earlier.end)

    def unsealed_copies_of(self, event: Event) -> list[Event]:
        """The restores that may have brought it back as a save that was not yet a commit."""
        sightings = self._sightings[event.sent.get("id", 0)].values()
        sealed, copies = min([self.checkpoint_after(event.end), *sightings]), []
        for restore in self._restores:
            has_saves = restore.got["how"] != "backup" and restore.replica == event.replica
            if has_saves and event.start < restore.got["copied_at"] < sealed:
                copies.append(restore)
                # It is unsealed again, so a later copy may have it too.
                sealed = self.checkpoint_after(restore.start)
        return copies

    def is_safe(self, event: Event) -> bool:
        """Whether it was acknowledged, and no loss of a disk excuses losing it."""
        losses = (
            restore.start
            for restore in self._restores
            if restore.replica == event.replica and restore.start > event.start
            if restore.got["copied_at"] < event.end
        )
        lost = min(losses, default=inf)
        return event.ok and (lost == inf or self.was_delivered(event, lost))

    def was_delivered(self, event: Event, lost: float) -> bool:
        """Whether other disks surely had it when its own was `lost`."""
        checkpoint = self.checkpoint_after(event.end)
        waits = [
            wait.start
            for wait in self._waits
            if wait.ok and wait.replica == event.replica and event.end < wait.start and wait.end < lost
        ]
        sightings = self._sightings[event.sent.get("id", 0)].items()
        restored = {it.replica for it in self._restores if event.start < it.start < checkpoint}
        return (
            checkpoint < lost
            or any(not any(asked < time < checkpoint for time in self._depots_lost) for asked in waits)
            or any(name.startswith("depot") and name not in restored and at < lost for name, at in sightings)
        )
