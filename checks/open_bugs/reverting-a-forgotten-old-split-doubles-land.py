#!/usr/bin/env python3
"""L2397. Larch 0.4 split lot 11 into 21 and 22. Later 21 is split too, and the office deletes the lineage
of 11, as the docs allow.
Then it reverts the first split.
Right: that is refused, or conflicts.
Larch: 11 stands on top of 31 and 32, with no conflict, and `verify` says nothing.
With CONTROL=1 the new program makes the first split too. $LARCH_04 is Larch 0.4.0."""

import json

from checks.open_bugs.lib import CONTROL, LARCH, end, must, program, run


def parcel(lot: str, west: float, east: float, owner: str = "Ola") -> dict[str, object]:
    ring = [[west, 0], [east, 0], [east, 1], [west, 1], [west, 0]]
    outline = {"type": "Polygon", "coordinates": [ring]}
    return {"type": "Feature", "properties": {"lot": lot, "owner": owner}, "geometry": outline}


def save(replica: str, words: list[str], *lots: dict[str, object], larch: str = LARCH) -> None:
    text = json.dumps({"type": "FeatureCollection", "features": lots})
    must(replica, *words, "-", "--format", "geojson", "--key", "lot", stdin=text, larch=larch)


def keys(replica: str, command: str) -> list[str]:
    return [json.loads(line)["key"] for line in must(replica, "--json", command).splitlines()]


old = LARCH if CONTROL else program("LARCH_04")
must("depot", "init", larch=old)
save("depot", ["import"], parcel("11", 0, 4), parcel("12", 4, 8), larch=old)
must("depot", "commit", larch=old)
save("depot", ["supersede", "11", "--with"], parcel("21", 0, 2), parcel("22", 2, 4), larch=old)
must("depot", "commit", larch=old)
split = json.loads(must("depot", "--json", "log", "-n", "1", larch=old))["commit"]
save("depot", ["supersede", "21", "--with"], parcel("31", 0, 1), parcel("32", 1, 2))
must("depot", "commit")
must("depot", "delete", "11\x01lineage")
run("depot", "revert", split)
if {"11", "31"} <= set(keys("depot", "scan")) and not keys("depot", "conflicts"):
    end(1, "11 and its piece 31 both stand, with no conflict")
end(0, "no land is doubled without a conflict")
