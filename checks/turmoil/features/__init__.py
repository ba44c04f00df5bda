"""What crews do beyond saving and merging. `checks.rules.features` judges what the other rules cannot."""

from collections.abc import Sequence

from checks.turmoil.crew import Crew
from checks.turmoil.features.attachments import Attachments
from checks.turmoil.features.backups import Backups
from checks.turmoil.features.damage import Damage
from checks.turmoil.features.devices import Devices
from checks.turmoil.features.feature import Feature
from checks.turmoil.features.finding import Finding
from checks.turmoil.features.joins import Joins
from checks.turmoil.features.review import Review
from checks.turmoil.features.splits import Splits
from checks.turmoil.features.working_copies import WorkingCopies

FEATURES: dict[type[Feature], float] = {
    Damage: 0.5,
    Devices: 3,
    Review: 4,
    Attachments: 4,
    WorkingCopies: 4,
    Splits: 2,
    Joins: 3,
    Finding: 2,
    Backups: 1,
}
"""How often each is used. Damage is first, so that it is mended before the others inspect the fleet."""


def use_any(features: Sequence[Feature], crew: Crew) -> None:
    with crew.fleet.tolerating(crew.replica):
        crew.chance.choices(features, [FEATURES[type(it)] for it in features])[0].use(crew)
