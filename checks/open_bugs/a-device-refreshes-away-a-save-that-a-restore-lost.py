#!/usr/bin/env python3
"""A device's own working copy shows the office's save. The depot is restored from before it, and merges on.

Right: the check-in is refused, or leaves that row as it is, since the file may have the save's last copy.
Larch: the device takes the row for an old one, and replaces it. Its file names no other member's commit.

With CONTROL=1 the file is the depot's.
"""

import json
import sqlite3
from contextlib import closing

from checks.open_bugs.lib import CONTROL, Server, end, must, run


def save(depot: str, key: str, owner: str) -> None:
    lot = {"type": "Feature", "geometry": None, "properties": {"lot": key, "owner": owner}}
    must(depot, "put", key, json.dumps(lot))
    must(depot, "commit")
    must(depot, "integrate")


must("depot", "init")
save("depot", "lot/7", "Ines")
depot = Server("depot")
must("crew", "clone", depot.address, "--invite", "-", "--only", "lot/", stdin=must("depot", "invite", "crew"))
must("depot", "backup", "restored")
save("depot", "lot/7", "Buyer")
must("crew", "sync", depot.address)
must("depot" if CONTROL else "crew", "checkout", "work.gpkg", "--prefix", "lot/")
depot.process.terminate()
depot.process.wait()
must("restored", "members", "--confirm")
for owner in ("Kofi", "Mara"):
    save("restored", "other", owner)
must("crew", "sync", Server("restored").address)
done = run("crew", "checkin", "work.gpkg")
with closing(sqlite3.connect("work.gpkg")) as file:
    [(owner,)] = file.execute("SELECT owner FROM work")
end(int(owner != "Buyer"), f"the check-in gave {done.returncode}, and the file shows {owner}")
