#!/usr/bin/env python3
"""A crew commits a sale on its van, checks its working copy in there, and syncs. The office later corrects
that lot. The crew edits another lot, and checks the file in on a device that has just synced.

Right: it is checked in, as it is on a van and was by Larch 0.4.0.
Larch: "the file shows work that crew/tablet may not have yet. Sync first", however often it syncs.
With --force, the owner that the office has replaced comes back as a side.

With CONTROL=1 the tablet is a full van.
"""

import json
import subprocess

from checks.open_bugs.lib import CONTROL, Server, end, must, run


def edit(sql: str) -> None:
    subprocess.run(["ogrinfo", "work.gpkg", "-sql", sql], check=True, capture_output=True, timeout=100)


def lot(number: str, owner: str) -> str:
    point = {"type": "Point", "coordinates": [int(number), 1]}
    return json.dumps({"type": "Feature", "properties": {"lot": number, "owner": owner}, "geometry": point})


must("depot", "init", "--name", "depot")
lots = "\n".join(lot(number, "Ines") for number in "123")
must("depot", "import", "-", "--format", "geojson", "--key", "lot", stdin=lots)
depot = Server("depot")
depot.clone("van")
must("van", "checkout", "work.gpkg")
depot.clone("tablet", [] if CONTROL else ["--only-range", "1", "9"])
must("van", "put", "1", lot("1", "Buyer"))
must("van", "commit")
must("van", "checkin", "work.gpkg")
must("van", "sync", depot.address)
must("depot", "put", "1", lot("1", "Corrected"))
edit("UPDATE work SET owner = 'Omar' WHERE lot = '3'")
must("tablet", "sync", depot.address)
must("tablet", "sync", depot.address)
done = run("tablet", "checkin", "work.gpkg")
if not done.returncode:
    end(0, "right: the file is checked in")
run("tablet", "checkin", "work.gpkg", "--force")
is_back = "Buyer" in must("tablet", "conflicts")
end(1, f"REFUSED: {done.stderr.strip()}\nAfter --force, the replaced owner is a side: {is_back}")
