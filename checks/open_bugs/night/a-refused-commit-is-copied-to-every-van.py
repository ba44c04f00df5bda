#!/usr/bin/env python3
# A van whose depot has no room for a commit passes that depot over and gives the commit to a neighbour. The
# neighbour has the same depot and does the same, and so on through the fleet. With CONTROL=1 the vans are not
# linked to each other.
# race: it runs real processes against the clock
import os

from lib import CONTROL, NotSetUp, main, until

VANS = [f"van-{number}" for number in range(6)]


def case(site):
    site.disk("disk", 64)
    site.found(1000, path="disk/depot-1")
    os.symlink("disk/depot-1", f"{site.dir}/depot-1")
    depot, neighbour = site.serve("depot-1"), []
    for name in VANS:
        site.clone("depot-1", name)
        address = site.serve(name, depot, *neighbour)
        neighbour = [] if CONTROL else [address]
    site.python(
        "import larchdb, os; larchdb.open('van-0').branch().update({f'scan/{n}': os.urandom(2 << 20) for n in range(8)})"  # noqa: E501
    )
    if not until(lambda: "has no room for commit" in site.said("depot-1"), 30):
        raise NotSetUp("the depot refused nothing")

    def holders():
        return [
            name for name in VANS[1:] if int(site.attempt("-sm", name, program="du").stdout.split()[0]) >= 16
        ]

    until(lambda: len(holders()) == len(VANS) - 1, 90, every=2)
    found = holders()
    return (
        len(found) <= 2,
        f"expected 16 MiB that the only depot refuses to go to at most two other vans; it went to {len(found)} of {len(VANS) - 1}",  # noqa: E501
    )


main(case)
