#!/usr/bin/env python3
# The operator lists one held edit and accepts it by its id. A wipe that arrived in between merges with it.
from lib import *


def play():
    rows = {f"lot-{n}": "orchard" for n in range(2000)}
    depot = found(rows)
    van = depot.admit("van-1")
    depot.run("policy", "--hold-member", "van-1")
    van.run("put", "note", "gate is locked")
    van.sync(depot, also=(11,))
    [reviewed] = depot.run("held")
    if not CONTROL:
        van.load(dict.fromkeys(rows))
        van.sync(depot, also=(11,))
    depot.run("accept", reviewed["commit"], also=(4, 5))
    return verdict("parcels in mainline", 2000, depot.run("count", "--prefix", "lot-")[0]["count"])


main(play)
