#!/usr/bin/env python3
# A crew undoes its way back on a local branch, as far as a `merge main`. The refusal tells it to revert another crew's
# commit for the whole fleet. In the control the merge brought only the crew's own work.
import re

from lib import *


def play():
    depot = found({"lot-1": "orchard"})
    van, other = depot.admit("van-1"), depot.admit("van-2")
    van.run("branch", "trial")
    writer = van if CONTROL else other
    writer.run("put", "lot-1", "meadow")
    writer.sync(depot), van.sync(depot)
    for words in (["merge", "main"], ["put", "lot-2", "slip"], ["commit"], ["undo"]):
        van.run(*words, "-b", "trial")
    advised = re.findall(r"revert (\d+-\w+)", van.attempt("undo", "-b", "trial").stderr)
    authors = {depot.run("show", commit)[0]["author"] for commit in advised}
    return verdict("other crews whose work it is told to revert", [], sorted(authors - {"van-1"}))


main(play)
