"""Each scenario drives real processes and leaves a record. It judges nothing itself."""

from collections.abc import Callable

from checks.harness.stage import Stage
from checks.scenarios import (
    crews,
    cuts,
    delivery,
    failover,
    fleet,
    full_disk,
    manual,
    merges,
    power,
    restores,
    rot,
    steps,
    transfers,
    watches,
)

SCENARIOS: dict[str, Callable[[Stage], None]] = {
    "fleet": fleet.run,
    "transfers": transfers.run,
    "steps": steps.run,
    "failover": failover.run,
    "cuts": cuts.run,
    "full-disk": full_disk.run,
    "power": power.run,
    "rot": rot.run,
    "merges": merges.run,
    "crews": crews.run,
    "restores": restores.run,
    "delivery": delivery.run,
    "watches": watches.run,
    "manual": manual.run,
}

CROWDED = ("fleet", "transfers", "steps")
"""These run alone. Their load lasts as long as they do, so sharing the cores multiplies their work."""
