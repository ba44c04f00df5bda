#!/usr/bin/env python3
# A van hears that its commit is held. That depot is lost. The van then reaches another through a neighbour,
# and never sends the commit. In the control, the van had not synced with the first depot.
# race: it runs real processes against the clock
import os

from lib import CONTROL, found, main, verdict


def play():
    first = found({"lot-1": "orchard"})
    van = first.admit("van-1")
    first.run("policy", "--hold-member", "van-1")
    second = first.admit("depot-2", "--role", "depot")
    neighbour = first.admit("van-2")
    van.run("put", "lot-1", "meadow")
    if not CONTROL:
        van.sync(first, also=(11,))
    first.stop()
    van.serve(neighbour.serve(second.serve()))
    code = van.attempt(
        "wait", "--delivered", "--timeout", os.environ.get("SECONDS_TO_WAIT", 30), seconds=500
    ).returncode
    return verdict(
        "the exit code of the wait, and the commits held at depot-2", (0, 1), (code, len(second.run("held")))
    )


main(play)
