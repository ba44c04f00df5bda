#!/usr/bin/env python3
"""V2970: three depots are linked in a line, and all are restored from before a device's mainline.

The first depot never hears from the third that it lacks that mainline too, so the device's work waits with
no limit. Right: the work merges, or `status` does not promise that it waits "up to ten minutes".
"""

import shutil
import time

from checks.open_bugs import lib
from checks.open_bugs.lib import CONTROL, Server, end, must, run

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
must(
    "device",
    "clone",
    founder.address,
    "--invite",
    "-",
    "--only",
    "lot-",
    stdin=must("first", "invite", "device"),
)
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
for _ in range(20):
    run("device", "sync", address)
    if run("first", "get", "lot-2").stdout == "pond":
        end(0, "the device's work merged")
    time.sleep(1)
status = must("first", "status")
if "up to ten minutes" in status:
    end(1, "BUG: the device's work waits for the third depot, and `status` promises ten minutes")
end(0 if "waits" in status else 99, status)
