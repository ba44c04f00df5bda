#!/usr/bin/env python3
"""2347: a device loses a sector of merged data, and its depot has been replaced. The new depot cannot mend
it.

Every sync then exits with 8, and no link carries the device's sound, unsent work. Right: a peer that has
the data mends it, and damage does not stop sound work from being sent (P124, P125). The control asks the
depot that the device last synced with.
"""

import json
from pathlib import Path

from checks.open_bugs.lib import CONTROL, NOT_SET_UP, Server, end, must, run

must("old", "init", "--name", "old")
rows = [{"key": f"{district}-{lot}", "value": "orchard"} for district in (106, 107) for lot in range(8)]
must("old", "import", "-", "--format", "jsonl", stdin="".join(json.dumps(it) + "\n" for it in rows))
old = Server("old")
must("tablet", "clone", old.address, "--invite", "-", "--only", "106-", stdin=must("old", "invite", "tablet"))
must("tablet", "put", "106-1", "meadow")
must("tablet", "commit")
must("tablet", "gc")

must("old", "put", "106-2", "wood")
must("old", "integrate")
old.clone("new", ["--role", "depot"])
depot = old if CONTROL else Server("new")
if not CONTROL:
    must("new", "revoke", "old")

oldest = min(Path("tablet/segments").iterdir())
with oldest.open("r+b") as file:
    file.write(bytes(min(512, oldest.stat().st_size)))
if run("tablet", "verify").returncode != 8:
    end(NOT_SET_UP, "the damage is not found")

run("tablet", "salvage")
mended = run("tablet", "verify", "--repair-from", depot.address)
syncs = [run("tablet", "sync", depot.address) for _ in range(3)]
said = f"repair gave {mended.returncode}, and the syncs {[it.returncode for it in syncs]}"
if must(depot.replica, "get", "106-1") != "meadow":
    end(1, f"BUG: {said}, and the sound commit stays on the device: {syncs[-1].stderr.strip()}")
end(0, f"right: {said}")
