#!/usr/bin/env python3
"""A van splits lot 11, and in a second commit splits its piece 21. The office reverts all that van's work.
Right: 11 is back, with no more to do.
Larch: it also says that another commit made the same edit, "so that stays". There is no such commit.
With CONTROL=1 the van makes only the first split."""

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


must("depot", "init")
save("depot", ["import"], parcel("11", 0, 4))
server = Server("depot")
server.clone("van")
save("van", ["supersede", "11", "--with"], parcel("21", 0, 2), parcel("22", 2, 4))
must("van", "sync", server.address)
if not CONTROL:
    save("van", ["supersede", "21", "--with"], parcel("31", 0, 1), parcel("32", 1, 2))
    must("van", "sync", server.address)
done = run("depot", "revert", "--author", "van", "--since", "2020-01-01")
end(99 if done.returncode else int("another commit" in done.stderr), done.stderr)
