#!/usr/bin/env python3
# `merge` takes a revoked van's barred commit into a depot's main, and exits with 0. No later save there reaches mainline.
from lib import *


def play():
    depot = found({"lot-1": "orchard", "lot-2": "orchard"})
    retired, van = depot.admit("van-1"), depot.admit("van-2")
    retired.run("put", "lot-1", "meadow")
    commit = retired.commit()
    retired.run("bundle", "create", "last-day")
    depot.run("revoke", "van-1")
    depot.run("bundle", "apply", "last-day", also=(6,))
    if not CONTROL:
        depot.run("merge", commit, also=(4, 6))  # To refuse it would be right, and so would to accept it.
    depot.run("put", "lot-2", "wood")
    van.sync(depot)
    shown = [[it.sides(key, "main") for key in ("lot-1", "lot-2")] for it in (depot, van)]
    return verdict("main on a van that has just synced", *shown)


main(play)
