#!/usr/bin/env python3
# race: it runs real processes against the clock
"""A --first van's commit merges on a footing, the van becomes full, and the depot is restored again."""

import os
import subprocess
import time

from lib import CONTROL, LARCH, found, main, require, restore, verdict


def play():
    d = found({"a": "old", "z": "0"})
    w = d.admit("van", clone=("--first", "a"))
    d.run("backup", "bk")
    if not CONTROL:
        d.run("put", "z", "news")
    w.sync(d)
    w.run("put", "a", "new")
    w.sync(d)
    if not os.environ.get("ONCE"):
        restore(d, "bk")
        w.sync(d)
    w.serve(d)
    require(
        lambda: w.attempt("get", "z").returncode == 0 and 'partial":true' not in w.attempt("count").stdout,
        "it is full",
    )
    time.sleep(4)
    w.stop()
    restore(d, "bk")
    codes = [w.attempt("sync", d.address).returncode for _ in range(3)]
    print(
        subprocess.run([LARCH, "-C", "depot", "status"], capture_output=True, text=True).stdout.partition(
            "waits for"
        )[2][:220]
    )
    return verdict(f"after syncs that exit with {codes}", ["new"], d.sides("a"))


main(play)
