#!/usr/bin/env python3
# A depot is restored from before van-3's commit. Each night van-3 then syncs with van-2, van-2 with van-1,
# and van-1 with the depot. The commit never comes back, and no crew's work merges. In the control van-3 syncs
# with van-1.
# race: it runs real processes against the clock
import os
import subprocess

from lib import CONTROL, found, main, verdict


def meet(caller, peer):
    caller.sync(peer.serve(), also=(11,))
    peer.stop()


def play():
    depot = found({"lot-0": "orchard"})
    one, two, three = vans = [depot.admit(f"van-{n}") for n in (1, 2, 3)]
    depot.run("backup", "backup")
    three.run("put", "lot-0", "meadow")
    for van in reversed(vans):
        van.sync(depot)
    depot.stop()
    os.rename("depot", "broken")
    subprocess.run(["cp", "-a", "backup", "depot"], check=True)
    for van in vans:
        van.run("put", van.name, "surveyed")
    way = [(three, one if CONTROL else two), (two, one)]
    for _ in range(6):
        for caller, peer in [*way, (one, depot), *reversed(way)]:
            meet(caller, peer)
    came = [depot.sides(key)[0] for key in ("lot-0", "van-1", "van-2", "van-3")]
    return verdict("mainline after six nights", ["meadow"] + ["surveyed"] * 3, came)


main(play)
