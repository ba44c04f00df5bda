#!/usr/bin/env python3
"""A working copy shows the office's save. The depot is restored from before it, and then merges other work.

Right: the check-in is refused, or leaves that row as it is, since the file may have the save's last copy.
The device that checks it in has joined since the restore.

With CONTROL=1 the file is checked in on a van.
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
must("depot", "backup", "restored")
save("depot", "lot/7", "Buyer")
must("depot", "checkout", "work.gpkg", "--prefix", "lot/")
must("restored", "members", "--confirm")
for owner in ("Kofi", "Mara"):
    save("restored", "other", owner)
only = [] if CONTROL else ["--only", "lot/"]
invitation = must("restored", "invite", "crew")
must("crew", "clone", Server("restored").address, "--invite", "-", *only, stdin=invitation)
done = run("crew", "checkin", "work.gpkg")
with closing(sqlite3.connect("work.gpkg")) as file:
    [(owner,)] = file.execute("SELECT owner FROM work")
end(int(owner != "Buyer"), f"the check-in gave {done.returncode}, and the file shows {owner}")
