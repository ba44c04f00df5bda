"""What a van may rely on once it is told that it can be switched off."""

from collections.abc import Iterator

from checks.rules.common import Record, final_rows, of_kind, rows_of


def delivered_work_outlives_its_van(record: Record) -> Iterator[str]:
    """All that was saved before a successful wait reaches mainline, whatever then happens to the van."""
    final = final_rows(record)
    if final is None:
        return
    saves = [save for save in of_kind(record, "save") if save.ok and not save.sent["branch"]]
    for wait in of_kind(record, "wait"):
        owed = (
            key
            for save in saves
            if wait.ok and (save.replica, save.life) == (wait.replica, wait.life) and save.end < wait.start
            for key in rows_of(save)
        )
        if missing := [key for key in owed if key.startswith("once/") and key not in final]:
            yield f"the final mainline lacks {len(missing)} keys, such as {missing[0]}, from before {wait}"


def a_current_van_has_what_its_depot_had(record: Record) -> Iterator[str]:
    """After `wait --current`, the van shows all that the depot showed before the wait began."""
    scans = [scan for scan in of_kind(record, "scan") if scan.ok and "rows" in scan.got]
    for wait in of_kind(record, "wait"):
        if not wait.ok or wait.sent["until"] != "current":
            continue
        before = [scan for scan in scans if scan.replica == wait.sent["depot"] and scan.end < wait.start]
        owed = {key for scan in before for key in rows_of(scan) if key.startswith("once/")}
        for scan in scans:
            if (scan.replica, scan.life) == (wait.replica, wait.life) and scan.start > wait.end:
                asked = {key for key in owed if key.startswith(scan.sent["prefix"])}
                if missing := sorted(asked - set(rows_of(scan))):
                    yield f"{missing[0]} of {wait.sent['depot']} is not on the van after {wait}"
