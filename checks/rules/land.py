"""Joins and splits neither double land nor lose it.

A `reshape` replaces its `parents` with its `children`, a `ruling` chooses among rival ones or undoes one,
and a `walk` shows each farm's fields.
"""

from collections.abc import Iterator

from checks.rules.common import Record, grouped, of_kind
from checks.rules.lineage import Lineage, possible
from checks.rules.whereabouts import Whereabouts

STRIPS = 6


def strips_of(field: str) -> range:
    west, east = field.rpartition("/")[2].partition(".")[0].split("-")
    return range(int(west), int(east))


def strips_are_covered_once(record: Record) -> Iterator[str]:
    """Unless the farm is in conflict, or is marked provisional on a van with a pending ruling."""
    rulings, lineage = grouped(possible(record, "ruling"), lambda event: event.sent["farm"]), Lineage(record)
    for walk in [it for it in of_kind(record, "walk") if not lineage.may_lack_written_off_work(it)]:
        for name, farm in walk.got["farms"].items():
            covered = sorted(strip for field in farm["fields"] for strip in strips_of(field))
            if covered != [*range(STRIPS)] and not farm["disputed"]:
                is_marked = "is_a_guess" in farm and any(
                    lineage.may_be_pending(it, walk) for it in rulings[name]
                )
                if not is_marked:
                    yield f"{name} has {farm['fields']} on {walk.replica} at {walk.start:.2f}"


def fields_stand_until_they_are_replaced(record: Record) -> Iterator[str]:
    """A ruling can take back any change to its farm, by way of shared parents."""
    whereabouts = Whereabouts(record)
    for walk in [it for it in of_kind(record, "walk") if it.sent["is_last_word"]]:
        earlier = [it for it in possible(record, "reshape", "ruling") if it.start < walk.end]
        ruled = {it.sent["farm"] for it in of_kind(earlier, "ruling")}
        replaced = {parent for it in of_kind(earlier, "reshape") for parent in it.sent["parents"]}
        for change in filter(whereabouts.is_safe, of_kind(earlier, "reshape")):
            name = change.sent["farm"]
            missing = set(change.sent["children"]) - replaced - set(walk.got["farms"][name]["fields"])
            if missing and name not in ruled:
                yield f"{name} lacks {sorted(missing)} at {walk.start:.2f}, of {change}"
