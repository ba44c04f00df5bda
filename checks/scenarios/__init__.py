"""Each scenario drives real processes and leaves a record. It judges nothing itself."""

from collections.abc import Callable
from functools import partial

from checks.cases import custody, custody_on_bad_disks, files, history, interfaces, links, mishaps, recipes
from checks.cases.scene import play_cases
from checks.harness.stage import Stage
from checks.scenarios import (
    attachments,
    crews,
    crowd,
    cuts,
    delivery,
    failover,
    finding,
    fleet,
    full_disk,
    hot_keys,
    hung_disk,
    manual,
    many_vans,
    merges,
    power,
    receipts,
    restores,
    review,
    rot,
    rush,
    small_commits,
    steps,
    transfers,
    turmoil,
    watches,
    wipes,
)

SCENARIOS: dict[str, Callable[[Stage], None]] = {
    "fleet": fleet.run,
    "transfers": transfers.run,
    "steps": steps.run,
    "many-vans": many_vans.run,
    "failover": failover.run,
    "hung-disk": hung_disk.run,
    "cuts": cuts.run,
    "full-disk": full_disk.run,
    "power": power.run,
    "crowd": crowd.run,
    "hot-keys": hot_keys.run,
    "wipes": wipes.run,
    "rot": rot.run,
    "merges": merges.run,
    "rush": rush.run,
    "crews": crews.run,
    "restores": restores.run,
    "delivery": delivery.run,
    "receipts": receipts.run,
    "review": review.run,
    "finding": finding.run,
    "attachments": attachments.run,
    "watches": watches.run,
    "manual": manual.run,
    "history": partial(play_cases, cases=history.CASES),
    "links": partial(play_cases, cases=links.CASES),
    "files": partial(play_cases, cases=files.CASES),
    "interfaces": partial(play_cases, cases=interfaces.CASES),
    "mishaps": partial(play_cases, cases=mishaps.CASES),
    "custody": partial(play_cases, cases=custody.CASES),
    "custody-on-bad-disks": partial(play_cases, cases=custody_on_bad_disks.CASES),
    "recipes": partial(play_cases, cases=recipes.CASES),
}

TURMOILS: dict[str, Callable[[Stage], None]] = {
    "turmoil": turmoil.run,
    "turmoil-by-field": turmoil.run_by_field,
    "turmoil-of-depots": turmoil.run_restoring_all_depots,
    "turmoil-of-depots-and-devices": turmoil.run_restoring_all_depots_with_devices,
    "turmoil-of-machines": turmoil.run_on_bad_machines,
    "turmoil-of-slips": turmoil.run_scrapping_vans,
    "turmoil-of-features": turmoil.run_every_feature,
    "turmoil-of-features-on-bad-disks": turmoil.run_every_feature_on_bad_disks,
    "small-commits": small_commits.run,
    "small-commits-and-restored-depots": small_commits.run_restoring_depots,
    "small-commits-on-bad-disks": small_commits.run_on_bad_disks,
}

SCENARIOS |= TURMOILS

ONLY_BY_NAME = ("turmoil-of-features", "turmoil-of-features-on-bad-disks")
"""Timing is not seeded, so a scenario joins the usual ones only once it has passed many runs in a row."""

CROWDED = ("fleet", "transfers", "steps", "many-vans")
"""Their load lasts as long as they do, so too few cores multiply their work."""


def cores_for(name: str) -> float:
    """About how many cores a scenario keeps busy. Most spend their time waiting."""
    if name in CROWDED:
        return 8
    return 2 if name in (*TURMOILS, "rush") else 0.5
