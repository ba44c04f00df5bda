#!/usr/bin/env python3
"""L2393. The office renumbers lot south/1 as north/1. A crew that is limited to north/ then splits north/1.
Right: it can, as in 0.4, since all the keys of its split are its own.
Larch: exits with 13 for good.
With CONTROL=1 the old number was north/0."""

import json

from checks.open_bugs.lib import CONTROL, LARCH, Server, end, must, run


def parcel(lot: str, west: float, east: float, owner: str = "Ola") -> dict[str, object]:
    ring = [[west, 0], [east, 0], [east, 1], [west, 1], [west, 0]]
    outline = {"type": "Polygon", "coordinates": [ring]}
    return {"type": "Feature", "properties": {"lot": lot, "owner": owner}, "geometry": outline}


def save(replica: str, words: list[str], *lots: dict[str, object], larch: str = LARCH) -> None:
    text = json.dumps({"type": "FeatureCollection", "features": lots})
    must(replica, *words, "-", "--format", "geojson", "--key", "lot", stdin=text, larch=larch)


def keys(replica: str, command: str) -> list[str]:
    return [json.loads(line)["key"] for line in must(replica, "--json", command).splitlines()]


first = "north/0" if CONTROL else "south/1"
must("depot", "init")
save("depot", ["import"], parcel(first, 0, 4))
save("depot", ["supersede", first, "--with"], parcel("north/1", 0, 4))
Server("depot").clone("van", ["--only", "north/"])
text = json.dumps(
    {"type": "FeatureCollection", "features": [parcel("north/2", 0, 2), parcel("north/3", 2, 4)]}
)
done = run("van", "supersede", "north/1", "--with", "-", "--format", "geojson", "--key", "lot", stdin=text)
end(int(done.returncode != 0), done.stderr or "the crew has split its lot")
