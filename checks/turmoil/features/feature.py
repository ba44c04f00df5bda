"""The moments at which a feature takes part in a turmoil."""

from checks.harness.replica import Replica
from checks.harness.sides import ByCommand, Edits
from checks.turmoil.crew import Crew
from checks.turmoil.fleet import Fleet


class Feature:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet

    def found(self, founder: Replica) -> None:
        """Saves what it needs, before any other member joins."""

    def use(self, crew: Crew) -> None:
        """One step under faults. Each member has one crew that takes these."""
        raise NotImplementedError

    def settle(self) -> None:
        """Does what the manual asks of an operator, again and again while the fleet heals."""

    def has_settled(self) -> bool:
        return True

    def inspect(self) -> None:
        """Records what the fleet holds, once all have one mainline."""

    def create(self, replica: Replica, edits: Edits) -> None:
        """Saves keys that were never there."""
        registers = self.fleet.registers.read({key: [value] for key, value in edits.items()})[0]
        puts = {name: {"value": tokens[0], "saw": [None]} for name, tokens in registers.items()}
        with self.fleet.recording("write", replica, puts=puts):
            ByCommand(replica).save(edits, None, resolve=False)
