#!/usr/bin/env python3
"""A van has a sale of lot 7, which the office then reverts. Before its next sync, the van splits that lot.

Right: a conflict, as when a working copy's split is checked in after that sync.
Larch: both pieces keep the buyer, and nothing says so. A check-in before the sync ends the same way.

With CONTROL=1 the office saves the old owner again, and does not revert.
"""

import json

from checks.open_bugs.lib import CONTROL, Server, end, must


def lot(key: str, owner: str, left: int, right: int) -> str:
    ring = [[left, 0], [right, 0], [right, 1], [left, 1], [left, 0]]
    outline = {"type": "Polygon", "coordinates": [ring]}
    return json.dumps({"type": "Feature", "geometry": outline, "properties": {"lot": key, "owner": owner}})


must("depot", "init")
depot = Server("depot")
for owner in ("Ines", "Buyer"):
    must("depot", "put", "7", lot("7", owner, 0, 2))
    must("depot", "commit")
    must("depot", "integrate")
sale = must("depot", "--json", "history", "7").partition('"commit":"')[2].partition('"')[0]
depot.clone("van")
must("depot", *(["put", "7", lot("7", "Ines", 0, 2)] if CONTROL else ["revert", sale]))
pieces = lot("7A", "Buyer", 0, 1) + "\n" + lot("7B", "Buyer", 1, 2)
must("van", "supersede", "7", "--with", "-", "--key", "lot", "--format", "geojsonl", stdin=pieces)
must("van", "sync", depot.address)
conflicts = must("depot", "--json", "conflicts")
is_sold = "Buyer" in must("depot", "get", "7A")
end(int(is_sold and not conflicts), f"7A is sold: {is_sold}, with {len(conflicts.splitlines())} conflicts")
