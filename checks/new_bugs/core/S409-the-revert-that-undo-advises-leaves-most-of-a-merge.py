#!/usr/bin/env python3
# `undo` refuses a merge that mainline has, and names only its newest commit as the one to revert.
import re

from lib import *


def play():
    depot = found({"lot-1": "orchard"})
    van = depot.admit("van-1")
    van.run("branch", "trial")
    for n in range(1 if CONTROL else 3):
        van.run("put", f"trial-{n}", "guess", "-b", "trial")
        van.run("commit", "-b", "trial")
    van.run("merge", "trial")
    van.sync(depot)
    for commit in re.findall(r"\b\d+-[0-9a-f]{12,}", van.attempt("undo").stderr):
        van.run("revert", commit)
    van.sync(depot)
    return verdict("the trial's keys in mainline", 0, depot.run("count", "--prefix", "trial-")[0]["count"])


main(play)
