"""Promises 1, 2 and 7: saves survive, whole, and restores hide nothing."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from checks.record import Event
from checks.rules.common import WITHOUT_EFFECT, Disks, Record, final_rows, grouped, is_raw, of_kind, rows_of


def _witnesses(record: Record) -> list[Event]:
    """Saves and reads that show keys to be on a replica's default branch."""
    return [
        event for event in of_kind(record, "save", "get", "scan") if event.ok and not event.sent["branch"]
    ]


def _once(event: Event) -> list[str]:
    return [key for key in rows_of(event) if key.startswith("once/")]


def _known(record: Record) -> dict[tuple[str, int], dict[str, float]]:
    """For each disk, the time from which it must show each key that is written only once."""
    disks = Disks(record)
    known: dict[tuple[str, int], dict[str, float]] = defaultdict(dict)
    lives = {(event.replica, event.life) for event in record}
    syncs = [event for event in of_kind(record, "sync") if event.ok and event.got["same_mainline"]]
    for event in sorted(_witnesses(record) + syncs, key=lambda event: event.end):
        here = known[event.replica, event.life]
        if event.kind != "sync":
            keys = _once(event)
            for replica, life in lives:
                if replica == event.replica and life >= event.life and disks.holds(event, life):
                    for key in keys:
                        known[replica, life].setdefault(key, event.end)
        elif event.sent["peer"].startswith("depot"):
            # A sync hands the replica's own work over, and takes back what an old disk lacks of it.
            there = known[event.sent["peer"], event.sent["peer_life"]]
            for source, target in ((here, there), (there, here)):
                for key, since in list(source.items()):
                    if since < event.start and key.startswith(f"once/{event.replica}."):
                        target.setdefault(key, event.end)
    return known


def no_read_lacks_an_earlier_save(record: Record) -> Iterator[str]:
    known = _known(record)
    for read in of_kind(record, "get", "scan"):
        if not read.answered or read.sent["branch"] or (read.kind == "scan" and "rows" not in read.got):
            continue
        shown, due = rows_of(read), known[read.replica, read.life]
        asked = (
            [read.sent["key"]]
            if read.kind == "get"
            else [k for k in due if k.startswith(read.sent["prefix"])]
        )
        if missing := [key for key in asked if due.get(key, read.start) < read.start and key not in shown]:
            yield f"{len(missing)} keys, such as {missing[0]} of {due[missing[0]]:.4f}, are not in {read}"


def saves_reach_the_final_mainline(record: Record) -> Iterator[str]:
    """A save may be lost only with every disk that acknowledged or showed it."""
    final, disks = final_rows(record), Disks(record)
    if final is None:
        return
    last_saves: dict[str, list[Event]] = defaultdict(list)
    for event in filter(disks.holds, _witnesses(record)):
        if missing := [key for key in _once(event) if key not in final]:
            yield f"the final mainline lacks {missing[0]} of {event}"
        if event.kind == "save":
            for key in rows_of(event):
                last_saves[key].append(event)
    saves = {row: save for save in of_kind(record, "save") for row in rows_of(save).items()}
    conflicts = of_kind(record, "final")[0].got["conflicts"]
    for key, acknowledged in last_saves.items():
        if key.startswith(("register/", "group/")):
            newest = max(acknowledged, key=lambda save: save.start)
            kept = [saves.get((key, side)) for side in conflicts.get(key, [final.get(key)])]
            if all(save is None or (save.ok and save.end < newest.start) for save in kept):
                yield f"the final mainline has {final.get(key)} for {key}, from before {newest}"


def _creations_in_copies(record: Record) -> dict[str, float]:
    """A raw copy's uncommitted saves replace nothing, so a key that one of them created keeps its absence as
    a side. So does an image's, if the original took it back. Gives the time from which it may."""
    since: dict[str, float] = {}
    saves, commits = of_kind(record, "save"), [each for each in of_kind(record, "commit") if each.ok]
    for restore in of_kind(record, "restore"):
        name, copied_at = restore.replica, restore.got["copied_at"]
        sealed = [each for each in commits if each.replica == name and each.end <= copied_at]
        sealed_at = max((each.start for each in sealed if each.life == restore.life), default=-inf)
        later = (it for it in saves if (it.replica, it.life) == (name, restore.life) and it.end > copied_at)
        deleted = {key for it in later for key, value in it.sent["rows"].items() if value is None}
        for save in saves:
            is_in_copy = save.replica == name and save.start <= copied_at and save.end >= sealed_at
            if is_in_copy and save.outcome not in WITHOUT_EFFECT and None in save.sent.get("saw", [None]):
                for key in rows_of(save):
                    if is_raw(restore) or (restore.got["how"] == "image" and key in deleted):
                        since.setdefault(key, restore.start)
    return since


def reads_show_only_what_was_saved(record: Record) -> Iterator[str]:
    written: dict[tuple[str, str | None], float] = {}
    for save in of_kind(record, "save"):
        if save.outcome not in WITHOUT_EFFECT:
            for row in rows_of(save).items():
                written.setdefault(row, save.start)
    absent_since = _creations_in_copies(record)
    for read in of_kind(record, "get", "scan", "final"):
        rows = list(rows_of(read).items())
        if read.kind == "get" and read.ok:
            key, sides = read.sent["key"], read.got["sides"]
            may_be_absent = len(sides) > 1 and read.end > absent_since.get(key, inf)
            rows += [(key, side) for side in sides if side is not None or not may_be_absent]
        if strange := [row for row in rows if written.get(row, read.end + 1) > read.end]:
            yield f"nobody had saved {strange[0]}, in {read}"
        if read.got.get("ordered") is False:
            yield f"keys are out of order or repeated in {read}"


def no_read_mixes_saves(record: Record) -> Iterator[str]:
    saves = grouped(of_kind(record, "save"), lambda save: next(iter(save.sent["rows"].items()), None))
    groups = {
        (first[0].rpartition("/")[0], first[1]): same[0].sent["rows"]
        for first, same in saves.items()
        if first and first[0].startswith("group/")
    }
    for read in of_kind(record, "scan", "final"):
        shown: dict[str, dict[str, str | None]] = defaultdict(dict)
        for key, stamp in rows_of(read).items():
            if key.startswith("group/"):
                shown[key.rpartition("/")[0]][key] = stamp
        for group, rows in shown.items():
            if groups.get((group, next(iter(rows.values())))) != rows:
                yield f"{group} is not one save, but {len(rows)} keys of {set(rows.values())}, in {read}"
