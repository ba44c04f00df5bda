"""Bits flip in values and attachments that never change, so that a peer can always mend them."""

import os
from contextlib import suppress
from random import Random

from checks.harness.replica import Replica
from checks.turmoil.crew import Crew
from checks.turmoil.features.attachments import FIRST_SIZES, photo
from checks.turmoil.features.feature import Feature
from checks.turmoil.fleet import Fleet

DEEDS = {b"deed/%d" % number: Random(number).randbytes(20_000) for number in range(6)}
"""These do not compress, so their bytes can be found in a replica's files."""


def rot(fleet: Fleet, replica: Replica, chance: Random) -> None:
    fleet.posts[replica].has_rotted = True
    fleet.record.note("excuse", replica.name, errors=["disk", "damaged"])
    victims = chance.choice(list(DEEDS.values())), photo(chance.choice(FIRST_SIZES))
    for path in [*replica.directory.glob("segments/*"), *replica.directory.glob("attachments/??/*")]:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            data = file.read()
            for victim in victims:
                if (offset := data.find(victim[1000:1032])) >= 0:
                    os.pwrite(file.fileno(), bytes([data[offset] ^ 1]), offset)
                    fleet.record.note("fault", replica.name, replica.life, fault="flip", file=path.name)


class Damage(Feature):
    def found(self, founder: Replica) -> None:
        self.create(founder, DEEDS)

    def use(self, crew: Crew) -> None:
        self.fleet.get(crew.chance.choice(crew.faces), [crew.chance.choice(list(DEEDS))])

    def inspect(self) -> None:
        sound = next(depot for depot in self.fleet.depots if depot is not self.fleet.doomed)
        for replica, post in self.fleet.posts.items():
            if post.has_rotted and replica is not sound:
                replica.must("verify", "--repair-from", self.fleet.links[replica.name, sound.name].address)
