#!/usr/bin/env python3
"""V2970: three depots are linked in a line, and all are restored from before a device's mainline.

The first depot never hears from the third that it lacks that mainline too, so the device's work waits with
no limit. Right: the work merges, as it does once every pair is linked.
"""

import shutil
import time

from checks.open_bugs import lib
from checks.open_bugs.lib import CONTROL, NOT_SET_UP, Server, end, must, run

DEPOTS = ("first", "second", "third")


def serve_depots() -> Server:
    first = Server("first")
    second = Server("second", [first])
    Server("third", [second, first] if CONTROL else [second])
    return first


def stop_depots() -> None:
    for process in lib._servers:
        process.terminate()
        process.wait()


must("first", "init")
must("first", "put", "lot-1", "orchard")
founder = Server("first")
for name in DEPOTS[1:]:
    founder.clone(name, ["--role", "depot"])
invitation = must("first", "invite", "device")
must("device", "clone", founder.address, "--invite", "-", "--only", "lot-", stdin=invitation)
for name in DEPOTS[1:]:
    must(name, "sync", founder.address, "--except-local")
stop_depots()
for name in DEPOTS:
    must(name, "backup", f"backup-{name}")

must("first", "put", "lot-1", "meadow")
must("device", "sync", Server("first").address)
must("device", "put", "lot-2", "pond")
stop_depots()
for name in DEPOTS:
    shutil.rmtree(name)
    shutil.copytree(f"backup-{name}", name)

address = serve_depots().address
deadline = time.monotonic() + 30
while time.monotonic() < deadline:
    synced = run("device", "sync", address)
    if run("first", "get", "lot-2").stdout == "pond":
        end(0, "the device's work merged")
    time.sleep(1)
if synced.returncode != 11:
    end(NOT_SET_UP, f"the device's sync gave {synced.returncode}: {synced.stderr.strip()}")
end(1, "BUG: the device's work is at the first depot, and has not merged after 30 s")
