#!/usr/bin/env python3
# A depot that is not served runs `sync`. It exits with 0, and its main still has the old value. The control
# is a van.
# race: it runs real processes against the clock
from lib import CONTROL, found, main, verdict


def play():
    depot = found({"lot-1": "orchard"})
    office = depot.admit("office", "--role", "van" if CONTROL else "depot")
    depot.run("put", "lot-1", "meadow")
    office.sync(depot)
    office.sync(depot)
    return verdict("lot-1 after two syncs", ["meadow"], office.sides("lot-1", "main"))


main(play)
