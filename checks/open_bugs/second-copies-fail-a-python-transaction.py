#!/usr/bin/env python3
"""M2308. Each day a transaction replaces one photo of 3 MB, on a van with a disk of 60 MB, which then syncs.
Right: the second copies of earlier days give way, as they do for a plain save.
Larch: the transaction fails, since its first snapshot keeps those copies on the disk.
With CONTROL=1 the program makes plain saves. It needs root, for a small file system."""

# seconds: 400

import atexit
import os
import subprocess
import sys

if "IN_NAMESPACE" not in os.environ:
    if os.geteuid() or subprocess.run(["unshare", "--mount", "true"]).returncode:
        print("it needs root")
        sys.exit(99)
    inside = ["unshare", "--mount", os.environ["PYTHON"], *sys.argv]
    os.execvpe("unshare", inside, os.environ | {"IN_NAMESPACE": "1"})

import larchdb

from checks.open_bugs.lib import CONTROL, Server, end, must

os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", "disk"], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", os.path.abspath("disk")])
must("depot", "init")
depot = Server("depot")
van = larchdb.clone(depot.address, "disk/van", must("depot", "invite", "van"))


def save(photo: bytes) -> None:
    if CONTROL:
        van.branch()["photo"] = photo
    else:
        with van.branch().transaction() as transaction:
            transaction["photo"] = photo


for day in range(24):
    try:
        save(os.urandom(3 << 20))
    except larchdb.DiskError as error:
        end(1, f"day {day}: {error}")
    van.sync(depot.address)
end(0, "every day was saved")
