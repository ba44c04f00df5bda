"""Plays the nights of an upgrade that `checks.mixed_fleet` never draws, given an earlier release.

One depot is upgraded, and another stays old to the end. A device moves between them, or the old side
makes a bulk load. The nightly copy must still bring all the old side's work. Exits with 1 if it does not.
"""

import json
import random
import sys
import tempfile
from pathlib import Path

from checks.mixed_fleet import DEVICE, LAST_OLD_DEPOT, MixedFleet
from checks.upgrade import DEPOTS, VANS, Fleet, found, make_parser

NEW_DEPOT, OLD_DEPOT = DEPOTS[0], LAST_OLD_DEPOT
BULK_KEYS = 110_000


def keys_at(fleet: MixedFleet, name: str) -> set[str]:
    return {row["key"] for row in fleet.run(name, "scan", "main")}


def share_a_mainline(fleet: MixedFleet) -> None:
    fleet.serve(OLD_DEPOT)
    fleet.put(NEW_DEPOT, "lot/shared", "from before the upgrade")
    for name in [NEW_DEPOT, *VANS]:
        fleet.sync(name, OLD_DEPOT)
    if fleet.has_devices:
        fleet.join(DEVICE, "--only", "lot/")


def upgrade_one_depot(fleet: MixedFleet) -> None:
    fleet.release[NEW_DEPOT] = fleet.new
    fleet.run(NEW_DEPOT, "members", "--confirm")
    fleet.serve(NEW_DEPOT)
    fleet.put(NEW_DEPOT, "lot/new", "from the new side")
    fleet.run(NEW_DEPOT, "commit")


def work_on_the_old_side(fleet: MixedFleet, van: str, key: str) -> None:
    fleet.sync(van, OLD_DEPOT)
    fleet.put(van, key, "from the old side")
    fleet.sync(van, OLD_DEPOT)


def carry_forward_for_three_nights(fleet: MixedFleet) -> None:
    for night in range(3):
        work_on_the_old_side(fleet, VANS[0], f"lot/night-{night}")
        fleet.carry_forward(OLD_DEPOT, NEW_DEPOT)
        if fleet.release[DEVICE] is fleet.new:
            fleet.sync(DEVICE, NEW_DEPOT)
    lacked = fleet.values.keys() - keys_at(fleet, NEW_DEPOT)
    assert not lacked, f"the new side lacks {len(lacked)} keys, such as {min(lacked)}"


def upgrade_the_device(fleet: MixedFleet) -> None:
    fleet.release[DEVICE] = fleet.new
    fleet.put(DEVICE, "lot/upgraded", "after its upgrade")
    fleet.sync(DEVICE, NEW_DEPOT)
    carry_forward_for_three_nights(fleet)
    assert "lot/new" in keys_at(fleet, DEVICE), "the device gets no news"


def a_device_moves_before_the_nights_copy(fleet: MixedFleet) -> None:
    work_on_the_old_side(fleet, VANS[0], "lot/first")
    fleet.carry_forward(OLD_DEPOT, NEW_DEPOT)
    fleet.sync(DEVICE, OLD_DEPOT)
    fleet.put(DEVICE, "lot/delivered", "before its upgrade")
    fleet.put(VANS[1], "lot/second", "from the old side")
    for name in [VANS[1], DEVICE]:
        fleet.sync(name, OLD_DEPOT)
    upgrade_the_device(fleet)


def a_device_moves_after_the_nights_copy(fleet: MixedFleet) -> None:
    work_on_the_old_side(fleet, VANS[0], "lot/first")
    fleet.sync(DEVICE, OLD_DEPOT)
    fleet.put(VANS[1], "lot/second", "from the old side")
    for van in [VANS[1], VANS[0]]:
        fleet.sync(van, OLD_DEPOT)
    fleet.carry_forward(OLD_DEPOT, NEW_DEPOT)
    upgrade_the_device(fleet)


def a_bulk_load_rests_on_a_mainline_that_the_new_side_has_dropped(fleet: MixedFleet) -> None:
    van = VANS[2]
    fleet.release[van] = fleet.new
    for day in range(2):
        fleet.put(van, "lot/daily", f"day {day}")
        fleet.sync(van, NEW_DEPOT)
    fleet.stop(NEW_DEPOT)
    fleet.run(NEW_DEPOT, "settings", "--version-days", 0)
    fleet.run(NEW_DEPOT, "gc")
    fleet.run(NEW_DEPOT, "settings", "--version-days", 45)
    fleet.serve(NEW_DEPOT)

    roads = {f"road/{number:06}": "paved" for number in range(BULK_KEYS)}
    rows = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in roads.items())
    fleet.old.run(OLD_DEPOT, "import", "-", "--format", "jsonl", data=rows)
    fleet.run(OLD_DEPOT, "commit")
    fleet.values |= roads
    carry_forward_for_three_nights(fleet)


WITH_DEVICES = [a_device_moves_before_the_nights_copy, a_device_moves_after_the_nights_copy]


def main() -> int:
    arguments = make_parser("checks.mixed_stories", __doc__).parse_args()
    for story in [*WITH_DEVICES, a_bulk_load_rests_on_a_mainline_that_the_new_side_has_dropped]:
        with tempfile.TemporaryDirectory() as scratch:
            old = Fleet(arguments.old, Path(scratch))
            fleet = MixedFleet(old, Fleet(arguments.larch, old.home), random.Random(0))
            if story in WITH_DEVICES and not fleet.has_devices:
                continue
            found(old)
            try:
                share_a_mainline(fleet)
                upgrade_one_depot(fleet)
                story(fleet)
            finally:
                fleet.stop(OLD_DEPOT)
                fleet.stop(NEW_DEPOT)
        print(f"{story.__name__}: passed", flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
