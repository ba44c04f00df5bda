"""A device has its ranges of a mainline that the others have, and says nothing of other keys."""

from checks.harness.replica import Replica
from checks.harness.sides import ByHttp, States, command, key_of, member, request
from checks.turmoil.crew import Crew
from checks.turmoil.features.feature import Feature
from checks.turmoil.fleet import DEVICES_PREFIXES, LIMITED_DEVICE

SOMETIMES_HELD = "g/"
NEVER_HELD = b"o/van-1/0/1"


class Devices(Feature):
    def _read_mainline(self, replica: Replica, prefix: str) -> None:
        scan = request(replica, "GET", "scan", {"prefix": prefix, "at": "main"})
        # A depot's `main` may have work on top of its mainline.
        if "+" not in scan["origin"]:
            rows = {key_of(row): (member(row, "value"), row.get("conflict")) for row in scan["lines"]}
            self.fleet.content(f"{prefix} in mainline {scan['origin']}", replica.name, rows)

    def use(self, crew: Crew) -> None:
        replica, chance = crew.replica, crew.chance
        prefix = chance.choice(["s/", "s/", "plot/", SOMETIMES_HELD])
        may_lack = prefix == SOMETIMES_HELD and not replica.is_whole
        with self.fleet.tolerating(replica, *["not_held"] * may_lack):
            self._read_mainline(replica, prefix)
            self.fleet.scan(chance.choice(crew.scanners), prefix, chance.choice([None, "main"]))
        if replica.is_whole:
            return
        with self.fleet.tolerating(replica, "not_held"):
            view = chance.choice(crew.faces).get([NEVER_HELD])
            self.fleet.fail(replica, f"it answers for a key that it does not hold: {view}")
        if replica.name != LIMITED_DEVICE and chance.random() < 0.3:
            command(replica, "scope", chance.choice(["add", "drop"]), SOMETIMES_HELD)

    def _ranges_on(self, replica: Replica) -> list[States] | None:
        with self.fleet.tolerating(replica):
            return [ByHttp(replica).scan(prefix.encode()).states for prefix in DEVICES_PREFIXES]
        return None

    def has_settled(self) -> bool:
        due = self._ranges_on(self.fleet.depots[0])
        return due is not None and all(self._ranges_on(device) == due for device in self.fleet.devices)

    def inspect(self) -> None:
        for device in self.fleet.devices:
            device.run("verify")
