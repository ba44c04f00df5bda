#!/usr/bin/env python3
# A depot has no room for a mistaken import, so the crew undoes it, as advised. Merging a branch that was made before
# the undo brings it back, as conflicts that read as the import.
# In the control no depot has refused it. It mounts a tmpfs, so it needs root.
from lib import *


def mount(*words):
    if subprocess.run(["mount", *words]).returncode:
        raise SetupError("it needs the right to mount")


def play():
    os.mkdir("disk")
    mount("-t", "tmpfs", "-o", "size=48m", "tmpfs", "disk")
    try:
        depot = Replica("disk/depot")
        depot.run("init", "--name", "depot")
        depot.run("put", "lot-1", "orchard")
        van = depot.serve().admit("van-1")
        van.load({"lot-1": "wrong"} | {f"junk-{n}": os.urandom(50_000).hex() for n in range(300)})
        if not CONTROL and van.attempt("sync", depot.address).returncode == 0:
            raise SetupError("the depot had room")
        van.run("branch", "trial")
        van.run("undo")
        van.run("put", "lot-2", "meadow", "-b", "trial")
        van.run("merge", "trial", also=(4,))
        mount("-o", "remount,size=600m", "disk")
        van.sync(depot)
        came = depot.sides("lot-1"), depot.run("count", "--prefix", "junk-")[0]["count"]
        return verdict("lot-1 and the number of junk keys in mainline", (["orchard"], 0), came)
    finally:
        subprocess.run(["umount", "-l", "disk"])


main(play)
