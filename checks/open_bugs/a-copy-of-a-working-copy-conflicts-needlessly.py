#!/usr/bin/env python3
"""A file never hears of its check-in, as when an answer over HTTP is lost. It is edited and checked in again.

Right: neither case has a conflict, since no two people changed the same thing.
- The first check-in added a lot, which the office has since edited. Receipts omit a new lot's value.
- The first check-in had over 4,000 edits, and the second is on another replica.
  Word of so many keys is only their span.

With CONTROL=1 the office edits nothing, and the first check-in is small.
"""

import json
import shutil
import sqlite3
from contextlib import closing

from checks.open_bugs.lib import CONTROL, Server, end, must


def edit(path: str, statement: str) -> None:
    with closing(sqlite3.connect(path)) as file, file:
        for name in ("IsEmpty", "MinX", "MaxX", "MinY", "MaxY"):
            file.create_function(f"ST_{name}", 1, lambda _: None)
        file.execute(statement)


def lot(number: int) -> str:
    return json.dumps(
        {"type": "Feature", "geometry": None, "properties": {"lot": f"{number:04}", "owner": "Ines"}}
    )


def conflicts_of(replica: str, path: str) -> int:
    return int(json.loads(must(replica, "--json", "checkin", path))["joined"])


must("depot", "init")
must("depot", "import", "-", "--format", "geojsonl", "--key", "lot", stdin="\n".join(map(lot, range(4200))))
depot = Server("depot")
depot.clone("van")

must("depot", "checkout", "large.gpkg")
shutil.copy("large.gpkg", "copy.gpkg")
edit(
    "large.gpkg", f"UPDATE large SET owner = 'Omar' WHERE lot != '2000' AND fid <= {10 if CONTROL else 4200}"
)
must("depot", "checkin", "large.gpkg")
must("van", "sync", depot.address)
edit("copy.gpkg", "UPDATE large SET owner = 'Wen' WHERE lot = '2000'")
after_a_large_one = conflicts_of("van", "copy.gpkg")

must("depot", "checkout", "work.gpkg")
edit("work.gpkg", "INSERT INTO work (lot, owner) VALUES ('new', 'Ines')")
shutil.copy("work.gpkg", "sent.gpkg")
must("depot", "checkin", "sent.gpkg")
if not CONTROL:
    must("depot", "put", "new", must("depot", "get", "new").replace("Ines", "Mara"))
edit("work.gpkg", "UPDATE work SET owner = 'Kofi' WHERE lot = '0001'")
of_a_new_lot = conflicts_of("depot", "work.gpkg")

found = f"{of_a_new_lot} needless conflicts on a new lot, and {after_a_large_one} after a large check-in"
end(int(of_a_new_lot + after_a_large_one > 0), found)
