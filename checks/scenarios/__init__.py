"""Each scenario drives real processes and leaves a record. It judges nothing itself."""

from collections.abc import Callable

from checks.harness.stage import Stage
from checks.scenarios import (
    crews,
    crowd,
    cuts,
    delivery,
    failover,
    fleet,
    full_disk,
    hot_keys,
    manual,
    merges,
    power,
    receipts,
    restores,
    rot,
    steps,
    transfers,
    watches,
    wipes,
)

SCENARIOS: dict[str, Callable[[Stage], None]] = {
    "fleet": fleet.run,
    "transfers": transfers.run,
    "steps": steps.run,
    "failover": failover.run,
    "cuts": cuts.run,
    "full-disk": full_disk.run,
    "power": power.run,
    "crowd": crowd.run,
    "hot-keys": hot_keys.run,
    "wipes": wipes.run,
    "rot": rot.run,
    "merges": merges.run,
    "crews": crews.run,
    "restores": restores.run,
    "delivery": delivery.run,
    "receipts": receipts.run,
    "watches": watches.run,
    "manual": manual.run,
}

CROWDED = ("fleet", "transfers", "steps")
"""These run alone. Their load lasts as long as they do, so sharing the cores multiplies their work."""
