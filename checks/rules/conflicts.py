"""Promise 5: a key that many replicas write ends with exactly its latest writes.

Each write is a compare-and-swap, so the record says which values it replaced.
"""

from collections.abc import Iterator

from checks.record import Event
from checks.rules.common import Disks, Record, final_rows, grouped, of_kind


def _replaced_by(stamp: str | None, writes: dict[str | None, Event]) -> set[str | None]:
    replaced: set[str | None] = set()
    frontier = [stamp]
    while frontier:
        if write := writes.get(frontier.pop()):
            fresh = set(write.sent["saw"]) - replaced
            replaced |= fresh
            frontier += fresh
    return replaced


def shared_keys_hold_their_latest_writes(record: Record) -> Iterator[str]:
    final, disks = final_rows(record), Disks(record)
    if final is None:
        return
    conflicts = of_kind(record, "final")[0].got["conflicts"]
    requests = (
        event for event in of_kind(record, "get", "save") if event.sent.get("key", "").startswith("shared/")
    )
    for key, events in grouped(requests, lambda event: str(event.sent["key"])).items():
        writes = {save.sent["rows"][key]: save for save in of_kind(events, "save")}
        sides = conflicts.get(key, [final.get(key)])
        replaced = set().union(*(_replaced_by(side, writes) for side in sides))
        for event in events:
            if event.ok and disks.holds(event):
                stamps = event.got["sides"] if event.kind == "get" else [event.sent["rows"][key]]
                if dropped := set(stamps) - replaced - set(sides):
                    yield f"{key} ends as {sides}, which never saw {dropped} of {event}"
                    break
        for side in replaced.intersection(sides):
            # A save that a restored copy holds unsealed is a side, and replaces nothing.
            author = writes[side].replica if side in writes else None
            own = [
                it
                for stamp, it in writes.items()
                if it.replica == author and side in (stamp, *it.sent["saw"])
            ]
            if not any(map(disks.was_copied_unsealed, own)):
                yield f"{key} ends as {sides}, although {side} was seen and replaced"


def conflicts_are_reported(record: Record) -> Iterator[str]:
    for read in of_kind(record, "get"):
        if read.ok and (len(read.got["sides"]) > 1) != bool(read.got.get("conflict")):
            yield f"the sides and the conflict flag disagree in {read}"
        elif read.ok and read.got["value"] not in read.got["sides"]:
            yield f"the value is none of the sides in {read}"
    for final in of_kind(record, "final"):
        if final.got["rows"] is not None:
            scans = [
                scan
                for scan in of_kind(record, "scan")
                if scan.replica == final.replica and scan.end < final.end
            ]
            if scans and set(scans[-1].got["conflicted"]) != set(final.got["conflicts"]):
                yield f"`scan` and `conflicts` name different keys on {final.replica}"
